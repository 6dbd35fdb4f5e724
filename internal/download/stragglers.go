package download

import (
	"slices"
	"time"
)

const (
	// Most groups have maxStragglerCount parity chunks. If more fetches are slow, so is the network, and parity with it.
	maxStragglerCount = 2
	// A reconstruction takes parityRoundTrips for the list, the parity's holders and its blocks.
	parityRoundTrips = 4
	// A hedge replaces fewer than minStragglerBlocks sooner.
	minStragglerBlocks = 32
	// A forecast must hold for stragglerDelay, since each answer to a probe changes it.
	stragglerDelay = 3 * tickInterval
)

// reportStragglers calls Request.OnLate of the unordered fetches that would end a reconstruction's time after the
// rest of s. It follows updateForecast.
func (s *stream) reportStragglers(now time.Time) {
	if first := s.fetches[0]; !first.request.IsUnordered || first.engine.host.isCPUBound() {
		return
	}
	remainingTimes := make([]time.Duration, maxStragglerCount+1, maxStragglerCount+1+len(s.fetches))
	for _, f := range s.fetches {
		f.supply.remainingTime = f.estimateUnassignedTime(now)
		remainingTimes = append(remainingTimes, f.supply.remainingTime)
	}
	slices.Sort(remainingTimes)
	usualTime := remainingTimes[len(remainingTimes)-1-maxStragglerCount]
	for _, f := range s.fetches {
		remainingTime := f.supply.remainingTime
		parityTime := parityRoundTrips*f.engine.host.roundTrip + sourceQueueDelay
		isOnTime := remainingTime <= max(f.getDueTime()+parityTime, usualTime)
		switch {
		case isOnTime || f.isHot || f.phase != phaseRunning || f.supply.onTimeAt.IsZero():
			f.supply.onTimeAt = now
		case now.Sub(f.supply.onTimeAt) >= stragglerDelay:
			f.notifyWithFollowers(func(request *Request) { callOnce(&request.OnLate) })
		}
	}
}

// estimateUnassignedTime returns how long the sources of f need for the blocks that no timely request covers. The wait for
// a retransmission is left out: its forecast is mostly far too long, and parity cannot shorten it.
func (f *fetch) estimateUnassignedTime(now time.Time) time.Duration {
	switch {
	case f.phase != phaseRunning:
		return 0
	case f.trace.FirstHolder == 0:
		return 2*f.engine.host.roundTrip + f.clock.stallTime
	}
	blockCount := f.getUnrequested().union(f.getStalledBlocks()).count()
	if blockCount < minStragglerBlocks {
		return 0
	}
	return f.estimateSupplyTime(now, blockCount, nil) - f.supply.roundTrip // That of the retransmissions.
}
