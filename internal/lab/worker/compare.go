package worker

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lumen-archive/lumen/internal/lab/trace"
)

// comparisonSize fits the first-level data cache.
const comparisonSize = 16 << 10

var comparisonBuffers = sync.Pool{New: func() any { return new([comparisonSize]byte) }}

// compareContent checks data against the bytes of content at offset.
func compareContent(content trace.Content, data []byte, offset int64) error {
	if offset < 0 || offset+int64(len(data)) > content.Size() {
		return fmt.Errorf("%w: %d bytes at offset %d of a file of %d bytes", errWrongData, len(data), offset, content.Size())
	}
	buffer, _ := comparisonBuffers.Get().(*[comparisonSize]byte)
	defer comparisonBuffers.Put(buffer)
	for part := range slices.Chunk(data, comparisonSize) {
		expected := buffer[:len(part)]
		if count, err := content.ReadAt(expected, offset); count < len(expected) {
			return fmt.Errorf("read the expected content at offset %d: %w", offset, err)
		}
		if !bytes.Equal(part, expected) {
			return fmt.Errorf("%w in the %d bytes at offset %d", errWrongData, len(part), offset)
		}
		offset += int64(len(part))
	}
	return nil
}

// checkedOutput compares every byte of a download with the original, and keeps none.
type checkedOutput struct {
	content        trace.Content
	deliveredBytes *atomic.Int64

	mutex  sync.Mutex // guards the fields below
	ranges [][2]int64
	err    error
}

func (o *checkedOutput) WriteAt(data []byte, offset int64) (int, error) {
	err := compareContent(o.content, data, offset)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if err != nil {
		o.err = err
		return 0, err
	}
	o.ranges = append(o.ranges, [2]int64{offset, offset + int64(len(data))})
	o.deliveredBytes.Add(int64(len(data)))
	return len(data), nil
}

// ReadAt returns what a file would. The written bytes equal the original's, and no others can be read.
func (o *checkedOutput) ReadAt(buffer []byte, offset int64) (int, error) {
	o.mutex.Lock()
	isWritten := slices.ContainsFunc(o.ranges, func(written [2]int64) bool {
		return written[0] <= offset && offset+int64(len(buffer)) <= written[1]
	})
	o.mutex.Unlock()
	if !isWritten {
		return 0, fmt.Errorf("the %d bytes at offset %d have not been written", len(buffer), offset)
	}
	return o.content.ReadAt(buffer, offset)
}

// checkEnd returns the error of a download that ended with err: a mismatch, even if the download
// ignored it, or a success that left a gap.
func (o *checkedOutput) checkEnd(err error) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if err = cmp.Or(o.err, err); err != nil {
		return err
	}
	slices.SortFunc(o.ranges, func(a, b [2]int64) int { return cmp.Compare(a[0], b[0]) })
	var covered int64
	for _, written := range o.ranges {
		if written[0] <= covered {
			covered = max(covered, written[1])
		}
	}
	if covered != o.content.Size() {
		return fmt.Errorf("%w: success, but the byte at offset %d was never written", errWrongData, covered)
	}
	return nil
}
