package output

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/lumen-archive/lumen/internal/chunkbuffer"
	"github.com/lumen-archive/lumen/internal/localfs"
	"github.com/lumen-archive/lumen/internal/manifest"
)

// ErrUnsupportedEntry reports an entry that the output's file system cannot hold.
var ErrUnsupportedEntry = errors.New("the output's file system cannot hold this entry")

var (
	errReservedName  = errors.New("its name is reserved or contains a separator")
	errInvalidName   = errors.New("its name is not allowed")
	errNameCollision = errors.New("its name collides with another entry, perhaps by letter case")
)

// outputFile is an entry of a download's partial output.
type outputFile struct {
	// position is below the partial output, and source below the CID.
	position, source manifest.Position
	mode             fs.FileMode
	size             int64
	// oldPosition is below the parent of the oldCopy. hasOldFile means that a regular file is there, and isComparable
	// that only its bytes can differ from the entry.
	oldPosition              manifest.Position
	hasOldFile, isComparable bool
	// isResumed means that an earlier download has created the file, so it can have any bytes.
	isResumed    bool
	writtenBytes atomic.Int64
	// change is nil except in Sync.
	change *changedEntry
	// exists means that the entry has been created, with exactly this name. It is set before the
	// file is shared between tasks.
	exists bool
	// writeMutex lets tasks wait without a thread. A file system admits one write to a file at a time, and the others
	// would spin in the kernel.
	writeMutex sync.Mutex
}

// create runs createEntry in the entry's parent directory.
func (o *outputFile) create(cursor *localfs.Cursor, createEntry func(parent *os.Root, name string) error) error {
	name := o.position.Name
	// Windows reserves some names and treats a backslash as a separator.
	if !filepath.IsLocal(name) || filepath.Base(name) != name {
		return o.describeError(errReservedName)
	}
	parent, err := cursor.Open(o.position.Directory)
	if err == nil {
		err = createEntry(parent, name)
		// FUSE drivers, such as that of exFAT, report an invalid name as absent.
		if errors.Is(err, fs.ErrNotExist) && isLinkedDirectory(cursor, o.position.Directory) {
			err = errInvalidName
		}
	}
	o.exists = err == nil
	return o.describeError(err)
}

// isLinkedDirectory reports whether the directory at the slash-separated path still exists below the base of cursor.
func isLinkedDirectory(cursor *localfs.Cursor, path string) bool {
	_, err := cursor.GetBase().Stat(cmp.Or(path, "."))
	return err == nil
}

func (o *outputFile) createDirectoryOrLink(cursor *localfs.Cursor, target string) error {
	if o.exists {
		return nil
	}
	return o.create(cursor, func(parent *os.Root, name string) error {
		if o.mode.IsDir() {
			return parent.Mkdir(name, o.mode.Perm())
		}
		return parent.Symlink(filepath.FromSlash(target), name)
	})
}

func (o *outputFile) openExisting(cursor *localfs.Cursor, flag int) (*os.File, error) {
	parent, err := cursor.Open(o.position.Directory)
	if err != nil {
		return nil, err
	}
	return localfs.OpenFile(parent, o.position.Name, flag, 0)
}

// update opens the file for one change, so a download holds no descriptors while it waits.
func (o *outputFile) update(cursor *localfs.Cursor, change func(*os.File) error) (err error) {
	var file *os.File
	if o.exists {
		file, err = o.openExisting(cursor, os.O_WRONLY)
		err = o.describeError(err)
	} else {
		err = o.create(cursor, func(parent *os.Root, name string) error {
			file, err = localfs.OpenFile(parent, name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, o.mode)
			return err
		})
	}
	if err != nil {
		return err
	}
	return o.describeError(cmp.Or(change(file), file.Close()))
}

func (o *outputFile) allocate(cursor *localfs.Cursor, size int64) error {
	return o.update(cursor, func(file *os.File) error { return file.Truncate(size) })
}

// writeAt leaves holes for the pages that are zero.
func (o *outputFile) writeAt(cursor *localfs.Cursor, data []byte, offset int64) error {
	o.writeMutex.Lock()
	defer o.writeMutex.Unlock()
	return o.update(cursor, func(file *os.File) (err error) {
		for run := range splitPageRuns(data, offset) {
			part, partOffset := data[run.start:run.end], offset+int64(run.start)
			if !run.isZero || o.isResumed && !o.hasData(cursor, part, partOffset) {
				_, err = file.WriteAt(part, partOffset)
			} else if offset+int64(run.end) == o.size {
				err = file.Truncate(o.size)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// hasData reports whether the file has data at offset.
func (o *outputFile) hasData(cursor *localfs.Cursor, data []byte, offset int64) bool {
	buffer := chunkbuffer.Allocate(len(data))
	defer chunkbuffer.Release(buffer)
	return o.readAt(cursor, buffer, offset) && bytes.Equal(buffer, data)
}

func (o *outputFile) getOldFile() *outputFile {
	return &outputFile{position: o.oldPosition, exists: true}
}

// readAt fills buffer, with zeros where the file is missing, short or unreadable.
func (o *outputFile) readAt(cursor *localfs.Cursor, buffer []byte, offset int64) (isComplete bool) {
	count := 0
	if file, err := o.openExisting(cursor, os.O_RDONLY|localfs.NonblockingFlag); err == nil {
		count, _ = file.ReadAt(buffer, offset)
		_ = file.Close()
	}
	clear(buffer[count:])
	return count == len(buffer) && o.exists
}

// describeError names the entry by its path below the CID, in place of the partial output's.
func (o *outputFile) describeError(err error) error {
	if err == nil {
		return nil
	}
	if errno, isErrno := errors.AsType[syscall.Errno](err); isErrno {
		err = errno
	}
	if errors.Is(err, fs.ErrExist) {
		err = errNameCollision
	}
	if o.isUnsupported(err) {
		err = fmt.Errorf("%w: %w", ErrUnsupportedEntry, err)
	}
	switch {
	case o.source.Name == "":
		return fmt.Errorf("write the output: %w", err)
	case o.mode.IsDir():
		return fmt.Errorf("directory %q: %w", o.source.Path(), err)
	case o.mode.IsRegular():
		return fmt.Errorf("file %q: %w", o.source.Path(), err)
	}
	return fmt.Errorf("symbolic link %q: %w", o.source.Path(), err)
}

// isUnsupported reports whether err is about this entry's name, type or size.
func (o *outputFile) isUnsupported(err error) bool {
	causes := []error{errReservedName, errInvalidName, errNameCollision, errors.ErrUnsupported, syscall.ENAMETOOLONG, syscall.EILSEQ, syscall.EINVAL, syscall.EFBIG}
	if runtime.GOOS == "windows" {
		const errorInvalidFunction, errorInvalidName, errorFilenameTooLong, errorPrivilegeNotHeld syscall.Errno = 1, 123, 206, 1314
		causes = append(causes, errorInvalidFunction, errorInvalidName, errorFilenameTooLong, errorPrivilegeNotHeld)
	}
	if o.mode.Type() == fs.ModeSymlink {
		causes = append(causes, syscall.EPERM) // FAT and exFAT on Linux.
	}
	return slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}
