package chunkfile

import (
	"io/fs"
	"syscall"
	"time"
)

// getChangeTime returns the ctime, which a restore from a backup cannot set back.
func getChangeTime(info fs.FileInfo) time.Time {
	if status, ok := info.Sys().(*syscall.Stat_t); ok {
		return time.Unix(status.Ctim.Unix())
	}
	return info.ModTime()
}
