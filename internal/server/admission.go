package server

import (
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// maxRangeDuration bounds one range, and maxCallerBacklog all that a caller has queued, at the rate
	// that the caller can expect.
	maxRangeDuration = 250 * time.Millisecond
	maxCallerBacklog = time.Second
	// maxUplinkBacklog bounds the wait of a caller with nothing queued to half of a reader's timeout,
	// since half of the turns then rotate.
	maxUplinkBacklog = 8 * time.Second
	// maxRedirectDelay is the wait from which a reader is better off with a copy elsewhere.
	maxRedirectDelay   = 100 * time.Millisecond
	redirectRetryAfter = 500 * time.Millisecond
	// A body of up to maxFreeSize bytes costs about as much as its rejection would.
	maxFreeSize = 2 << 10

	baseBufferLimit, baseCallerBufferLimit = 96 << 20, 32 << 20
	// A range keeps its buffer for bufferRoundTrips if it needs two rounds of retransmissions.
	bufferRoundTrips = 3
	maxBufferTime    = 500 * time.Millisecond
)

// readRequest is what admission needs to know of a GET.
type readRequest struct {
	caller identity.NodeID
	// size is that of the body.
	size        int
	maxDelay    time.Duration
	canRedirect bool
}

// admission is the decision on one range.
type admission struct {
	// blockCount is the most blocks to send. It is 0 if the range is rejected.
	blockCount int
	retryAfter time.Duration
	// queuePosition is the caller's in the waitList, or 0.
	queuePosition int
}

// admitRead decides on a range. The transport orders what is admitted, so a caller with nothing queued
// need not be rejected however low its priority is: it gets one block, in its turn.
func (w *waitList) admitRead(now time.Time, request readRequest, position transport.ReadPosition, uplinkBacklog time.Duration) admission {
	ownBacklog := time.Duration(float64(position.OwnBytes) / position.Rate * float64(time.Second))
	switch {
	case request.size <= maxFreeSize:
	case request.canRedirect && position.Delay > maxRedirectDelay:
		return admission{retryAfter: redirectRetryAfter}
	case ownBacklog > maxCallerBacklog:
		return admission{retryAfter: ownBacklog / 2}
	case position.DelayByOthers > request.maxDelay:
		return admission{retryAfter: position.DelayByOthers}
	case position.Delay > maxCallerBacklog:
		cost := float64(min(request.size, chunk.BlockSize)) / max(float64(position.UplinkRate), position.Rate)
		if queuePosition, wait := w.takeTurn(now, request.caller, time.Duration(cost*float64(time.Second)), uplinkBacklog); wait > 0 {
			return admission{retryAfter: wait, queuePosition: queuePosition}
		}
	}
	blockCount := int(position.Rate * maxRangeDuration.Seconds() / chunk.BlockSize)
	return admission{blockCount: min(max(blockCount, 1), wire.MaxRangeBlocks)}
}

// getBufferLimits bounds the buffers of ranges from admission to acknowledgement, in all and for a caller with the
// given RTT. They follow what the node does send, so callers that acknowledge nothing cannot raise them.
func getBufferLimits(sendRate int64, roundTrip time.Duration) (limit, callerLimit int) {
	limit = baseBufferLimit + int(float64(sendRate)*maxBufferTime.Seconds())
	callerLimit = baseCallerBufferLimit + int(float64(sendRate)*min(bufferRoundTrips*roundTrip, maxBufferTime).Seconds())
	return limit, callerLimit
}

// pendingReads counts each caller's admitted bytes that the transport does not have yet.
type pendingReads struct {
	mu       sync.Mutex
	byCaller map[identity.NodeID]int
}

func (p *pendingReads) getBytes(caller identity.NodeID) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.byCaller[caller]
}

func (p *pendingReads) addBytes(caller identity.NodeID, byteCount int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.byCaller[caller] += byteCount
	if p.byCaller[caller] == 0 {
		delete(p.byCaller, caller)
	}
}
