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
	"sync"
	"syscall"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/localfs"
	"github.com/lumen-archive/lumen/internal/manifest"
)

// maxConcurrentSyncs lets the file system commit many files with one flush of the device.
const maxConcurrentSyncs = 64

// commit moves the content to outputPath. An existing output is replaced only by a copy that is
// synced and has its permissions, and stays in the partial output until that is removed.
func (p *partialOutput) commit(ctx context.Context, outputPath string, item files.Item, overwrite bool) error {
	exists, err := checkReplaceable(outputPath, item, overwrite)
	if err != nil {
		return err
	}
	contentPath := filepath.Join(p.path, p.name)
	if !exists {
		return os.Rename(contentPath, outputPath)
	}
	if err := p.prepareReplacement(ctx, outputPath, overwrite); err != nil {
		return fmt.Errorf("output %s is unchanged: %w", outputPath, err)
	}
	// Syncing can take minutes.
	if _, err := checkReplaceable(outputPath, item, overwrite); err != nil {
		return err
	}
	if item.IsDirectory() {
		err = p.replaceDirectory(contentPath, outputPath, overwrite)
	} else {
		err = os.Rename(contentPath, outputPath)
	}
	if err != nil {
		return err
	}
	return ignoreUnsupported(disk.OS.SyncDirectory(filepath.Dir(outputPath)))
}

// ignoreUnsupported drops the error of a file system that lacks an operation.
func ignoreUnsupported(err error) error {
	if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.EINVAL) {
		return nil
	}
	return err
}

// prepareReplacement gives each entry the permissions of the one that it replaces, and syncs it if
// needsSync is set.
func (p *partialOutput) prepareReplacement(ctx context.Context, outputPath string, needsSync bool) error {
	outputParent, err := os.OpenRoot(filepath.Dir(outputPath))
	if err != nil {
		return err
	}
	defer outputParent.Close()
	oldCursor := localfs.NewCursor(outputParent)
	defer oldCursor.Close()
	var oldCursorMutex sync.Mutex
	var syncs errgroup.Group
	syncs.SetLimit(maxConcurrentSyncs)

	// Children come first, because a directory's permissions can deny access to them.
	err = walkDisk(ctx, p.root, p.name, nil, func(parent *os.Root, position manifest.Position, info fs.FileInfo) error {
		oldPosition := replaceTop(position, filepath.Base(outputPath))
		oldCursorMutex.Lock()
		oldParent, _ := oldCursor.Open(oldPosition.Directory) // The directory may be new.
		oldCursorMutex.Unlock()
		old := findReplacedEntry(oldParent, oldPosition.Name, info)
		if info.Mode().Type() == fs.ModeSymlink {
			if old != nil {
				copyLinkOwner(parent, position.Name, old.info)
			}
			return nil
		}
		file, err := openForCommit(parent, info)
		if err != nil {
			return err
		}
		if old != nil && !os.SameFile(old.info, info) {
			err = copyPermissions(file, info, *old)
		}
		if err != nil || !needsSync {
			return errors.Join(err, file.Close())
		}
		syncs.Go(func() error { return errors.Join(ignoreUnsupported(syncEntry(file, info)), file.Close()) })
		return nil
	})
	if err := cmp.Or(err, syncs.Wait()); err != nil {
		return err
	}
	// On macOS, this call alone flushes the device's cache.
	return ignoreUnsupported(disk.OS.SyncDirectory(p.path))
}

// replacedEntry is an entry of the existing output.
type replacedEntry struct {
	parent *os.Root
	info   fs.FileInfo
}

// findReplacedEntry returns the entry name of parent if it has the type of replacement, or else nil.
func findReplacedEntry(parent *os.Root, name string, replacement fs.FileInfo) *replacedEntry {
	if parent == nil {
		return nil
	}
	info, err := parent.Lstat(name)
	if err != nil || info.Mode().Type() != replacement.Mode().Type() {
		return nil
	}
	return &replacedEntry{parent: parent, info: info}
}

// makeMovable adds the write permission that moving a directory to another parent requires. It ignores
// errors, because the move reports a missing permission.
func makeMovable(path string) (restoreMode func() error) {
	info, err := os.Lstat(path)
	if err != nil || info.Mode()&0o200 != 0 || runtime.GOOS == "windows" {
		return func() error { return nil }
	}
	directory, err := os.Open(path)
	if err != nil {
		return func() error { return nil }
	}
	if directory.Chmod(info.Mode()|0o200) != nil {
		return directory.Close
	}
	return func() error { return errors.Join(directory.Chmod(info.Mode()), directory.Close()) }
}

func (p *partialOutput) replaceDirectory(contentPath, outputPath string, overwrite bool) (err error) {
	restoreContentMode, restoreOutputMode := makeMovable(contentPath), makeMovable(outputPath)
	defer func() { err = errors.Join(err, restoreContentMode(), restoreOutputMode()) }()
	// The old tree never gets the content's name, under which a later download would resume it.
	const exchangedName, replacedName = "exchanged", "replaced"
	exchangedPath, replacedPath := filepath.Join(p.path, exchangedName), filepath.Join(p.path, replacedName)
	if err := errors.Join(removeTree(p.root, exchangedName), removeTree(p.root, replacedName)); err != nil {
		return fmt.Errorf("remove the previously replaced copy in %s: %w", p.path, err)
	}
	if err := os.Rename(contentPath, exchangedPath); err != nil {
		return err
	}
	err = exchangePaths(exchangedPath, outputPath)
	if err != nil && ignoreUnsupported(err) == nil {
		// Windows and network file systems have no atomic exchange.
		err = replaceByTwoRenames(exchangedPath, outputPath, replacedPath)
	}
	if errors.Is(err, syscall.EXDEV) {
		if err := os.Rename(exchangedPath, contentPath); err != nil {
			return err
		}
		return replaceByRemoval(contentPath, outputPath, overwrite)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("replace output %s: %w", outputPath, err), os.Rename(exchangedPath, contentPath))
	}
	return nil
}

func replaceByTwoRenames(newPath, outputPath, replacedPath string) error {
	if err := os.Rename(outputPath, replacedPath); err != nil {
		return err
	}
	if err := os.Rename(newPath, outputPath); err != nil {
		return errors.Join(err, os.Rename(replacedPath, outputPath))
	}
	return nil
}

// replaceByRemoval is for an output that cannot be renamed, as in a lower layer of overlayfs. After an
// interruption, the content is still complete in the partial output.
func replaceByRemoval(contentPath, outputPath string, overwrite bool) error {
	parent, err := os.OpenRoot(filepath.Dir(outputPath))
	if err != nil {
		return err
	}
	defer parent.Close()
	if overwrite {
		err = removeTree(parent, filepath.Base(outputPath))
	} else {
		err = parent.Remove(filepath.Base(outputPath))
	}
	if err != nil {
		return fmt.Errorf("remove the old copy at %s, which its file system cannot rename: %w", outputPath, err)
	}
	return os.Rename(contentPath, outputPath)
}

// listMountPoints returns the mounts at and below path, and the absolute path without symbolic links that they begin with.
func listMountPoints(path string) (resolvedPath string, mounts []*mountinfo.Info, err error) {
	resolvedPath, err = filepath.Abs(path)
	if err == nil {
		resolvedPath, err = filepath.EvalSymlinks(resolvedPath)
	}
	if err == nil {
		mounts, err = mountinfo.GetMounts(mountinfo.PrefixFilter(resolvedPath))
	}
	if err != nil {
		return "", nil, fmt.Errorf("find the mount points in %s: %w", path, err)
	}
	return resolvedPath, mounts, nil
}

// checkNoMountPoint fails if deleting the tree at path would delete files of another mount.
func checkNoMountPoint(path string) error {
	_, mounts, err := listMountPoints(path)
	if len(mounts) > 0 {
		return fmt.Errorf("%s is never replaced, because %s is a mount point: unmount it, or name another output", path, mounts[0].Mountpoint)
	}
	return err
}
