//go:build !linux

package files

// getStableInode returns 0, because file systems with stable inode numbers are identified only on Linux.
func (*sourceFile) getStableInode() uint64 { return 0 }
