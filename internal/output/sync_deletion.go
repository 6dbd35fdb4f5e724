package output

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"sync"

	"github.com/lumen-archive/lumen/internal/manifest"
)

// extraVisitFunc receives the position below the mirror, and whether the selection has the entry.
type extraVisitFunc func(parent *os.Root, position manifest.Position, info fs.FileInfo, isSelected bool) error

// walkExtraEntry visits the descendants of extra, and then extra. It omits mount points, and follows no links.
func (m *mirror) walkExtraEntry(extra extraEntry, visit extraVisitFunc) error {
	base, err := m.localCursor.Open(extra.position.Directory)
	if err != nil {
		return err
	}
	// selectedDirectories is keyed by the paths of walkDisk.
	var selectedDirectories sync.Map
	selectedDirectories.Store("", extra.isSelected)
	locate := func(position manifest.Position, info fs.FileInfo) (_ manifest.Position, isSelected bool) {
		isParentSelected, _ := selectedDirectories.Load(position.Directory)
		position.Directory = path.Join(extra.position.Directory, position.Directory)
		return position, isParentSelected == true || m.selection.matchesEntry(position.Path(), info.IsDir())
	}
	before := func(_ *os.Root, position manifest.Position, info fs.FileInfo) error {
		localPosition, isSelected := locate(position, info)
		// Another download is using a partial output, and only the superuser can list lost+found.
		isReserved := info.IsDir() && (position.Name == PartialSuffix || localPosition == manifest.Position{Name: "lost+found"})
		if isReserved || m.isMountPoint(localPosition) {
			return fs.SkipDir
		}
		if info.IsDir() {
			selectedDirectories.Store(position.Path(), isSelected)
		}
		return nil
	}
	return walkDisk(m.window.Context, base, extra.position.Name, before, func(parent *os.Root, position manifest.Position, info fs.FileInfo) error {
		localPosition, isSelected := locate(position, info)
		return visit(parent, localPosition, info, isSelected)
	})
}

func (m *mirror) deleteExtraEntries() error {
	for _, extra := range m.extraEntries {
		err := m.walkExtraEntry(extra, func(parent *os.Root, position manifest.Position, info fs.FileInfo, isSelected bool) error {
			if !isSelected {
				return nil
			}
			err := parent.Remove(position.Name)
			if err == nil {
				m.deletedCount.Add(1)
			}
			// ErrExist matches the error for a directory that still has an entry, such as a mount point.
			if isAbsent(err) || info.IsDir() && os.IsExist(err) {
				return nil
			}
			return err
		})
		if err != nil && !isAbsent(err) {
			return fmt.Errorf("delete %q: %w", extra.position.Path(), err)
		}
	}
	return nil
}

// indexMovedFiles finds the extra files that can be the pending changes under other paths. It reads only large files
// with the size of a change, and ignores errors, because what it misses is fetched.
func (m *mirror) indexMovedFiles() {
	sizes := make(map[int64]bool)
	for _, change := range m.changes {
		if size := change.item.Content.Size; size > 0 && (change.local == nil || change.local.Size() != size) {
			sizes[size] = true
		}
	}
	extras := m.extraEntries[min(m.indexedExtraCount, len(m.extraEntries)):]
	if len(sizes) == 0 || len(extras) == 0 {
		return
	}
	m.indexedExtraCount = len(m.extraEntries)
	m.tasks.Wait() // They read the index.
	var mutex sync.Mutex
	for _, extra := range extras {
		_ = m.walkExtraEntry(extra, func(parent *os.Root, position manifest.Position, info fs.FileInfo, _ bool) error {
			if info.Mode().IsRegular() && sizes[info.Size()] {
				mutex.Lock()
				defer mutex.Unlock()
				m.old.indexMovedFile(m.window.Context, parent, position, info.Size())
			}
			return nil
		})
	}
}
