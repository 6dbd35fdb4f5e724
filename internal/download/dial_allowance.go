package download

import (
	"math"
	"time"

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

// getSourceLimit returns the number of sources, in use or being probed, from which a fetch may not dial. It falls
// with the reserve, so that the demand settles at the rate at which entries expire. A fetch gets one more for each
// second of limitedTime, so that a slow source does not decide it.
func (a *dialAllowance) getSourceLimit(limitedTime time.Duration) int {
	switch {
	case a.isExhausted():
		return 0
	case !a.isScarce():
		return math.MaxInt
	}
	return 1 + (stripedSourceCount-1)*max(a.FreeCount, 0)/max(a.ReserveCount, 1) + int(limitedTime/time.Second)
}

// needsDial reports whether a request on p would have to dial.
func (p *path) needsDial(now time.Time) bool {
	return p.openCount == 0 && now.Sub(p.lastSeenAt) > sessionTTL
}

// mayDial reports whether the allowance admits a probe to contact.
func (l *locator) mayDial(now time.Time, contact wire.Contact) bool {
	dials := &l.network.dials
	if !dials.isScarce() {
		return true
	}
	if p, isKnown := l.network.paths.Peek(getRoute(contact)); isKnown && !p.needsDial(now) {
		return true
	}
	activeCount := l.countSources(func(other *source) bool {
		return other.state == sourceProbing && !other.isOverdue() || l.transfer.isServing(other)
	})
	if activeCount < dials.getSourceLimit(l.demand.supply.limitedTime) {
		return true
	}
	l.isWaitingForDial = activeCount == 0
	return false
}
