package download

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/lookup"
)

// sizeDisputeTimeout is how long sources that claim the assumed size may stall before those that
// claim another size are tried.
const sizeDisputeTimeout = 2 * time.Second

// maxSizeAdoptions bounds how often one source's size is tried, so that a dispute ends.
const maxSizeAdoptions = 4

// fetch is one Request in progress. Downloader.mu guards it.
type fetch struct {
	downloader *Downloader
	stream     *stream
	request    Request
	result     chan<- Result
	trace      Trace
	// ctx ends with the fetch, and stops its searches for routes.
	ctx    context.Context
	cancel context.CancelFunc
	isDone bool
	// isCopy is set if the fetch makes a copy for other readers.
	isCopy bool

	// assembly is nil until there is a size to assume.
	assembly   *assembly
	pieces     []*piece
	progressAt time.Time
	// directBlockAt is when a block last arrived without a relay, or else the start.
	directBlockAt time.Time
	// timeoutAt is postponed by the time that the fetch waits for the downlink, up to advancedAt.
	timeoutAt, advancedAt time.Time

	// leader is an earlier fetch of the same key whose lookup this one waits for.
	leader *fetch
	// sequence numbers the fetches from 1. Those up to coveredSequence started before this one's
	// first request, so its not-found is valid for them too.
	sequence, coveredSequence uint64
	isNotFound, isConfirming  bool
	// unansweredCount counts the probes that had to be hedged.
	unansweredCount int
	// answeredRound is the highest piece.round that has had an answer.
	answeredRound int
	search        *lookup.Search
	sources       []*source
	// restartAt is when an exhausted search begins again, or the zero time.
	restartAt    time.Time
	restartCount int
	// isRechecked is set once the owners have been asked again after every replica's denial.
	isRechecked        bool
	hasUnlistedReplica bool
	isHot, hasHints    bool
	isLagging          bool
	isBottleneck       bool
	// exploredAt is when exploreCaches last asked a cache.
	exploredAt time.Time
	// puller is the node that got the last report of starvation, at starvedAt.
	puller         *source
	starvedAt      time.Time
	reportedBlocks blockSet
}

// assumeSize starts to assemble the chunk as one of size bytes. If that contradicts the request,
// only the last block is fetched, because it alone proves a size.
func (f *fetch) assumeSize(size int) {
	offset, end := f.request.GetRange(size)
	if f.request.Contradicts(size) {
		offset, end = max(size-1, 0), size
	}
	f.assembly = newAssembly(f.request.Key, size, offset, end, f.request.Buffer)
}

// reconsiderSize adopts the size that another source claims, once every source that agrees with
// the assumed size has failed or stalled.
func (f *fetch) reconsiderSize(now time.Time) {
	isStalled := f.request.Timeout-f.timeoutAt.Sub(now) > sizeDisputeTimeout
	var dissenter *source
	for _, s := range f.sources {
		if s.state == sourceConfirmed && s.size == f.assembly.size && !isStalled {
			return
		}
		if !s.isHealthy(now) || s.size == f.assembly.size || s.sizeAdoptionCount == maxSizeAdoptions {
			continue
		}
		// Dissenters take turns, so that two with false sizes cannot keep out the true one.
		if dissenter == nil || s.sizeAdoptionCount < dissenter.sizeAdoptionCount || s.size == f.request.Size {
			dissenter = s
		}
	}
	// A verified block proves the number of blocks.
	if dissenter != nil && (f.assembly.verified.isEmpty() || chunk.CountBlocks(dissenter.size) == chunk.CountBlocks(f.assembly.size)) {
		f.assumeSize(dissenter.size)
		f.recordProgress(now)
		dissenter.sizeAdoptionCount++
	}
}

// getClaimed returns the blocks that open requests are expected to deliver in time, and whether
// one of them will deliver the hashes.
func (f *fetch) getClaimed() (claimed blockSet, hashesClaimCount int) {
	for _, p := range f.pieces {
		if !p.isHedgeable && p.get.MaxSize == 0 {
			claimed = claimed.union(p.getBlocks())
			if p.get.Hashes {
				hashesClaimCount++
			}
		}
	}
	return claimed, hashesClaimCount
}

// advance brings the fetch up to date after an event or a tick.
func (f *fetch) advance(now time.Time) {
	if a := f.assembly; a != nil {
		if f.trace.FirstBlock == 0 && !a.verified.isEmpty() {
			f.trace.FirstBlock = max(now.Sub(f.trace.Start), 1)
		}
		f.reportBlocks()
		if a.isComplete() {
			f.complete(now)
			return
		}
		f.reconsiderSize(now)
	}
	if f.isWaitingForDownlink(now) {
		// The timeout is suspended, not restarted: a holder that rejects every request looks ready
		// after each back-off.
		f.progressAt, f.timeoutAt = now, f.timeoutAt.Add(now.Sub(f.advancedAt))
	} else if f.downloader.downlink.isShortOfCPU() {
		// The wait is mostly this process's own, so only a quarter of it counts against the holders.
		f.timeoutAt = f.timeoutAt.Add(now.Sub(f.advancedAt) * 3 / 4)
	}
	if f.advancedAt = now; now.After(f.timeoutAt) {
		f.finish(now, nil, fmt.Errorf("%w: %s", ErrTimeout, f.describeStall()))
		return
	}
	f.discover(now)
}

// reportBlocks passes the newly verified blocks to Request.OnBlock.
func (f *fetch) reportBlocks() {
	a := f.assembly
	for f.request.OnBlock != nil {
		index, count := a.verified.subtract(f.reportedBlocks).findRun(1)
		if count == 0 {
			return
		}
		f.reportedBlocks.add(index)
		f.request.OnBlock(Block{ChunkSize: a.size, Hashes: a.hashes, Index: index, Data: a.getBlock(index)})
	}
}

// isWaitingForDownlink reports whether a holder is ready and has not been asked. A probe that a live
// peer never answers stays open, and must not count.
func (f *fetch) isWaitingForDownlink(now time.Time) bool {
	return !slices.ContainsFunc(f.pieces, func(p *piece) bool { return !p.isLate || p.source.state == sourceConfirmed }) &&
		slices.ContainsFunc(f.sources, func(s *source) bool { return f.canServe(s, now) })
}

func (f *fetch) recordProgress(now time.Time) {
	f.progressAt, f.timeoutAt, f.advancedAt = now, now.Add(f.request.Timeout), now
}

// canServe reports whether s can be asked for ranges now.
func (f *fetch) canServe(s *source, now time.Time) bool {
	return f.assembly != nil && s.isHealthy(now) && s.size == f.assembly.size
}

func (f *fetch) complete(now time.Time) {
	size := f.assembly.size
	if f.request.Contradicts(size) {
		f.finish(now, nil, fmt.Errorf("%w: it has %d bytes, expected %d", ErrWrongSize, size, f.request.Size))
		return
	}
	data := f.assembly.getRange(f.request.GetRange(size))
	f.downloader.saveHint(f, now)
	if len(data) == size {
		f.downloader.onChunk(f.request.Key, data, f.isHot)
	}
	f.finish(now, data, nil)
}

func (f *fetch) describeStall() string {
	holderCount := 0
	for _, s := range f.sources {
		if s.isReplica || s.state == sourceConfirmed {
			holderCount++
		}
	}
	if holderCount > 0 {
		return fmt.Sprintf("none of %d known holders sent data for %v (%d rejections)", holderCount, f.request.Timeout, f.trace.RejectionCount)
	}
	return fmt.Sprintf("no holder found in %v, and too few of the closest nodes answered to rule one out", f.request.Timeout)
}

// finish delivers the result, and cancels whatever could still carry data.
func (f *fetch) finish(now time.Time, data []byte, err error) {
	f.isDone = true
	f.cancel()
	for _, p := range slices.Clone(f.pieces) {
		p.abandon(now)
	}
	for _, s := range f.sources {
		if s.hasDelivered {
			f.trace.HolderCount++
		}
	}
	if err != nil {
		err = fmt.Errorf("chunk %s: %w", f.request.Key, err)
	}
	f.trace.Finish = now.Sub(f.trace.Start)
	f.downloader.removeFetch(f)
	f.result <- Result{Data: data, Err: err, Trace: f.trace}
}
