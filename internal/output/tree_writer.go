package output

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"strings"
	"sync"

	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/localfs"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/takedown"
)

// treeWriter creates a download's files. Nothing can be written outside the output: a walk yields
// only entries whose parents are directory entries, every entry is created exclusively so that two
// names never become one, and os.Root confines each operation in any case.
type treeWriter struct {
	*downloader
	root *os.Root
	// top is written to the entry topName of root.
	top     files.Item
	topName string
	// isResumed means that an earlier download has left a part of top.
	isResumed bool
	// old is the output that the download replaces, or nil.
	old *oldCopy
	// lostPages has those that pruneStaleEntries has met.
	lostPages files.LostPageSet

	// These belong to the goroutine that walks the tree.
	cursor             *localfs.Cursor
	packTask           *task // Files of one pack that have not been requested yet.
	skippedDirectories map[string]bool
	unnamedSkipCount   int64

	skipMutex      sync.Mutex
	skipped        map[*outputFile]bool
	firstSkipCause error
}

// writeItem downloads item to partial, where an earlier download may have left a part of it. skipErr
// wraps ErrIncomplete if entries were left out.
func writeItem(d *downloader, partial *partialOutput, item files.Item, outputPath string) (skipErr, err error) {
	root := partial.root
	w := &treeWriter{
		downloader: d, root: root, top: item, topName: partial.name, old: openOldCopy(outputPath),
		cursor: localfs.NewCursor(root), packTask: new(task),
		skippedDirectories: make(map[string]bool), skipped: make(map[*outputFile]bool),
	}
	defer w.cursor.Close()
	if w.old != nil {
		defer w.old.parent.Close()
		w.indexOldCopy()
	}
	d.setSpanReader(newDirectorySpanReader(root))
	if err := d.finish(w.addTree()); err != nil || len(w.skipped) == 0 {
		return nil, err
	}
	for file := range w.skipped {
		if file.exists {
			err = errors.Join(err, root.Remove(file.position.Path()))
		}
	}
	skipCount := int64(len(w.skipped)) + w.unnamedSkipCount
	return fmt.Errorf("%w: %d entries were left out, the first because of: %w", ErrIncomplete, skipCount, w.firstSkipCause), err
}

func (w *treeWriter) addTree() error {
	isResumed, err := w.pruneStaleEntries()
	if err != nil {
		return err
	}
	w.isResumed = isResumed
	if err := w.addItem(w.top, manifest.Position{Name: w.topName}, isResumed); err != nil {
		return err
	}
	if w.top.IsDirectory() {
		if err := w.addChildren(); err != nil {
			return err
		}
	}
	return w.flushPack()
}

func (w *treeWriter) addChildren() error {
	var parent, outputDirectory string
	var existingNames map[string]bool
	for child, err := range w.resolver.WalkWithOptions(w.window.Context, w.top, files.ScanOptions{LoadsFileManifests: true, OnLostPage: w.skipPage}) {
		if err != nil {
			return err
		}
		if w.skippedDirectories[child.Directory] {
			w.markSkipped(child)
			continue
		}
		if outputDirectory == "" || child.Directory != parent {
			parent = child.Directory
			outputDirectory = path.Join(w.topName, strings.TrimPrefix(parent, w.top.Path()))
			if w.isResumed {
				existingNames, err = w.listNames(outputDirectory)
			}
		}
		if err == nil {
			err = w.addItem(child, manifest.Position{Directory: outputDirectory, Name: child.Name}, existingNames[child.Name])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// listNames returns exact names, which a lookup on a case-insensitive file system would not give.
func (w *treeWriter) listNames(directory string) (map[string]bool, error) {
	_, entries, err := w.cursor.List(directory)
	names := make(map[string]bool, len(entries))
	for _, entry := range entries {
		names[entry.Name()] = true
	}
	return names, err
}

func (w *treeWriter) addItem(item files.Item, position manifest.Position, exists bool) error {
	file := &outputFile{position: position, source: item.Position, mode: item.GetMode(), exists: exists}
	var err error
	switch content := item.Content; {
	case !item.Type.IsFile():
		err = file.createDirectoryOrLink(w.cursor, item.Target)
	case content.Size == 0 || content.IsWhole():
		err = w.addWholeFile(file, item)
	default:
		err = w.addPackedFile(file, item)
	}
	if err != nil {
		w.markSkipped(item)
		return w.skipOrFail(err, file)
	}
	return context.Cause(w.window.Context)
}

func (w *treeWriter) markSkipped(item files.Item) {
	if item.IsDirectory() {
		w.skippedDirectories[item.Path()] = true
	}
}

// skipOrFail returns cause, unless the download can go on without file.
func (w *treeWriter) skipOrFail(cause error, file *outputFile) error {
	isSkippable := errors.Is(cause, ErrUnsupportedEntry) || errors.Is(cause, takedown.ErrBlocked) || files.IsUnavailable(cause)
	if !isSkippable || w.options.OnSkip == nil || file.position.Directory == "" {
		return cause
	}
	w.skipMutex.Lock()
	defer w.skipMutex.Unlock()
	if !w.skipped[file] && w.window.Context.Err() == nil {
		w.skipped[file] = true
		w.firstSkipCause = cmp.Or(w.firstSkipCause, cause)
		w.options.OnSkip(file.source.Path(), cause)
	}
	return context.Cause(w.window.Context)
}

// skipPage reports the entries of page under the only name that is known.
func (w *treeWriter) skipPage(page files.LostPage) error {
	w.unnamedSkipCount += page.Totals.EntryCount - 1
	cause := fmt.Errorf("the names of %d entries from %q on are unavailable: %w", page.Totals.EntryCount, page.First.Path(), page.Err)
	return w.skipOrFail(cause, &outputFile{position: manifest.Position{Directory: w.topName}, source: page.First})
}

// addWholeFile creates a file at its full size, and starts a task for each of its chunks.
func (w *treeWriter) addWholeFile(file *outputFile, item files.Item) error {
	if err := file.allocate(w.cursor, item.Content.Size); err != nil {
		return err
	}
	return w.planFile(item, file, w.startDiskTask)
}

// addPackedFile adds a file to the task that fetches the part of a pack that its files span.
func (w *treeWriter) addPackedFile(file *outputFile, item files.Item) error {
	e, err := w.resolver.FindAllowedExtent(w.window.Context, item, 0)
	if err == nil && (len(w.packTask.spans) == maxSpansPerBatch || !w.resolver.CanJoin(w.window.Context, w.packTask.Extent, e)) {
		err = w.flushPack()
	}
	if err == nil {
		w.packTask.addSpan(e, file, 0)
	}
	return err
}

func (w *treeWriter) flushPack() error {
	t := w.packTask
	if len(t.spans) == 0 {
		return nil
	}
	w.packTask = new(task)
	return w.startDiskTask(t)
}
