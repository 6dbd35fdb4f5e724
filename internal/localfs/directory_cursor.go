package localfs

import (
	"cmp"
	"io/fs"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// cursorStride is the number of levels between the ancestors that a Cursor keeps open. The
// deepest valid path then takes 32 descriptors.
const cursorStride = 64

// Cursor opens the directories of a depth-first traversal. os.Root resolves a path with
// one system call for each component, which would make a deep tree take quadratic time.
type Cursor struct {
	stack []cursorLevel // stack[0] is the base, which the cursor does not own.
}

type cursorLevel struct {
	prefix string // The slash-separated path with a trailing slash, or empty for the base.
	depth  int
	root   *os.Root
}

// NewCursor returns a cursor at base, which stays open after Close.
func NewCursor(base *os.Root) *Cursor {
	return &Cursor{stack: []cursorLevel{{root: base}}}
}

// GetBase returns the directory at which the cursor's paths begin.
func (c *Cursor) GetBase() *os.Root { return c.stack[0].root }

func (c *Cursor) getTop() cursorLevel { return c.stack[len(c.stack)-1] }

func (c *Cursor) pop() {
	_ = c.getTop().root.Close() // A directory has nothing to flush.
	c.stack = c.stack[:len(c.stack)-1]
}

// Open returns the directory at the slash-separated path, which is empty for the base. The result
// is valid until a call with another path. Calls that repeat the latest path may be concurrent.
func (c *Cursor) Open(path string) (*os.Root, error) {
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

// UnreadableEntry stands for a name that its directory lists, but whose metadata cannot be read.
type UnreadableEntry struct {
	name string
	Err  error
}

func (e UnreadableEntry) Name() string     { return e.name }
func (UnreadableEntry) Size() int64        { return 0 }
func (UnreadableEntry) Mode() fs.FileMode  { return fs.ModeIrregular }
func (UnreadableEntry) ModTime() time.Time { return time.Time{} }
func (UnreadableEntry) IsDir() bool        { return false }
func (UnreadableEntry) Sys() any           { return nil }

// List opens the directory at path and returns its entries, sorted by name.
func (c *Cursor) List(path string) (*os.Root, []fs.FileInfo, error) {
	directory, entries, err := c.ListWithUnreadable(path)
	for _, entry := range entries {
		if unreadable, isUnreadable := entry.(UnreadableEntry); isUnreadable {
			return nil, nil, unreadable.Err
		}
	}
	return directory, entries, err
}

// ListNames opens the directory at path and returns its sorted names.
func (c *Cursor) ListNames(path string) (*os.Root, []string, error) {
	directory, err := c.Open(path)
	if err != nil {
		return nil, nil, err
	}
	names, err := readSortedNames(directory)
	return directory, names, err
}

// ListWithUnreadable is like list, but returns each UnreadableEntry instead of failing.
func (c *Cursor) ListWithUnreadable(path string) (*os.Root, []fs.FileInfo, error) {
	directory, names, err := c.ListNames(path)
	if err != nil {
		return nil, nil, err
	}
	// ENOENT means a deletion only if the name is no longer listed. A damaged directory gives it too.
	relistNames := sync.OnceValues(func() ([]string, error) { return readSortedNames(directory) })
	entries := make([]fs.FileInfo, len(names))
	_ = RunConcurrently(len(names), 32, func(index int) error {
		entries[index], _ = directory.Lstat(names[index]) // A failure is repeated below.
		return nil
	})
	for index, name := range names {
		if entries[index] != nil {
			continue
		}
		remainingNames, err := relistNames()
		if err != nil {
			return nil, nil, err
		}
		if _, isListed := slices.BinarySearch(remainingNames, name); !isListed {
			continue
		}
		if entries[index], err = directory.Lstat(name); err != nil {
			entries[index] = UnreadableEntry{name: name, Err: err}
		}
	}
	return directory, slices.DeleteFunc(entries, func(info fs.FileInfo) bool { return info == nil }), nil
}

func readSortedNames(directory *os.Root) ([]string, error) {
	file, err := directory.Open(".")
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// In an os.Root, ReadDir would call Lstat for one name after another.
	names, err := file.Readdirnames(-1)
	slices.Sort(names)
	return names, err
}

// RunConcurrently calls run for each index below count, in batches of at least minBatchSize that share
// the processors. A batch stops at its first error.
func RunConcurrently(count, minBatchSize int, run func(index int) error) error {
	const maxBatchCount = 8
	batchCount := max(min(count/minBatchSize, runtime.GOMAXPROCS(0), maxBatchCount), 1)
	runBatch := func(batch int) (err error) {
		for index := batch; index < count && err == nil; index += batchCount {
			err = run(index)
		}
		return err
	}
	var batches errgroup.Group
	for batch := 1; batch < batchCount; batch++ {
		batches.Go(func() error { return runBatch(batch) })
	}
	return cmp.Or(runBatch(0), batches.Wait())
}

func (c *Cursor) Close() {
	for len(c.stack) > 1 {
		c.pop()
	}
}
