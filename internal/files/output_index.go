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
	// changed is closed and replaced at the end of each fetch.
	changed chan struct{}
}

// OutputChunk is the state of a chunk's first task.
type OutputChunk struct {
	// read fills buffer with the chunk's bytes from offset on, and reports whether the output has them all.
	read      func(buffer []byte, offset int) bool
	spanCount int
	supply
	blocks    *chunk.BlockTracker
	startedAt time.Time
	// isWritten is final once done is closed.
	isWritten atomic.Bool
	done      chan struct{}
}

func NewOutputIndex() *OutputIndex {
	return &OutputIndex{chunks: make(map[manifest.Link]*OutputChunk), open: make(map[*OutputChunk]bool), changed: make(chan struct{})}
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
	added := &OutputChunk{read: read, spanCount: spanCount, supply: progress.supply, blocks: progress.Blocks, startedAt: time.Now(), done: make(chan struct{})}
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
		close(x.changed)
		x.changed = make(chan struct{})
	}
}

// groupState is the progress of a download in one parity group.
type groupState struct {
	// lateCount and missingCount count the unwritten members in those states, and onTimeCount the other ones.
	lateCount, missingCount, onTimeCount int
	// hasUnknownMember is set if the download has not started a member, and expectsMember if it still may.
	hasUnknownMember, expectsMember bool
	// onTimeDelay extrapolates how long the members that are on time will still take.
	onTimeDelay time.Duration
	// changed is closed at the end of the next fetch.
	changed <-chan struct{}
}

// isSettled reports whether waiting no longer makes a reconstruction with rowCount parity chunks cheaper.
func (s groupState) isSettled(rowCount int) bool {
	return !s.expectsMember && s.onTimeCount == 0 && (s.lateCount == 0 || s.lateCount+s.missingCount <= rowCount)
}

// waitForGroup returns once group is settled. Until then it calls onPoll at least every groupPollInterval.
func (x *OutputIndex) waitForGroup(ctx context.Context, group parity.Group, onPoll func(groupState)) error {
	ticker := time.NewTicker(groupPollInterval)
	defer ticker.Stop()
	for wasSettled := false; ctx.Err() == nil; {
		state := x.getGroupState(group)
		isSettled := state.isSettled(len(group.Parity))
		if isSettled && (wasSettled || !state.hasUnknownMember) {
			return nil
		}
		onPoll(state)
		if wasSettled = isSettled; isSettled {
			state.changed = nil // One more interval covers the moment between the end of one task and the start of the next.
			ticker.Reset(groupPollInterval)
		}
		select {
		case <-ticker.C:
		case <-state.changed:
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}

func (x *OutputIndex) getGroupState(group parity.Group) groupState {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	isAdvancing := false
	for open := range x.open {
		isAdvancing = isAdvancing || !open.late.isSet()
	}
	state := groupState{changed: x.changed}
	var blockCount, verifiedCount int
	var age time.Duration
	for _, member := range group.Members {
		switch local := x.chunks[NewRefExtent(member, 0, 0).Link]; {
		case local == nil:
			isContent := member.Size > manifest.MaxSize
			state.hasUnknownMember = state.hasUnknownMember || isContent
			state.expectsMember = state.expectsMember || isContent && isAdvancing
		case local.isWritten.Load():
		case local.missing.isSet() || !x.open[local]:
			state.missingCount++
		case local.late.isSet():
			state.lateCount++
		default:
			state.onTimeCount++
			blockCount += chunk.CountBlocks(member.Size)
			verifiedCount += local.countVerifiedBlocks()
			age = max(age, time.Since(local.startedAt))
		}
	}
	state.onTimeDelay = age * time.Duration(blockCount-verifiedCount) / time.Duration(verifiedCount+1)
	return state
}

func (c *OutputChunk) countVerifiedBlocks() (count int) {
	for index := range chunk.MaxBlockCount {
		if c.blocks.IsVerified(index) {
			count++
		}
	}
	return count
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
	return !c.failed.isSet() && (c.countVerifiedBlocks() > 0 || !c.missing.isSet())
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
