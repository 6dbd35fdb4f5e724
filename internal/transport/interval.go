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
	// intervalGap is the pause in sending that ends an interval, so that a flight of an
	// application-limited sender is measured without the idle time around it.
	intervalGap = 6 * time.Millisecond
	// maxIntervalFlows bounds the sessions whose timing one interval tracks.
	maxIntervalFlows = 16
)

// interval is a run of consecutively sent packets. Once their fate is known it yields a sample.
// Grouping by send time makes it valid across sessions with different round-trip times.
type interval struct {
	start, end instant
	// gain is the pacing rate relative to the model's capacity at the start.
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

func (v *interval) addPacket(id sessionID, size int, end instant) {
	v.sentBytes += size
	v.packetCount++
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
	s.maxProvenRate = float64(v.sentBytes) / timingError.Seconds()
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
	// A few losses among a few packets are a loss burst, not a collapse.
	s.isCollapse = s.rate < 0.6*s.sendRate && v.ackedCount >= 2 && (v.lostCount >= 12 || v.last.delay > 2*drainThreshold)
	return s
}

// getWeight returns how much a sample below the capacity counts towards lowering it.
func (s sample) getWeight() int {
	weight := 4
	if s.isAmbiguous && !s.isCollapse {
		weight = 2
	}
	if s.isShort {
		weight *= 2
	}
	return weight
}

// getCollapseWeight discounts a sample without loss, which a stalled receiver also produces.
func (s sample) getCollapseWeight() int {
	if s.hasExcessLoss {
		return collapseLimit / 2
	}
	return 1
}
