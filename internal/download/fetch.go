package download

import (
	"fmt"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
)

// maxSizeAdoptions bounds how often one source's size is tried, so that a dispute ends.
const maxSizeAdoptions = 4

type phase uint8

const (
	phaseQueued    phase = iota // It is beyond its stream's lookahead.
	phaseFollowing              // It waits for the lookup of another fetch of its key.
	phaseRunning
	phaseDone
)

// fetch is one Request in progress.
type fetch struct {
	engine  *engine
	request Request
	trace   Trace
	phase   phase
	// isCopy is set if the fetch makes a copy for other readers.
	isCopy bool

	stream *stream
	// endOffset is the position of its last byte in the stream. The other three count the stream's
	// missing bytes: before this fetch, until it is due, and as stated to holders.
	endOffset, precedingBytes, dueBytes, remainingBytes int64

	// slackTime is how long it may take, as of the last tick, without delaying its stream.
	slackTime time.Duration

	// assembly is nil until there is a size to assume.
	assembly       *assembly
	reportedBlocks blockSet

	sourceSet
	locator locator
	supply  supply
	clock   progressClock
	sharing
}

func newFetch(now time.Time, e *engine, request Request) *fetch {
	f := &fetch{
		engine: e, request: request, trace: Trace{Start: now}, isCopy: request.Authorize != nil,
		sourceSet: sourceSet{network: &e.network}, clock: progressClock{timeout: request.Timeout, tickedAt: now},
	}
	f.locator = locator{sourceSet: &f.sourceSet, transfer: f, key: request.Key}
	if request.Size != UnknownSize {
		f.assumeSize(request.Size)
	}
	return f
}

// getSize returns the assumed size, or UnknownSize.
func (f *fetch) getSize() int {
	if f.assembly == nil {
		return UnknownSize
	}
	return f.assembly.size
}

// assumeSize starts to assemble the chunk as one of size bytes. If that contradicts the request,
// only the last block is fetched, because it alone proves a size.
func (f *fetch) assumeSize(size int) {
	request, previous := &f.request, f.assembly
	f.sealAssembly()
	if request.Contradicts(size) {
		f.assembly = newAssembly(request.Key, size, max(size-1, 0), size, nil)
	} else {
		offset, end := request.GetRange(size)
		f.assembly = newAssembly(request.Key, size, offset, end, request.Buffer)
		f.assembly.isResumed = request.IsResumed || !f.reportedBlocks.isEmpty()
	}
	if previous != nil && !f.reportedBlocks.isEmpty() {
		f.assembly.addHashes(previous.hashes, nil)
	}
}

// sealAssembly ends all writes to Request.Buffer.
func (f *fetch) sealAssembly() {
	if f.assembly != nil {
		f.assembly.seal()
	}
}

// reconsiderSize adopts the size that another source claims, once every source that agrees with
// the assumed size has failed or stalled.
func (f *fetch) reconsiderSize() {
	var chosen *source
	for _, s := range f.sources {
		if f.canServe(s) && !f.clock.isStalled() {
			return
		}
		if s.state != sourceConfirmed || f.canServe(s) || s.sizeAdoptionCount == maxSizeAdoptions {
			continue
		}
		// Conflicting sources take turns, so that two with false sizes cannot keep out the true one.
		if chosen == nil || s.sizeAdoptionCount < chosen.sizeAdoptionCount || s.size == f.request.Size {
			chosen = s
		}
	}
	// A verified block proves the number of blocks.
	if chosen != nil && (f.reportedBlocks.isEmpty() || chunk.CountBlocks(chosen.size) == chunk.CountBlocks(f.assembly.size)) {
		f.assumeSize(chosen.size)
		f.clock.restart()
		chosen.sizeAdoptionCount++
	}
}

// advance acts on the state of a running fetch after an event.
func (f *fetch) advance(now time.Time) {
	f.reportProgress(now)
	if f.phase != phaseRunning {
		return
	}
	f.engine.streams.wake(f.stream)
	if f.assembly != nil {
		f.reconsiderSize()
	}
	if f.trace.FirstHolder != 0 {
		f.releaseFollowers(now)
	}
	f.locator.reviveSources(now, f.clock.isStalled())
	f.updateSupply()
	f.expireDamageReports(now)
	f.locator.advance(now, demand{
		statedSize: f.request.Size, size: f.getSize(), missingBytes: f.getMissingBytes(), followingBytes: f.request.FollowingBytes,
		dueTime: f.getDueTime(), supply: f.supply, clock: f.clock, hasVerifiedBlock: !f.reportedBlocks.isEmpty(), isCopy: f.isCopy,
		isManifest:   f.request.IsManifest,
		downlinkRate: f.engine.downlink.getRate(),
	})
	if f.locator.isNotFound {
		f.reportNotFound(now)
	}
}

// tick applies the passage of time.
func (f *fetch) tick(now time.Time) {
	previousTickAt := f.clock.tickedAt
	elapsed, pauseTime := f.clock.tick(now, f.engine.host.isCPUBound())
	if f.phase == phaseQueued {
		f.startIfDue(now)
		return
	}
	for _, x := range slices.Clone(f.exchanges) {
		if !x.isClosed {
			x.progressAt = x.progressAt.Add(min(pauseTime, now.Sub(x.progressAt)))
			x.checkForCrowd(now)
			x.checkDeadlines(now)
		}
	}
	f.clock.rotationTime = max(f.clock.rotationTime, f.estimateRotationTime())
	f.clock.addTime(elapsed, f.classifyWait(now))
	if f.isBehindOwnStream(previousTickAt) {
		f.clock.restartWait()
	}
	f.supply.limitedTime += elapsed
	if f.clock.hasExpired() {
		f.finish(now, nil, f.createTimeoutError())
	}
	f.advance(now)
	if f.phase == phaseRunning {
		f.cancelSlowRanges(now)
		f.startTrial(now)
	}
}

func (f *fetch) requestAbsenceCheck() { f.engine.emit(confirmAbsence{f}) }

// isThrottled is network.isThrottled for the assumed size.
func (f *fetch) isThrottled() bool { return f.network.isThrottled(f.getSize()) }

// reportProgress passes the newly verified blocks to Request.OnBlock, and ends a complete fetch.
func (f *fetch) reportProgress(now time.Time) {
	a := f.assembly
	if a == nil || f.phase != phaseRunning {
		return
	}
	if f.request.Contradicts(a.size) {
		if a.isComplete() {
			f.finish(now, nil, fmt.Errorf("%w: it has %d bytes, expected %d", ErrWrongSize, a.size, f.request.Size))
		}
		return
	}
	f.reportBlocks(now)
	if a.isComplete() {
		f.engine.saveHint(now, f)
		f.trace.ChunkSize = a.size
		f.finish(now, a.getRange(f.request.GetRange(a.size)), nil)
	}
}

func (f *fetch) reportBlocks(now time.Time) {
	a := f.assembly
	for {
		index, count := a.verified.subtract(f.reportedBlocks).findRun(1)
		if count == 0 {
			break
		}
		if f.reportedBlocks.isEmpty() {
			f.trace.FirstBlock = max(now.Sub(f.trace.Start), 1)
		}
		f.reportedBlocks.add(index)
		if f.isHot {
			f.engine.streams.wake(f.stream) // Each block lets a source ramp up.
		}
		if f.request.OnBlock != nil && !a.reused.has(index) {
			f.request.OnBlock(Block{ChunkSize: a.size, Hashes: a.hashes, Index: index, Data: a.getBlock(index)})
		}
	}
}

// finish delivers the result, and cancels whatever could still carry data.
func (f *fetch) finish(now time.Time, data []byte, err error) {
	f.phase = phaseDone
	f.sealAssembly()
	for _, x := range slices.Clone(f.exchanges) {
		x.cancel(now)
	}
	f.trace.HolderCount = f.countSources(func(s *source) bool { return s.hasDelivered })
	f.trace.Finish = now.Sub(f.trace.Start)
	if err != nil {
		err = fmt.Errorf("chunk %s: %w", f.request.Key, err)
	}
	f.engine.removeFetch(f)
	f.engine.emit(deliverResult{fetch: f, result: Result{Data: data, Err: err, Trace: f.trace}})
	f.releaseFollowers(now)
}

func (f *fetch) reportNotFound(now time.Time) {
	for _, follower := range f.followers {
		// The answers may predate a save that completed before a later fetch started.
		if follower.phase == phaseFollowing && follower.sequence <= f.coveredSequence {
			follower.finish(now, nil, ErrNotFound)
		}
	}
	f.finish(now, nil, ErrNotFound)
}
