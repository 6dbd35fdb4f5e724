package files

import (
	"context"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/parity"
)

const (
	// maxIndexedSpans bounds the memory of an outputIndex.
	maxIndexedSpans = 64 << 10
	// groupPollInterval is the resolution at which a late chunk notices that a reconstruction has become worthwhile.
	groupPollInterval = 20 * time.Millisecond
)

// outputIndex finds the latest chunks of a download in its output, so that neither a repeated chunk
// nor a reconstruction fetches them again. Whoever reads them verifies the result.
type outputIndex struct {
	// readSpans fills buffer with a chunk's bytes from offset on, and reports whether spans had them all.
	readSpans func(spans []span, buffer []byte, offset int) bool

	mutex     sync.Mutex
	chunks    map[manifest.Link]*outputChunk
	order     []manifest.Link // Oldest first.
	spanCount int
	open      map[*outputChunk]bool
}

// outputChunk is the state of a chunk's first task.
type outputChunk struct {
	spans []span
	supply
	blocks *chunk.BlockTracker
	// isWritten is final once done is closed.
	isWritten atomic.Bool
	done      chan struct{}
}

func newOutputIndex(readSpans func([]span, []byte, int) bool) *outputIndex {
	return &outputIndex{readSpans: readSpans, chunks: make(map[manifest.Link]*outputChunk), open: make(map[*outputChunk]bool)}
}

func newReaderIndex(reader io.ReaderAt) *outputIndex {
	return newOutputIndex(func(spans []span, buffer []byte, offset int) bool {
		return readCoveringSpans(spans, buffer, offset, func(_ *outputFile, part []byte, fileOffset int64) bool {
			count, _ := reader.ReadAt(part, fileOffset)
			return count == len(part)
		})
	})
}

func newDirectoryIndex(root *os.Root) *outputIndex {
	return newOutputIndex(func(spans []span, buffer []byte, offset int) bool {
		cursor := newDirectoryCursor(root)
		defer cursor.close()
		return readCoveringSpans(spans, buffer, offset, func(file *outputFile, part []byte, fileOffset int64) bool {
			return file.readAt(cursor, part, fileOffset)
		})
	})
}

// find returns nil for an unknown chunk, and for a nil index.
func (x *outputIndex) find(link manifest.Link) *outputChunk {
	if x == nil {
		return nil
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.chunks[link]
}

// add records a task that starts, and returns the function that records its end.
func (x *outputIndex) add(t *task) (finish func(isWritten bool)) {
	if x == nil || x.find(t.link) != nil {
		return func(bool) {}
	}
	added := &outputChunk{spans: t.spans, supply: t.supply, blocks: t.blocks, done: make(chan struct{})}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.chunks[t.link] = added
	x.order = append(x.order, t.link)
	x.open[added] = true
	x.spanCount += len(t.spans)
	for x.spanCount > maxIndexedSpans {
		x.spanCount -= len(x.chunks[x.order[0]].spans)
		delete(x.chunks, x.order[0])
		x.order = x.order[1:]
	}
	return func(isWritten bool) {
		added.isWritten.Store(isWritten)
		close(added.done)
		x.mutex.Lock()
		defer x.mutex.Unlock()
		delete(x.open, added)
	}
}

// waitForGroup returns once waiting no longer makes a reconstruction cheaper. Until then, parity
// would also take the downlink from chunks that are on time.
func (x *outputIndex) waitForGroup(ctx context.Context, group parity.Group) error {
	ticker := time.NewTicker(groupPollInterval)
	defer ticker.Stop()
	// The second poll covers the moment between the end of one task and the start of the next.
	for settledCount := 0; settledCount < 2 && ctx.Err() == nil; {
		receive(ctx, ticker.C)
		settledCount++
		if !x.isSettled(group) {
			settledCount = 0
		}
	}
	return context.Cause(ctx)
}

func (x *outputIndex) isSettled(group parity.Group) bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	isAdvancing := false
	for open := range x.open {
		isAdvancing = isAdvancing || !open.late.isSet()
	}
	lateCount, missingCount := 0, 0
	for _, member := range group.Members {
		switch local := x.chunks[newRefExtent(member, 0, 0).link]; {
		case local == nil && isAdvancing && member.Size > manifest.MaxSize:
			return false // It may be still to come.
		case local == nil || local.isWritten.Load():
		case local.missing.isSet() || !x.open[local]:
			missingCount++
		case local.late.isSet():
			lateCount++
		default:
			return false
		}
	}
	return lateCount == 0 || lateCount+missingCount <= len(group.Parity)
}

// listAdvancing returns the members of group, other than excluded, whose holders are still supplying them.
func (x *outputIndex) listAdvancing(group parity.Group, excluded manifest.Link) (advancing []*outputChunk) {
	for _, member := range group.Members {
		link := newRefExtent(member, 0, 0).link
		if local := x.find(link); local != nil && link != excluded && local.isAdvancing() {
			advancing = append(advancing, local)
		}
	}
	return advancing
}

// isAdvancing is false once the fetch has failed, so no two recoveries wait for each other.
func (c *outputChunk) isAdvancing() bool {
	select {
	case <-c.done:
		return false
	default:
	}
	hasBlock := false
	for index := range chunk.MaxBlockCount {
		hasBlock = hasBlock || c.blocks.IsVerified(index)
	}
	return !c.failed.isSet() && (hasBlock || !c.missing.isSet())
}

// isSupplied is isAdvancing for a chunk that has never been reported as missing.
func (c *outputChunk) isSupplied() bool { return !c.missing.isSet() && c.isAdvancing() }

// waitForAnyChunk returns true once one of chunks is written, and false once isAwaited is true for none.
func waitForAnyChunk(ctx context.Context, chunks []*outputChunk, isAwaited func(*outputChunk) bool) bool {
	ticker := time.NewTicker(groupPollInterval)
	defer ticker.Stop()
	for ; ctx.Err() == nil; receive(ctx, ticker.C) {
		isAdvancing := slices.ContainsFunc(chunks, isAwaited)
		if isWritten := slices.ContainsFunc(chunks, func(c *outputChunk) bool { return c.isWritten.Load() }); isWritten || !isAdvancing {
			return isWritten
		}
	}
	return false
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
