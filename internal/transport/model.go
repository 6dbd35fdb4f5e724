package transport

import (
	"math/rand/v2"
	"time"
)

// The constants of the model are explained, with their measurements, in
// journal/transport-congestion-control.md.
const (
	minCapacity = 32 << 10
	// minLosslessCapacity is the lowest estimate that delay alone can lead to. On a host that is
	// short of CPU, delay varies by more than any queue, and a lower estimate would stall transfers.
	minLosslessCapacity = 1e6 / 8
	// maxProbeStep is the largest fraction by which a probe exceeds the capacity.
	maxProbeStep = 3
	// probeQueueDelay is the queue that the smallest probe builds if the capacity has not grown.
	probeQueueDelay = 10 * time.Millisecond
	maxProbePause   = 2 * time.Second
	probeTimeout    = 1500 * time.Millisecond
	// staleCapacityAge is the time without a probe after which probing restarts at maxProbeStep.
	staleCapacityAge = 30 * time.Second
	// lowSampleLimit is the total weight of the samples below the capacity that lower it, to their maximum.
	lowSampleLimit = 24
	// collapseLimit is the same for consecutive samples that are far below it.
	collapseLimit = 4
	// ambiguityMargin discounts a rise that was measured through a shared downlink.
	ambiguityMargin = 1.15
	// overflowFactor is the decrease, once per round trip, on losses at a full queue.
	overflowFactor = 0.8
	// collapseOverflowFactor replaces it when the queue drops a large part of what is sent.
	collapseOverflowFactor = 0.5

	// A queueing delay above drainThreshold is removed by sending at drainGain for long enough.
	drainThreshold   = 6 * time.Millisecond
	drainGain        = 0.5
	maxDrainDuration = 400 * time.Millisecond
	maxBurstDuration = 10 * time.Millisecond
	delayWindow      = 40 * time.Millisecond

	initialRandomLoss = 0.03
	maxRandomLoss     = 0.11
	// lossMemory is the number of packets over which the random loss ratio is averaged.
	lossMemory = 1000
)

// model estimates one bottleneck's capacity and sets the rate at which to send through it.
//
// It sends at the capacity, probes above it for one interval at a time, and drains whatever queue
// it then sees. The capacity changes only on evidence: an interval sent below it and delivered in
// full says nothing, so an application-limited sender keeps its estimate.
type model struct {
	// capacity is in IP bytes per second. It is a guess until isMeasured.
	capacity   float64
	isMeasured bool
	current    *interval

	// probeStep is the size of the next probe; zero selects the smallest.
	probeStep   float64
	nextProbeAt instant
	probePause  time.Duration

	// lowCount is the weight of the samples since the capacity was last reached; lowRate is the best.
	lowCount int
	lowRate  float64
	// collapseScore counts consecutive samples far below the capacity; collapseRate is the best.
	collapseScore int
	collapseRate  float64
	// collapsedAt is when the capacity last fell by half, and loweredAt when it fell at all.
	collapsedAt, loweredAt instant

	// randomLoss is the loss ratio of packets sent below the capacity, over lossWeight packets.
	randomLoss, lossWeight float64

	// The delays of packets sent before delayValidAt predate the last drain.
	drainUntil, delayValidAt instant
	windowEndAt              instant
	windowCount              int
	windowDelay              time.Duration
	// maxQueueDelay is the depth of the bottleneck's queue, once hasFoundLimit is set.
	maxQueueDelay time.Duration
	hasFoundLimit bool
}

func newModel(capacity, randomLoss float64) model {
	return model{capacity: capacity, probeStep: maxProbeStep, randomLoss: randomLoss, lossWeight: 50}
}

func (m *model) getRate(now instant) float64 {
	switch {
	case now < m.drainUntil:
		return m.capacity * drainGain
	case m.current != nil && !m.current.isClosed:
		return m.capacity * m.current.gain
	}
	return m.capacity
}

// getIntervalDuration is long against timing noise, and short against the round trip.
func (m *model) getIntervalDuration(rtt time.Duration) time.Duration {
	if m.current.gain > 2 {
		return min(max(rtt/8, 4*time.Millisecond), 15*time.Millisecond)
	}
	return min(max(rtt/2, 30*time.Millisecond), 50*time.Millisecond)
}

// advanceInterval starts a new interval if a packet sent at now needs one. backlog is the
// bytes that are ready to send.
func (m *model) advanceInterval(now instant, rtt time.Duration, backlog int) (isNew bool) {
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
		if now > m.nextProbeAt+staleCapacityAge {
			m.probeStep = maxProbeStep
		}
		duration := max(getDuration(fullIntervalPackets*maxDatagramSize, m.capacity), min(rtt/2, 50*time.Millisecond))
		gain += max(m.probeStep, min(max(float64(probeQueueDelay)/float64(duration), 0.08), 0.2))
		m.nextProbeAt = now + probeTimeout
	}
	m.current = &interval{gain: gain, capacity: m.capacity}
	return true
}

func (m *model) closeInterval() {
	v := m.current
	if !v.isClosed && v.gain > 1 && !v.isUsable() {
		m.nextProbeAt = v.end
	}
	v.isClosed = true
}

// addPacket counts a packet that occupies the pacer from start to end, and returns its interval.
func (m *model) addPacket(id sessionID, size int, start, end instant) *interval {
	v := m.current
	if v.packetCount == 0 {
		v.start = start
	}
	v.addPacket(id, size, end)
	return v
}

// resolvePacket records the fate of a packet of v.
func (m *model) resolvePacket(now instant, v *interval, isAcked bool) {
	if isAcked {
		v.ackedCount++
	} else {
		v.lostCount++
	}
	if v == m.current && now-v.end > 2*intervalGap+maxPacerCredit && v.isUsable() {
		m.closeInterval()
	}
}

// takeSample returns the sample of v once, when it is complete.
func (m *model) takeSample(v *interval) (sample, bool) {
	if v == nil || !v.isResolved() {
		return sample{}, false
	}
	v.isEvaluated = true
	if !v.isUsable() || v.getDuration() <= 0 {
		return sample{}, false
	}
	s := v.computeSample(m.randomLoss)
	count := float64(v.ackedCount + v.lostCount)
	loss := float64(v.lostCount) / count
	if (s.sendRate < 0.95*m.capacity || m.probeStep == maxProbeStep) && s.stretch < 1.1 && v.last.delay < 3*drainThreshold && loss < 2.5*maxRandomLoss {
		m.lossWeight = min(m.lossWeight, lossMemory) + count
		m.randomLoss = min(m.randomLoss+(loss-m.randomLoss)*count/m.lossWeight, maxRandomLoss)
		s = v.computeSample(m.randomLoss)
	}
	return s, true
}

// updateProbing makes the next probe larger and immediate if this one found capacity.
func (m *model) updateProbing(now instant, v *interval, s sample) {
	step := v.gain - 1
	switch {
	case step <= 0:
	case s.rate >= v.capacity*(1+0.65*step) && s.isTimed:
		m.probeStep, m.nextProbeAt, m.probePause = min(2.5*step, maxProbeStep), now, 0
	case !s.isShort && s.sendRate < v.capacity*(1+0.8*step):
		// The sender had too little data to carry out the probe.
		m.nextProbeAt = now
	default:
		m.hasFoundLimit = true
		// Each probe may cost a competing flow a packet, so they become rare while they find nothing.
		m.probePause = min(max(2*m.probePause, 3*v.getDuration()), maxProbePause)
		if now-m.collapsedAt < staleCapacityAge {
			m.probePause = min(m.probePause, maxProbePause/4)
		}
		m.probeStep, m.nextProbeAt = 0, now+m.probePause+rand.N(m.probePause/2)
		if s.isAmbiguous {
			m.probeStep, m.nextProbeAt, m.probePause = 0.25, now+2*v.getDuration(), 0
		} else if step > 1 && s.rate > 1.25*v.capacity {
			// A large probe is short, so its result is imprecise.
			m.probeStep, m.nextProbeAt = 0.25, now
		}
	}
}

// updateCapacity applies a sample. Unless mayLower is set it can only raise the capacity.
func (m *model) updateCapacity(now instant, s sample, mayLower bool) {
	if s.start < m.loweredAt && (!s.isShort || s.isSmall) {
		// The rate may have changed during the interval, so its first and last delays may hide a queue.
		s.rate = min(s.rate, m.capacity)
	}
	if !s.hasExcessLoss {
		s.rate = max(s.rate, min(s.sendRate, minLosslessCapacity))
	}
	if !s.isTimed {
		s.rate = min(s.rate, 1.1*m.capacity)
	}
	s.rate = min(s.rate, max(m.capacity, s.maxProvenRate))
	if s.isAmbiguous && s.rate > m.capacity {
		// A downlink queue that shrinks meanwhile hides an uplink queue that grows.
		s.rate = max(m.capacity, s.rate/ambiguityMargin)
	}
	m.lowRate = max(m.lowRate, s.rate)
	switch {
	case s.rate >= 0.99*m.capacity:
		m.setCapacity(now, max(m.capacity, s.rate))
	case !m.isMeasured && s.isSmall && !s.hasExcessLoss:
		// The first estimate rests on one sample, so that must not be a stall during a few replies.
	case !m.isMeasured:
		if s.isCollapse || s.isShort && s.sendRate >= m.capacity/2 && s.rate >= s.sendRate/4 {
			m.collapseTo(now, s.rate)
		}
	case !mayLower:
	case s.isCollapse && s.rate < m.capacity/3:
		m.collapseRate = max(m.collapseRate, s.rate)
		if m.collapseScore += s.getCollapseWeight(); m.collapseScore >= collapseLimit {
			m.collapseTo(now, m.collapseRate)
		}
	case s.isOverflow && !s.isAmbiguous && s.start > m.loweredAt:
		factor := overflowFactor
		if s.isCollapse && s.hasExcessLoss {
			factor = collapseOverflowFactor
		}
		m.setCapacity(now, max(factor*m.capacity, s.rate))
	case s.sendRate >= 0.97*m.capacity || s.isShort && s.sendRate >= m.capacity/4:
		if m.lowCount += s.getWeight(); m.lowCount >= lowSampleLimit {
			m.setCapacity(now, max(m.lowRate, m.capacity/3))
		}
	}
	if s.rate > 2*m.collapseRate {
		m.collapseScore, m.collapseRate = 0, 0
	}
}

// collapseTo follows a steep fall with a large probe, in case the cause was transient.
func (m *model) collapseTo(now instant, capacity float64) {
	// A stalled process looks like a link of any slowness, and recovery from a very low rate is
	// slow, so the fall to such a rate takes several steps.
	m.setCapacity(now, max(capacity, min(m.capacity/2, minLosslessCapacity)))
	m.probeStep, m.probePause, m.nextProbeAt = 0.5, 0, now+maxIntervalDuration
}

func (m *model) setCapacity(now instant, capacity float64) {
	if capacity < m.capacity {
		m.loweredAt = now
	}
	if capacity < m.capacity/2 {
		m.collapsedAt = now
	}
	m.capacity, m.isMeasured = max(capacity, minCapacity), true
	m.forgetLowSamples()
}

// forgetLowSamples ends a run of samples below the capacity. Only consecutive ones may lower it.
func (m *model) forgetLowSamples() {
	m.lowCount, m.lowRate, m.collapseScore, m.collapseRate = 0, 0, 0, 0
}

// addQueueDelay starts a drain if the minimum over a short window shows a standing queue. Over
// several sessions that minimum is the delay they have in common. The drain is open-loop and the
// next one waits for its result, so a long round trip causes no oscillation.
func (m *model) addQueueDelay(now, sentAt instant, delay time.Duration) {
	if sentAt < m.delayValidAt {
		return
	}
	if m.windowCount == 0 || now > m.windowEndAt+maxIntervalDuration {
		m.windowCount, m.windowEndAt, m.windowDelay = 0, now+delayWindow, delay
	}
	m.windowCount++
	m.windowDelay = min(m.windowDelay, delay)
	if now < m.windowEndAt || m.windowCount < 3 {
		return
	}
	m.windowCount = 0
	// The base delay may come from a packet that took less time to serialize.
	if standing := m.windowDelay - getDuration(maxDatagramSize, m.capacity); standing > drainThreshold {
		m.drainUntil = now + min(time.Duration(float64(standing)/(1-drainGain)), maxDrainDuration)
		m.delayValidAt = m.drainUntil
	}
}

// getBurstSize returns how many bytes to send per wakeup at rate. A wakeup costs as much CPU as
// dozens of packets, while a burst waits in the bottleneck's queue, and must fit into it.
func (m *model) getBurstSize(rate float64) int {
	duration := maxBurstDuration
	if m.hasFoundLimit {
		duration = min(duration, m.maxQueueDelay/4)
	}
	return int(max(min(rate*duration.Seconds(), 32*maxDatagramSize), maxDatagramSize+1, min(rate*0.001, 256*maxDatagramSize)))
}
