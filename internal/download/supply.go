package download

import (
	"slices"
	"time"
)

// supplyLevel says whether the direct sources of a fetch can deliver it before it is due. Every costlier
// means depends on it: further caches, relays, requested copies and the caller's parity.
type supplyLevel uint8

const (
	supplySufficient supplyLevel = iota // They can, or have not been measured yet.
	supplyLimited                       // They are too slow, or busy.
	supplyNone                          // There is none that answers.
)

// supply is the scheduler's judgement of the sources of a fetch.
type supply struct {
	level supplyLevel
	// limitedTime is how long the level has been below supplySufficient.
	limitedTime time.Duration
	// needsCopies is set if the level is supplyLimited, and no pending probe is likely to change that.
	needsCopies bool
	// isSourceBound is set while the downlink has room, and the full windows of its sources hold the fetch back.
	// Their rates can still suffice for it alone, since other fetches share them.
	isSourceBound bool
	// roundTrip is the mean RTT of the direct sources, weighted by their rates.
	roundTrip time.Duration
	// directRate is the sum of their rates, in bytes per second.
	directRate float64
	// remainingTime is the forecast of the last tick, and onTimeAt the last tick at which parity would not have been faster.
	remainingTime time.Duration
	onTimeAt      time.Time
}

const (
	// Sufficient sources need at most supplyRatio of the time that is left, since their rates vary.
	supplyRatio = 0.8
	// limitedDelay, and a few round trips, pass before an unresponsive source counts as gone.
	limitedDelay = 400 * time.Millisecond
)

// updateSupply compares the time that the direct sources need with the time that f has.
func (f *fetch) updateSupply() {
	var directRate, relayedRate, pipelineBytes float64
	isAlive, isPending := false, len(f.replicas) == 0 && !f.clock.isStalled()
	hasRoom := false
	for _, s := range f.sources {
		switch {
		case !s.mayHaveChunk() || !s.isListed && s.state != sourceConfirmed:
		case s.isRelayed():
			if f.isServing(s) {
				relayedRate += s.path.rate
			}
		case !s.damaged.isEmpty() && !f.mayDeliver(s):
		case s.rejectionCount > 0:
			isAlive = true
		case s.state == sourceConfirmed:
			isAlive = true
			hasRoom = hasRoom || s.path.hasRoom()
			directRate += s.path.rate
			pipelineBytes += s.path.rate * s.path.roundTrip.Seconds()
		case f.isThrottled() && !f.clock.risksTimeout():
			isAlive = true
		case !s.isOverdue() && f.clock.directStallTime == f.clock.stallTime, f.clock.directStallTime < limitedDelay+4*s.path.roundTrip:
			// The blocks of a relay say nothing of a direct source, and must not make a crashed one pending again.
			isPending = true
		}
	}
	f.supply.roundTrip = toDuration(pipelineBytes / max(directRate, 1))
	f.supply.directRate = directRate
	f.supply.isSourceBound = !f.engine.isDownlinkFull && directRate > 0 && !hasRoom && !f.getUnrequested().isEmpty()
	// Another source takes about four round trips to find and to start.
	roundTrip := f.engine.host.roundTrip
	requiredRate := float64(f.getMissingBytes()) / max(supplyRatio*f.getDueTime().Seconds(), 4*(roundTrip+sourceQueueDelay).Seconds())
	// Sources are not judged before their first answer, or by a process that is itself the bottleneck.
	isUnmeasured := isPending
	if isAlive {
		isUnmeasured = f.engine.host.isCPUBound()
	}
	switch {
	case directRate >= requiredRate && !f.hasOnlyLossySources(), isUnmeasured && !f.clock.isStalled():
		f.supply.level = supplySufficient
		f.supply.limitedTime = 0
	case isAlive:
		f.supply.level = supplyLimited
	default:
		f.supply.level = supplyNone
	}
	f.supply.needsCopies = f.supply.level == supplyLimited && (!isPending || f.supply.limitedTime > 3*roundTrip)
	if f.clock.stallTime > limitedDelay+8*roundTrip+f.engine.host.dialDelay && !slices.ContainsFunc(f.sources, f.mayDeliver) {
		f.notifyWithFollowers(func(request *Request) { callOnce(&request.OnMissing) })
	}
	isLate := f.supply.limitedTime >= limitedDelay+2*roundTrip && directRate+relayedRate < requiredRate/2
	if f.request.IsUnordered && isAlive {
		// Its caller has the rest of the parity group, so a reconstruction takes only two round trips.
		availableTime := f.getDueTime() + 2*(roundTrip+sourceQueueDelay)
		isLate = f.supply.limitedTime > 2*roundTrip && (directRate+relayedRate)*availableTime.Seconds() < float64(f.getMissingBytes())
	}
	if isLate {
		f.notifyWithFollowers(func(request *Request) { callOnce(&request.OnLate) })
	}
}

// callOnce clears *callback and calls it, unless it is nil.
func callOnce(callback *func()) {
	if call := *callback; call != nil {
		*callback = nil
		call()
	}
}
