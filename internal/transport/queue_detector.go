package transport

import (
	"slices"
	"time"
)

const (
	// A standing queue above drainThreshold is drained.
	drainThreshold = 6 * time.Millisecond
	standingWindow = 40 * time.Millisecond

	// An epoch of the queueDetector lasts epochDuration, and until it has minEpochSamples.
	epochDuration    = 50 * time.Millisecond
	maxEpochDuration = time.Second
	minEpochSamples  = 4
	// Below emptyQueueDelay the uplink has headroom, and from sharedQueueLimit on it is congested.
	emptyQueueDelay  = 4 * time.Millisecond
	sharedQueueLimit = 20 * time.Millisecond
	minBaseAge       = 700 * time.Millisecond
	// The detector starts from zero after a drain, so that removes a little more than it has seen.
	overdrainFactor = 1.5
)

// standingQueue finds a queue that even the least delayed packet of a short window has met. Over
// several sessions, that is the delay that they have in common.
type standingQueue struct {
	windowEndAt instant
	sampleCount int
	minDelay    time.Duration
}

// addDelay takes a packet's queueing delay. packetTime is the time that the bottleneck needs for a full
// packet, which the base delay may not include.
func (q *standingQueue) addDelay(now instant, delay, packetTime time.Duration) evidence {
	if q.sampleCount == 0 || now > q.windowEndAt+maxIntervalDuration+4*packetTime {
		*q = standingQueue{windowEndAt: now + standingWindow, minDelay: delay}
	}
	q.sampleCount++
	q.minDelay = min(q.minDelay, delay)
	if now < q.windowEndAt || q.sampleCount < 3 {
		return evidence{}
	}
	q.sampleCount = 0
	if q.minDelay-packetTime <= drainThreshold {
		return evidence{}
	}
	return evidence{queueDelay: q.minDelay - packetTime}
}

// queueDetector estimates the uplink's queue from how the delays of several sessions change. The
// delays themselves cannot show it: a new session takes the queue that it finds for its base delay.
// The readers' downlinks change independently of each other, so the median change is the uplink's.
type queueDetector struct {
	// growth is the sum of the median changes since the last drain, and never negative.
	growth time.Duration
	// validAt excludes the packets that were sent before the end of that drain.
	validAt instant
	// raisedAt is when it last gave evidenceHeadroom.
	raisedAt instant

	epochIndex  int
	startAt     instant
	sampleCount int
	minDelay    time.Duration
	// minKnownDelay is minDelay over the samples with hasBase.
	minKnownDelay time.Duration
	// newestSentAt is when the epoch's newest packet was sent.
	newestSentAt instant
	isShared     bool
	trends       []*delayTrend
	changes      []time.Duration
}

// delayTrend holds a session's least one-way delay in its latest epoch, and in the one before.
type delayTrend struct {
	epochIndex        int
	sentAt            instant
	current, previous time.Duration
	hasPrevious       bool
}

// delaySample describes the arrival of one packet.
type delaySample struct {
	sentAt instant
	// oneWay is the delay plus a constant of the session, and queue the delay above the session's base.
	oneWay, queue time.Duration
	isShared      bool
	// hasBase is set if the session is old enough to have seen its path without a queue.
	hasBase bool
}

// addSample reports whether the epoch is over.
func (d *queueDetector) addSample(now instant, trend *delayTrend, sample delaySample) (isEpochOver bool) {
	if sample.sentAt < d.validAt {
		return false
	}
	if d.sampleCount == 0 || now > d.startAt+maxEpochDuration {
		d.resetEpoch()
		d.startAt = now
		d.minDelay = sample.queue
		d.minKnownDelay = never
	}
	if trend.epochIndex != d.epochIndex {
		hasPrevious := trend.epochIndex >= d.epochIndex-2 && trend.sentAt >= max(d.validAt, sample.sentAt-maxEpochDuration)
		*trend = delayTrend{epochIndex: d.epochIndex, sentAt: sample.sentAt, current: sample.oneWay, previous: trend.current, hasPrevious: hasPrevious}
		d.trends = append(d.trends, trend)
	}
	trend.current = min(trend.current, sample.oneWay)
	d.minDelay = min(d.minDelay, sample.queue)
	if sample.hasBase {
		d.minKnownDelay = min(d.minKnownDelay, sample.queue)
	}
	d.newestSentAt = max(d.newestSentAt, sample.sentAt)
	d.isShared = d.isShared || sample.isShared
	d.sampleCount++
	return now >= d.startAt+epochDuration && d.sampleCount >= minEpochSamples
}

func (d *queueDetector) resetEpoch() {
	d.epochIndex++
	d.sampleCount = 0
	d.isShared = false
	clear(d.trends)
	d.trends = d.trends[:0]
}

// computeMedianChange returns 0 for a single session, which cannot tell the uplink from its own path.
func (d *queueDetector) computeMedianChange() time.Duration {
	d.changes = d.changes[:0]
	for _, trend := range d.trends {
		if trend.hasPrevious {
			d.changes = append(d.changes, trend.current-trend.previous)
		}
	}
	count := len(d.changes)
	if count < 2 {
		return 0
	}
	slices.Sort(d.changes)
	return (d.changes[(count-1)/2] + d.changes[count/2]) / 2
}

// endEpoch takes the share of the capacity that is in use, and the queue that the uplink tolerates.
func (d *queueDetector) endEpoch(now instant, utilization float64, queueLimit, packetTime time.Duration) (observed evidence) {
	defer d.resetEpoch()
	d.growth = max(d.growth+d.computeMedianChange(), 0)
	queueDelay := d.growth
	if len(d.trends) >= 2 {
		queueDelay = max(queueDelay, d.minDelay)
	}
	switch {
	case utilization < 0.5:
		d.growth = 0
	case queueDelay > queueLimit+packetTime:
		d.growth = 0
		observed.queueDelay = time.Duration(overdrainFactor * float64(queueDelay-packetTime))
		if utilization > 0.7 {
			observed.kind = evidenceCongestion
		}
	case utilization < 0.7 || d.newestSentAt < d.raisedAt+2*epochDuration:
	case len(d.trends) < 2 && !d.isShared:
		// Probes measure such a session more precisely.
	case d.minKnownDelay < emptyQueueDelay+packetTime/2 && d.growth < queueLimit*2/5:
		d.raisedAt = now
		observed.kind = evidenceHeadroom
	}
	return observed
}
