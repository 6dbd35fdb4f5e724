package upload

import (
	"context"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// lateMargin covers the round trips of a copy, a lost packet and the target's sync.
	lateMargin = 1200 * time.Millisecond
	// maxHedgeCount bounds the late copies of one round that get a competitor, so that hedging
	// cannot multiply an overload.
	maxHedgeCount = 4
)

// transfer is one copy on its way to a target.
type transfer struct {
	target    wire.Contact
	forwarder *forwarder // Nil if the writer sends the copy itself.
	cancel    context.CancelFunc
	// startedAt and lateAt apply to a forwarded copy. The writer sees the progress of its own.
	startedAt, lateAt time.Time
	// isLate is set once another transfer may replace this one. It goes on, and can still win.
	isLate bool
}

// transferEvent reports that a transfer is late or, with a result, that it has ended.
type transferEvent struct {
	transfer *transfer
	result   *storeResult
}

// round offers the chunk to a list of targets. One goroutine owns it.
type round struct {
	*write
	targets    []wire.Contact
	transfers  []*transfer
	events     chan transferEvent
	ticker     *time.Ticker
	hedgeCount int
}

// storeOn asks targets in order, as many at once as receipts are missing. Where it can, it sends
// one copy and has holders send the others. No transfer uses the data after it returns.
func (w *write) storeOn(ctx context.Context, targets []wire.Contact) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &round{write: w, targets: targets, events: make(chan transferEvent), ticker: time.NewTicker(progressInterval)}
	defer r.ticker.Stop()
	for r.startTransfers(ctx); len(r.transfers) > 0; r.startTransfers(ctx) {
		r.handleNextEvent()
		if len(w.receipts) >= w.job.Count {
			cancel()
		}
	}
}

func (r *round) handleNextEvent() {
	select {
	case now := <-r.ticker.C:
		for _, t := range r.transfers {
			if t.forwarder != nil && now.After(t.lateAt) {
				r.hedgeTransfer(t)
			}
		}
	case event := <-r.events:
		if event.result != nil {
			r.finishTransfer(event.transfer, *event.result)
		} else {
			r.hedgeTransfer(event.transfer)
		}
	}
}

func (r *round) countTransfers(isCounted func(*transfer) bool) (count int) {
	for _, t := range r.transfers {
		if !t.isLate && isCounted(t) {
			count++
		}
	}
	return count
}

// countMissing returns the number of receipts that no transfer is expected to bring.
func (r *round) countMissing() int {
	return r.job.Count - len(r.receipts) - r.countTransfers(func(*transfer) bool { return true })
}

// markLate lets the next target replace t's. It is an always-on node if t's target is.
func (r *round) markLate(t *transfer) {
	if t.isLate {
		return
	}
	if t.isLate = true; t.target.AlwaysOn {
		r.promoteTarget(r.targets, max(r.countMissing()-1, 0), func(contact wire.Contact) bool { return contact.AlwaysOn })
	}
}

func (r *round) startTransfers(ctx context.Context) {
	for len(r.targets) > 0 && ctx.Err() == nil && !r.isUnauthorized() {
		missingCount := r.countMissing()
		if missingCount <= 0 {
			return
		}
		via, hasForwarder := r.chooseForwarder()
		if via == nil && (hasForwarder || r.countTransfers(func(t *transfer) bool { return r.canForward(t.target) }) > 0) {
			return
		}
		if via == nil && missingCount > 1 {
			r.promoteFastForwarder(r.targets, missingCount)
		}
		index, _ := r.findFastestForwarder(r.targets[:min(len(r.targets), missingCount)])
		t := &transfer{target: r.targets[index], forwarder: via}
		r.targets = slices.Delete(r.targets, index, index+1)
		r.startTransfer(ctx, t)
	}
}

// chooseForwarder returns the holder with spare capacity that would send the next copy fastest, or
// nil, and whether any is usable at all.
func (r *round) chooseForwarder() (best *forwarder, isAnyUsable bool) {
	var bestRate int64
	for _, f := range r.forwarders {
		if f.failureCount >= maxForwardFailures {
			continue
		}
		isAnyUsable = true
		activeCount := r.countTransfers(func(t *transfer) bool { return t.forwarder == f })
		if rate := f.rate / int64(activeCount+1); activeCount < f.getCapacity() && (best == nil || rate > bestRate) {
			best, bestRate = f, rate
		}
	}
	return best, isAnyUsable
}

// estimateLateDelay returns the time that a copy to target may take beyond that of its first hop.
func (r *round) estimateLateDelay(target wire.Contact) time.Duration {
	delay := lateMargin + r.uploader.endpoint.Transport.GetTimeoutMargin()
	if target.Via == nil {
		return delay
	}
	return delay + r.estimateTransferTime(r.estimateRelayRate(target))
}

func (r *round) startTransfer(ctx context.Context, t *transfer) {
	ctx, t.cancel = context.WithCancel(ctx)
	r.transfers = append(r.transfers, t)
	reportLate := func() {
		select {
		case r.events <- transferEvent{transfer: t}:
		case <-ctx.Done():
		}
	}
	stallDelay := r.estimateLateDelay(t.target)
	if via := t.forwarder; via != nil {
		copyRate := min(via.rate/int64(min(via.getCapacity(), r.job.Count-len(r.receipts))), maxCopyRate)
		t.startedAt = time.Now()
		t.lateAt = t.startedAt.Add(stallDelay + r.estimateTransferTime(copyRate)*3/2)
	}
	go func() {
		defer t.cancel()
		var result storeResult
		if via := t.forwarder; via != nil {
			result.receipt, result.err = r.uploader.forward(ctx, via.contact, t.target, r.getStoreRequest())
		} else {
			observer := storeObserver{stallDelay: stallDelay, onStall: reportLate, onSent: r.releaseAdmission}
			result.receipt, result.err = r.uploader.store(ctx, t.target, r.getStoreRequest(), r.job.Data, r.job.Class, observer)
		}
		if result.err == nil {
			result.err = r.verifyReceipt(result.receipt, t.target)
		}
		r.events <- transferEvent{transfer: t, result: &result}
	}()
}

// hedgeTransfer lets another transfer compete with t: to the same target if t's forwarder has
// delivered nothing yet, and otherwise to the next one. Nobody waits for a repair, so it has no hedges.
func (r *round) hedgeTransfer(t *transfer) {
	if t.isLate || !slices.Contains(r.transfers, t) || r.hedgeCount == maxHedgeCount || r.job.Class != transport.ClassUpload {
		return
	}
	r.hedgeCount++
	if via := t.forwarder; via != nil && !via.hasDelivered {
		r.abandonForwarder(via)
	}
	r.markLate(t)
}

// abandonForwarder queues the targets of via's transfers again, all at once so that the writer can
// choose one of them to forward to the others.
func (r *round) abandonForwarder(via *forwarder) {
	via.failureCount = maxForwardFailures
	for _, t := range slices.Backward(r.transfers) {
		if t.forwarder == via && !t.isLate {
			t.isLate, r.targets = true, slices.Insert(r.targets, 0, t.target)
		}
	}
}

func (r *round) finishTransfer(t *transfer, result storeResult) {
	defer func() { r.transfers = slices.DeleteFunc(r.transfers, func(other *transfer) bool { return other == t }) }()
	via := t.forwarder
	switch {
	case len(r.receipts) >= r.job.Count || r.hasReceipt(t.target):
	case result.err == nil:
		if via != nil {
			r.recordDelivery(t)
		}
		r.recordReceipt(t.target, result.receipt)
		r.targets = slices.DeleteFunc(r.targets, func(target wire.Contact) bool { return target.ID == t.target.ID })
		for _, other := range r.transfers {
			if other.target.ID == t.target.ID {
				other.isLate = true
				other.cancel()
			}
		}
	case via != nil && !isTargetFailure(result.err):
		// A target that was passed over has had no verdict, so another attempt may succeed.
		r.hasTransientFailure = r.hasTransientFailure || t.isLate
		r.abandonForwarder(via)
	default:
		if via != nil {
			// The forwarder may be wrong about the target, so the refusal is not final.
			via.failureCount++
			r.hasTransientFailure = true
		}
		r.recordFailure(t.target, result.err)
		r.markLate(t)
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
