package output

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"

	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/manifest"
)

// modeProbeName is a temporary entry of the partial output.
const modeProbeName = "probe"

// pruneStaleEntries makes every entry that an earlier download left agree with the manifest in all
// but a file's bytes, which tasks verify: anyone may have changed the partial output since. It
// reports whether the top entry remains.
func (w *replacementWriter) pruneStaleEntries() (exists bool, err error) {
	if _, err := w.root.Lstat(w.topName); errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	createdModes, err := w.probeCreatedModes()
	if err != nil {
		return false, err
	}
	// A directory whose entry is in a lost page stays for as long as other pages list something below it.
	var unlistedDirectories sync.Map
	removeIfEmpty := func(parent *os.Root, position manifest.Position, _ fs.FileInfo) error {
		if _, isUnlisted := unlistedDirectories.Load(position); isUnlisted {
			_ = parent.Remove(position.Name) // This fails if it has entries.
		}
		return nil
	}
	prune := func(parent *os.Root, position manifest.Position, info fs.FileInfo) error {
		item, isListed, err := w.findSource(position)
		if files.IsUnavailable(err) && w.options.OnSkip != nil {
			unlistedDirectories.Store(position, nil)
			item, isListed, err = w.top.GetRootDirectory(), true, nil
		}
		if err != nil {
			return err
		}
		if !isListed || !isReusable(parent, info, item) {
			return cmp.Or(removeTree(parent, position.Name), fs.SkipDir)
		}
		if position.Directory == "" {
			exists = true
		}
		if mode, hasMode := createdModes[item.GetMode()]; hasMode && info.Mode() != mode {
			return parent.Chmod(position.Name, mode)
		}
		return nil
	}
	err = walkDisk(w.window.Context, w.root, w.topName, prune, removeIfEmpty)
	return exists, err
}

// probeCreatedModes maps each mode that a download requests to the one that a new entry gets, which
// depends on the umask, default ACLs and the file system.
func (w *replacementWriter) probeCreatedModes() (map[fs.FileMode]fs.FileMode, error) {
	modes := make(map[fs.FileMode]fs.FileMode)
	for _, entryType := range []manifest.EntryType{manifest.EntryFile, manifest.EntryExecutable, manifest.EntryDirectory} {
		probe := outputFile{position: manifest.Position{Name: modeProbeName}, mode: files.Item{Entry: manifest.Entry{Type: entryType}}.GetMode()}
		err := removeTree(w.root, modeProbeName)
		if err == nil && entryType.IsFile() {
			err = probe.allocate(w.cursor, 0)
		} else if err == nil {
			err = probe.createDirectoryOrLink(w.cursor, "")
		}
		if err != nil {
			return nil, err
		}
		info, err := w.root.Lstat(modeProbeName)
		if err != nil {
			return nil, err
		}
		modes[probe.mode] = info.Mode()
	}
	return modes, w.root.Remove(modeProbeName)
}

// findSource returns the item that belongs at a position of the partial output.
func (w *replacementWriter) findSource(position manifest.Position) (item files.Item, isListed bool, err error) {
	if position.Directory == "" {
		return w.top, true, nil
	}
	position.Directory = strings.TrimPrefix(path.Join(w.top.Path(), strings.TrimPrefix(position.Directory, w.topName)), "/")
	return w.lostPages.FindPosition(w.window.Context, w.resolver, w.top.GetRootDirectory(), position)
}

func isReusable(parent *os.Root, info fs.FileInfo, item files.Item) bool {
	switch {
	case info.Mode().Type() != item.GetMode().Type():
		return false
	case item.Type == manifest.EntrySymlink:
		target, err := parent.Readlink(info.Name())
		return err == nil && target == filepath.FromSlash(item.Target)
	case item.Type.IsFile():
		// A write to a file with a second name would change a file outside the output.
		return info.Size() <= item.Content.Size && !hasHardLinks(parent, info)
	}
	return true
}
