// Package disk is the file system as a node sees it. The interface exists so that a test can
// make the disk slow, full or corrupt, and can discard unsynced writes.
package disk

import (
	"errors"
	"io"
	"io/fs"
)

// ErrLocked means that another process, or another part of this one, holds the lock.
var ErrLocked = errors.New("in use by another process")

// FS is a file system. Paths and errors are those of package os.
//
// Only two things survive a power loss: the contents of a file as of its last Sync, and the
// entries of a directory as of its last SyncDirectory.
type FS interface {
	OpenFile(path string, flag int, mode fs.FileMode) (File, error)
	Stat(path string) (fs.FileInfo, error)
	// Rename replaces newPath atomically.
	Rename(oldPath, newPath string) error
	Remove(path string) error
	Mkdir(path string, mode fs.FileMode) error
	// ListDirectory calls visit with the name of each entry, in no particular order, until visit returns false.
	ListDirectory(path string, visit func(name string) bool) error
	SyncDirectory(path string) error
	// GetSpace returns the size of the file system that has path.
	GetSpace(path string) (Space, error)
	// Lock creates the file if necessary and locks it until Close or the end of the process.
	// It returns ErrLocked instead of waiting.
	Lock(path string) (io.Closer, error)
}

// Space is the size of a file system in bytes. The zero value means that it reports none.
type Space struct {
	Total int64
	// Available is the free space that an unprivileged user may allocate.
	Available int64
}

// File is the subset of *os.File that a node uses.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.WriteCloser
	Stat() (fs.FileInfo, error)
	Truncate(size int64) error
	Sync() error
}
