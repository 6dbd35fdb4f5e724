package output

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"path/filepath"
	"strings"

	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/localfs"
	"github.com/lumen-archive/lumen/internal/manifest"
)

// replacementWriter builds the whole output of GetPath in a partial output. Nothing can be written outside
// that: a walk yields only entries whose parents are directory entries, every entry is created exclusively
// so that two names never become one, and os.Root confines each operation in any case.
type replacementWriter struct {
	*treeWriter
	// top is written to the entry topName of root.
	top     files.Item
	topName string
	// isResumed means that an earlier download has left a part of top.
	isResumed bool
	// lostPages has those that pruneStaleEntries has met.
	lostPages          files.LostPageSet
	skippedDirectories map[string]bool

	oldCursor *localfs.Cursor
	// oldDirectories has the listed directories of the old copy that no symbolic link leads to.
	oldDirectories map[string]bool
}

// writeItem downloads item to partial, where an earlier download may have left a part of it. skipErr
// wraps ErrIncomplete if entries were left out.
func writeItem(d *downloader, partial *partialOutput, item files.Item, outputPath string) (skipErr, err error) {
	w := &replacementWriter{
		treeWriter: newTreeWriter(d, partial.root, openOldCopy(outputPath)), top: item, topName: partial.name,
		skippedDirectories: make(map[string]bool), oldDirectories: map[string]bool{"": true},
	}
	w.destination = w
	defer w.cursor.Close()
	if !item.IsDirectory() {
		w.options.OnSkip = nil
	}
	if w.old != nil {
		defer w.old.parent.Close()
		w.oldCursor = localfs.NewCursor(w.old.parent)
		defer w.oldCursor.Close()
		w.indexOldCopy()
	}
	d.setSpanReader(w.readPartialSpans)
	if err := d.finish(w.addTree()); err != nil {
		return nil, err
	}
	for file := range w.skipped {
		if file.exists {
			err = errors.Join(err, w.root.Remove(file.position.Path()))
		}
	}
	return w.getSkipError(), err
}

func (w *replacementWriter) addTree() error {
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

func (w *replacementWriter) addChildren() error {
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
func (w *replacementWriter) listNames(directory string) (map[string]bool, error) {
	_, sortedNames, err := w.cursor.ListNames(directory)
	names := make(map[string]bool, len(sortedNames))
	for _, name := range sortedNames {
		names[name] = true
	}
	return names, err
}

func (w *replacementWriter) addItem(item files.Item, position manifest.Position, exists bool) error {
	file := newOutputFile(item, position, exists)
	if w.old != nil {
		w.inspectOldEntry(file)
	}
	var err error
	if item.Type.IsFile() {
		err = w.addFile(file, item)
	} else {
		err = file.createDirectoryOrLink(w.cursor, item.Target)
	}
	if err == nil {
		return context.Cause(w.window.Context)
	}
	if position.Directory == "" {
		return err
	}
	w.markSkipped(item)
	return w.skipOrFail(err, file)
}

func (w *replacementWriter) markSkipped(item files.Item) {
	if item.IsDirectory() {
		w.skippedDirectories[item.Path()] = true
	}
}

func (w *replacementWriter) inspectOldEntry(file *outputFile) {
	file.oldPosition = replaceTop(file.position, w.old.name)
	if !w.oldDirectories[file.oldPosition.Directory] {
		return
	}
	var info fs.FileInfo
	if parent, err := w.oldCursor.Open(file.oldPosition.Directory); err == nil {
		info, _ = parent.Lstat(file.oldPosition.Name) // An entry that cannot be inspected is not reused.
	}
	if info != nil && info.IsDir() {
		w.oldDirectories[file.oldPosition.Path()] = true
	}
	file.setOldFile(info)
}

// keepFile gives the old file a second name in the partial output. pruneStaleEntries removes such links, so
// no later download writes to one.
func (w *replacementWriter) keepFile(file *outputFile) bool {
	linkPath := path.Join(filepath.Base(w.root.Name()), file.position.Path())
	file.exists = w.old.parent.Link(file.oldPosition.Path(), linkPath) == nil
	return file.exists
}

// completeFile does nothing, because all files are committed together.
func (*replacementWriter) completeFile(*outputFile) {}
