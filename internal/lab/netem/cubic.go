package netem

import "math"

// Constants of RFC 9438, sections 4.2 to 4.7. Windows are in packets.
const (
	cubicC             = 0.4
	cubicBeta          = 0.7
	cubicAlpha         = 3 * (1 - cubicBeta) / (1 + cubicBeta)
	cubicInitialWindow = 10
	cubicMinWindow     = 2
)

// cubicFlow is a bulk TCP Cubic sender, simulated packet by packet inside a shaper. It has ideal
// SACK recovery and no retransmission timeout, so it competes at least as hard as a real one.
type cubicFlow struct {
	inFlight []cubicFeedback // in send order; never empty between events

	window, maxWindow, renoWindow float64
	isInSlowStart                 bool
	epoch                         instant // the latest window reduction
	plateauSeconds                float64 // K in the RFC
}

// cubicFeedback is the moment at which the sender learns the outcome of one packet.
type cubicFeedback struct {
	sent, time instant
	isLost     bool
}

func newCubicFlow() *cubicFlow {
	return &cubicFlow{window: cubicInitialWindow, isInSlowStart: true, epoch: -1}
}

func (f *cubicFlow) fillWindow(link *shaper, now instant) {
	for float64(len(f.inFlight)+1) <= f.window {
		departure, result := link.enqueue(now, maxMTU)
		feedback := cubicFeedback{sent: now, time: departure + link.config.CubicRTT, isLost: result != forwarded}
		if count := len(f.inFlight); count > 0 {
			feedback.time = max(feedback.time, f.inFlight[count-1].time)
		}
		f.inFlight = append(f.inFlight, feedback)
	}
}

func (f *cubicFlow) handleFeedback(link *shaper) {
	feedback := f.inFlight[0]
	f.inFlight = f.inFlight[1:]
	if !feedback.isLost {
		link.stats.CubicBytes += maxMTU
	}
	switch {
	case feedback.sent <= f.epoch: // sent before the latest reduction: still in recovery
	case feedback.isLost:
		f.reduceWindow(feedback.time)
	case f.isInSlowStart:
		f.window++
	default:
		f.renoWindow += cubicAlpha / f.window
		offset := (2*feedback.time - feedback.sent - f.epoch).Seconds() - f.plateauSeconds
		target := min(max(cubicC*offset*offset*offset+f.maxWindow, f.window), 1.5*f.window)
		f.window = max(f.window+(target-f.window)/f.window, f.renoWindow)
	}
	f.fillWindow(link, feedback.time)
}

func (f *cubicFlow) reduceWindow(now instant) {
	if f.window < f.maxWindow { // fast convergence
		f.maxWindow = f.window * (1 + cubicBeta) / 2
	} else {
		f.maxWindow = f.window
	}
	f.window = max(f.window*cubicBeta, cubicMinWindow)
	f.renoWindow, f.isInSlowStart, f.epoch = f.window, false, now
	f.plateauSeconds = math.Cbrt((f.maxWindow - f.window) / cubicC)
}
