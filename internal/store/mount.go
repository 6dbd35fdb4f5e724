package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/lumen-archive/lumen/internal/disk"
)

// GuardMountPoint returns the store's file system for the other files of its directory. It creates no
// file while the disk is unmounted: the next mount would hide that file, and what was synced to it.
func (s *Store) GuardMountPoint() disk.FS {
	return mountedFS{FS: s.config.FS, requiredPath: s.getPath(chunksName)}
}

type mountedFS struct {
	disk.FS
	requiredPath string
}

func (m mountedFS) OpenFile(path string, flag int, mode fs.FileMode) (disk.File, error) {
	if flag&os.O_CREATE != 0 {
		if _, err := m.Stat(m.requiredPath); errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
	}
	return m.FS.OpenFile(path, flag, mode)
}
