package output

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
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
	name   string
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
	return &oldCopy{
		parent: parent, name: filepath.Base(outputPath),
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
func (w *treeWriter) indexOldCopy() {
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
		file := &outputFile{position: position, exists: true}
		mutex.Lock()
		defer mutex.Unlock()
		switch {
		case info.Size() > manifest.MaxPackedSize:
			w.old.indexChunks(ctx, parent, file)
		case len(w.old.movedSmallFiles) < maxMovedEntries:
			w.old.movedSmallFiles[smallFileKey{name: position.Name, size: int(info.Size())}] = file
		}
		return nil
	}, nil)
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

// ReadChunk fills buffer with the old bytes of t's whole chunk, and with zeros where there are none.
// A pack is assembled at its new offsets, so its unchanged files match even if others have grown.
func (o *oldCopy) readChunk(t *task, buffer []byte) {
	cursor := localfs.NewCursor(o.parent)
	defer cursor.Close()
	if moved, isMoved := o.movedChunks[t.Link]; isMoved {
		moved.file.readAt(cursor, buffer, moved.fileOffset)
		return
	}
	spans := make([]span, len(t.spans))
	for index, s := range t.spans {
		moved := o.movedSmallFiles[smallFileKey{name: s.file.position.Name, size: s.length}]
		s.file = &outputFile{position: replaceTop(s.file.position, o.name), exists: true}
		if moved != nil && !hasFileOfSize(cursor, s.file.position, s.length) {
			s.file = moved
		}
		spans[index] = s
	}
	clear(buffer)
	readCoveringSpans(spans, buffer, 0, func(file *outputFile, part []byte, fileOffset int64) bool {
		return file.readAt(cursor, part, fileOffset)
	})
}

func hasFileOfSize(cursor *localfs.Cursor, position manifest.Position, size int) bool {
	parent, err := cursor.Open(position.Directory)
	if err != nil {
		return false
	}
	info, err := parent.Lstat(position.Name)
	return err == nil && info.Size() == int64(size)
}
