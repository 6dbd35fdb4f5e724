package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/lumen-archive/lumen/internal/localfs"
	"github.com/lumen-archive/lumen/internal/manifest"
)

const (
	// A walk reads up to lookaheadSize bytes and maxQueuedBatches ahead. That hides the latency of a cold
	// disk, and the time that each full pack takes to hash and encode.
	lookaheadSize, maxQueuedBatches = 16 << 20, 128
	// One goroutine reads a batch of about batchSize bytes, because starting it costs as much as reading a
	// small file. An entry counts as at least minEntryWeight.
	batchSize, minEntryWeight = 256 << 10, 4 << 10
)

// Tree is a directory tree to upload. Every access goes through root, and every entry that is
// opened must be the one that was listed, so a change during the upload cannot publish anything else.
type Tree struct {
	// prefix is the tree's path with a trailing separator. It is not cleaned, which would change the
	// meaning of "link/..".
	prefix string
	// names has the base name of the tree's path, before and after symbolic links are resolved.
	names []string
	root  *os.Root
	selector
	scanned scannedEntries
	// OnScan, if set, receives each entry that Scan accepts, in order.
	OnScan func(*Entry)
	// ScansPackedFiles makes Entry.Head the whole content of a file of up to manifest.MaxPackedSize in Scan too.
	ScansPackedFiles bool
}

// directoryScope is what an entry inherits from its ancestors.
type directoryScope struct {
	ignored         patternList
	inclusions      patternList
	isIncluded      bool
	allowsOwnerOnly bool
}

// OpenTree opens the directory at path, for a call of Scan and then one of ReadEntries.
func OpenTree(path string, selection Selection) (*Tree, error) {
	selector, err := newSelector(path, selection)
	if err != nil {
		return nil, err
	}
	if !os.IsPathSeparator(path[len(path)-1]) {
		path += string(filepath.Separator)
	}
	root, err := os.OpenRoot(path)
	return &Tree{prefix: path, names: getBaseNames(path), root: root, selector: selector}, err
}

// Close releases the tree's root directory.
func (t *Tree) Close() error { return t.root.Close() }

func getBaseNames(path string) []string {
	return []string{filepath.Base(localfs.GetAbsolutePath(path)), filepath.Base(localfs.ResolvePath(path))}
}

// Scan checks every entry, and sends nothing.
func (t *Tree) Scan(ctx context.Context) (summary ScanSummary, err error) {
	scanErr := new(ScanError)
	maxWholeSize := int64(secretScanSize)
	if t.ScansPackedFiles {
		maxWholeSize = manifest.MaxPackedSize
	}
	summary.ExcludedCount, err = t.walk(ctx, maxWholeSize, func(source *Entry) error {
		summary.Size += source.Size
		t.scanned.add(source)
		if source.err != nil {
			scanErr.AddFinding(source.getFinding())
		} else if t.OnScan != nil {
			t.OnScan(source)
		}
		return nil
	})
	if err == nil && len(scanErr.Findings) > 0 {
		err = scanErr
	}
	return summary, err
}

// ReadEntries follows scan. It passes each entry to visit, and fails if the tree has changed since.
func (t *Tree) ReadEntries(ctx context.Context, visit func(*Entry) error) error {
	_, err := t.walk(ctx, manifest.MaxPackedSize, func(source *Entry) error {
		if source.err != nil {
			return fmt.Errorf("the tree changed after it was scanned: %w", &ScanError{Findings: []Finding{source.getFinding()}})
		}
		if err := t.scanned.markRead(t.prefix, source); err != nil {
			return err
		}
		return visit(source)
	})
	if err != nil {
		return err
	}
	return t.scanned.checkAllRead(t.prefix)
}

// walk visits the selected entries in the order of manifest.Position.Compare.
func (t *Tree) walk(ctx context.Context, maxWholeSize int64, visit func(*Entry) error) (excludedCount int, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	w := &sourceWalker{
		Tree: t, ctx: ctx, maxWholeSize: maxWholeSize, cursor: localfs.NewCursor(t.root),
		queue: make(chan *entryBatch, maxQueuedBatches), capacity: semaphore.NewWeighted(lookaheadSize),
	}
	go func() {
		defer close(w.queue)
		defer w.cursor.Close()
		w.walkDirectory(&Entry{LocalPath: t.prefix, scope: directoryScope{inclusions: t.included, allowsOwnerOnly: t.allowsOwnerOnly}}, nil)
	}()
	defer func() { go w.discardQueue() }()
	for batch, isOpen := receive(ctx, w.queue); isOpen; batch, isOpen = receive(ctx, w.queue) {
		receive(ctx, batch.done)
		for index := 0; index < len(batch.entries) && err == nil && ctx.Err() == nil; index++ {
			err = visit(batch.entries[index].source)
		}
		go batch.discard()
		w.capacity.Release(batch.weight)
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
	*Tree
	ctx           context.Context
	maxWholeSize  int64
	cursor        *localfs.Cursor
	queue         chan *entryBatch
	capacity      *semaphore.Weighted
	excludedCount int
}

// entryBatch is consecutive entries of one directory. done is closed once they have been inspected.
type entryBatch struct {
	entries []listedEntry
	weight  int64
	done    chan struct{}
}

func (b *entryBatch) discard() {
	<-b.done
	for _, entry := range b.entries {
		entry.source.close()
	}
}

func (w *sourceWalker) discardQueue() {
	for batch := range w.queue {
		batch.discard()
	}
}

// enqueueBatch reserves the next position of the walk, and returns the function that reads the batch's files.
func (w *sourceWalker) enqueueBatch(parent *os.Root, batch entryBatch) (read func()) {
	batch.done = make(chan struct{})
	_ = w.capacity.Acquire(w.ctx, batch.weight) // After a cancellation, the queue is only discarded.
	w.queue <- &batch
	return func() {
		defer close(batch.done)
		for _, entry := range batch.entries {
			if entry.info != nil && !entry.info.IsDir() && w.ctx.Err() == nil {
				entry.source.err = entry.source.inspect(w.ctx, w.Tree, parent, entry.info, w.maxWholeSize)
			}
		}
	}
}

// listedEntry is a directory entry as it was when its parent was listed.
type listedEntry struct {
	source *Entry
	info   fs.FileInfo
}

// walkDirectory queues the entries below directory. listed is nil for the root.
func (w *sourceWalker) walkDirectory(directory *Entry, listed fs.FileInfo) {
	subdirectories, err := w.enqueueChildren(directory, listed)
	if err != nil {
		w.enqueueBatch(nil, entryBatch{entries: []listedEntry{{source: &Entry{LocalPath: directory.LocalPath, err: err}}}})()
	}
	for _, subdirectory := range subdirectories {
		if w.ctx.Err() == nil {
			w.walkDirectory(subdirectory.source, subdirectory.info)
		}
	}
}

func (w *sourceWalker) enqueueChildren(directory *Entry, listed fs.FileInfo) (subdirectories []listedEntry, err error) {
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
	if w.usesIgnoreFiles {
		entries, scope.ignored, err = extractIgnoreFiles(parent, path, entries, scope.ignored)
	}
	var batch entryBatch
	for index := 0; index < len(entries) && err == nil && w.ctx.Err() == nil; index++ {
		info := entries[index]
		source := &Entry{Entry: manifest.Entry{Position: manifest.Position{Directory: path, Name: info.Name()}}, scope: scope}
		isDirectory := info.IsDir()
		if w.isExcluded(source.Path(), isDirectory, scope.ignored) && (!isDirectory || !w.keepsChild(source.Path(), info, scope.ignored)) {
			w.excludedCount++
			continue
		}
		source.LocalPath = w.prefix + filepath.FromSlash(source.Path())
		source.scope.isIncluded = scope.inclusions.match(source.Path(), isDirectory, scope.isIncluded)
		if isDirectory && !source.scope.isIncluded {
			source.scope.inclusions = scope.inclusions.removeOverridden(source.Path())
		}
		if isDirectory {
			source.err = source.inspect(w.ctx, w.Tree, parent, info, w.maxWholeSize)
			// The finding for a directory stands for the modes of everything in it.
			source.scope.allowsOwnerOnly = scope.allowsOwnerOnly || source.err != nil
			if source.err == nil || errors.Is(source.err, ErrLikelySecret) {
				subdirectories = append(subdirectories, listedEntry{source: source, info: info})
			}
		}
		if batch.weight >= batchSize {
			reads.Go(w.enqueueBatch(parent, batch))
			batch = entryBatch{}
		}
		batch.entries = append(batch.entries, listedEntry{source: source, info: info})
		batch.weight += min(max(info.Size(), minEntryWeight), manifest.MaxPackedSize)
	}
	reads.Go(w.enqueueBatch(parent, batch))
	return subdirectories, err
}

// keepsChild reports whether only implied patterns exclude a directory, and a negation keeps one of its
// children. One that cannot be read stays excluded.
func (w *sourceWalker) keepsChild(path string, listed fs.FileInfo, ignored patternList) bool {
	explicit := w.selector
	explicit.excluded = explicit.excluded.removeImplied()
	if explicit.isExcluded(path, true, ignored.removeImplied()) {
		return false
	}
	directory, entries, err := w.openDirectory(path, listed)
	if err != nil {
		return false
	}
	defer directory.Close()
	if w.usesIgnoreFiles {
		entries, ignored, _ = extractIgnoreFiles(directory, path, entries, ignored) // An error leaves no entries.
	}
	return slices.ContainsFunc(entries, func(child fs.FileInfo) bool { return !w.isExcluded(path+"/"+child.Name(), child.IsDir(), ignored) })
}

// openDirectory returns a handle that the caller closes, and the sorted entries.
func (w *sourceWalker) openDirectory(path string, listed fs.FileInfo) (*os.Root, []fs.FileInfo, error) {
	directory, entries, err := w.cursor.ListWithUnreadable(path)
	if err != nil {
		return nil, nil, err
	}
	if info, err := directory.Stat("."); err != nil || (listed != nil && !os.SameFile(info, listed)) {
		return nil, nil, cmp.Or(err, errChanged)
	}
	directory, err = directory.OpenRoot(".")
	return directory, entries, err
}

// ScanSummary describes what an upload is about to send.
type ScanSummary struct {
	// Size is the number of content bytes. It is 0 for a pipe or a device.
	Size int64
	// ExcludedCount is the number of entries that are left out. A directory counts as one.
	ExcludedCount int
}
