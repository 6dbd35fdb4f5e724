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
	// sentBytes includes ACKs and handshakes; the packet counts do not.
	sentBytes                          int
	packetCount, ackedCount, lostCount int
	flows                              []intervalFlow
	isClosed, isEvaluated              bool
}

// intervalFlow is one session's part of an interval. The spans compare how far apart two of its
// packets were sent and received: the ratio exceeds 1 when a bottleneck is slower than the sender.
type intervalFlow struct {
	sessionID             sessionID
	sentBytes             int
	isTimed               bool
	firstPacedAt          instant
	firstReceivedAt       time.Duration
	sendSpan, receiveSpan time.Duration
}

// sample is what an interval says about a bottleneck. Rates are in bytes per second.
type sample struct {
	// rate is how fast the bottleneck forwarded, not counting random loss. It is at most sendRate.
	sendRate, rate float64
	// isShort is set if rate is below sendRate by more than chance explains.
	isShort bool
	// isTimed is false if no session had two timestamps, so that only loss was visible.
	isTimed bool
	stretch float64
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

// addTimestamp records that a packet paced at pacedAt arrived at receivedAt, on the peer's clock.
func (v *interval) addTimestamp(id sessionID, pacedAt instant, receivedAt time.Duration) {
	switch flow := v.findFlow(id); {
	case flow == nil:
	case !flow.isTimed:
		flow.isTimed, flow.firstPacedAt, flow.firstReceivedAt = true, pacedAt, receivedAt
	default:
		flow.sendSpan, flow.receiveSpan = pacedAt-flow.firstPacedAt, receivedAt-flow.firstReceivedAt
	}
}

func (v *interval) getDuration() time.Duration { return v.end - v.start }

// isUsable reports whether the interval is large enough to measure anything.
func (v *interval) isUsable() bool {
	return v.packetCount >= fullIntervalPackets/2 || v.packetCount >= 8 && v.getDuration() >= 20*time.Millisecond
}

// isOver reports whether a packet sent at now belongs to the next interval.
func (v *interval) isOver(now instant, minDuration time.Duration) bool {
	if now-v.end > intervalGap && v.isUsable() {
		return true
	}
	// A slow sender needs longer for a usable interval, without which its estimate could never rise.
	return now-v.start >= maxIntervalDuration && (v.isUsable() || now-v.end > maxPacerCredit) || v.packetCount >= fullIntervalPackets && v.getDuration() >= minDuration
}

// isResolved does not wait for the last packets, whose loss takes a timeout to detect.
func (v *interval) isResolved() bool {
	return v.isClosed && !v.isEvaluated && (v.ackedCount+v.lostCount)*16 >= v.packetCount*15
}

// computeSample attributes a loss ratio of randomLoss to causes other than congestion.
func (v *interval) computeSample(randomLoss float64) sample {
	s := sample{sendRate: float64(v.sentBytes) / v.getDuration().Seconds(), stretch: 1, source: noSource}
	var timedBytes, forwardedBytes float64
	for _, flow := range v.flows {
		if flow.sendSpan >= v.getDuration()/4 {
			timedBytes += float64(flow.sentBytes)
			forwardedBytes += float64(flow.sentBytes) * float64(flow.sendSpan) / float64(max(flow.receiveSpan, flow.sendSpan/2))
		}
		if flow.sentBytes*5 >= v.sentBytes*4 {
			s.source = flow.sessionID
		}
	}
	if s.isTimed = timedBytes > 0; s.isTimed {
		s.stretch = max(timedBytes/forwardedBytes, 1)
	}
	resolvedCount, lostCount := float64(v.ackedCount+v.lostCount), float64(v.lostCount)
	expectedLosses := resolvedCount * randomLoss
	s.rate = s.sendRate / s.stretch * min(float64(v.ackedCount)/(resolvedCount-expectedLosses), 1)
	s.isShort = s.stretch > 1.08 || lostCount > expectedLosses+3*math.Sqrt(expectedLosses)+2
	return s
}
