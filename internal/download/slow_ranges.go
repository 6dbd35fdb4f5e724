package download

import (
	"slices"
	"time"
)

// A source below slowSourceRate, in bytes per second, needs over 100 ms for a block.
const slowSourceRate = minDirectRate / 4

// cancelSlowRanges returns the overdue ranges of slow sources to the scheduler if another source has proved negligibleFactor
// times faster. Left open, they would use up the limit on outstanding bytes, and their hedges the overhead budget.
func (f *fetch) cancelSlowRanges(now time.Time) {
	var provenRate float64
	isSlow := func(x *exchange) bool {
		p := x.source.path
		// A silent source may only be stalled, and then resume at its full rate.
		isSending := p.lastSeenAt.After(x.overdueAt) || p.isLossy()
		return x.isOverdue && isSending && x.expectedBytes > 0 && x.source.state == sourceConfirmed && p.rate < slowSourceRate
	}
	if f.isHot || !f.hasExchange(isSlow) {
		return
	}
	for _, s := range f.sources {
		if f.isDependable(s) && now.Sub(s.path.deliveredAt) < stallThreshold {
			provenRate = max(provenRate, min(s.path.rate, s.path.latestRate, f.engine.downlink.getRate()))
		}
	}
	for _, x := range slices.Clone(f.exchanges) {
		if isSlow(x) && provenRate > negligibleFactor*x.source.path.rate {
			x.cancel(now)
		}
	}
}
