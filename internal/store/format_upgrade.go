package store

import (
	"fmt"
	"io/fs"
	"math"
	"os"
	"sync"
	"syscall"

	"github.com/lumen-archive/lumen/internal/disk"
)

// firstFormat is that of e0607f3, f5e6ecf and a5fea08. Each service reads its files of that format.
const firstFormat = 1

// isEarlierFormat is false for the zero marker. Format 2 differs from the present one only in having no parts.
func (m marker) isEarlierFormat() bool { return m.Format >= firstFormat && m.Format < format }

// getUpgradedID returns the store ID in the present format. Each format changes it, because a build
// takes a marker that differs from its copy only in the format for a damaged one.
func (m marker) getUpgradedID() int64 {
	id := m.ID
	for range format - m.Format {
		id = id%math.MaxInt64 + 1
	}
	return id
}

// upgradingFS opens no file for writing before both markers have the present format, so an earlier release
// never starts on files that it cannot read. While the markers cannot be written, the disk counts as read-only.
type upgradingFS struct {
	disk.FS
	writeMarkers func() error

	mutex      sync.Mutex
	isUpgraded bool
}

func (u *upgradingFS) OpenFile(path string, flag int, mode fs.FileMode) (disk.File, error) {
	if flag != os.O_RDONLY {
		if err := u.upgradeMarkers(); err != nil {
			return nil, fmt.Errorf("%w until the directory is marked as format %d: %s", syscall.EROFS, format, err.Error())
		}
	}
	return u.FS.OpenFile(path, flag, mode)
}

func (u *upgradingFS) upgradeMarkers() error {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.isUpgraded {
		return nil
	}
	err := u.writeMarkers()
	u.isUpgraded = err == nil
	return err
}

// scheduleFormatUpgrade makes the first write replace the markers, if one of them has an earlier format.
func (s *Store) scheduleFormatUpgrade() {
	fileSystem := s.config.FS
	var paths []string
	for _, name := range []string{innerMarkerName, outerMarkerName} {
		if stored, _ := decodeMarker(fileSystem, s.getPath(name)); stored.isEarlierFormat() {
			paths = append(paths, s.getPath(name))
		}
	}
	if len(paths) == 0 {
		return
	}
	s.config.FS = &upgradingFS{FS: fileSystem, writeMarkers: func() error {
		for _, path := range paths {
			if err := disk.WriteFileAtomic(fileSystem, path, s.encodeMarker()); err != nil {
				return err
			}
		}
		return nil
	}}
}
