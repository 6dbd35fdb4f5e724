package transport

import (
	"cmp"
	"time"
)

// The constants of the estimator and its detectors are explained, with their measurements, in
// journal/transport-congestion-control.md and journal/uplink-estimate.md.
const (
	// minCapacity is four packets a second, enough to keep a session alive.
	minCapacity = 4 * maxDatagramSize
	// Evidence of one kind lowers the capacity once its weights add up to fullWeight.
	fullWeight = 24
	// congestionStep is the factor by which a shared queue lowers the capacity, and its absence raises it.
	congestionStep = 1.15
	// For limitTTL after that, the capacity approaches the rate that caused the queue by fineStep,
	// as it always does the nominal rate.
	fineStep = 1.04
	limitTTL = 2 * time.Second
	// Without further evidence of a limit, the capacity returns to the nominal rate after limitTTL times
	// the ratio between them, or after maxLimitTTL.
	maxLimitTTL = 30 * time.Second
	// Above maxPreciseRate, a little over 1 Gbit/s, the longest train of MeasurePath is too short to time.
	maxPreciseRate = 1.2e9 / 8
	// nominalDecayTime is the time at a lower capacity over which the nominal rate follows it.
	nominalDecayTime = 20 * time.Minute

	// A queue is removed by sending at drainGain for long enough.
	drainGain        = 0.5
	maxDrainDuration = 400 * time.Millisecond
)

// evidence is what a detector has observed about a bottleneck.
type evidence struct {
	kind evidenceKind
	// rate is in IP bytes per second.
	rate   float64
	weight int
	// queueDelay, if positive, is a queue to drain, whatever the kind.
	queueDelay time.Duration
}

type evidenceKind uint8

const (
	evidenceNone       evidenceKind = iota
	evidenceNominal                 // The idle link has been measured at rate, now or in an earlier run.
	evidenceExpiry                  // It no longer limits the sender.
	evidenceSustained               // It has carried rate for a second.
	evidenceDelivery                // It has carried rate for an interval.
	evidenceHeadroom                // It is busy and has no queue.
	evidenceCongestion              // It is busy and has a queue.
	evidenceShortfall               // It has carried only rate, of somewhat more.
	evidenceOverflow                // It has dropped packets at a full queue, and is to be paced at rate.
	evidenceCollapse                // It has carried only rate, of far more.
)

// estimator owns the capacity of one bottleneck: the node's uplink, or the path of one session.
//
// The sender paces at the capacity, probes above it for one interval at a time, and drains whatever
// queue it then sees. Only apply and recover change the capacity. Packets that are sent below it and
// arrive say nothing, so an application-limited sender keeps its estimate.
type estimator struct {
	// capacity is in IP bytes per second. It is a guess until isMeasured.
	capacity   float64
	isMeasured bool
	// nominalRate is what the link carries in its usual state, or 0 while that is unknown.
	nominalRate float64
	// highestCapacity stands in for an unknown nominalRate.
	highestCapacity float64

	shortfalls, collapses evidenceSum
	// collapsedAt is when the capacity last fell by half, and loweredAt when it fell at all.
	collapsedAt, loweredAt instant
	// limitedAt is when there was last evidence against a higher capacity.
	limitedAt instant
	// congestedRate is the capacity at the last congestion or collapse, at congestedAt.
	congestedRate float64
	congestedAt   instant

	// The delays of packets sent before delayValidAt predate the last drain.
	drainUntil, delayValidAt instant

	prober
	randomLoss lossAverage
	standing   standingQueue
	// maxQueueDelay is the depth of the bottleneck's queue, once a probe has failed.
	maxQueueDelay time.Duration
}

// evidenceSum accumulates consecutive evidence of one kind.
type evidenceSum struct {
	weight   int
	bestRate float64
}

func (s *evidenceSum) add(observed evidence) (isConclusive bool) {
	s.weight += observed.weight
	s.bestRate = max(s.bestRate, observed.rate)
	return s.weight >= fullWeight
}

func newEstimator(capacity float64, randomLoss lossAverage) estimator {
	return estimator{capacity: capacity, prober: prober{probeStep: maxProbeStep}, randomLoss: randomLoss}
}

func (m *estimator) getRate(now instant) float64 {
	switch {
	case now < m.drainUntil:
		return m.capacity * drainGain
	case m.current != nil && !m.current.isClosed:
		return m.capacity * m.current.gain
	}
	return m.capacity
}

func (m *estimator) getUsualRate() float64 { return cmp.Or(m.nominalRate, m.highestCapacity) }

// getNominalLimit returns the nominal rate, or unlimitedRate if that is unknown or only a lower bound.
func (m *estimator) getNominalLimit() float64 {
	if m.nominalRate == 0 || m.nominalRate > maxPreciseRate {
		return unlimitedRate
	}
	return m.nominalRate
}

// getCeiling bounds what evidence from behind busy downlinks can raise the capacity to. A nominal rate
// that is too low still rises, a little every second, with what the link is seen to carry.
func (m *estimator) getCeiling(now instant) float64 {
	ceiling := m.getNominalLimit()
	if now > m.loweredAt+maxLimitTTL/3 {
		ceiling *= fineStep * fineStep
	}
	return max(ceiling, m.capacity)
}

func (m *estimator) apply(now instant, observed evidence) {
	// A drain is open-loop and the next one waits for its result, so a long round trip causes no oscillation.
	if observed.queueDelay > 0 {
		m.drainUntil = max(m.drainUntil, now+min(time.Duration(float64(observed.queueDelay)/(1-drainGain)), maxDrainDuration))
		m.delayValidAt = m.drainUntil
	}
	if observed.kind != evidenceCollapse && observed.rate > 2*m.collapses.bestRate {
		m.collapses = evidenceSum{}
	}
	switch observed.kind {
	case evidenceNone:
		m.shortfalls.bestRate = max(m.shortfalls.bestRate, observed.rate)
	case evidenceNominal:
		m.nominalRate = observed.rate
		m.setCapacity(now, observed.rate)
		if observed.rate <= maxPreciseRate {
			m.probeStep = 0
		}
	case evidenceExpiry:
		m.capacity = unlimitedRate
		m.isMeasured = false
	case evidenceSustained:
		if m.nominalRate > 0 {
			m.nominalRate = max(m.nominalRate, observed.rate)
		}
	case evidenceDelivery:
		m.setCapacity(now, max(m.capacity, observed.rate))
	case evidenceHeadroom:
		step := congestionStep
		isNearLimit := now < m.congestedAt+limitTTL && m.capacity > 0.75*m.congestedRate
		if isNearLimit || m.capacity*congestionStep > m.getNominalLimit() {
			step = fineStep
		}
		m.setCapacity(now, min(m.capacity*step, m.getCeiling(now)))
	case evidenceCongestion:
		m.congestedRate = m.capacity
		m.congestedAt = now
		m.setCapacity(now, m.capacity/congestionStep)
	case evidenceShortfall:
		if m.shortfalls.add(observed) {
			m.setCapacity(now, max(m.shortfalls.bestRate, m.capacity/3))
		}
	case evidenceOverflow:
		m.setCapacity(now, observed.rate)
	case evidenceCollapse:
		if m.collapses.add(observed) {
			m.setCapacity(now, m.collapses.bestRate)
			m.congestedRate = m.capacity
			m.congestedAt = now
			m.scheduleProbe(now+maxIntervalDuration, 0.5) // The cause may have been transient.
		}
	}
}

// recover is the way back up that needs no traffic: a limit that nothing has confirmed lately expires.
func (m *estimator) recover(now instant) {
	if m.capacity < m.nominalRate && float64(now-m.limitedAt) > min(float64(limitTTL)*m.nominalRate/m.capacity, float64(maxLimitTTL)) {
		m.setCapacity(now, m.nominalRate)
	}
}

func (m *estimator) recordLimit(now instant) {
	if m.capacity < m.nominalRate {
		m.nominalRate -= (m.nominalRate - m.capacity) * float64(min(now-m.limitedAt, limitTTL)) / float64(nominalDecayTime)
	}
	m.limitedAt = now
}

func (m *estimator) setCapacity(now instant, capacity float64) {
	if capacity < m.capacity/2 {
		m.collapsedAt = now
	}
	isLower := capacity < m.capacity
	m.capacity = max(capacity, minCapacity)
	m.highestCapacity = max(m.highestCapacity, m.capacity)
	m.isMeasured = true
	m.shortfalls = evidenceSum{}
	m.collapses = evidenceSum{}
	if isLower {
		m.loweredAt = now
		m.recordLimit(now)
	}
}

// getBurstSize returns how many bytes to send per wakeup at rate. A wakeup costs as much CPU as
// dozens of packets, while a burst waits in the bottleneck's queue, and must fit into it.
func (m *estimator) getBurstSize(rate float64) int {
	duration := 10 * time.Millisecond
	if m.hasFoundLimit {
		duration = min(duration, m.maxQueueDelay/4)
	}
	return int(max(min(rate*duration.Seconds(), 32*maxDatagramSize), min(maxDatagramSize+1, rate/20), min(rate*0.001, 256*maxDatagramSize)))
}
