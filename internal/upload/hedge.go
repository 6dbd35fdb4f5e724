package upload

import (
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// lateMargin covers the round trips of a copy, a lost packet and the target's sync.
	lateMargin = 1200 * time.Millisecond
	// A round hedges maxHedgeCount late copies at once, and as many in each hedgeInterval. So hedging cannot multiply
	// an overload, and no number of slow targets makes a round wait for one of them.
	maxHedgeCount = 4
	hedgeInterval = 10 * time.Second
	// primaryRetryTimeout is how long a round goes back to busy primary nodes. The idle nodes of an
	// overloaded network are the slow ones, and would slow every later read.
	primaryRetryTimeout = 20 * time.Second
)

// isOverdue reports whether a forwarded copy has taken too long. It cannot end before its source.
func (t *transfer) isOverdue(now time.Time) bool {
	via := t.forwarder
	return via != nil && now.After(t.lateAt) && (via.hasDelivered || !via.receivedAt.IsZero() && now.Sub(via.receivedAt) > lateMargin)
}

// estimateLateDelay returns the time that a copy to target may take beyond that of its first hop.
func (r *round) estimateLateDelay(target wire.Contact) time.Duration {
	delay := lateMargin + r.uploader.endpoint.Transport.GetTimeoutMargin()
	if target.Via == nil {
		return delay
	}
	return delay + r.estimateTransferTime(r.estimateRelayRate(target))
}

// hedgeTransfer lets another transfer compete with t: to the same target if t's forwarder has
// delivered nothing yet, and otherwise to the next one. Nobody waits for a repair, so it has no hedges.
func (r *round) hedgeTransfer(t *transfer) {
	if t.isLate || !slices.Contains(r.transfers, t) || r.job.IsRepair || !r.hedges.Allow() {
		return
	}
	close(t.hedged)
	if via := t.forwarder; via != nil && !via.hasDelivered {
		r.abandonForwarder(via)
	}
	r.abandonDependents(t)
	r.markLate(t)
}

// markLate lets the next target replace t's. It is a primary node if t's target is.
func (r *round) markLate(t *transfer) {
	if t.isLate {
		return
	}
	t.isLate = true
	if r.isPrimary(t.target) {
		r.promoteTarget(r.targets, max(r.countMissing()-1, 0), r.isPrimary)
	}
}

// cancelSurplusTransfers ends the copies to nodes that have signed, and those that could only displace
// a copy to a primary node that is not late.
func (r *round) cancelSurplusTransfers() {
	primaryCount := r.countTransfers(func(t *transfer) bool { return r.isPrimary(t.target) && !r.hasReceipt(t.target) })
	needsOnlyPrimary := len(r.receipts)+primaryCount >= r.receiptGoal
	for _, t := range r.transfers {
		if r.hasReceipt(t.target) || needsOnlyPrimary && !r.isPrimary(t.target) {
			t.isLate = true
			t.isCanceled = true
			t.cancel()
		}
	}
}

// abandonForwarder queues the targets of via's transfers again, all at once so that the writer can
// choose one of them to forward to the others.
func (r *round) abandonForwarder(via *forwarder) {
	via.failureCount = maxForwardFailures
	for _, t := range slices.Backward(r.transfers) {
		if t.forwarder == via && !t.isLate {
			r.abandonDependents(t)
			t.isLate = true
			r.targets = slices.Insert(r.targets, 0, t.target)
		}
	}
}

// abandonDependents abandons t's target as a forwarder if it may still depend on t for the body.
func (r *round) abandonDependents(t *transfer) {
	if early := t.earlyForwarder; early != nil && !early.hasDelivered {
		r.abandonForwarder(early)
	}
}

// recordDelivery replaces the estimates for the copies that shared a forwarder's uplink with t.
func (r *round) recordDelivery(t *transfer) {
	t.forwarder.hasDelivered = true
	for _, other := range r.transfers {
		if other.forwarder == t.forwarder && other.startedAt.Sub(t.startedAt) < progressInterval {
			other.lateAt = time.Now().Add(r.estimateLateDelay(other.target))
		}
	}
}
