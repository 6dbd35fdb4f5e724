package transport

import (
	"math"
	"time"
)

// The constants are explained, with their measurements, in journal/cpu-overload.md.
const (
	// minLateness is above the scheduling delays of a host that is busy but keeps up.
	minLateness          = 20 * time.Millisecond
	maxLateness          = time.Second
	latenessTimeConstant = 500 * time.Millisecond
	// maxLatenessWeight keeps one pause from counting as a lasting shortage.
	maxLatenessWeight = 250 * time.Millisecond
	// latenessPerDial divides the lateness into the spacing of dials, each of which costs both sides
	// as much CPU as dozens of packets.
	latenessPerDial = 16
	// maxStarvationTime is about the longest delay with which a handshake can still succeed.
	maxStarvationTime = maxHandshakeTime / 2
)

// latenessMeter averages how long packets and timers wait for this process. Each sample is weighted
// by the time that it covers, so one stall counts little, and idle time counts as none.
type latenessMeter struct {
	average   float64 // nanoseconds
	updatedAt instant
	// stalledAt is the last sample above maxLateness. starvationTime is its value, if it followed another stall at once.
	stalledAt      instant
	starvationTime time.Duration
}

// recordStall tells a process that runs only every few seconds from one that has been paused.
func (m *latenessMeter) recordStall(now instant, lateness time.Duration) {
	// The samples of one stall follow each other closely.
	if gap := now - m.stalledAt; gap > maxLateness {
		m.starvationTime = 0
		if gap < lateness*3/2 {
			m.starvationTime = min(lateness, maxStarvationTime)
		}
	}
	m.stalledAt = now
}

// getStarvationTime returns the delay of a starved process, and 0 otherwise.
func (m *latenessMeter) getStarvationTime(now instant) time.Duration {
	if now-m.stalledAt > 2*m.starvationTime {
		return 0
	}
	return m.starvationTime
}

func computeDecay(elapsed time.Duration) float64 {
	return math.Exp(-float64(elapsed) / float64(latenessTimeConstant))
}

func (m *latenessMeter) addSample(now instant, lateness time.Duration) {
	if lateness < minLateness/2 {
		return
	}
	if lateness > maxLateness {
		m.recordStall(now, lateness)
	}
	elapsed := now - m.updatedAt
	weight := 1 - computeDecay(min(elapsed, lateness, maxLatenessWeight))
	m.average, m.updatedAt = m.average*computeDecay(elapsed)+weight*float64(min(lateness, maxLateness)), now
}

// getLateness returns 0 unless the process is short of CPU. The average holds for as long as its
// own value, because the next sample cannot come sooner.
func (m *latenessMeter) getLateness(now instant) time.Duration {
	if m.average < float64(minLateness) {
		return 0
	}
	if lateness := time.Duration(m.average * computeDecay(max(now-m.updatedAt-time.Duration(m.average), 0))); lateness >= minLateness {
		return lateness
	}
	return 0
}

// GetTimeoutMargin returns what to add to the time within which an answer is expected. It is 0
// unless the process is short of CPU. Answers then wait to be read, and to ask again or elsewhere
// would take still more CPU.
func (e *Endpoint) GetTimeoutMargin() time.Duration {
	e.lock()
	defer e.mutex.Unlock()
	// A pass that is overdue or still running cannot report itself.
	dueAt := e.timerDeadline
	if e.isInPass {
		dueAt = min(dueAt, e.passStartedAt)
	}
	e.lateness.addSample(e.now, e.now-dueAt)
	return e.getTimeoutMargin()
}

// getTimeoutMargin covers the spread of the lateness, and that of a peer on the same host.
func (e *Endpoint) getTimeoutMargin() time.Duration {
	return max(4*e.lateness.getLateness(e.now), e.lateness.getStarvationTime(e.now))
}
