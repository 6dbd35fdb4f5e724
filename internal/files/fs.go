package files

import (
	"context"
	"io"
	"io/fs"
	"iter"
	"path"
	"strings"
	"sync/atomic"

	"github.com/lumen-archive/lumen/internal/manifest"
)

// FS returns a read-only view of the tree at root. It also implements fs.StatFS and fs.ReadLinkFS,
// and its files implement io.Seeker and io.ReaderAt. Unlike most file systems, it accepts names
// that are not UTF-8. Every operation fails once ctx ends.
func (r *Resolver) FS(ctx context.Context, root manifest.CID) fs.FS {
	return &treeFS{resolver: r, ctx: ctx, root: root}
}

type treeFS struct {
	resolver *Resolver
	ctx      context.Context
	root     manifest.CID

	// lastParent avoids resolving a directory's path again for each of its files.
	lastParent atomic.Pointer[resolvedDirectory]
}

type resolvedDirectory struct {
	name string
	item Item
}

func (t *treeFS) resolve(operation, name string, followsLastLink bool) (Item, error) {
	if !fs.ValidPath(strings.ToValidUTF8(name, "?")) {
		return Item{}, &fs.PathError{Op: operation, Path: name, Err: fs.ErrInvalid}
	}
	parentName, base := path.Split(name)
	if parent := t.lastParent.Load(); parent != nil && parent.name == parentName {
		if err := t.resolver.checkBlocklist(t.ctx, NewWholeExtent(parent.item.Root), Extent.Overlaps, t.root, ""); err != nil {
			return Item{}, &fs.PathError{Op: operation, Path: name, Err: err}
		}
		if item, isFound, _ := t.resolver.findChild(t.ctx, parent.item, base); isFound && item.Type != manifest.EntrySymlink {
			return item, nil
		}
	}
	item, err := t.resolver.resolve(t.ctx, t.root, name, followsLastLink)
	if err != nil {
		return Item{}, &fs.PathError{Op: operation, Path: name, Err: err}
	}
	// A position names only real directories, so an equal name has no symbolic link in it.
	if item.Name != "" && item.Directory == strings.TrimSuffix(parentName, "/") {
		parent := item.GetRootDirectory()
		parent.Name = item.Directory
		t.lastParent.Store(&resolvedDirectory{name: parentName, item: parent})
	}
	return item, nil
}

func (t *treeFS) Open(name string) (fs.File, error) {
	item, err := t.resolve("open", name, true)
	if err != nil {
		return nil, err
	}
	info := item.GetFileInfo(path.Base(name))
	if item.IsDirectory() {
		next, stop := iter.Pull2(t.resolver.List(t.ctx, item))
		return &openDirectory{info: info, next: next, stop: stop}, nil
	}
	reader, err := t.resolver.Open(t.ctx, item)
	if err != nil {
		return nil, err
	}
	return openFile{Reader: reader, info: info}, nil
}

func (t *treeFS) Stat(name string) (fs.FileInfo, error)  { return t.getInfo("stat", name, true) }
func (t *treeFS) Lstat(name string) (fs.FileInfo, error) { return t.getInfo("lstat", name, false) }

func (t *treeFS) getInfo(operation, name string, followsLastLink bool) (fs.FileInfo, error) {
	item, err := t.resolve(operation, name, followsLastLink)
	if err != nil {
		return nil, err
	}
	return item.GetFileInfo(path.Base(name)), nil
}

func (t *treeFS) ReadLink(name string) (string, error) {
	item, err := t.resolve("readlink", name, false)
	if err == nil && item.Type != manifest.EntrySymlink {
		err = &fs.PathError{Op: "readlink", Path: name, Err: fs.ErrInvalid}
	}
	return item.Target, err
}

type openFile struct {
	*Reader
	info fs.FileInfo
}

func (f openFile) Stat() (fs.FileInfo, error) { return f.info, nil }

type openDirectory struct {
	info fs.FileInfo
	next func() (Item, error, bool)
	stop func()
	// err persists, so that a listing that failed never appears to have ended.
	err error
}

func (d *openDirectory) Stat() (fs.FileInfo, error) { return d.info, nil }

func (d *openDirectory) Read([]byte) (int, error) {
	return 0, &fs.PathError{Op: "read", Path: d.info.Name(), Err: ErrIsDirectory}
}

func (d *openDirectory) ReadDir(limit int) ([]fs.DirEntry, error) {
	var entries []fs.DirEntry
	for d.err == nil && (limit <= 0 || len(entries) < limit) {
		item, err, ok := d.next()
		if !ok {
			if limit > 0 && len(entries) == 0 {
				return nil, io.EOF
			}
			break
		}
		if d.err = maskEOF(err); err == nil {
			entries = append(entries, fs.FileInfoToDirEntry(item.GetFileInfo(item.Name)))
		}
	}
	return entries, d.err
}

func (d *openDirectory) Close() error {
	d.stop()
	d.err = fs.ErrClosed
	return nil
}
