package output

import (
	"context"
	"errors"
	"io/fs"
	"os"

	"github.com/lumen-archive/lumen/internal/localfs"
	"github.com/lumen-archive/lumen/internal/manifest"
)

// visitFunc receives an entry and its open parent directory.
type visitFunc func(parent *os.Root, position manifest.Position, info fs.FileInfo) error

// walkDisk visits the entry name of base and everything below it, and follows no links. It calls
// before ahead of a directory's children, which fs.SkipDir omits, and after once they are done.
// Either may be nil. Children that are not directories are visited concurrently with each other.
func walkDisk(ctx context.Context, base *os.Root, name string, before, after visitFunc) error {
	w := diskWalker{ctx: ctx, cursor: localfs.NewCursor(base), before: before, after: after}
	defer w.cursor.Close()
	info, err := base.Lstat(name)
	if err != nil {
		return err
	}
	return w.walkEntry(manifest.Position{Name: name}, info)
}

type diskWalker struct {
	ctx           context.Context
	cursor        *localfs.Cursor
	before, after visitFunc
}

func (w diskWalker) callVisitor(visit visitFunc, position manifest.Position, info fs.FileInfo) error {
	if visit == nil || w.ctx.Err() != nil {
		return context.Cause(w.ctx)
	}
	parent, err := w.cursor.Open(position.Directory)
	if err != nil {
		return err
	}
	return visit(parent, position, info)
}

func (w diskWalker) walkEntry(position manifest.Position, info fs.FileInfo) error {
	err := w.callVisitor(w.before, position, info)
	if err == nil && info.IsDir() {
		err = w.walkChildren(position.Path())
	}
	switch {
	case errors.Is(err, fs.SkipDir):
		return nil
	case err != nil:
		return err
	}
	return w.callVisitor(w.after, position, info)
}

func (w diskWalker) walkChildren(path string) error {
	_, children, err := w.cursor.List(path)
	if err != nil {
		return err
	}
	walkChild := func(index int, isDirectory bool) error {
		if children[index].IsDir() != isDirectory {
			return nil
		}
		return w.walkEntry(manifest.Position{Directory: path, Name: children[index].Name()}, children[index])
	}
	err = localfs.RunConcurrently(len(children), 4, func(index int) error { return walkChild(index, false) })
	for index := 0; index < len(children) && err == nil; index++ {
		err = walkChild(index, true)
	}
	return err
}
