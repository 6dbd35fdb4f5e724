package disk

import (
	"errors"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
)

// TemporarySuffix ends the name of a file that is not completely written.
const TemporarySuffix = ".tmp"

// ReadFile returns the contents of the file at path.
func ReadFile(fileSystem FS, path string) ([]byte, error) {
	file, err := fileSystem.OpenFile(path, os.O_RDONLY, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64))
}

// ListNames returns the names in the directory at path, in no particular order.
func ListNames(fileSystem FS, path string) (names []string, err error) {
	err = fileSystem.ListDirectory(path, func(name string) bool {
		names = append(names, name)
		return true
	})
	return names, err
}

// WriteOptions are the parameters of ReplaceFile.
type WriteOptions struct {
	Mode fs.FileMode
	// Sync makes the contents durable before the rename. The rename itself becomes durable with
	// the next SyncDirectory.
	Sync bool
}

// ReplaceFile writes the concatenation of parts to a temporary file and renames it to path.
// The temporary name is fixed, so crashes leave at most one behind, and calls for the same path
// must not overlap.
func ReplaceFile(fileSystem FS, path string, options WriteOptions, parts ...[]byte) error {
	return ReplaceFileWith(fileSystem, path, options, writeParts(parts...))
}

func writeParts(parts ...[]byte) func(io.Writer) error {
	return func(output io.Writer) error {
		for _, part := range parts {
			if _, err := output.Write(part); err != nil {
				return err
			}
		}
		return nil
	}
}

// ReplaceFileWith is ReplaceFile for contents that write produces. An error of write leaves path unchanged.
func ReplaceFileWith(fileSystem FS, path string, options WriteOptions, write func(io.Writer) error) error {
	temporaryPath := path + TemporarySuffix
	const flag = os.O_WRONLY | os.O_CREATE | os.O_EXCL // An existing file would keep its mode and owner.
	file, err := fileSystem.OpenFile(temporaryPath, flag, options.Mode)
	if errors.Is(err, fs.ErrExist) {
		if err = fileSystem.Remove(temporaryPath); err == nil {
			file, err = fileSystem.OpenFile(temporaryPath, flag, options.Mode)
		}
	}
	if err != nil {
		return err
	}
	return writeAndRename(fileSystem, file, temporaryPath, path, options.Sync, write)
}

// writeAndRename closes file, and removes it after a failure.
func writeAndRename(fileSystem FS, file File, temporaryPath, path string, shouldSync bool, write func(io.Writer) error) error {
	err := write(file)
	if err == nil && shouldSync {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = fileSystem.Rename(temporaryPath, path)
	}
	if err != nil {
		return errors.Join(err, RemoveIfExists(fileSystem, temporaryPath))
	}
	return nil
}

// WriteFileAtomic durably replaces the file at path, readable only by its owner. After a crash the
// file has either its old contents or data. Calls for the same path must not overlap.
func WriteFileAtomic(fileSystem FS, path string, data ...[]byte) error {
	if err := ReplaceFile(fileSystem, path, WriteOptions{Mode: 0o600, Sync: true}, data...); err != nil {
		return err
	}
	return fileSystem.SyncDirectory(filepath.Dir(path))
}

// OverwriteFile durably writes data over the start of the file at path. Within the file's size that needs
// no free space, but a crash can leave a mixture of both contents.
func OverwriteFile(fileSystem FS, path string, data []byte) error {
	file, err := fileSystem.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0)
	return errors.Join(err, file.Sync(), file.Close(), fileSystem.SyncDirectory(filepath.Dir(path)))
}

// SetMarkerFile creates or removes an empty file, which usually works on a full disk. The change is
// durable after the next SyncDirectory.
func SetMarkerFile(fileSystem FS, path string, shouldExist bool) error {
	if !shouldExist {
		return RemoveIfExists(fileSystem, path)
	}
	file, err := fileSystem.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// RemoveIfExists removes the file at path. A missing file is not an error.
func RemoveIfExists(fileSystem FS, path string) error {
	if err := fileSystem.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// MkdirAll durably creates the directory at path and its missing parents, accessible only to
// their owner.
func MkdirAll(fileSystem FS, path string) error {
	path = filepath.Clean(path)
	parent := filepath.Dir(path)
	if _, err := fileSystem.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := MkdirAll(fileSystem, parent); err != nil {
		return err
	}
	if err := fileSystem.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return fileSystem.SyncDirectory(parent)
}
