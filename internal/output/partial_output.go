package output

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"github.com/gofrs/flock"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/manifest"
)

const (
	// PartialSuffix is appended to an output path to name the directory of its unfinished download.
	PartialSuffix = ".lumen-partial"
	// lockName is the first entry of a partial output to be created, and the last to be removed.
	lockName = "lock"
	// maxLockAttempts bounds the retries while other downloads keep removing the directory.
	maxLockAttempts = 16
)

// tryLock is a variable so that a test can simulate a file system without locks.
var tryLock = (*flock.Flock).TryLock

// partialOutput is the private, locked directory in which a download is assembled. Only the holder
// of the lock changes it.
type partialOutput struct {
	path string
	root *os.Root
	lock *flock.Flock
	// ownerPath, if set, is the marker that stands for lock on a file system without locks.
	ownerPath string
	// name is the content's entry in the directory. It is a hash of the CID and the path.
	name string
}

func openPartialOutput(outputPath string, item files.Item) (*partialOutput, error) {
	// Most file systems limit a name to 255 bytes.
	const maxBaseSize = 255 - len(PartialSuffix)
	parent, base := filepath.Split(outputPath)
	if len(base) > maxBaseSize {
		base = chunk.Sum([]byte(base)).String()
	}
	if err := os.MkdirAll(filepath.Dir(outputPath), 0o777); err != nil {
		return nil, err
	}
	p, err := lockPartialOutput(parent + base + PartialSuffix)
	if err != nil {
		return nil, fmt.Errorf("output %s: %w", outputPath, err)
	}
	p.name = chunk.Sum([]byte(item.Root.CID.String() + "/" + item.Path())).String()[:32]
	if err := p.adoptOtherContent(); err != nil {
		return nil, errors.Join(fmt.Errorf("resume from %s: %w", p.path, err), p.close())
	}
	return p, nil
}

// lockPartialOutput creates the directory at path if necessary.
func lockPartialOutput(path string) (*partialOutput, error) {
	p := &partialOutput{path: path}
	err := p.acquireLock()
	for attempt := 1; attempt < maxLockAttempts && errors.Is(err, fs.ErrNotExist); attempt++ {
		err = p.acquireLock()
	}
	if err != nil {
		return nil, err
	}
	if p.root, err = os.OpenRoot(p.path); err != nil {
		return nil, errors.Join(err, p.releaseLock())
	}
	return p, nil
}

// adoptOtherContent leaves at most one content, under p.name, so that the data of a name's earlier edition
// neither fills the disk nor is fetched again. A resumed download verifies all that it keeps.
func (p *partialOutput) adoptOtherContent() error {
	names, err := fs.Glob(p.root.FS(), strings.Repeat("[0-9a-f]", len(p.name)))
	for index, name := range names {
		if index == 0 && !slices.Contains(names, p.name) {
			err = p.root.Rename(name, p.name)
		} else if name != p.name {
			err = errors.Join(err, removeTree(p.root, name))
		}
	}
	return err
}

// acquireLock fails with fs.ErrNotExist if another download has just removed the directory.
func (p *partialOutput) acquireLock() error {
	err := os.Mkdir(p.path, 0o700)
	if errors.Is(err, fs.ErrExist) {
		err = p.checkExisting()
	}
	if err != nil {
		return err
	}
	p.lock = flock.New(filepath.Join(p.path, lockName))
	switch isLocked, err := tryLock(p.lock); {
	case isLockingUnsupported(err):
		p.ownerPath, err = createOwnerMarker(p.path)
		return err
	case !isLocked:
		return cmp.Or(err, disk.ErrLocked)
	}
	// The previous holder can have unlinked the file after it was opened here.
	locked, lockedErr := p.lock.Stat()
	current, err := os.Stat(p.lock.Path())
	if lockedErr != nil || err != nil || !os.SameFile(locked, current) {
		return errors.Join(cmp.Or(lockedErr, err, fs.ErrNotExist), p.lock.Close())
	}
	if err := checkOwnerMarkers(p.path, ""); err != nil {
		return errors.Join(err, p.lock.Close())
	}
	return nil
}

func (p *partialOutput) releaseLock() error {
	if p.ownerPath != "" {
		return os.Remove(p.ownerPath)
	}
	return p.lock.Close()
}

// checkExisting refuses a directory whose contents a download may not delete.
func (p *partialOutput) checkExisting() error {
	errForeign := fmt.Errorf("%s exists and is not a partial download: move it away", p.path)
	if info, err := os.Lstat(p.path); err != nil || !info.IsDir() {
		return cmp.Or(err, errForeign)
	}
	entries, err := os.ReadDir(p.path)
	if err != nil || len(entries) == 0 {
		return err
	}
	if !slices.ContainsFunc(entries, func(entry fs.DirEntry) bool {
		return entry.Name() == lockName || strings.HasPrefix(entry.Name(), ownerPrefix)
	}) {
		return errForeign
	}
	return checkNoMountPoint(p.path)
}

// close releases the lock, and keeps the files for a later download.
func (p *partialOutput) close() error { return errors.Join(p.root.Close(), p.releaseLock()) }

// remove deletes the files while it holds the lock, and then closes the directory.
func (p *partialOutput) remove() error {
	entries, err := fs.ReadDir(p.root.FS(), ".")
	for _, entry := range entries {
		if entry.Name() != lockName && !strings.HasPrefix(entry.Name(), ownerPrefix) {
			err = errors.Join(err, removeTree(p.root, entry.Name()))
		}
	}
	if err != nil {
		return errors.Join(fmt.Errorf("remove %s: %w", p.path, err), p.close())
	}
	// These removals fail if the next download has begun to use the directory.
	if runtime.GOOS == "windows" {
		// Windows cannot remove a file that any process has open.
		err = p.close()
		_ = os.Remove(p.lock.Path())
	} else {
		err = errors.Join(p.root.RemoveAll(lockName), p.close())
	}
	_ = os.Remove(p.path)
	return err
}

// removeTree is RemoveAll for a tree that can have read-only directories. It removes files concurrently,
// because freeing their blocks can wait for the device.
func removeTree(parent *os.Root, name string) error {
	removeFile := func(parent *os.Root, position manifest.Position, info fs.FileInfo) error {
		if !info.IsDir() {
			_ = parent.Remove(position.Name)
		} else if info.Mode()&0o700 != 0o700 {
			_ = parent.Chmod(position.Name, 0o700)
		}
		return nil
	}
	// RemoveAll takes a descriptor for each level, so it only reports what remains.
	removeDirectory := func(parent *os.Root, position manifest.Position, info fs.FileInfo) error {
		if info.IsDir() {
			_ = parent.Remove(position.Name)
		}
		return nil
	}
	_ = walkDisk(context.Background(), parent, name, removeFile, removeDirectory)
	return parent.RemoveAll(name)
}
