package output

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkbuffer"
	"github.com/lumen-archive/lumen/internal/localfs"
	"github.com/lumen-archive/lumen/internal/manifest"
)

// maxMovedEntries bounds each index of an oldCopy. Content beyond it is fetched if it has moved.
const maxMovedEntries = 128 << 10

// oldCopy is the output that a download replaces. It only suggests bytes, which tasks verify as they
// do those of a partial output, so updating a copy to a new edition fetches only what has changed.
type oldCopy struct {
	parent *os.Root
	// name is the output's entry in parent. It is empty if parent is the output.
	name string
	// Content is expected at its own path. These index the files whose path or size the new tree lacks.
	movedChunks     map[manifest.Link]span
	movedSmallFiles map[smallFileKey]*outputFile
}

type smallFileKey struct {
	name string
	size int
}

// openOldCopy returns nil if there is no readable output.
func openOldCopy(outputPath string) *oldCopy {
	if _, err := os.Lstat(outputPath); err != nil {
		return nil
	}
	parent, err := os.OpenRoot(filepath.Dir(outputPath))
	if err != nil {
		return nil
	}
	return newOldCopy(parent, filepath.Base(outputPath))
}

func newOldCopy(parent *os.Root, name string) *oldCopy {
	return &oldCopy{
		parent: parent, name: name,
		movedChunks: make(map[manifest.Link]span), movedSmallFiles: make(map[smallFileKey]*outputFile),
	}
}

// replaceTop returns position with name as its first component.
func replaceTop(position manifest.Position, name string) manifest.Position {
	if position.Directory == "" {
		return manifest.Position{Name: name}
	}
	top, _, _ := strings.Cut(position.Directory, "/")
	return manifest.Position{Directory: name + position.Directory[len(top):], Name: position.Name}
}

// indexOldCopy ignores errors: what it misses is fetched, and the download meets those of manifests again.
func (w *replacementWriter) indexOldCopy() {
	ctx := w.window.Context
	var mutex sync.Mutex
	_ = walkDisk(ctx, w.old.parent, w.old.name, func(parent *os.Root, position manifest.Position, info fs.FileInfo) error {
		if !info.Mode().IsRegular() {
			return nil
		}
		item, _, err := w.findSource(replaceTop(position, w.topName))
		if err != nil || item.Content.Size == info.Size() {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		w.old.indexMovedFile(ctx, parent, position, info.Size())
		return nil
	}, nil)
}

// indexMovedFile adds the regular file at position, which is in parent. No task may be running.
func (o *oldCopy) indexMovedFile(ctx context.Context, parent *os.Root, position manifest.Position, size int64) {
	file := &outputFile{position: position, exists: true}
	switch {
	case size > manifest.MaxPackedSize:
		o.indexChunks(ctx, parent, file)
	case len(o.movedSmallFiles) < maxMovedEntries:
		o.movedSmallFiles[smallFileKey{name: position.Name, size: int(size)}] = file
	}
}

func (o *oldCopy) indexChunks(ctx context.Context, parent *os.Root, old *outputFile) {
	file, err := localfs.OpenFile(parent, old.position.Name, os.O_RDONLY|localfs.NonblockingFlag, 0)
	if err != nil {
		return
	}
	defer file.Close()
	buffer := chunkbuffer.Acquire(chunk.MaxSize)
	defer chunkbuffer.Release(buffer)
	for offset := int64(0); len(o.movedChunks) < maxMovedEntries && ctx.Err() == nil; offset += chunk.MaxSize {
		size, _ := file.ReadAt(buffer, offset)
		if size == 0 {
			return
		}
		link := manifest.Link{CID: manifest.CID{Key: chunk.Sum(buffer[:size])}, Size: size}
		o.movedChunks[link] = span{file: old, fileOffset: offset, length: size}
	}
}

// hasCandidate reports whether readChunk has any file to read for t.
func (o *oldCopy) hasCandidate(t *task) bool {
	_, isMoved := o.movedChunks[t.Link]
	return isMoved || slices.ContainsFunc(t.spans, func(s span) bool { return s.file.hasOldFile || o.findMovedFile(s) != nil })
}

func (o *oldCopy) findMovedFile(s span) *outputFile {
	return o.movedSmallFiles[smallFileKey{name: s.file.oldPosition.Name, size: s.length}]
}

// readChunk fills buffer with the old bytes of t's extent, and with zeros where there are none.
// A pack is assembled at its new offsets, so its unchanged files match even if others have grown.
func (o *oldCopy) readChunk(t *task, buffer []byte) {
	cursor := localfs.NewCursor(o.parent)
	defer cursor.Close()
	if moved, isMoved := o.movedChunks[t.Link]; isMoved {
		moved.file.readAt(cursor, buffer, moved.fileOffset+int64(t.Offset))
		return
	}
	var spans []span
	for _, s := range t.spans {
		switch moved := o.findMovedFile(s); {
		case moved != nil && !s.file.isComparable:
			s.file = moved
		case s.file.hasOldFile:
			s.file = s.file.getOldFile()
		default:
			continue
		}
		spans = append(spans, s)
	}
	clear(buffer)
	readCoveringSpans(spans, buffer, t.Offset, func(file *outputFile, part []byte, fileOffset int64) bool {
		return file.readAt(cursor, part, fileOffset)
	})
}
