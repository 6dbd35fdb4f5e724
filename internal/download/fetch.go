package download

import (
	"fmt"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
)

const (
	// stallThreshold without a block makes a fetch try what it otherwise finds too costly or unlikely.
	stallThreshold = 2 * time.Second
	// maxSizeAdoptions bounds how often one source's size is tried, so that a dispute ends.
	maxSizeAdoptions = 4
	// maxTickGap is above the interval of a CPU-bound process's ticks. The rest of a longer gap is a pause of
	// the process, in which no source could have delivered.
	maxTickGap = 2 * time.Second
)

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
	isHot  bool

	stream *stream
	// endOffset is the position of its last byte in the stream. The other three count the stream's
	// missing bytes: before this fetch, until it is due, and as stated to holders.
	endOffset, precedingBytes, dueBytes, remainingBytes int64

	// assembly is nil until there is a size to assume.
	assembly       *assembly
	reportedBlocks blockSet
	exchanges      []*exchange

	sources    []*source
	replicas   []identity.NodeID
	cacheCount int
	supply     supply
	// roundTrip is the mean RTT of the direct sources, weighted by their rates.
	roundTrip time.Duration

	// As of tickedAt, it has waited for its sources for stallTime since the last block, and for
	// directStallTime since the last one without a relay. Its supply has been insufficient for limitedTime.
	stallTime, directStallTime, limitedTime time.Duration
	tickedAt                                time.Time
	// waitTime is the part of stallTime that counts toward the timeout: that since a holder of the chunk last
	// served a fetch ahead of this one. backlogTime is its part in which the requests shared a full downlink.
	waitTime, backlogTime time.Duration

	discovery
	sharing
	copyRequest copyRequest
}

// assumeSize starts to assemble the chunk as one of size bytes. If that contradicts the request,
// only the last block is fetched, because it alone proves a size.
func (f *fetch) assumeSize(size int) {
	request, previous := &f.request, f.assembly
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

// reconsiderSize adopts the size that another source claims, once every source that agrees with
// the assumed size has failed or stalled.
func (f *fetch) reconsiderSize() {
	var chosen *source
	for _, s := range f.sources {
		if f.canServe(s) && !f.isStalled() {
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
		f.restartTimeout()
		chosen.sizeAdoptionCount++
	}
}

// advance acts on the state of a running fetch after an event.
func (f *fetch) advance(now time.Time) {
	f.reportProgress(now)
	if f.phase != phaseRunning {
		return
	}
	if f.assembly != nil {
		f.reconsiderSize()
	}
	if f.trace.FirstHolder != 0 {
		f.releaseFollowers(now)
	}
	f.reviveSources(now)
	f.updateSupply(now)
	f.expireDamageReports(now)
	f.discoverSources(now)
	if f.phase == phaseRunning {
		f.probePathCache(now)
	}
}

// tick applies the passage of time.
func (f *fetch) tick(now time.Time) {
	previousTickAt := f.tickedAt
	elapsed := min(now.Sub(previousTickAt), maxTickGap)
	pauseTime := now.Sub(previousTickAt) - elapsed
	f.tickedAt = now
	if f.phase == phaseQueued {
		f.startIfDue(now)
		return
	}
	for _, x := range slices.Clone(f.exchanges) {
		if !x.isClosed {
			x.progressAt = x.progressAt.Add(min(pauseTime, now.Sub(x.progressAt)))
			x.checkDeadlines(now)
		}
	}
	if f.engine.host.isCPUBound() {
		elapsed /= 4 // The wait is mostly this process's own.
	}
	if !f.isWaitingForTurn(now) {
		f.stallTime += elapsed
		f.directStallTime += elapsed
		f.addWaitTime(now, elapsed)
	}
	if f.isBehindOwnStream(previousTickAt) {
		f.waitTime = 0
		f.backlogTime = 0
	}
	f.limitedTime += elapsed
	// The extension is bounded, because a source that withholds the chunk looks the same.
	if f.waitTime-min(f.backlogTime, f.request.Timeout) > f.request.Timeout {
		f.finish(now, nil, f.createTimeoutError())
	}
	f.advance(now)
}

// addWaitTime counts elapsed toward the timeout, unless f awaits its turn at one holder while another is late.
func (f *fetch) addWaitTime(now time.Time, elapsed time.Duration) {
	if slices.ContainsFunc(f.sources, func(s *source) bool { return f.isQueuedAt(now, s) && !f.awaitsBodyFrom(s) }) {
		return
	}
	f.waitTime += elapsed
	if f.isBehindBacklog(now) {
		f.backlogTime += elapsed
	}
}

func (f *fetch) restartTimeout() {
	f.stallTime = 0
	f.waitTime = 0
	f.backlogTime = 0
}

// isBehindOwnStream reports whether a holder of the chunk has, since the given time, sent a block to a
// fetch ahead of f in its stream. The caller's data then makes progress, and f's turn is still to come.
// In an unordered stream, the scheduler may put any fetch ahead.
func (f *fetch) isBehindOwnStream(since time.Time) bool {
	return slices.ContainsFunc(f.sources, func(s *source) bool {
		p := s.path
		isAhead := p.deliveredStream == f.stream.id && (f.request.IsUnordered || p.deliveredSequence < f.sequence)
		return isAhead && !p.deliveredAt.Before(since) && f.mayDeliver(s) && s.damagedAt.IsZero()
	})
}

func (f *fetch) hasRequestToHolder() bool {
	return slices.ContainsFunc(f.exchanges, func(x *exchange) bool { return x.source.state == sourceConfirmed })
}

func (f *fetch) awaitsBodyFrom(s *source) bool {
	return slices.ContainsFunc(f.exchanges, func(x *exchange) bool { return x.source == s && x.expectedBytes > 0 })
}

// isBehindBacklog reports whether the responses to f may be waiting for others that fill the downlink.
func (f *fetch) isBehindBacklog(now time.Time) bool {
	return f.engine.isDownlinkFull && now.Sub(f.engine.downlink.progressAt) < stallThreshold && f.hasRequestToHolder()
}

func (f *fetch) isStalled() bool { return f.stallTime > min(stallThreshold, f.request.Timeout/4) }

// risksTimeout reports whether f has to try every holder and route now, whatever that costs.
func (f *fetch) risksTimeout() bool { return f.stallTime > f.request.Timeout/4 }

// isWaitingForTurn reports whether only this node's other requests keep f from asking a source. That
// suspends the timeout, and does not restart it: a source that always rejects has room after each backoff.
func (f *fetch) isWaitingForTurn(now time.Time) bool {
	if f.hasRequestToHolder() {
		return false
	}
	return slices.ContainsFunc(f.sources, func(s *source) bool {
		return f.isQueuedAt(now, s) || f.engine.isDownlinkFull && f.isUsable(s) && s.hasRoom(now)
	})
}

func (f *fetch) isUsable(s *source) bool { return f.canServe(s) && f.mayDeliver(s) && f.mayUse(s) }

// isQueuedAt reports whether s could serve f, and is busy serving this node's other requests.
func (f *fetch) isQueuedAt(now time.Time, s *source) bool {
	// A rejection is obsolete once the path has served another fetch after the backoff.
	isAdmitting := s.rejectionCount == 0 || s.path.deliveredAt.After(s.getRetryTime())
	return isAdmitting && !s.hasRoom(now) && now.Sub(s.path.deliveredAt) < f.request.Timeout/2 && f.isUsable(s)
}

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
		if f.request.OnBlock != nil && !a.reused.has(index) {
			f.request.OnBlock(Block{ChunkSize: a.size, Hashes: a.hashes, Index: index, Data: a.getBlock(index)})
		}
	}
}

func (f *fetch) createTimeoutError() error {
	holderCount := max(len(f.replicas), f.countSources(func(s *source) bool { return s.state == sourceConfirmed }))
	if holderCount > 0 {
		return fmt.Errorf("%w: none of %d known holders sent data for %v (%d rejections)", ErrTimeout, holderCount, f.request.Timeout, f.trace.RejectionCount)
	}
	if f.wasSearchEmpty && !f.hasEvidence() && f.request.Size == UnknownSize {
		return fmt.Errorf("%w after %v; check the CID for a typo, and if it is right, try again later", ErrNoRecord, f.request.Timeout)
	}
	return fmt.Errorf("%w: no holder found in %v, and too few nodes answered to rule one out", ErrTimeout, f.request.Timeout)
}

// finish delivers the result, and cancels whatever could still carry data.
func (f *fetch) finish(now time.Time, data []byte, err error) {
	f.phase = phaseDone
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
