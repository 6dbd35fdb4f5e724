package transport

import (
	"math"
	"time"
)

const (
	// An interval is long enough with fullIntervalPackets and the sampler's minimum duration, or
	// with maxIntervalDuration whatever it holds.
	fullIntervalPackets = 48
	maxIntervalDuration = 200 * time.Millisecond
	// With under half of fullIntervalPackets, an interval needs both of these to be usable.
	minIntervalPackets       = 8
	minSmallIntervalDuration = 20 * time.Millisecond
	// Fewer than minEvidenceBytes cannot have filled a queue, so their delay and loss have another
	// cause, such as a descheduled process.
	minEvidenceBytes = 9000
	// A busy host delays packets by tens of milliseconds, and rarely by maxTimingNoise. A shorter delay
	// without loss therefore proves no rate below timingNoiseRate, one packet in 12 ms.
	maxTimingNoise  = 150 * time.Millisecond
	timingNoiseRate = 80 * maxDatagramSize
	// pathQueueLimit is the queueing delay at which a slow delivery counts as a bottleneck of the
	// session's path, and not as a reader's downlink absorbing a burst that it asked for.
	pathQueueLimit = 50 * time.Millisecond
	// downlinkJitter is how much the queue of a shared downlink varies from one packet to the next.
	downlinkJitter = 12 * time.Millisecond
	// intervalGap is the pause in sending that ends an interval, so that a flight of an
	// application-limited sender is measured without the idle time around it.
	intervalGap = 6 * time.Millisecond
	// maxIntervalFlows bounds the sessions whose timing one interval tracks.
	maxIntervalFlows = 16
)

// interval is a run of consecutively sent packets. Once their outcome is known it yields a sample.
// Grouping by send time makes it valid across sessions with different round-trip times.
type interval struct {
	start, end instant
	// gain is the pacing rate relative to the estimator's capacity at the start.
	gain, capacity float64
	// sentBytes includes untrackedBytes, such as ACKs and handshakes; the packet counts do not.
	sentBytes, untrackedBytes          int
	packetCount, ackedCount, lostCount int
	flows                              []intervalFlow
	// last is the delay of the latest packet that has one.
	last delayPoint
	// isShared is set if the receiver reported other traffic on its downlink.
	isShared              bool
	isClosed, isEvaluated bool
}

// delayPoint is how much later a packet arrived than it would have through an empty queue at the
// pacing rate. It grows along an interval exactly when a bottleneck is slower than the sender.
type delayPoint struct {
	pacedAt instant
	delay   time.Duration
}

// intervalFlow is one session's part of an interval.
type intervalFlow struct {
	sessionID   sessionID
	sentBytes   int
	first, last delayPoint
}

// sample is what an interval says about a bottleneck. Rates are in bytes per second.
type sample struct {
	// rate is how fast the bottleneck forwarded, not counting random loss. It is at most sendRate.
	sendRate, rate float64
	// maxProvenRate is the most that so few bytes can show, with timers and timestamps that are
	// good to a millisecond, and a shared queue that varies by more.
	maxProvenRate float64
	// hasExcessLoss is set if the losses exceed chance, and isSmall if the interval is not full.
	hasExcessLoss, isSmall bool
	// isCertain is set if there is excess loss, or more delay than a busy host causes.
	isCertain bool
	// isShort is set if rate is below sendRate by more than chance explains.
	isShort bool
	// isCollapse is set if it is far below.
	isCollapse bool
	// isOverflow is set if the losses exceed chance while the queue is long, or may be: a session
	// that starts on a shared downlink takes the queue that it finds for the base delay.
	isOverflow bool
	start      instant
	// stretch is the time to receive over the time to send. It is known only if isTimed.
	stretch float64
	isTimed bool
	// isAmbiguous is set on an uplink sample with too few sessions to average out their shared downlinks.
	isAmbiguous bool
	// source is the session that sent nearly everything, or noSource.
	source sessionID
}

const noSource sessionID = math.MaxUint32

func (v *interval) findFlow(id sessionID) *intervalFlow {
	for index := range v.flows {
		if v.flows[index].sessionID == id {
			return &v.flows[index]
		}
	}
	return nil
}

func (v *interval) addPackets(id sessionID, count, size int, end instant) {
	v.sentBytes += size
	v.packetCount += count
	v.end = max(v.end, end)
	if flow := v.findFlow(id); flow != nil {
		flow.sentBytes += size
	} else if len(v.flows) < maxIntervalFlows {
		v.flows = append(v.flows, intervalFlow{sessionID: id, sentBytes: size})
	}
}

func (v *interval) addDelay(id sessionID, point delayPoint) {
	if point.pacedAt > v.last.pacedAt {
		v.last = point
	}
	if flow := v.findFlow(id); flow != nil {
		if flow.last = point; flow.first.pacedAt == 0 {
			flow.first = point
		}
	}
}

func (v *interval) getDuration() time.Duration { return v.end - v.start }

// isUsable reports whether the interval is large enough to measure anything.
func (v *interval) isUsable() bool {
	return v.packetCount >= fullIntervalPackets/2 || v.packetCount >= minIntervalPackets && v.getDuration() >= minSmallIntervalDuration
}

// isOver reports whether a packet sent at now belongs to the next interval.
func (v *interval) isOver(now instant, minDuration time.Duration) bool {
	if gap := now - v.end; gap > maxIntervalDuration || gap > intervalGap && (v.isUsable() || v.gain > 1) {
		return true
	}
	return v.getDuration() >= maxIntervalDuration && v.isUsable() || v.packetCount >= fullIntervalPackets && v.getDuration() >= minDuration
}

// getRoom returns how many more packets, one in each spacing, certainly belong to the interval. The first always does.
func (v *interval) getRoom(spacing, minDuration time.Duration) int {
	spacing = max(spacing, 1)
	untilFull := max(fullIntervalPackets-v.packetCount, divideUp(minDuration-v.getDuration(), spacing))
	return max(min(untilFull, divideUp(maxIntervalDuration-v.getDuration(), spacing)), 1)
}

// isResolved does not wait for the last packets, whose loss takes a timeout to detect.
func (v *interval) isResolved() bool {
	return v.isClosed && !v.isEvaluated && (v.ackedCount+v.lostCount)*16 >= v.packetCount*15
}

// computeSample attributes a loss ratio of randomLoss to causes other than congestion.
func (v *interval) computeSample(randomLoss float64) sample {
	s := sample{sendRate: float64(v.sentBytes) / v.getDuration().Seconds(), start: v.start, stretch: 1, source: noSource}
	timingError := time.Millisecond
	if v.isShared {
		timingError = max(timingError, min(v.last.delay, downlinkJitter))
	}
	// Packets that bypass the pacer, such as probes after a timeout, prove no more than it allowed.
	s.maxProvenRate = min(float64(v.sentBytes)/timingError.Seconds(), 1.1*v.gain*v.capacity)
	s.isSmall = v.sentBytes < fullIntervalPackets/2*maxDatagramSize
	var timedBytes, forwardedBytes float64
	for _, flow := range v.flows {
		if span := flow.last.pacedAt - flow.first.pacedAt; span >= v.getDuration()/4 {
			timedBytes += float64(flow.sentBytes)
			forwardedBytes += float64(flow.sentBytes) * float64(span) / float64(max(span+flow.last.delay-flow.first.delay, span/2))
		}
		if flow.sentBytes*5 >= (v.sentBytes-v.untrackedBytes)*4 {
			s.source = flow.sessionID
		}
	}
	if s.isTimed = timedBytes > 0; s.isTimed {
		s.stretch = max(timedBytes/forwardedBytes, 1)
	} else {
		// Without two delays from one session, an empty queue late in the interval still shows that
		// the bottleneck kept up.
		s.isTimed = v.last.pacedAt > v.start+v.getDuration()/2 && v.last.delay < v.getDuration()/12
	}
	losses := lossCount{v.ackedCount + v.lostCount, v.lostCount}
	s.rate = s.sendRate / s.stretch * min(float64(v.ackedCount)/(float64(losses.packetCount)*(1-randomLoss)), 1)
	s.hasExcessLoss = losses.exceedsChance(randomLoss, 3, 2)
	s.isShort = s.stretch > 1.08 || s.hasExcessLoss
	s.isOverflow = (v.isShared || v.last.delay > 4*drainThreshold) && losses.exceedsChance(randomLoss, 2, 0.5)
	if v.sentBytes < minEvidenceBytes {
		s.rate, s.hasExcessLoss, s.isShort, s.isOverflow = s.sendRate, false, false, false
	}
	s.isCertain = s.hasExcessLoss || s.isShort && v.last.delay > maxTimingNoise
	// A few losses among a few packets are a loss burst, not a collapse.
	s.isCollapse = s.rate < 0.6*s.sendRate && v.ackedCount >= 2 && (v.lostCount >= 12 || v.last.delay > 2*drainThreshold)
	return s
}

// classifySample turns a sample into evidence about the bottleneck that paced it. Unless mayLower is
// set, a shortfall is put down to some other part of the path.
func (m *estimator) classifySample(s sample, mayLower bool) evidence {
	observed := evidence{rate: m.boundSampleRate(s), weight: fullWeight}
	switch {
	case observed.rate >= 0.99*m.capacity:
		observed.kind = evidenceDelivery
	case !m.isMeasured:
		// The first estimate rests on one sample, so that must not be a stall during a few replies.
		isLimited := s.isShort && s.sendRate >= m.capacity/2 && observed.rate >= s.sendRate/4
		if isReliable := !s.isSmall || s.isCertain; isReliable && (s.isCollapse || isLimited) {
			observed.kind = evidenceCollapse
		}
	case !mayLower:
	case s.isCollapse && observed.rate < m.capacity/3:
		observed.kind = evidenceCollapse
		observed.weight /= 2
		if !s.isCertain {
			observed.weight /= 2 // A stalled receiver looks the same.
		}
	case s.isOverflow && s.start > m.loweredAt:
		minRatio := 0.8
		if s.isCollapse && s.hasExcessLoss {
			minRatio = 0.5
		}
		observed.kind = evidenceOverflow
		observed.rate = max(observed.rate, minRatio*m.capacity)
	case s.isShort && s.sendRate >= m.capacity/4:
		observed.kind = evidenceShortfall
		observed.weight /= 3
	case s.sendRate >= 0.97*m.capacity:
		observed.kind = evidenceShortfall
		observed.weight /= 6
	}
	return observed
}

// getMinCredibleRate limits what one sample can prove. A stalled process looks like a link of any
// slowness, and recovery from a very low rate is slow, so the fall to such a rate takes several steps.
func (s sample) getMinCredibleRate() float64 {
	switch {
	case s.hasExcessLoss:
		return min(s.sendRate/4, timingNoiseRate/8)
	case s.isCertain:
		return min(s.sendRate/4, timingNoiseRate)
	}
	return min(s.sendRate, timingNoiseRate)
}

// boundSampleRate removes from the rate of s what its measurement cannot prove.
func (m *estimator) boundSampleRate(s sample) float64 {
	rate := s.rate
	if isPrecise := s.isShort && !s.isSmall && s.source != noSource; s.start < m.loweredAt && !isPrecise {
		// The rate may have changed during the interval, so its first and last delays may hide a queue.
		rate = min(rate, m.capacity)
	}
	rate = max(rate, min(s.getMinCredibleRate(), m.capacity))
	if !s.isTimed {
		rate = min(rate, 1.1*m.capacity)
	}
	rate = min(rate, max(m.capacity, s.maxProvenRate))
	if s.isAmbiguous && rate > m.capacity {
		// A downlink queue that shrinks meanwhile hides an uplink queue that grows.
		rate = max(m.capacity, rate/congestionStep)
	}
	return rate
}

// classifyUnpacedSample looks for a bottleneck on a path that has not shown one yet.
func classifyUnpacedSample(v *interval, s sample) evidence {
	hasLoss := v.lostCount >= min(8, v.packetCount/3) && (s.isOverflow || s.rate*s.stretch < 0.75*s.sendRate)
	hasQueue := v.last.delay >= pathQueueLimit && s.stretch >= 1.3
	if isUsable := v.ackedCount >= 2 && v.sentBytes >= minEvidenceBytes; !isUsable || !hasLoss && !hasQueue {
		return evidence{rate: unlimitedRate}
	}
	observed := evidence{kind: evidenceCollapse, rate: max(s.rate, s.getMinCredibleRate()), weight: fullWeight}
	// One bad interval can be a loss burst or a probe of the uplink, unless it is very bad.
	if !s.isCertain || s.rate >= 0.2*s.sendRate {
		observed.weight /= 2
	}
	return observed
}
