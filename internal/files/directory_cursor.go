package files

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"strings"

	"github.com/lumen-archive/lumen/internal/manifest"
)

// cursorStride is the number of levels between the ancestors that a directoryCursor keeps open. The
// deepest valid path then takes 32 descriptors.
const cursorStride = 64

// directoryCursor opens the directories of a depth-first traversal. os.Root resolves a path with
// one system call for each component, which would make a deep tree take quadratic time.
type directoryCursor struct {
	stack []cursorLevel // stack[0] is the base, which the cursor does not own.
}

type cursorLevel struct {
	prefix string // The slash-separated path with a trailing slash, or empty for the base.
	depth  int
	root   *os.Root
}

func newDirectoryCursor(base *os.Root) *directoryCursor {
	return &directoryCursor{stack: []cursorLevel{{root: base}}}
}

func (c *directoryCursor) getTop() cursorLevel { return c.stack[len(c.stack)-1] }

func (c *directoryCursor) pop() {
	_ = c.getTop().root.Close() // A directory has nothing to flush.
	c.stack = c.stack[:len(c.stack)-1]
}

// open returns the directory at the slash-separated path, which is empty for the base. The result
// is valid until the next call.
func (c *directoryCursor) open(path string) (*os.Root, error) {
	if path != "" {
		path += "/"
	}
	for !strings.HasPrefix(path, c.getTop().prefix) {
		c.pop()
	}
	for parent := c.getTop(); parent.prefix != path; parent = c.getTop() {
		name, _, _ := strings.Cut(path[len(parent.prefix):], "/")
		// Without the suffix, OpenRoot would wait for the writer of a named pipe.
		child, err := parent.root.OpenRoot(name + "/.")
		if err != nil {
			return nil, err
		}
		if parent.depth%cursorStride != 0 {
			c.pop()
		}
		c.stack = append(c.stack, cursorLevel{prefix: path[:len(parent.prefix)+len(name)+1], depth: parent.depth + 1, root: child})
	}
	return c.getTop().root, nil
}

// list opens the directory at path and returns its entries, sorted by name.
func (c *directoryCursor) list(path string) (*os.Root, []fs.DirEntry, error) {
	directory, err := c.open(path)
	if err != nil {
		return nil, nil, err
	}
	entries, err := fs.ReadDir(directory.FS(), ".")
	return directory, entries, err
}

func (c *directoryCursor) close() {
	for len(c.stack) > 1 {
		c.pop()
	}
}

// visitFunc receives an entry and its open parent directory.
type visitFunc func(parent *os.Root, position manifest.Position, info fs.FileInfo) error

// walkDisk visits the entry name of base and everything below it, and follows no links. It calls
// before ahead of a directory's children, which fs.SkipDir omits, and after once they are done.
// Either may be nil.
func walkDisk(ctx context.Context, base *os.Root, name string, before, after visitFunc) error {
	cursor := newDirectoryCursor(base)
	defer cursor.close()
	call := func(visit visitFunc, position manifest.Position, info fs.FileInfo) error {
		if visit == nil || ctx.Err() != nil {
			return context.Cause(ctx)
		}
		parent, err := cursor.open(position.Directory)
		if err != nil {
			return err
		}
		return visit(parent, position, info)
	}
	var walk func(manifest.Position, fs.DirEntry) error
	walk = func(position manifest.Position, entry fs.DirEntry) error {
		info, err := entry.Info()
		if err == nil {
			err = call(before, position, info)
		}
		var children []fs.DirEntry
		if err == nil && info.IsDir() {
			_, children, err = cursor.list(position.Path())
		}
		for index := 0; index < len(children) && err == nil; index++ {
			err = walk(manifest.Position{Directory: position.Path(), Name: children[index].Name()}, children[index])
		}
		switch {
		case errors.Is(err, fs.SkipDir):
			return nil
		case err != nil:
			return err
		}
		return call(after, position, info)
	}
	info, err := base.Lstat(name)
	if err != nil {
		return err
	}
	return walk(manifest.Position{Name: name}, fs.FileInfoToDirEntry(info))
}
