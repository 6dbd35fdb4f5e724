package upload

import (
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
)

// silenceFactor is how much longer than so far an overdue peer is expected to stay silent. Most have failed.
const silenceFactor = 8

// bodyProgress follows the acknowledgements of one STORE's body.
type bodyProgress struct {
	size, acknowledgedBytes int
	// milestoneBytes advances by at least minProgressBytes. stalledTime is this body's share of the
	// uplink's time since it last did.
	milestoneBytes int
	stalledTime    time.Duration
	longestSilence time.Duration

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
	p.longestSilence = max(p.longestSilence, now.Sub(p.acknowledgedAt))
	if acknowledgedBytes > p.acknowledgedBytes {
		p.acknowledgedBytes = acknowledgedBytes
		p.acknowledgedAt = now
	}
	if acknowledgedBytes >= p.milestoneBytes+minProgressBytes {
		p.milestoneBytes = acknowledgedBytes
		p.stalledTime = 0
	}
}

// estimateRemainingTime extrapolates the body's mean rate, and a silence beyond lateDelay. It returns 0
// for the first lateDelay, in which the rate says more about the round trip than about the path.
func (p *bodyProgress) estimateRemainingTime(lateDelay time.Duration) time.Duration {
	remainingTime := silenceFactor * max(p.updatedAt.Sub(p.acknowledgedAt)-lateDelay, 0)
	if p.acknowledgedBytes > 0 && p.updatedAt.Sub(p.startedAt) > lateDelay {
		remainingTime += computeDuration(max(p.size-p.acknowledgedBytes, 0), p.getMeanRate())
	}
	return remainingTime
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
