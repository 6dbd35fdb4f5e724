//go:build darwin || freebsd || netbsd

package output

import (
	"io/fs"
	"syscall"
)

func getInodeVersion(info fs.FileInfo) (inode uint64, changeTime int64) {
	status := info.Sys().(*syscall.Stat_t)
	return status.Ino, status.Ctimespec.Nano()
}
