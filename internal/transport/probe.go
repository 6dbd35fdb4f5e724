package transport

import (
	"math/rand/v2"
	"time"
)

const (
	// maxProbeStep is the largest fraction by which a probe exceeds the capacity.
	maxProbeStep = 3
	// probeQueueDelay is the queue that the smallest probe builds if the capacity has not grown.
	probeQueueDelay = 10 * time.Millisecond
	maxProbePause   = 2 * time.Second
	// probeTimeout is how long a probe's result is awaited, beyond two round trips.
	probeTimeout = 1300 * time.Millisecond
)

// prober cuts the packets that cross a bottleneck into intervals, and chooses the gain of each.
type prober struct {
	current *interval
	// probeStep is the size of the next probe; zero selects the smallest.
	probeStep     float64
	nextProbeAt   instant
	probePause    time.Duration
	hasFoundLimit bool
}

func (p *prober) scheduleProbe(at instant, step float64) {
	p.probeStep = step
	p.nextProbeAt = at
	p.probePause = 0
}

// getIntervalDuration is long against timing noise, and short against the round trip.
func (m *estimator) getIntervalDuration(rtt time.Duration) time.Duration {
	if m.current.gain > 2 {
		return min(max(rtt/8, 4*time.Millisecond), 15*time.Millisecond)
	}
	return min(max(rtt/2, 30*time.Millisecond), 50*time.Millisecond)
}

// advanceInterval starts a new interval if a packet sent at now needs one. backlog is the
// bytes that are ready to send.
func (m *estimator) advanceInterval(now instant, rtt time.Duration, backlog int) (isNew bool) {
	previous := m.current
	usableSize := min(max(m.capacity*2*minSmallIntervalDuration.Seconds(), minIntervalPackets*maxDatagramSize), fullIntervalPackets/2*maxDatagramSize)
	isProbeDue := now >= m.nextProbeAt && now >= m.drainUntil && float64(backlog) >= usableSize
	if previous != nil && !previous.isClosed && !previous.isOver(now, m.getIntervalDuration(rtt)) && (!isProbeDue || now-previous.end <= intervalGap) {
		return false
	}
	gain := 1.0
	if previous != nil {
		m.closeInterval()
		// Sending below the capacity removes the probe's queue, and measures the random loss.
		if previous.gain > 1 && previous.gain <= 1.5 && previous.isUsable() && now-previous.end <= intervalGap {
			gain = 2 - previous.gain
			m.delayValidAt = max(m.delayValidAt, now+previous.getDuration())
		}
	}
	if gain == 1 && isProbeDue {
		if now > m.nextProbeAt+maxLimitTTL && m.getNominalLimit() == unlimitedRate {
			m.probeStep = maxProbeStep
		}
		duration := max(getDuration(fullIntervalPackets*maxDatagramSize, m.capacity), min(rtt/2, 50*time.Millisecond))
		gain += max(m.probeStep, min(max(float64(probeQueueDelay)/float64(duration), 0.08), 0.2))
		m.nextProbeAt = now + probeTimeout + 2*rtt
	}
	m.current = &interval{gain: gain, capacity: m.capacity}
	return true
}

func (m *estimator) closeInterval() {
	v := m.current
	if !v.isClosed && v.gain > 1 && !v.isUsable() {
		m.nextProbeAt = v.end
	}
	v.isClosed = true
}

// addPackets counts the packets of p, which occupy the pacer until end, and returns their interval.
func (m *estimator) addPackets(id sessionID, p *sentPacket, end instant) *interval {
	v := m.current
	if v.packetCount == 0 {
		v.start = p.pacedAt
	}
	v.addPackets(id, p.count, p.getByteCount(), end)
	return v
}

// resolvePackets records the outcome of count packets of v.
func (m *estimator) resolvePackets(now instant, v *interval, count int, isAcked bool) {
	if isAcked {
		v.ackedCount += count
	} else {
		v.lostCount += count
	}
	if v == m.current && now-v.end > 2*intervalGap+maxPacerCredit && v.isUsable() {
		m.closeInterval()
	}
}

// takeSample returns the sample of v once, when it is complete.
func (m *estimator) takeSample(v *interval) (sample, bool) {
	if v == nil || !v.isResolved() {
		return sample{}, false
	}
	v.isEvaluated = true
	// A few packets are enough if they took long to arrive.
	isDispersed := v.packetCount >= minIntervalPackets && v.last.delay >= pathQueueLimit
	if !v.isUsable() && !isDispersed || v.getDuration() <= 0 {
		return sample{}, false
	}
	s := v.computeSample(m.randomLoss.ratio)
	isBelowCapacity := s.sendRate < 0.95*m.capacity || m.probeStep == maxProbeStep
	if hasQueue := s.stretch >= 1.1 || v.last.delay >= 3*drainThreshold; isBelowCapacity && !hasQueue {
		m.randomLoss.add(lossCount{v.ackedCount + v.lostCount, v.lostCount})
		s = v.computeSample(m.randomLoss.ratio)
	}
	return s, true
}

// updateProbing makes the next probe larger and immediate if this one found capacity.
func (m *estimator) updateProbing(now instant, v *interval, s sample, random *rand.Rand) {
	step := v.gain - 1
	switch {
	case step <= 0:
		return
	case s.rate >= v.capacity*(1+0.65*step) && s.isTimed:
		m.scheduleProbe(now, min(2.5*step, maxProbeStep))
		return
	case !s.isShort && s.sendRate < v.capacity*(1+0.8*step):
		m.nextProbeAt = now // The sender had too little data to carry out the probe.
		return
	}
	m.hasFoundLimit = true
	if !v.isShared || s.rate < m.nominalRate/4 {
		m.recordLimit(now)
	}
	if step > 1 && s.rate > 1.25*v.capacity {
		m.scheduleProbe(now, 0.25) // A large probe is short, so its result is imprecise.
		return
	}
	// Each probe may cost a competing flow a packet, so they become rare while they find nothing.
	maxPause := maxProbePause
	if now-m.collapsedAt < maxLimitTTL || m.capacity < m.nominalRate/8 {
		maxPause /= 4
	}
	m.probePause = min(max(2*m.probePause, 3*v.getDuration()), maxPause)
	m.probeStep = 0
	m.nextProbeAt = now + m.probePause + time.Duration(random.Float64()*float64(m.probePause)/2)
}
