package output

import (
	"bytes"
	"iter"
	"slices"
)

// pageSize is the smallest hole of common file systems.
const pageSize = 4 << 10

var zeroPage [pageSize]byte

func isZero(data []byte) bool {
	for page := range slices.Chunk(data, pageSize) {
		if !bytes.Equal(page, zeroPage[:len(page)]) {
			return false
		}
	}
	return true
}

// pageRun is the part of a buffer from start to end, whose pages are either all zero or all nonzero.
type pageRun struct {
	start, end int
	isZero     bool
}

// splitPageRuns divides data, which begins at fileOffset in its file, at the file's page boundaries.
func splitPageRuns(data []byte, fileOffset int64) iter.Seq[pageRun] {
	return func(yield func(pageRun) bool) {
		var run pageRun
		for run.end < len(data) {
			pageEnd := min(run.end+pageSize-int((fileOffset+int64(run.end))%pageSize), len(data))
			isZeroPage := isZero(data[run.end:pageEnd])
			if isZeroPage != run.isZero && run.end > run.start {
				if !yield(run) {
					return
				}
				run.start = run.end
			}
			run.end = pageEnd
			run.isZero = isZeroPage
		}
		if run.end > run.start {
			yield(run)
		}
	}
}
