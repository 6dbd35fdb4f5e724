package source

import (
	"syscall"

	"golang.org/x/sys/unix"
)

const zfsSuperMagic = 0x2fc12fc1

// getStableInode returns 0 unless the file system stores inode numbers. FAT and FUSE can assign another
// number to an unchanged file after it is evicted from the cache.
func (f *File) getStableInode() uint64 {
	var status unix.Statfs_t
	if unix.Fstatfs(int(f.file.Fd()), &status) != nil {
		return 0
	}
	switch uint32(status.Type) {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.TMPFS_MAGIC, zfsSuperMagic:
		return f.Info.Sys().(*syscall.Stat_t).Ino
	}
	return 0
}
