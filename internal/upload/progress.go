package upload

import (
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
)

// ackGapFactor is how much longer than so far an overdue peer is expected to stay unresponsive. Most have failed.
const ackGapFactor = 8

// bodyProgress follows the acknowledgements of one STORE's body.
type bodyProgress struct {
	size, acknowledgedBytes int
	// milestoneBytes advances by at least minProgressBytes. stalledTime is this body's share of the
	// uplink's time since it last did.
	milestoneBytes int
	stalledTime    time.Duration
	longestAckGap  time.Duration
	// idleRate is the part of the uplink that has been idle lately, in bytes per second.
	idleRate int64

	startedAt, acknowledgedAt, updatedAt time.Time
}

func newBodyProgress(size int, now time.Time) *bodyProgress {
	return &bodyProgress{size: size, startedAt: now, acknowledgedAt: now, updatedAt: now}
}

func (p *bodyProgress) recordAcknowledged(acknowledgedBytes int, bodyCount int64, now time.Time) {
	if acknowledgedBytes >= p.size {
		bodyCount = 1
	}
	p.stalledTime += now.Sub(p.updatedAt) / time.Duration(max(bodyCount, 1))
	p.updatedAt = now
	p.longestAckGap = max(p.longestAckGap, now.Sub(p.acknowledgedAt))
	if acknowledgedBytes > p.acknowledgedBytes {
		p.acknowledgedBytes = acknowledgedBytes
		p.acknowledgedAt = now
	}
	if acknowledgedBytes >= p.milestoneBytes+minProgressBytes {
		p.milestoneBytes = acknowledgedBytes
		p.stalledTime = 0
	}
}

// estimateRemainingTime extrapolates the body's mean rate, and an ACK gap beyond lateDelay. It returns 0
// for the first lateDelay, in which the rate says more about the round trip than about the path.
func (p *bodyProgress) estimateRemainingTime(lateDelay time.Duration) time.Duration {
	remainingTime := ackGapFactor * max(p.updatedAt.Sub(p.acknowledgedAt)-lateDelay, 0)
	if p.acknowledgedBytes > 0 && p.updatedAt.Sub(p.startedAt) > lateDelay {
		remainingTime += computeDuration(max(p.size-p.acknowledgedBytes, 0), p.getMeanRate())
	}
	return remainingTime
}

// estimateHedgeTime returns the time of another copy on the idle part of the uplink, so a busy uplink has no hedges.
func (p *bodyProgress) estimateHedgeTime() time.Duration { return computeDuration(p.size, p.idleRate) }

// recordLoad is called every progressInterval. idleRate falls at once, and rises over a quarter of the body's
// uplink time: a brief dip of the send rate must not start a long copy.
func (p *bodyProgress) recordLoad(uplinkRate, sendRate int64) {
	sampleCount := max(int64(computeDuration(p.size/4, uplinkRate)/progressInterval), 1)
	sample := max(uplinkRate-sendRate, 0)
	p.idleRate = min(sample, p.idleRate+(sample-p.idleRate)/sampleCount)
}

// getMeanRate returns bytes per second. The first second counts whole, so that a burst does not inflate it.
func (p *bodyProgress) getMeanRate() int64 {
	return computeRate(p.acknowledgedBytes, max(p.updatedAt.Sub(p.startedAt), time.Second))
}

// endsWithin extrapolates the mean rate so far.
func (p *bodyProgress) endsWithin(duration time.Duration, now time.Time) bool {
	return now.Sub(p.startedAt)*time.Duration(p.size-p.acknowledgedBytes) < duration*time.Duration(p.acknowledgedBytes)
}

// isStalled allows a relay that has the whole body the time for a second hop, which the sender cannot see.
func (p *bodyProgress) isStalled(isRelayed bool) bool {
	timeout := storeStallTimeout
	if isRelayed && p.acknowledgedBytes >= p.size {
		timeout += maxRelayHopTime * time.Duration(p.size) / chunk.MaxSize
	}
	return p.stalledTime > timeout
}
