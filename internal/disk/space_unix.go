//go:build linux || darwin || freebsd

package disk

import (
	"io/fs"
	"syscall"
)

//nolint:unconvert // The field types differ between systems.
func (osFS) GetSpace(path string) (Space, error) {
	var stats syscall.Statfs_t
	if err := syscall.Statfs(path, &stats); err != nil {
		return Space{}, &fs.PathError{Op: "statfs", Path: path, Err: err}
	}
	blockSize := int64(stats.Bsize)
	return Space{Total: int64(stats.Blocks) * blockSize, Available: int64(stats.Bavail) * blockSize}, nil
}
