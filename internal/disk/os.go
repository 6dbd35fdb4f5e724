package disk

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"runtime"
	"syscall"

	"github.com/gofrs/flock"
)

// OS is the operating system's file system.
var OS FS = osFS{}

type osFS struct{}

func (osFS) OpenFile(path string, flag int, mode fs.FileMode) (File, error) {
	file, err := os.OpenFile(path, flag, mode)
	if err != nil {
		return nil, err
	}
	return file, nil
}

func (osFS) Stat(path string) (fs.FileInfo, error)     { return os.Stat(path) }
func (osFS) Rename(oldPath, newPath string) error      { return os.Rename(oldPath, newPath) }
func (osFS) Remove(path string) error                  { return os.Remove(path) }
func (osFS) Mkdir(path string, mode fs.FileMode) error { return os.Mkdir(path, mode) }

func (osFS) ListDirectory(path string, visit func(name string) bool) error {
	// Batches keep memory constant in a directory of a million entries.
	const batchSize = 1024
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	defer directory.Close()
	for {
		names, err := directory.Readdirnames(batchSize)
		for _, name := range names {
			if !visit(name) {
				return nil
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
	}
}

func (osFS) SyncDirectory(path string) error {
	flag := os.O_RDONLY
	if runtime.GOOS == "windows" {
		// FlushFileBuffers needs write access, and CreateFile opens a directory only with this flag.
		const fileFlagBackupSemantics = 0x02000000
		flag = os.O_RDWR | fileFlagBackupSemantics
	}
	directory, err := os.OpenFile(path, flag, 0)
	if err != nil {
		return err
	}
	err = directory.Sync()
	// A file system without this operation, such as SMB, completes directory changes before it returns.
	if errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		err = nil
	}
	return errors.Join(err, directory.Close())
}

func (osFS) Lock(path string) (io.Closer, error) {
	lock := flock.New(path)
	isLocked, err := lock.TryLock()
	if errors.Is(err, syscall.ENOLCK) || errors.Is(err, errors.ErrUnsupported) {
		return nil, fmt.Errorf("lock %s: the file system has no file locks (%w); use a local disk, or mount it with locking enabled", path, err)
	}
	if err != nil {
		return nil, err
	}
	if !isLocked {
		return nil, fmt.Errorf("lock %s: %w", path, ErrLocked)
	}
	return lock, nil
}
