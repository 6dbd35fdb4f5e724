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
)

// admission is the decision on one range.
type admission struct {
	// blockCount is the most blocks to send. It is 0 if the range is rejected.
	blockCount int
	retryAfter time.Duration
}

// admitRead decides on a body of size bytes. The transport orders what is admitted, so a caller with
// nothing queued need not be rejected however low its priority is: it gets one block, in its turn.
func admitRead(position transport.ReadPosition, uplinkBacklog time.Duration, size int, canRedirect bool) admission {
	ownBacklog := time.Duration(float64(position.OwnBytes) / position.Rate * float64(time.Second))
	switch {
	case size <= maxFreeSize:
	case canRedirect && position.Delay > maxRedirectDelay:
		return admission{retryAfter: redirectRetryAfter}
	case ownBacklog > maxCallerBacklog:
		return admission{retryAfter: ownBacklog / 2}
	case uplinkBacklog > maxUplinkBacklog && position.Delay > maxCallerBacklog:
		return admission{retryAfter: uplinkBacklog / 4}
	}
	blockCount := int(position.Rate * maxRangeDuration.Seconds() / chunk.BlockSize)
	return admission{blockCount: min(max(blockCount, 1), wire.MaxRangeBlocks)}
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
