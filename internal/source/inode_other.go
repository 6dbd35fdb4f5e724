//go:build !linux

package source

// getStableInode returns 0, because file systems with stable inode numbers are identified only on Linux.
func (*File) getStableInode() uint64 { return 0 }
