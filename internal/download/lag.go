package download

import (
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
)

const (
	// An exchange lags if, lagDelay or more after its body should have begun, its path has delivered under
	// lagRatio of the expected rate. It is then expected to take up to lagExtrapolation times its wait so far.
	lagDelay         = 60 * time.Millisecond
	lagRatio         = 0.25
	lagExtrapolation = 6
)

// chooseMaxDelayMs returns the wire.Get.MaxDelayMs of an urgent request: the wait from which the other sources
// would be faster. A holder knows of a stalled disk or a long queue a round trip before the reader can.
func (f *fetch) chooseMaxDelayMs(now time.Time, x *exchange) uint16 {
	if !x.isUrgent || x.isProbe() {
		return 0
	}
	otherTime := f.estimateSupplyTime(now, f.getUnrequested().union(x.getBlocks()).count(), x.source)
	if otherTime > stallThreshold {
		return 0
	}
	// The rejection takes one round trip, as the range would.
	return uint16(max(otherTime-x.dueAt.Sub(now)+x.source.path.roundTrip, sourceQueueDelay).Milliseconds())
}

// estimateLagTime returns how long x will still take if it lags, and otherwise 0.
func (x *exchange) estimateLagTime(now time.Time) time.Duration {
	path := x.source.path
	waitTime := now.Sub(x.queuedAt) - x.fetch.engine.downlink.queueDelay
	switch {
	case !x.needsSample || x.expectedBytes == 0 || waitTime < lagDelay:
		return 0
	case x.source.isRelayed() && now.Before(x.dueAt):
		return 0 // A relay sends nothing before it has the whole body.
	case x.size == UnknownSize && x.receivedBytes == 0:
		return lagExtrapolation * waitTime // A header waits for no other range, only for the holder's disk.
	}
	rate := float64(path.receivedBytes-x.pathBytes+chunk.BlockSize/4) / waitTime.Seconds()
	if rate > lagRatio*x.expectedRate {
		return 0
	}
	return min(toDuration(float64(path.outstandingBytes)/rate), lagExtrapolation*waitTime)
}

// markLaggingRanges sets exchange.lagTime. A lag says nothing of one source if the cause is common to all: a
// crowd, the CPU or the downlink.
func (f *fetch) markLaggingRanges(now time.Time) {
	e, dueTime := f.engine, f.getDueTime()
	hasCommonCause := f.isHot || e.host.isCPUBound() || e.downlink.isCongested()
	for _, x := range f.exchanges {
		x.lagTime = 0
		if lagTime := x.estimateLagTime(now); !hasCommonCause && lagTime > dueTime {
			x.lagTime = lagTime
		}
	}
}

func (f *fetch) isLagging(s *source) bool {
	return f.hasExchange(func(x *exchange) bool { return x.source == s && x.lagTime > 0 })
}
