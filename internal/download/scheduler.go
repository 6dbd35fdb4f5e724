package download

import (
	"cmp"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// Each verified byte earns hedgeRatio bytes of duplicate requests, up to maxHedgeBudget.
	hedgeRatio     = 0.04
	maxHedgeBudget = 512 << 10
	// initialHedgeBudget is small, because it is a large share of a small file.
	initialHedgeBudget = 2 * chunk.BlockSize
	// forcedHedgeDelay is how long after its deadline a request is hedged whatever the budget.
	forcedHedgeDelay = time.Second

	// A fetch is critical if its holders need more than criticalRatio of the time that the downlink
	// needs for the whole stream. The minimums keep a reader's first ranges in order.
	criticalRatio   = 0.4
	minCriticalTime = 2 * time.Second
	minCriticalSize = chunk.MaxSize / 4
)

func (d *Downloader) earnHedgeBudget(size int) {
	d.hedgeBudget = min(d.hedgeBudget+hedgeRatio*float64(size), maxHedgeBudget)
}

// assignment is a range that a source could be asked for.
type assignment struct {
	fetch  *fetch
	source *source
	get    wire.Get
}

// assignRanges issues requests until the downlink's budget is used, or no holder has room.
func (d *Downloader) assignRanges(now time.Time) {
	d.downlink.update(now)
	for d.downlink.hasTokens(now) {
		if d.usedRate >= d.downlink.getBudget() {
			d.downlink.isLimited = true
			return
		}
		next, isFound := d.chooseAssignment(now)
		if !isFound {
			return
		}
		d.startAssignment(next, now)
	}
}

// chooseAssignment picks the least served stream that can use a holder.
func (d *Downloader) chooseAssignment(now time.Time) (next assignment, isFound bool) {
	if len(d.streams) > 1 {
		slices.SortFunc(d.streams, func(a, b *stream) int { return cmp.Compare(a.requestedBytes, b.requestedBytes) })
	}
	for _, stream := range d.streams {
		if next, isFound = stream.chooseAssignment(now, d.downlink.capacity); isFound {
			break
		}
	}
	return next, isFound
}

// chooseAssignment picks the earliest fetch that can use a holder. Two kinds go by the time that
// their holders need instead, longest first: those of one batch, and those so slow that they would
// end after everything ahead of them unless they start now.
func (s *stream) chooseAssignment(now time.Time, capacity float64) (best assignment, isFound bool) {
	criticalTime := max(criticalRatio*s.estimateRemainingTime(capacity), minCriticalTime.Seconds())
	longestTime := 0.0
	for _, f := range s.fetches {
		if isFound && f.assembly != nil && f.request.Batch == 0 && f.assembly.size < minCriticalSize {
			continue
		}
		next, remainingTime, isPossible := f.planAssignment(now)
		if !isPossible {
			continue
		}
		isInBatch := isFound && f.request.Batch != 0 && f.request.Batch == best.fetch.request.Batch
		if !isFound || remainingTime > longestTime && (isInBatch || remainingTime > criticalTime) {
			best, longestTime, isFound = next, remainingTime, true
		}
	}
	return best, isFound
}

// estimateRemainingTime returns the seconds that the stream's fetches need on the downlink.
func (s *stream) estimateRemainingTime(capacity float64) float64 {
	missingBytes := 0
	for _, f := range s.fetches {
		if f.assembly != nil {
			missingBytes += f.assembly.getMissing().count() * chunk.BlockSize
		}
	}
	return float64(missingBytes) / capacity
}

// planAssignment returns the request that would deliver more of f soonest, and the seconds that
// its holders together need for all that is unrequested.
func (f *fetch) planAssignment(now time.Time) (best assignment, remainingTime float64, isPossible bool) {
	if f.assembly == nil {
		return best, 0, false
	}
	claimed, hashesClaimCount := f.getClaimed()
	needed, needsHashes := f.assembly.getMissing().subtract(claimed), f.assembly.needsHashes() && hashesClaimCount == 0
	if needed.isEmpty() && !needsHashes {
		return best, 0, false
	}
	var bestDelay time.Duration
	maxBlocks, minSpareRate := f.downloader.downlink.getPieceBlocks(), f.getMinSpareRate(now)
	for _, s := range f.sources {
		if !f.canServe(s, now) || !s.peer.isAccepting(f.request.Key, now) || s.contact.Via != nil && !f.needsRelay(s, now) || s.peer.spareRate > 0 && s.peer.spareRate < minSpareRate {
			continue
		}
		if f.downloader.controls.DisableStriping && slices.ContainsFunc(f.pieces, func(p *piece) bool { return p.source != s && !p.isLate }) {
			continue
		}
		blockCount := s.peer.getPieceBlocks(maxBlocks)
		if blockCount == 0 {
			continue
		}
		if f.downloader.downlink.isShortOfCPU() {
			blockCount = max(blockCount, min(maxBlocks, cpuBoundPieceBlocks))
		}
		// Asking a source again for what it already owes would not bring it sooner.
		owed, owesHashes := f.getOwed(s)
		first, count := needed.subtract(owed).findRun(blockCount)
		asksHashes := needsHashes && !owesHashes
		delay := s.peer.estimateDelay(max(count, 1) * chunk.BlockSize)
		if s.contact.Via != nil {
			delay *= 2
		}
		if (count > 0 || asksHashes) && (!isPossible || delay < bestDelay) {
			get := wire.Get{Key: f.request.Key, FirstBlock: uint16(first), BlockCount: uint16(count), Hashes: asksHashes}
			best, bestDelay, isPossible = assignment{fetch: f, source: s, get: get}, delay, true
		}
	}
	return best, f.computePriority(needed.count(), bestDelay), isPossible
}

// getOwed returns what the open requests to s ask for.
func (f *fetch) getOwed(s *source) (owed blockSet, owesHashes bool) {
	for _, p := range f.pieces {
		if p.source == s && p.get.MaxSize == 0 {
			owed, owesHashes = owed.union(p.getBlocks()), owesHashes || p.get.Hashes
		}
	}
	return owed, owesHashes
}

func (d *Downloader) startAssignment(next assignment, now time.Time) {
	f, peer := next.fetch, next.source.peer
	blockBytes, hashBytes := next.get.GetBodyLayout(f.assembly.size)
	size := blockBytes + hashBytes
	delay := peer.estimateDelay(size)
	p := f.startPiece(next.source, next.get, now, 0)
	p.expectAfter(now, delay)
	p.setProgress(size, 0)
	if slices.ContainsFunc(f.pieces, func(other *piece) bool {
		return other != p && other.get.MaxSize == 0 && !other.getBlocks().intersect(p.getBlocks()).isEmpty()
	}) {
		f.trace.HedgeCount++
	}
	f.stream.requestedBytes += int64(size)
	d.downlink.recordRequest(size)
}

// reviewPieces marks overdue requests, and cancels those that others have made redundant. In the
// endgame the downlink has nothing else to do, so a request is hedged as soon as it is due.
func (f *fetch) reviewPieces(now time.Time, isEndgame bool) {
	d := f.downloader
	for _, p := range slices.Clone(f.pieces) {
		missingBytes := 0
		if f.assembly != nil {
			missingBytes = p.getBlocks().intersect(f.assembly.getMissing()).count() * chunk.BlockSize
		}
		isProbe := p.source.state != sourceConfirmed
		if !isProbe && p.isHedgeable && missingBytes == 0 && !(p.get.Hashes && f.assembly.needsHashes()) {
			p.abandon(now)
			continue
		}
		if !p.isLate && now.Sub(p.lateAt) > d.downlink.timeoutMargin {
			if p.isLate = true; isProbe {
				f.unansweredCount++
			}
			if peer := p.source.peer; !isProbe && !p.isSampled {
				p.isSampled = true
				peer.addRateSample(peer.deliveredBytes-p.deliveredAtStart, now.Sub(p.sentAt))
			}
		}
		p.updateUsedRate()
		if p.isHedgeable || !p.isLate && (!isEndgame || d.downlink.isShortOfCPU() || now.Before(p.dueAt)) {
			continue
		}
		// A probe that is late has most likely reached nobody, so its block is not a duplicate.
		if isProbe {
			p.isHedgeable = true
		} else if cost := float64(missingBytes); cost <= d.hedgeBudget || now.Sub(p.lateAt) > forcedHedgeDelay {
			p.isHedgeable, d.hedgeBudget = true, max(d.hedgeBudget-cost, 0)
		}
	}
}

// isEndgame reports whether every missing block of the stream has been requested.
func (s *stream) isEndgame() bool {
	for _, f := range s.fetches {
		if f.assembly == nil {
			continue
		}
		if claimed, _ := f.getClaimed(); !f.assembly.getMissing().subtract(claimed).isEmpty() {
			return false
		}
	}
	return true
}
