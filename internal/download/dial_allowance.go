package download

import (
	"math"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// maxQueuedDials keeps the transport's queue of dials busy between two ticks. The other fetches wait here, where
// each tick gives the next dial to the first chunk of the least served stream.
const maxQueuedDials = 2

// dialAllowance divides the free entries of a NAT router among the fetches. In a large network every source takes one.
type dialAllowance struct{ transport.DialBudget }

func newDialAllowance() dialAllowance {
	return dialAllowance{transport.DialBudget{FreeCount: math.MaxInt}}
}

// isScarce reports whether dials that only improve a working fetch have to wait.
func (a *dialAllowance) isScarce() bool { return a.FreeCount < a.ReserveCount }

// isExhausted reports whether no fetch may dial.
func (a *dialAllowance) isExhausted() bool { return a.FreeCount <= -maxQueuedDials }

// isScarceFor is isScarce for a fetch after which followingCount more chunks need their sources.
func (a *dialAllowance) isScarceFor(followingCount int) bool {
	return a.isScarce() || a.FreeCount/stripedSourceCount < followingCount
}

// getSourceLimit returns the number of sources, in use or being probed, from which a fetch may not dial while entries are
// scarce. It falls with them, so that the demand settles at the rate at which entries expire. A fetch gets one more for
// each second of limitedTime, so that a slow source does not decide it.
func (a *dialAllowance) getSourceLimit(followingCount int, limitedTime time.Duration) int {
	if a.isExhausted() {
		return 0
	}
	freeCount := max(a.FreeCount, 0)
	extraCount := min((stripedSourceCount-1)*freeCount/max(a.ReserveCount, 1), freeCount/(2*followingCount+1))
	return 1 + extraCount + int(limitedTime/time.Second)
}

// needsDial reports whether a request on p would have to dial.
func (p *path) needsDial(now time.Time) bool {
	return p.openCount == 0 && now.Sub(p.lastSeenAt) > sessionTTL
}

// mayDial reports whether the allowance admits a probe to contact.
func (l *locator) mayDial(now time.Time, contact wire.Contact) bool {
	dials, followingCount := &l.network.dials, int(min(l.demand.followingBytes/chunk.MaxSize, math.MaxInt16))
	if !dials.isScarceFor(followingCount) {
		return true
	}
	if p, isKnown := l.network.paths.Peek(getRoute(contact)); isKnown && !p.needsDial(now) {
		return true
	}
	activeCount := l.countSources(func(other *source) bool {
		// A request is often overdue because of one lost packet.
		isDelivering := other.hasDelivered && other.state == sourceConfirmed && l.demand.clock.stallTime < limitedDelay
		return other.state == sourceProbing && !other.isOverdue() || isDelivering || l.transfer.isServing(other)
	})
	if activeCount < dials.getSourceLimit(followingCount, l.demand.supply.limitedTime) {
		return true
	}
	l.isWaitingForDial = activeCount == 0
	return false
}
