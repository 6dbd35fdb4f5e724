package download

import (
	"time"

	"github.com/lumen-archive/lumen/internal/transport"
)

const (
	// minTrainBytes of one path show how the link spaces a source's packets.
	minTrainBytes = 4 * 1500
	// A train that arrives below dispersedRatio of its source's rate has been spaced by a slower link.
	dispersedRatio = 0.7
	// A shorter train than minSteadyDuration may be a policer's burst from sources that took turns.
	minSteadyDuration = 10 * time.Millisecond
	// Before any train has arrived, firstWindowShare of the demand is requested, up to maxFirstWindow bytes.
	firstWindowShare, maxFirstWindow = 0.04, 2 << 20
	// The capacity is expected to be earlyRampGain times the peak rate, and lateRampGain times once a rate has been
	// sustained, since the last step overshoots by that factor.
	earlyRampGain, lateRampGain = 3, 1.5
	// A link that carries resumptionGain times the rate at which it seemed full was not full.
	resumptionGain = 1.25
	// The spacing of packet pairs raises either gain up to maxPairGain.
	maxPairGain = 10
)

// burstMeter follows the latest run of packets that arrive faster than a given rate.
type burstMeter struct{ start, previous arrivals }

// measureRate returns the rate of that run, had it taken jitter longer.
func (m *burstMeter) measureRate(current arrivals, minRate float64, jitter time.Duration) float64 {
	switch {
	case current.lastAt == m.previous.lastAt:
	case current.computeRate(m.start, 0) < minRate:
		m.start = current
	case current.computeRate(m.previous, jitter) > current.computeRate(m.start, jitter):
		m.start = m.previous // The run began with a pause.
	}
	m.previous = current
	return current.computeRate(m.start, jitter)
}

// rampUp predicts the capacity of a link that has never been full, from the first trains of packets.
//
// A source sends a range at the rate that it reports. If no train arrives nearly that fast, the link has spaced the
// packets, and their rate is its capacity. Otherwise that rate is only a lower bound, and the capacity is expected to
// be a multiple of it until a queue or loss appears. The packets of two sources can coincide, and then arrive at the
// link's own spacing, so that multiple is larger if the link has passed a pair of packets faster.
type rampUp struct {
	burst burstMeter
	// peakRate is the highest rate of a burst with an allowance for jitter, and trainRate that burst's exact rate.
	peakRate, trainRate float64
	trainDuration       time.Duration
	// sourceRate is the highest reported rate among the sources that have delivered a train.
	sourceRate float64
	// pairRate is transport.Stats.PeakPairRate, in payload bytes per second.
	pairRate float64
	// rememberedRate is the capacity according to an earlier process, or 0. It may be that of another link.
	rememberedRate float64
	// isOver is set from the first sign of a full link on.
	isOver bool
	// endRate is the highest capacity with which the ramp-up has ended. hasEndRate is set if that includes the present end.
	endRate    float64
	hasEndRate bool
}

// tryResume takes the capacity after an interval, and reports whether that refutes the end of the ramp-up. The queues of two
// busy sources look like one at the link, and without the ramp-up a fast link takes dozens of round trips to fill.
func (r *rampUp) tryResume(capacity float64, isLinkFull bool) bool {
	switch {
	case !r.isOver:
	case !r.hasEndRate:
		r.endRate = max(r.endRate, capacity)
		r.hasEndRate = true
	case !isLinkFull && capacity > resumptionGain*r.endRate:
		r.isOver = false
		r.hasEndRate = false
		return true
	}
	return false
}

func (r *rampUp) observeArrivals(current arrivals) {
	if rate := r.burst.measureRate(current, r.peakRate, minJitter); rate > r.peakRate {
		r.peakRate = rate
		r.trainRate = current.computeRate(r.burst.start, 0)
		r.trainDuration = current.lastAt - r.burst.start.lastAt
	}
}

// observeTrain takes the rate that the source of a train has reported, in IP bytes per second, or 0.
func (r *rampUp) observeTrain(reportedRate float64) {
	r.sourceRate = max(r.sourceRate, transport.PayloadRatio*reportedRate)
}

// isLinkMeasured reports whether peakRate is the capacity, and not only a lower bound.
func (r *rampUp) isLinkMeasured() bool { return r.trainRate < dispersedRatio*r.sourceRate }

// isLinkSteady reports whether the link has spaced packets for long enough to rule out a burst.
func (r *rampUp) isLinkSteady() bool {
	return r.isLinkMeasured() && r.trainDuration >= minSteadyDuration
}

// predictCapacity returns what the link may carry beyond what has been measured, or 0. firstRate
// applies before the first train.
func (r *rampUp) predictCapacity(firstRate float64, isLate bool) float64 {
	switch {
	case r.isOver || r.isLinkMeasured():
		return 0
	case r.rememberedRate > 0 && r.peakRate < r.rememberedRate/dispersedRatio:
		return r.rememberedRate
	case r.sourceRate == 0:
		return firstRate
	}
	pairRate := min(r.pairRate, maxPairGain*r.peakRate)
	if isLate {
		return max(lateRampGain*r.peakRate, pairRate)
	}
	return max(earlyRampGain*r.peakRate, pairRate, firstRate)
}
