package download

import (
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/wire"
)

// classifyWait returns what f has been waiting for since the last tick.
func (f *fetch) classifyWait(now time.Time) waitCause {
	switch {
	case f.locator.isWaitingForDial && len(f.exchanges) == 0:
		return waitForDial
	case f.isWaitingForTurn(now):
		return waitForOwnRequests
	case slices.ContainsFunc(f.sources, func(s *source) bool { return f.isQueuedAt(now, s) && !f.awaitsBodyFrom(s) }):
		return waitForTurnAndLateSource
	case f.locator.isWaitingForDial:
		return waitForDialAndLateSource
	case f.isBehindBacklog(now):
		return waitForDownlink
	case slices.ContainsFunc(f.sources, (*source).isServingCrowd):
		return waitForCrowd
	}
	return waitForSources
}

// isBehindOwnStream reports whether a holder of the chunk has, since the given time, sent a block to a
// fetch ahead of f in its stream. The caller's data then makes progress, and f's turn is still to come.
// In an unordered stream, the scheduler may put any fetch ahead.
func (f *fetch) isBehindOwnStream(since time.Time) bool {
	return slices.ContainsFunc(f.sources, func(s *source) bool {
		p := s.path
		isAhead := p.deliveredStream == f.stream.id && (f.request.IsUnordered || p.deliveredSequence < f.sequence)
		return isAhead && !p.deliveredAt.Before(since) && f.mayDeliver(s) && s.damagedAt.IsZero()
	})
}

func (f *fetch) hasRequestToHolder() bool {
	return slices.ContainsFunc(f.exchanges, func(x *exchange) bool { return x.source.state == sourceConfirmed })
}

func (f *fetch) awaitsBodyFrom(s *source) bool {
	return slices.ContainsFunc(f.exchanges, func(x *exchange) bool { return x.source == s && x.expectedBytes > 0 })
}

// isBehindBacklog reports whether the responses to f may be waiting for others that fill the downlink.
func (f *fetch) isBehindBacklog(now time.Time) bool {
	return f.engine.isDownlinkFull && now.Sub(f.engine.downlink.progressAt) < stallThreshold && f.hasRequestToHolder()
}

// isServingCrowd reports whether the fetch waits, with an open request or in the queue, at a holder that has many other readers.
// After its uplink has fallen, one packet for each of them can take longer than the timeout, and nobody finishes meanwhile.
func (s *source) isServingCrowd() bool {
	const minCrowdFlowCount = 8
	isAwaited := s.isQueued() || s.state == sourceConfirmed && (s.openCount > 0 || s.rejectionCount == 0)
	return isAwaited && s.path.flowCount >= minCrowdFlowCount
}

// estimateRotationTime returns the longest time that a holder with a crowd needs to send one block to each of its readers.
func (f *fetch) estimateRotationTime() (rotationTime time.Duration) {
	for _, s := range f.sources {
		if s.isServingCrowd() {
			rotationTime = max(rotationTime, s.path.getSendTime(int(s.path.flowCount)*chunk.BlockSize))
		}
	}
	return rotationTime
}

// checkForCrowd runs at each tick. Behind a crowd, x keeps its turn for as long as its fetch lasts. During a long wait it asks the holder
// for new load reports, since that of the header may predate the crowd or a fall of the uplink, and the holder may have stopped.
func (x *exchange) checkForCrowd(now time.Time) {
	f, s, timeout := x.fetch, x.source, x.fetch.request.Timeout
	if !x.isAdmitted() {
		return
	}
	if s.isServingCrowd() && now.Sub(x.progressAt) > timeout/2 {
		x.progressAt = now.Add(-timeout / 2) // It never reaches getTimeout, and may still be hedged.
	}
	isLongWait := f.clock.getRemainingTime() < timeout*2/3 || f.clock.waitTime > timeout*2/3
	isAsking := func(other *exchange) bool { return other.source == s && other.size == UnknownSize }
	if isLongWait && now.Sub(s.path.reportedAt) > timeout/3 && !f.hasExchange(isAsking) {
		f.openExchange(now, s, wire.Get{Providers: true})
	}
}

// isWaitingForTurn reports whether only this node's other requests keep f from asking a source. That
// suspends the timeout, and does not restart it: a source that always rejects has room after each backoff.
func (f *fetch) isWaitingForTurn(now time.Time) bool {
	if f.hasRequestToHolder() {
		return false
	}
	return slices.ContainsFunc(f.sources, func(s *source) bool {
		return f.isQueuedAt(now, s) || f.engine.isDownlinkFull && f.isUsable(s) && s.hasRoom(now)
	})
}

func (f *fetch) isUsable(s *source) bool { return f.canServe(s) && f.mayDeliver(s) && f.mayUse(s) }

// isQueuedAt reports whether s could serve f, and is busy serving this node's other requests.
func (f *fetch) isQueuedAt(now time.Time, s *source) bool {
	// A rejection is obsolete once the path has served another fetch after the backoff.
	isAdmitting := s.rejectionCount == 0 || s.path.deliveredAt.After(s.getRetryTime())
	return isAdmitting && !s.hasRoom(now) && now.Sub(s.path.deliveredAt) < f.request.Timeout/2 && f.isUsable(s)
}

// observeQueuePosition restarts the timeout if f has entered the queue of s or advanced in it. Entering counts because
// only the next retry can show an advance, and the timeout could expire before it. A late request loses its position, so
// a holder may requeue f maxRequeueCount times. That bounds how long it can keep f waiting without sending a block.
func (f *fetch) observeQueuePosition(s *source, position uint32) {
	const maxRequeueCount = 2
	if position == 0 || position > wire.MaxQueuePosition {
		return
	}
	switch {
	case s.queuePosition == 0, position < s.queuePosition:
	case position > s.queuePosition && s.requeueCount < maxRequeueCount:
		s.requeueCount++
	default:
		return
	}
	s.queuePosition = position
	f.clock.restartWait()
}

// observeAdmission restarts the timeout when s admits f from its queue, once for each block.
func (f *fetch) observeAdmission(s *source) {
	if s.queuePosition > 0 && !s.wasAdmitted {
		s.wasAdmitted = true
		f.clock.restartWait()
	}
}

// isQueued reports whether s has given its fetch a position in its queue.
func (s *source) isQueued() bool { return s.queuePosition > 0 && s.mayHaveChunk() }

// observePartialBlock restarts the timeout for each minPartialProgress of the first block of a response: a holder that
// a crowd shares can need longer than the timeout for one. Further unverified bytes do not count.
func (f *fetch) observePartialBlock(s *source, receivedBytes int) {
	const minPartialProgress = 1 << 10
	if receivedBytes = min(receivedBytes, chunk.BlockSize); receivedBytes >= s.partialBytes+minPartialProgress {
		s.partialBytes = receivedBytes
		f.clock.restartWait()
	}
}
