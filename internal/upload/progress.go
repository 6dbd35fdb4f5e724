package upload

import "time"

// bodyProgress follows the acknowledgements of one STORE's body.
type bodyProgress struct {
	size, acknowledgedBytes int
	// milestoneBytes advances by at least minProgressBytes. stalledTime is this body's share of the
	// uplink's time since it last did.
	milestoneBytes int
	stalledTime    time.Duration

	startedAt, acknowledgedAt, updatedAt, uplinkBusyAt time.Time
}

func newBodyProgress(size int, now time.Time) *bodyProgress {
	return &bodyProgress{size: size, startedAt: now, acknowledgedAt: now, updatedAt: now, uplinkBusyAt: now}
}

func (p *bodyProgress) recordAcknowledged(acknowledgedBytes int, bodyCount int64, now time.Time) {
	if acknowledgedBytes >= p.size {
		bodyCount = 1
	}
	p.stalledTime += now.Sub(p.updatedAt) / time.Duration(max(bodyCount, 1))
	p.updatedAt = now
	if acknowledgedBytes > p.acknowledgedBytes {
		p.acknowledgedBytes = acknowledgedBytes
		p.acknowledgedAt = now
	}
	if acknowledgedBytes >= p.milestoneBytes+minProgressBytes {
		p.milestoneBytes = acknowledgedBytes
		p.stalledTime = 0
	}
}

// outpacesRestart reports whether the body is advancing, and a new copy at rate would not take less
// than half of its remaining time.
func (p *bodyProgress) outpacesRestart(rate int64, now time.Time) bool {
	isAdvancing := p.acknowledgedBytes < p.size && now.Sub(p.acknowledgedAt) <= maxAckGap
	return isAdvancing && int64(p.size-p.acknowledgedBytes)*rate < 2*int64(p.size)*p.getMeanRate()
}

// getMeanRate returns bytes per second. The first second counts whole, so that a burst does not inflate it.
func (p *bodyProgress) getMeanRate() int64 {
	return int64(float64(p.acknowledgedBytes) / max(p.updatedAt.Sub(p.startedAt).Seconds(), 1))
}

// endsWithin extrapolates the mean rate so far.
func (p *bodyProgress) endsWithin(duration time.Duration, now time.Time) bool {
	return now.Sub(p.startedAt)*time.Duration(p.size-p.acknowledgedBytes) < duration*time.Duration(p.acknowledgedBytes)
}

// isStalled allows a relay that has the whole body the time for a second hop, which the sender cannot see.
func (p *bodyProgress) isStalled(isRelayed bool) bool {
	timeout := storeStallTimeout
	if isRelayed && p.acknowledgedBytes >= p.size {
		timeout += time.Duration(p.size) * time.Second / minRelayRate
	}
	return p.stalledTime > timeout
}
