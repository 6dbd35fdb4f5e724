package output

import (
	"io"

	"github.com/lumen-archive/lumen/internal/localfs"
)

// spanReader fills buffer with a chunk's bytes from offset on, and reports whether spans had them all.
type spanReader func(spans []span, buffer []byte, offset int) bool

func newFileSpanReader(reader io.ReaderAt) spanReader {
	return func(spans []span, buffer []byte, offset int) bool {
		return readCoveringSpans(spans, buffer, offset, func(_ *outputFile, part []byte, fileOffset int64) bool {
			count, _ := reader.ReadAt(part, fileOffset)
			return count == len(part)
		})
	}
}

// readPartialSpans is the spanReader of the partial output.
func (w *treeWriter) readPartialSpans(spans []span, buffer []byte, offset int) bool {
	cursor := localfs.NewCursor(w.root)
	defer cursor.Close()
	return readCoveringSpans(spans, buffer, offset, func(file *outputFile, part []byte, fileOffset int64) bool {
		return file.readAt(cursor, part, fileOffset)
	})
}

// readCoveringSpans calls readAt for each part of buffer, which starts at offset in a chunk, that a
// span has. It reports whether every byte was read.
func readCoveringSpans(spans []span, buffer []byte, offset int, readAt func(file *outputFile, part []byte, fileOffset int64) bool) bool {
	readBytes, next := 0, offset
	for _, s := range spans {
		from, to := max(next, s.chunkOffset), min(offset+len(buffer), s.chunkOffset+s.length)
		if from >= to {
			continue
		}
		if readAt(s.file, buffer[from-offset:to-offset], s.fileOffset+int64(from-s.chunkOffset)) {
			readBytes += to - from
		}
		next = to
	}
	return readBytes == len(buffer)
}
