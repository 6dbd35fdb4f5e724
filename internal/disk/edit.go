package disk

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"
)

const (
	editLockTimeout       = 30 * time.Second
	editLockRetryInterval = 10 * time.Millisecond
)

// EditFile durably replaces a user's file with the result of edit, which may read it. Edits of one file
// take turns, across processes too. A symbolic link is followed, and mode applies whatever the umask.
func EditFile(path string, mode fs.FileMode, edit func() ([]byte, error)) error {
	if info, err := os.Stat(path); err == nil {
		if !info.Mode().IsRegular() {
			return fmt.Errorf("%s is not a regular file", path)
		}
		if path, err = filepath.EvalSymlinks(path); err != nil {
			return err
		}
	}
	unlock, err := lockForEdit(filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+".lock"))
	if err != nil {
		return err
	}
	defer unlock()
	data, err := edit()
	if err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*"+TemporarySuffix)
	if err != nil {
		return err
	}
	_ = file.Chmod(mode) // A file system without modes refuses; elsewhere a failure leaves 0600.
	if err := writeAndRename(OS, file, file.Name(), path, true, writeParts(data)); err != nil {
		return err
	}
	return OS.SyncDirectory(filepath.Dir(path))
}

// lockForEdit returns a function that removes and releases the lock file.
func lockForEdit(lockPath string) (unlock func(), err error) {
	ctx, cancel := context.WithTimeout(context.Background(), editLockTimeout)
	defer cancel()
	for {
		lock := flock.New(lockPath)
		if _, err := lock.TryLockContext(ctx, editLockRetryInterval); err != nil {
			return nil, fmt.Errorf("lock %s: %w", lockPath, err)
		}
		// The previous holder may have removed the file that this process opened.
		locked, lockedErr := lock.Stat()
		current, currentErr := os.Stat(lockPath)
		if lockedErr == nil && currentErr == nil && os.SameFile(locked, current) {
			return func() {
				_ = os.Remove(lockPath) // A remaining lock file is harmless.
				_ = lock.Close()
			}, nil
		}
		if errors.Is(currentErr, fs.ErrNotExist) {
			currentErr = nil
		}
		if err := errors.Join(lockedErr, currentErr, lock.Close()); err != nil {
			return nil, err
		}
	}
}
