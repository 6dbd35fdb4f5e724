package files

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/lumen-archive/lumen/internal/manifest"
)

// A walk reads up to lookaheadSize bytes and lookaheadCount entries ahead. That hides the latency of a
// cold disk, and the time that each full pack takes to hash and encode.
const lookaheadSize, lookaheadCount = 16 << 20, 256

// sourceTree is a directory tree to upload. Every access goes through root, and every entry that is
// opened must be the one that was listed, so a change during the upload cannot publish anything else.
type sourceTree struct {
	// prefix is the tree's path with a trailing separator. It is not cleaned, which would change the
	// meaning of "link/..".
	prefix string
	root   *os.Root
	selector
}

// directoryScope is what an entry inherits from its ancestors.
type directoryScope struct {
	ignored         patternList
	isIncluded      bool
	allowsOwnerOnly bool
}

func openSourceTree(path string, selection Selection) (*sourceTree, error) {
	selector, err := newSelector(path, selection)
	if err != nil {
		return nil, err
	}
	if !os.IsPathSeparator(path[len(path)-1]) {
		path += string(filepath.Separator)
	}
	root, err := os.OpenRoot(path)
	return &sourceTree{prefix: path, root: root, selector: selector}, err
}

// scan checks every entry, and sends nothing.
func (t *sourceTree) scan(ctx context.Context) (summary ScanSummary, err error) {
	scanErr := new(ScanError)
	summary.ExcludedCount, err = t.walk(ctx, secretScanSize, func(source *sourceEntry) error {
		summary.Size += source.size
		if source.err != nil {
			scanErr.add(source.getFinding())
		}
		return nil
	})
	if err == nil && len(scanErr.Findings) > 0 {
		err = scanErr
	}
	return summary, err
}

// walk visits the selected entries in the order of manifest.Position.Compare.
func (t *sourceTree) walk(ctx context.Context, maxWholeSize int64, visit func(*sourceEntry) error) (excludedCount int, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	w := &sourceWalker{
		sourceTree: t, ctx: ctx, maxWholeSize: maxWholeSize, cursor: newDirectoryCursor(t.root),
		queue: make(chan *queuedEntry, lookaheadCount), capacity: semaphore.NewWeighted(lookaheadSize),
	}
	go func() {
		defer close(w.queue)
		defer w.cursor.close()
		w.walkDirectory(&sourceEntry{localPath: t.prefix, scope: directoryScope{allowsOwnerOnly: t.allowsOwnerOnly}}, nil)
	}()
	defer func() { go w.discardQueue() }()
	for queued, isOpen := receive(ctx, w.queue); isOpen; queued, isOpen = receive(ctx, w.queue) {
		if !waitFor(ctx, queued.done) {
			go queued.discard()
			break
		}
		err := visit(queued.source)
		queued.source.close()
		w.capacity.Release(queued.weight)
		if err != nil {
			return 0, err
		}
	}
	if ctx.Err() != nil {
		return 0, context.Cause(ctx)
	}
	return w.excludedCount, nil
}

// receive reports false if channel is closed or ctx ends.
func receive[Element any](ctx context.Context, channel <-chan Element) (element Element, isOpen bool) {
	select {
	case element, isOpen = <-channel:
	case <-ctx.Done():
	}
	return element, isOpen
}

// sourceWalker does a walk's file operations on goroutines of its own, so that a hung mount does
// not delay cancellation.
type sourceWalker struct {
	*sourceTree
	ctx           context.Context
	maxWholeSize  int64
	cursor        *directoryCursor
	queue         chan *queuedEntry
	capacity      *semaphore.Weighted
	excludedCount int
}

// queuedEntry is a position of the walk. done is closed once source has been inspected.
type queuedEntry struct {
	source *sourceEntry
	weight int64
	done   chan struct{}
}

func (q *queuedEntry) discard() {
	<-q.done
	q.source.close()
}

func (w *sourceWalker) discardQueue() {
	for queued := range w.queue {
		queued.discard()
	}
}

// enqueue reserves the next position of the walk for source, and returns the function that delivers it.
func (w *sourceWalker) enqueue(source *sourceEntry, size int64) (deliver func()) {
	weight := min(max(size, lookaheadSize/lookaheadCount), manifest.MaxPackedSize)
	queued := &queuedEntry{source: source, weight: weight, done: make(chan struct{})}
	_ = w.capacity.Acquire(w.ctx, weight) // After a cancellation, the queue is only discarded.
	w.queue <- queued
	return func() { close(queued.done) }
}

// listedEntry is a directory entry as it was when its parent was listed.
type listedEntry struct {
	source *sourceEntry
	info   fs.FileInfo
}

// walkDirectory queues the entries below directory. listed is nil for the root.
func (w *sourceWalker) walkDirectory(directory *sourceEntry, listed fs.FileInfo) {
	subdirectories, err := w.enqueueChildren(directory, listed)
	if err != nil {
		w.enqueue(&sourceEntry{localPath: directory.localPath, err: err}, 0)()
	}
	for _, subdirectory := range subdirectories {
		if w.ctx.Err() == nil {
			w.walkDirectory(subdirectory.source, subdirectory.info)
		}
	}
}

func (w *sourceWalker) enqueueChildren(directory *sourceEntry, listed fs.FileInfo) (subdirectories []listedEntry, err error) {
	path := directory.Path()
	parent, entries, err := w.openDirectory(path, listed)
	if err != nil {
		return nil, err
	}
	var reads sync.WaitGroup
	defer func() {
		go func() {
			reads.Wait()
			_ = parent.Close()
		}()
	}()
	scope := directory.scope
	entries, scope.ignored, err = extractIgnoreFiles(parent, path, entries, scope.ignored)
	for index := 0; index < len(entries) && err == nil && w.ctx.Err() == nil; index++ {
		source := &sourceEntry{Entry: manifest.Entry{Position: manifest.Position{Directory: path, Name: entries[index].Name()}}, scope: scope}
		isDirectory := entries[index].IsDir()
		if w.isExcluded(source.Path(), isDirectory, scope.ignored) {
			w.excludedCount++
			continue
		}
		source.localPath = w.prefix + filepath.FromSlash(source.Path())
		source.scope.isIncluded = w.included.match(source.Path(), isDirectory, scope.isIncluded)
		info, infoErr := entries[index].Info()
		switch {
		case infoErr != nil:
			source.err = infoErr
			w.enqueue(source, 0)()
		case info.IsDir():
			source.err = source.inspect(w.sourceTree, parent, info, w.maxWholeSize)
			// The finding for a directory stands for the modes of everything in it.
			source.scope.allowsOwnerOnly = scope.allowsOwnerOnly || source.err != nil
			if source.err == nil || errors.Is(source.err, ErrLikelySecret) {
				subdirectories = append(subdirectories, listedEntry{source: source, info: info})
			}
			w.enqueue(source, 0)()
		default:
			deliver := w.enqueue(source, info.Size())
			reads.Go(func() {
				source.err = source.inspect(w.sourceTree, parent, info, w.maxWholeSize)
				deliver()
			})
		}
	}
	return subdirectories, err
}

// openDirectory returns a handle that the caller closes, and the sorted entries.
func (w *sourceWalker) openDirectory(path string, listed fs.FileInfo) (*os.Root, []fs.DirEntry, error) {
	directory, entries, err := w.cursor.list(path)
	if err != nil {
		return nil, nil, err
	}
	if info, err := directory.Stat("."); err != nil || (listed != nil && !os.SameFile(info, listed)) {
		return nil, nil, cmp.Or(err, errChanged)
	}
	directory, err = directory.OpenRoot(".")
	return directory, entries, err
}
