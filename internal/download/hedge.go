package download

import (
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
)

// A range that is on time is hedged only by a source that is slowSourceFactor times faster.
const slowSourceFactor = 3

// getHedgeable returns the missing blocks that s would probably deliver before their open requests do.
func (f *fetch) getHedgeable(now time.Time, s *source) blockSet {
	if s.isOverdue() && !f.clock.isStalled() {
		return blockSet{}
	}
	blocks := f.assembly.getRequestable().subtract(s.damaged)
	delay := s.path.estimateDelay(now, chunk.BlockSize) + f.engine.downlink.queueDelay + sourceQueueDelay
	if f.isNegligible(s) && !f.clock.isStalled() {
		delay += negligibleLead
	}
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
	for _, x := range f.exchanges {
		isCandidate := x.source != s && x.isStraggler(now, s.path)
		if !isCandidate || now.Sub(x.progressAt) < minStallTime && !x.isTooSlow(now) || x.estimateRemainingTime(now) < delay {
			blocks = blocks.subtract(x.getBlocks())
		}
	}
	return blocks
}

// isStraggler reports whether x is overdue or would be among the last of its stream, and few bytes on other can
// end it sooner. A hedge of a fast response that is on time would cost as many bytes as it has.
func (x *exchange) isStraggler(now time.Time, other *path) bool {
	f := x.fetch
	switch {
	case x.isOverdue:
		return true
	case !f.isCritical(x.estimateRemainingTime(now)):
		return false
	case x.lagTime > 0:
		return true
	case f.stream.fetchCount <= 3 || f.engine.host.isCPUBound():
		return false // All ranges of a few chunks are among the last.
	case now.Sub(x.dueAt) > sourceQueueDelay:
		return true
	case x.needsSample:
		return other.rate > slowSourceFactor*x.source.path.rate
	}
	return x.receivedBytes > 0 && now.Sub(x.progressAt) > tickInterval // It awaits a retransmission.
}

// isCritical reports whether a part of f that takes remainingTime may delay the stream, given the error of forecasts.
func (f *fetch) isCritical(remainingTime time.Duration) bool { return remainingTime > f.slackTime*3/4 }

// hasHedgeBudget leaves reservedOverhead to the handshakes of a hot chunk, and of a short download. The
// last bytes of a longer one need no budget: they are too few to change the send ratio, and decide its time.
func (f *fetch) hasHedgeBudget() bool {
	const reservedOverhead, maxShortBytes = 3 * initialOverheadBudget, 1 << 20
	if f.request.IsUnordered && f.stream.isNearlyComplete() {
		return true
	}
	if f.isHot || f.stream.totalBytes+f.stream.followingBytes < maxShortBytes {
		return f.engine.overheadBudget > reservedOverhead
	}
	return f.engine.overheadBudget > 0
}

// isTooSlow reports whether x will have taken far longer than the downlink explains, and over a quarter of the
// timeout, or over stallThreshold if it lags at the end of its stream.
func (x *exchange) isTooSlow(now time.Time) bool {
	e := x.fetch.engine
	duration := now.Sub(x.sentAt) + x.estimateRemainingTime(now)
	limit := x.fetch.request.Timeout / 4
	if x.isUrgent && x.lagTime > 0 {
		limit = min(limit, stallThreshold)
	}
	return duration > max(limit, unbudgetedHedgeFactor*e.estimateLinkDelay(e.downlink.outstandingBytes))
}

// estimateRemainingTime extrapolates the progress of a response that is past its due time, and expects at
// least a retransmission. A header waits for no other reader, so its absence shows a stalled source early.
func (x *exchange) estimateRemainingTime(now time.Time) time.Duration {
	age, path := now.Sub(x.sentAt), x.source.path
	if x.lagTime > 0 && !x.isOverdue {
		return x.lagTime
	}
	if x.size == UnknownSize && x.receivedBytes == 0 && age > path.getLatency()+x.fetch.engine.downlink.queueDelay {
		return 2 * age
	}
	if !x.isOverdue && now.Before(x.dueAt) {
		return x.dueAt.Sub(now)
	}
	outstandingRatio := min(float64(x.getOutstandingBytes())/float64(x.receivedBytes+1), maxExtrapolation)
	remainingTime := max(path.roundTrip, now.Sub(x.progressAt), toDuration(outstandingRatio*(age-path.roundTrip).Seconds()))
	if x.isUrgent && !x.needsSample {
		// The mean rate hides a source that has slowed down after most of the body.
		return max(remainingTime, now.Sub(x.dueAt))
	}
	return remainingTime
}
