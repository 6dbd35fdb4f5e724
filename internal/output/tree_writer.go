package output

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/localfs"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/takedown"
)

// maxPackGap is the most bytes between two files of a pack that are fetched in order to save a request.
const maxPackGap = 64 << 10

// treeWriter writes the files of a download to a partial output, except those that the old copy has.
type treeWriter struct {
	*downloader
	root *os.Root
	// old is the output that the download replaces, or nil.
	old         *oldCopy
	destination destination
	// requiresAvailability makes an unavailable file fail the download although OnSkip is set.
	requiresAvailability bool

	// tasks counts those that are running.
	tasks sync.WaitGroup

	// These belong to the goroutine that walks the tree.
	cursor           *localfs.Cursor
	packTask         *task // Files of the latest pack that have not been requested yet.
	otherPacks       *pendingPacks
	unnamedSkipCount int64

	skipMutex          sync.Mutex
	skipped            map[*outputFile]bool
	firstSkipCause     error
	hasUnavailableSkip bool
}

func newTreeWriter(d *downloader, root *os.Root, old *oldCopy) *treeWriter {
	return &treeWriter{downloader: d, root: root, old: old, cursor: localfs.NewCursor(root), packTask: new(task), otherPacks: newPendingPacks(), skipped: make(map[*outputFile]bool)}
}

func newOutputFile(item files.Item, position manifest.Position, exists bool) *outputFile {
	return &outputFile{position: position, source: item.Position, mode: item.GetMode(), size: item.Content.Size, exists: exists, isResumed: exists}
}

// skipOrFail returns cause, unless the download can go on without file.
func (w *treeWriter) skipOrFail(cause error, file *outputFile) error {
	isUnavailable := files.IsUnavailable(cause)
	isPermanent := errors.Is(cause, ErrUnsupportedEntry) || errors.Is(cause, takedown.ErrBlocked) || errors.Is(cause, ErrConflict)
	isSkippable := isPermanent || isUnavailable && !w.requiresAvailability
	if !isSkippable || w.options.OnSkip == nil {
		return cause
	}
	w.skipMutex.Lock()
	defer w.skipMutex.Unlock()
	if !w.skipped[file] && w.window.Context.Err() == nil {
		w.skipped[file] = true
		w.firstSkipCause = cmp.Or(w.firstSkipCause, cause)
		w.hasUnavailableSkip = w.hasUnavailableSkip || isUnavailable
		w.options.OnSkip(file.source.Path(), cause)
	}
	return context.Cause(w.window.Context)
}

// skipPage reports the entries of page under the only name that is known.
func (w *treeWriter) skipPage(page files.LostPage) error {
	w.unnamedSkipCount += page.Totals.EntryCount - 1
	cause := fmt.Errorf("the names of %d entries from %q on are unavailable: %w", page.Totals.EntryCount, page.First.Path(), page.Err)
	return w.skipOrFail(cause, &outputFile{source: page.First})
}

// getSkipError wraps ErrIncomplete if entries were left out. No task may be running.
func (w *treeWriter) getSkipError() error {
	if len(w.skipped) == 0 {
		return nil
	}
	skipCount := int64(len(w.skipped)) + w.unnamedSkipCount
	return fmt.Errorf("%w: %d entries were left out, the first because of: %w", ErrIncomplete, skipCount, w.firstSkipCause)
}

// addFile starts the tasks of a file. That of its pack can wait for flushPack.
func (w *treeWriter) addFile(file *outputFile, item files.Item) error {
	content := item.Content
	switch {
	case content.Size > 0 && !content.IsWhole():
		return w.addPackedFile(file, item)
	case !file.isComparable:
	case content.Size > 0 && !content.Link.CID.IsManifest:
		return w.planFile(item, file, w.startDiskTask) // Its only task compares it.
	default:
		isKept, err := w.keepIfHashesMatch(file, item)
		if isKept {
			w.addProgress(content.Size)
		}
		if isKept || err != nil {
			return err
		}
		file.isComparable = false
	}
	if err := file.allocate(w.cursor, content.Size); err != nil {
		return err
	}
	if content.Size == 0 {
		w.destination.completeFile(file)
	}
	return w.planFile(item, file, w.startDiskTask)
}

// addPackedFile adds a file to the task that fetches the part of a pack that its files span.
func (w *treeWriter) addPackedFile(file *outputFile, item files.Item) error {
	e, err := w.resolver.FindAllowedExtent(w.window.Context, item, 0)
	if err == nil && e.Link != w.packTask.Link {
		err = w.switchPack(e.Link)
	}
	if err == nil && !w.canExtendPackTask(e) {
		err = w.startPackTask()
	}
	if err == nil {
		w.packTask.addSpan(e, file, 0)
	}
	return err
}

// switchPack makes the task of pack the current one. The previous one waits, unless it has reached the end of its pack.
func (w *treeWriter) switchPack(pack manifest.Link) (err error) {
	if t := w.packTask; t.Offset+t.Length < t.Link.Size {
		w.otherPacks.addTask(t)
	} else {
		err = w.startPackTask()
	}
	w.packTask = w.otherPacks.takeTask(pack)
	for err == nil && w.otherPacks.isOverLimit() {
		err = w.startDiskTask(w.otherPacks.takeOldestTask())
	}
	return err
}

func (w *treeWriter) canExtendPackTask(e files.Extent) bool {
	t := w.packTask
	isNear := e.Offset <= t.Offset+t.Length+maxPackGap
	return len(t.spans) < maxSpansPerBatch && isNear && w.resolver.CanJoin(w.window.Context, t.Extent, e)
}

func (w *treeWriter) addWrittenBytes(file *outputFile, byteCount int64) {
	w.addProgress(byteCount)
	if file.writtenBytes.Add(byteCount) == file.size {
		w.destination.completeFile(file)
	}
}

// flushPack starts the tasks of all packs.
func (w *treeWriter) flushPack() error {
	for w.otherPacks.tasks.Len() > 0 {
		if err := w.startDiskTask(w.otherPacks.takeOldestTask()); err != nil {
			return err
		}
	}
	return w.startPackTask()
}

func (w *treeWriter) startPackTask() error {
	t := w.packTask
	if len(t.spans) == 0 {
		return nil
	}
	w.packTask = new(task)
	return w.startDiskTask(t)
}
