package download

import (
	"slices"
	"time"
)

// supply says whether the direct sources of a fetch can deliver it before it is due. Every costlier
// means depends on it: further caches, relays, requested copies and the caller's parity.
type supply uint8

const (
	supplySufficient supply = iota // They can, or have not been measured yet.
	supplyLimited                  // They are too slow, or busy.
	supplyNone                     // There is none that answers.
)

const (
	// Sufficient sources need at most supplyRatio of the time that is left, since their rates vary.
	supplyRatio = 0.8
	// limitedDelay, and a few round trips, pass before an unresponsive source counts as gone.
	limitedDelay = 400 * time.Millisecond
)

// updateSupply compares the time that the direct sources need with the time that f has.
func (f *fetch) updateSupply(now time.Time) {
	var directRate, relayedRate, pipelineBytes float64
	isAlive, isPending := false, len(f.replicas) == 0 && !f.isStalled()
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
			directRate += s.path.rate
			pipelineBytes += s.path.rate * s.path.roundTrip.Seconds()
		case f.isThrottled() && !f.risksTimeout():
			isAlive = true
		case !f.isOverdue(s) || f.stallTime < limitedDelay+4*s.path.roundTrip:
			isPending = true
		}
	}
	f.roundTrip = toDuration(pipelineBytes / max(directRate, 1))
	// Another source takes about four round trips to find and to start.
	roundTrip := f.engine.host.roundTrip
	requiredRate := float64(f.getMissingBytes()) / max(supplyRatio*f.getDueTime().Seconds(), 4*(roundTrip+sourceQueueDelay).Seconds())
	// Sources are not judged before their first answer, or by a process that is itself the bottleneck.
	isUnmeasured := isPending
	if isAlive {
		isUnmeasured = f.engine.host.isCPUBound()
	}
	switch {
	case directRate >= requiredRate, isUnmeasured && !f.isStalled():
		f.supply = supplySufficient
		f.limitedTime = 0
	case isAlive:
		f.supply = supplyLimited
	default:
		f.supply = supplyNone
	}
	f.seekCopies(now, f.supply == supplyLimited && (!isPending || f.limitedTime > 3*roundTrip))
	if f.stallTime > limitedDelay+8*roundTrip+f.engine.host.dialDelay && !slices.ContainsFunc(f.sources, f.mayDeliver) {
		f.notifyWithFollowers(func(request *Request) { callOnce(&request.OnMissing) })
	}
	isLate := f.limitedTime >= limitedDelay+2*roundTrip && directRate+relayedRate < requiredRate/2
	if f.request.IsUnordered && isAlive {
		// Its caller has the rest of the parity group, so a reconstruction takes only two round trips.
		availableTime := f.getDueTime() + 2*(roundTrip+sourceQueueDelay)
		isLate = f.limitedTime > 2*roundTrip && (directRate+relayedRate)*availableTime.Seconds() < float64(f.getMissingBytes())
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
