package transport

import (
	"math"
	"time"
)

// instant is the time since the endpoint's epoch. It is positive, so zero means unset.
type instant = time.Duration

// never is later than every deadline.
const never instant = math.MaxInt64

// maxPacerCredit is how much of a late timer's delay a pacer makes up for.
const maxPacerCredit = 8 * time.Millisecond

// pacer spaces events in virtual time: each one moves next forward by its cost.
type pacer struct {
	next instant
	// isBacklogged is set while work waits for the pacer. Idle time earns no credit.
	isBacklogged bool
}

// getStart returns the virtual time of the next event.
func (p *pacer) getStart(now instant) instant {
	if p.isBacklogged {
		now -= maxPacerCredit
	}
	return max(p.next, now)
}

// charge accounts for one event and returns the virtual time at which it starts.
func (p *pacer) charge(now instant, cost time.Duration) instant {
	start := p.getStart(now)
	p.next = start + cost
	return start
}

// getDuration returns the time that byteCount bytes take at rate bytes per second.
func getDuration(byteCount int, rate float64) time.Duration {
	return time.Duration(float64(byteCount) / rate * float64(time.Second))
}

// rateMeter measures a recent rate as an exponentially weighted average.
type rateMeter struct {
	byteCount float64
	updatedAt instant
}

const rateMeterTimeConstant = 0.25 // seconds

func (m *rateMeter) addBytes(now instant, byteCount int) {
	if now != m.updatedAt {
		m.byteCount *= math.Exp(-(now - m.updatedAt).Seconds() / rateMeterTimeConstant)
		m.updatedAt = now
	}
	m.byteCount += float64(byteCount)
}

func (m *rateMeter) getRate(now instant) float64 {
	m.addBytes(now, 0)
	return m.byteCount / rateMeterTimeConstant
}
