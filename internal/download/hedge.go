package download

import (
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
)

// getHedgeable returns the missing blocks that s would probably deliver before their open requests
// do. In the endgame the downlink has nothing else to do, so a request need not be overdue.
func (f *fetch) getHedgeable(now time.Time, s *source) blockSet {
	if s.isOverdue() && !f.clock.isStalled() {
		return blockSet{}
	}
	blocks := f.assembly.getRequestable().subtract(s.damaged)
	delay := s.path.estimateDelay(chunk.BlockSize) + f.engine.downlink.queueDelay + sourceQueueDelay
	var minStallTime time.Duration
	if !f.hasHedgeBudget() {
		minStallTime = delay
		if f.isHot {
			minStallTime = max(delay, stallThreshold) // Every reader of a crowd waits for its turn.
		}
		if s.rejectionCount > 0 {
			minStallTime = f.request.Timeout / 4 // Overloaded sources recover together.
		}
		if !f.clock.isStalled() {
			delay *= unbudgetedHedgeFactor
		}
	}
	// A download of a few chunks would be all endgame.
	isEndgame := f.stream.isEndgame && f.stream.fetchCount > 3 && !f.engine.host.isCPUBound()
	for _, x := range f.exchanges {
		isCandidate := x.source != s && (x.isOverdue || isEndgame)
		if !isCandidate || now.Sub(x.progressAt) < minStallTime && !x.isTooSlow(now) || x.estimateRemainingTime(now) < delay {
			blocks = blocks.subtract(x.getBlocks())
		}
	}
	return blocks
}

// hasHedgeBudget leaves reservedOverhead to the handshakes of a hot chunk, and of a short download.
func (f *fetch) hasHedgeBudget() bool {
	const reservedOverhead, maxShortBytes = 3 * initialOverheadBudget, 1 << 20
	if f.isHot || f.stream.totalBytes+f.stream.followingBytes < maxShortBytes {
		return f.engine.overheadBudget > reservedOverhead
	}
	return f.engine.overheadBudget > 0
}

// isTooSlow reports whether x will have taken over a quarter of the timeout, and far longer than the downlink explains.
func (x *exchange) isTooSlow(now time.Time) bool {
	e := x.fetch.engine
	duration := now.Sub(x.sentAt) + x.estimateRemainingTime(now)
	return duration > max(x.fetch.request.Timeout/4, unbudgetedHedgeFactor*e.estimateLinkDelay(e.downlink.outstandingBytes))
}

// estimateRemainingTime extrapolates the progress of a response that is past its due time, and expects at
// least a retransmission. A header waits for no other reader, so its absence shows a stalled source early.
func (x *exchange) estimateRemainingTime(now time.Time) time.Duration {
	age, path := now.Sub(x.sentAt), x.source.path
	if x.size == UnknownSize && age > path.getLatency()+x.fetch.engine.downlink.queueDelay {
		return 2 * age
	}
	if !x.isOverdue && now.Before(x.dueAt) {
		return x.dueAt.Sub(now)
	}
	outstandingRatio := min(float64(x.getOutstandingBytes())/float64(x.receivedBytes+1), maxExtrapolation)
	return max(path.roundTrip, now.Sub(x.progressAt), toDuration(outstandingRatio*(age-path.roundTrip).Seconds()))
}
