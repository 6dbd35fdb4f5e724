package download

import (
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// rangeDuration is how long one range occupies the downlink. Ranges from different distances arrive at
	// random times, so several must fit into the link's queue.
	rangeDuration = 15 * time.Millisecond
	// For lossyRankTime after excess loss, a path ranks behind the others.
	lossyRankTime = 5 * time.Second
	// urgentRangeBlocks bounds the ranges at the end of a stream, so that a window overshoots little.
	urgentRangeBlocks = 32
	// The last chunks of a download are planned to end within plannedTimeShare of its remaining time. Otherwise
	// one source can get all of it, and any delay there is the download's.
	plannedTimeShare = 0.6
	// cpuBoundRangeBlocks is the least range of a CPU-bound process, whose cost is mostly per request.
	cpuBoundRangeBlocks = 8

	// Hedged and relayed bytes are sent twice. Each delivered byte earns overheadRatio of them, which
	// leaves room for headers and retransmissions below a send ratio of 1.5.
	overheadRatio         = 0.2
	initialOverheadBudget = 2 * chunk.BlockSize
	maxOverheadBudget     = chunk.MaxSize
	// A hot chunk also costs its copies, and the handshakes with them.
	hotOverheadRatio = 0.05
	// rejectionCost covers the request, the rejection, their ACKs and a share of the handshake.
	rejectionCost = 1 << 10
	// Without a budget, a hedge must be unbudgetedHedgeFactor times faster than the open request, and that must
	// have paused for as long as the hedge takes. It then sends little before it is canceled.
	unbudgetedHedgeFactor = 5
	// maxExtrapolation bounds the remaining time of a response, as a multiple of its wait so far.
	maxExtrapolation = 8
)

func (f *fetch) earnOverhead(deliveredBytes int) {
	e, ratio := f.engine, overheadRatio
	if f.isHot {
		ratio = hotOverheadRatio
	}
	e.overheadBudget = min(e.overheadBudget+ratio*float64(deliveredBytes), maxOverheadBudget)
}

func (e *engine) spendOverhead(size int) {
	e.overheadBudget = max(e.overheadBudget-float64(size), -maxOverheadBudget/4)
}

// assignment is a range that a source could be asked for.
type assignment struct {
	fetch   *fetch
	source  *source
	get     wire.Get
	isHedge bool
}

// assignRanges sends requests until the downlink is full, or no source has room.
func (e *engine) assignRanges(now time.Time) {
	e.isDownlinkFull = true
	for !e.isIdle() && e.downlink.admitRequest(now) {
		next := e.chooseAssignment(now)
		if next.source == nil {
			e.isDownlinkFull = false
			return
		}
		e.streams.recordTurn(next.fetch.stream)
		x := next.fetch.openExchange(now, next.source, next.get)
		if next.isHedge {
			next.fetch.trace.HedgeCount++
			e.spendOverhead(x.expectedBytes)
		}
	}
}

// chooseAssignment serves the least served stream that can use a source, and parks those before it.
func (e *engine) chooseAssignment(now time.Time) assignment {
	for s := e.streams.chooseNext(); s != nil; s = e.streams.chooseNext() {
		if next := s.chooseAssignment(now); next.source != nil {
			return next
		}
		e.streams.park(s)
		for _, f := range s.fetches {
			f.waitForPaths()
		}
	}
	return assignment{}
}

// waitForPaths queues the stream of f at the full paths that f needs. A hedge can wait for the next tick.
func (f *fetch) waitForPaths() {
	if f.assembly == nil || f.getUnrequested().isEmpty() {
		return
	}
	for _, s := range f.sources {
		if f.canServe(s) && !s.path.hasRoom() {
			f.engine.streams.waitForPath(f.stream, s.path)
		}
	}
}

// chooseAssignment serves the first fetch that can use a source or, if their order does not matter,
// the one that needs the largest share of the downlink to be complete when it is due.
func (s *stream) chooseAssignment(now time.Time) (best assignment) {
	bestUrgency := -1.0
	for _, f := range s.fetches {
		// In a busy network few sources have room.
		if !slices.ContainsFunc(f.sources, func(s *source) bool { return s.state == sourceConfirmed && s.path.hasRoom() }) {
			continue
		}
		unrequested := f.getUnrequested()
		// A chunk with distant sources ends earlier, so that its retransmissions overlap other chunks' bytes.
		leadBytes := f.engine.downlink.getRate() * (1 + retransmissionRounds) * f.supply.roundTrip.Seconds()
		urgency := float64(max(unrequested.union(f.getStalledBlocks()).count(), 1)) / max(float64(f.dueBytes)-leadBytes, chunk.BlockSize)
		if urgency <= bestUrgency {
			continue
		}
		next := f.planAssignment(now, unrequested)
		if next.source == nil {
			continue
		}
		if !f.request.IsUnordered {
			return next
		}
		best = next
		bestUrgency = urgency
	}
	return best
}

// getUnrequested returns the missing blocks that no open request is expected to deliver. An overdue
// probe has most likely reached nobody, and one from before the size was known is slower than another.
func (f *fetch) getUnrequested() blockSet {
	blocks := f.assembly.getRequestable()
	for _, x := range f.exchanges {
		if !x.isOverdue && x.expectedBytes > 0 || x.source.state == sourceConfirmed {
			blocks = blocks.subtract(x.getBlocks())
		}
	}
	return blocks
}

// planAssignment returns a request to the least loaded source that can help f now, if there is one. A
// source gets no more than it can deliver until f is due or, if that is too soon, until all sources end together.
func (f *fetch) planAssignment(now time.Time, unrequested blockSet) (best assignment) {
	var bestLoad float64
	dueTime := f.getDueTime()
	if f.request.IsUnordered && f.stream.followingBytes == 0 {
		dueTime = toDuration(plannedTimeShare * dueTime.Seconds())
	}
	deadline := max(dueTime, f.estimateSupplyTime(now, unrequested.union(f.getStalledBlocks()).count(), nil))
	for _, s := range f.sources {
		isBusy := !s.hasRoom(now) || f.isRampingUp(s) || f.isLagging(s) && slices.ContainsFunc(f.sources, f.isDependable)
		if !f.canServe(s) || isBusy {
			continue
		}
		load := s.path.getLoad()
		if s.path.hasSevereLoss() || now.Sub(s.path.lossyAt) < lossyRankTime || f.isNegligible(s) {
			load++ // Otherwise it could take every request that a restricted downlink admits.
		}
		if unrequested.isEmpty() {
			load = s.path.estimateDelay(now, chunk.BlockSize).Seconds()
		}
		if best.source != nil && load >= bestLoad || !f.mayUse(s) {
			continue
		}
		blocks := unrequested.subtract(s.damaged)
		isHedge := blocks.isEmpty()
		maxCount := f.getRangeBlocks(now, s)
		if isHedge {
			blocks = f.getHedgeable(now, s)
		} else if maxCount = min(maxCount, f.countTimelyBlocks(now, s, deadline)); maxCount == 0 {
			continue
		}
		first, count := blocks.findRun(maxCount)
		get := wire.Get{FirstBlock: uint16(first), BlockCount: uint16(count), Hashes: f.needsHashesFrom(s)}
		if count > 0 || get.Hashes {
			best = assignment{fetch: f, source: s, get: get, isHedge: isHedge && count > 0}
			bestLoad = load
		}
	}
	return best
}

// isRampingUp reports whether s must deliver a block before it gets another request for a hot chunk. A
// copy that is still being filled would reject a whole window of them.
func (f *fetch) isRampingUp(s *source) bool {
	if !f.isHot {
		return false
	}
	openCount := 0
	for _, x := range f.exchanges {
		if x.source == s && x.expectedBytes > 0 {
			openCount++
		}
	}
	return openCount > s.streakCount
}

// getRangeBlocks returns the size of the next range. Two fit a window, so s is never idle between them.
func (f *fetch) getRangeBlocks(now time.Time, s *source) int {
	size := min(s.path.getWindow()/2, int(f.engine.downlink.getRate()*rangeDuration.Seconds()))
	switch {
	case s.path.isRejecting:
		return 1
	case f.engine.host.isCPUBound():
		size = max(size, cpuBoundRangeBlocks*chunk.BlockSize)
	}
	size = min(size, int(f.engine.downlink.getUnprovenLimit()/4)) // The last range may exceed that limit.
	if size > urgentRangeBlocks*chunk.BlockSize && f.isUrgent(now, s.path) {
		return urgentRangeBlocks
	}
	return min(max(size/chunk.BlockSize, 1), wire.MaxRangeBlocks)
}

// needsHashesFrom reports whether a request to s should ask for the block hashes. No block verifies without
// them, so a large chunk that is soon due asks two sources.
func (f *fetch) needsHashesFrom(s *source) bool {
	if !f.assembly.needsHashes() {
		return false
	}
	freeCount := 1
	if len(f.assembly.data) >= chunk.MaxSize/4 && f.getDueTime() < stallThreshold/2 {
		freeCount = 2
	}
	for _, x := range f.exchanges {
		switch {
		case !x.get.Hashes || x.get.MaxSize != 0:
		case x.source == s:
			return false
		case !x.isOverdue && x.lagTime == 0:
			freeCount--
		}
	}
	return freeCount > 0
}
