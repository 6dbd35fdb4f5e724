package files

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/lumen-archive/lumen/internal/manifest"
)

var (
	// ErrPathNotFound reports a path that is absent below a CID. It wraps fs.ErrNotExist.
	ErrPathNotFound = fmt.Errorf("%w", fs.ErrNotExist)
	// ErrIsDirectory reports a file operation on a directory.
	ErrIsDirectory = errors.New("is a directory")
	// ErrNotDirectory reports a directory operation on a file.
	ErrNotDirectory = errors.New("is not a directory")
)

// Item is a file, directory or symbolic link at or below a root CID. The root has an empty Path.
type Item struct {
	manifest.Entry
	// Root is the manifest or chunk that the path was resolved from.
	Root manifest.Link
	// Totals covers the whole tree below Root.
	Totals manifest.Totals
	// treeOffset is the size of the files that precede the entry in the tree.
	treeOffset int64
}

// GetRootDirectory returns the root of the tree that the item is in.
func (i Item) GetRootDirectory() Item {
	return Item{Entry: manifest.Entry{Type: manifest.EntryDirectory}, Root: i.Root, Totals: i.Totals}
}

// IsDirectory reports whether the item is a directory.
func (i Item) IsDirectory() bool { return i.Type == manifest.EntryDirectory }

// GetCID returns the item's own CID. Subdirectories, links and packed files have none.
func (i Item) GetCID() (manifest.CID, bool) {
	if i.Name == "" {
		return i.Root.CID, true
	}
	return i.Content.Link.CID, i.Content.IsWhole()
}

// GetMode returns the mode that a download gives the item, before the umask.
func (i Item) GetMode() fs.FileMode {
	switch i.Type {
	case manifest.EntryDirectory:
		return fs.ModeDir | 0o777
	case manifest.EntrySymlink:
		return fs.ModeSymlink | 0o777
	case manifest.EntryExecutable:
		return 0o777
	}
	return 0o666
}

// GetFileInfo describes the item under the given name. Its Sys method returns the Item.
func (i Item) GetFileInfo(name string) fs.FileInfo { return fileInfo{name: name, item: i} }

type fileInfo struct {
	name string
	item Item
}

func (f fileInfo) Name() string       { return f.name }
func (f fileInfo) Size() int64        { return f.item.Content.Size }
func (f fileInfo) Mode() fs.FileMode  { return f.item.GetMode() &^ 0o222 }
func (f fileInfo) ModTime() time.Time { return time.Time{} }
func (f fileInfo) IsDir() bool        { return f.item.IsDirectory() }
func (f fileInfo) Sys() any           { return f.item }
