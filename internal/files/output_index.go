package files

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/parity"
)

const (
	// maxIndexedSpans bounds the memory of an OutputIndex.
	maxIndexedSpans = 64 << 10
	// groupPollInterval is the resolution at which a late chunk notices that a reconstruction has become worthwhile.
	groupPollInterval = 20 * time.Millisecond
)

// OutputIndex finds the latest chunks of a download in its output, so that neither a repeated chunk
// nor a reconstruction fetches them again. Whoever reads them verifies the result.
type OutputIndex struct {
	mutex     sync.Mutex
	chunks    map[manifest.Link]*OutputChunk
	order     []manifest.Link // Oldest first.
	spanCount int
	open      map[*OutputChunk]bool
}

// OutputChunk is the state of a chunk's first task.
type OutputChunk struct {
	// read fills buffer with the chunk's bytes from offset on, and reports whether the output has them all.
	read      func(buffer []byte, offset int) bool
	spanCount int
	supply
	blocks *chunk.BlockTracker
	// isWritten is final once done is closed.
	isWritten atomic.Bool
	done      chan struct{}
}

func NewOutputIndex() *OutputIndex {
	return &OutputIndex{chunks: make(map[manifest.Link]*OutputChunk), open: make(map[*OutputChunk]bool)}
}

// Find returns nil for an unknown chunk, and for a nil index.
func (x *OutputIndex) Find(link manifest.Link) *OutputChunk {
	if x == nil {
		return nil
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.chunks[link]
}

// Add records a fetch that starts, and returns the function that records its end. read finds the chunk in the
// output, which has it in spanCount ranges.
func (x *OutputIndex) Add(progress *ChunkProgress, spanCount int, read func(buffer []byte, offset int) bool) (finish func(isWritten bool)) {
	if x == nil || x.Find(progress.Link) != nil {
		return func(bool) {}
	}
	added := &OutputChunk{read: read, spanCount: spanCount, supply: progress.supply, blocks: progress.Blocks, done: make(chan struct{})}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.chunks[progress.Link] = added
	x.order = append(x.order, progress.Link)
	x.open[added] = true
	x.spanCount += spanCount
	for x.spanCount > maxIndexedSpans {
		x.spanCount -= x.chunks[x.order[0]].spanCount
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
func (x *OutputIndex) waitForGroup(ctx context.Context, group parity.Group) error {
	ticker := time.NewTicker(groupPollInterval)
	defer ticker.Stop()
	// The second poll covers the moment between the end of one task and the start of the next.
	for settledCount := 0; settledCount < 2 && ctx.Err() == nil; {
		waitFor(ctx, ticker.C)
		settledCount++
		if !x.isSettled(group) {
			settledCount = 0
		}
	}
	return context.Cause(ctx)
}

func (x *OutputIndex) isSettled(group parity.Group) bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	isAdvancing := false
	for open := range x.open {
		isAdvancing = isAdvancing || !open.late.isSet()
	}
	lateCount, missingCount := 0, 0
	for _, member := range group.Members {
		switch local := x.chunks[NewRefExtent(member, 0, 0).Link]; {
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
func (x *OutputIndex) listAdvancing(group parity.Group, excluded manifest.Link) (advancing []*OutputChunk) {
	for _, member := range group.Members {
		link := NewRefExtent(member, 0, 0).Link
		if local := x.Find(link); local != nil && link != excluded && local.isAdvancing() {
			advancing = append(advancing, local)
		}
	}
	return advancing
}

// ReadWhenDone waits for the end of the chunk's fetch, and fills buffer with what the output has of it.
func (c *OutputChunk) ReadWhenDone(buffer []byte) {
	<-c.done
	c.read(buffer, 0)
}

// isAdvancing is false once the fetch has failed, so no two recoveries wait for each other.
func (c *OutputChunk) isAdvancing() bool {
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
func (c *OutputChunk) isSupplied() bool { return !c.missing.isSet() && c.isAdvancing() }

// waitForAnyChunk returns true once one of chunks is written, and false once isAwaited is true for none.
func waitForAnyChunk(ctx context.Context, chunks []*OutputChunk, isAwaited func(*OutputChunk) bool) bool {
	ticker := time.NewTicker(groupPollInterval)
	defer ticker.Stop()
	for ; ctx.Err() == nil; waitFor(ctx, ticker.C) {
		isAdvancing := slices.ContainsFunc(chunks, isAwaited)
		if isWritten := slices.ContainsFunc(chunks, func(c *OutputChunk) bool { return c.isWritten.Load() }); isWritten || !isAdvancing {
			return isWritten
		}
	}
	return false
}
