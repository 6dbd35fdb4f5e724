package upload

import (
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/wire"
)

// transfer is one copy on its way to a target.
type transfer struct {
	target    wire.Contact
	forwarder *forwarder // Nil if the writer sends the copy itself.
	// earlyForwarder is the target, once it may forward the body that it is still receiving.
	earlyForwarder *forwarder
	cancel         context.CancelFunc
	// startedAt and lateAt apply to a forwarded copy. The writer sees the progress of its own.
	startedAt, lateAt time.Time
	// isLate is set once another transfer may replace this one. It goes on, and can still win.
	isLate     bool
	isCanceled bool
	// hedged is closed when a hedge for this transfer may start.
	hedged chan struct{}
}

type storeResult struct {
	receipt identity.Receipt
	err     error
}

// transferEvent reports that a transfer has ended with a result, is near its end, or else is late.
type transferEvent struct {
	transfer  *transfer
	result    *storeResult
	isNearEnd bool
}

// round offers the chunk to a list of targets. One goroutine owns it.
type round struct {
	*write
	// receiptGoal is the length of receipts at which the round ends.
	receiptGoal int
	targets     []wire.Contact
	plan        placement.Plan
	isPrimary   func(wire.Contact) bool
	transfers   []*transfer
	events      chan transferEvent
	ticker      *time.Ticker
	startedAt   time.Time
	hedges      *rate.Limiter
	// hasQueriedSpace is set by excludeFullTargets.
	hasQueriedSpace bool
}

// storeOnTargets asks the targets of plan in order, as many at once as receipts are missing. Where it can, it sends
// one copy and has holders send the others. No transfer uses the data after it returns.
func (w *write) storeOnTargets(ctx context.Context, plan placement.Plan, receiptGoal int) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := &round{
		write: w, receiptGoal: receiptGoal, targets: plan.Targets, plan: plan, isPrimary: plan.IsPrimary,
		events: make(chan transferEvent), ticker: time.NewTicker(progressInterval), startedAt: time.Now(),
		hedges: rate.NewLimiter(rate.Every(hedgeInterval/maxHedgeCount), maxHedgeCount),
	}
	defer r.ticker.Stop()
	for r.startTransfers(ctx); len(r.transfers) > 0; r.startTransfers(ctx) {
		r.handleNextEvent()
		if len(w.receipts) >= receiptGoal {
			cancel()
		}
	}
}

func (r *round) handleNextEvent() {
	select {
	case now := <-r.ticker.C:
		for _, t := range r.transfers {
			if t.isOverdue(now) {
				r.hedgeTransfer(t)
			}
		}
	case event := <-r.events:
		switch t := event.transfer; {
		case event.result != nil:
			r.finishTransfer(t, *event.result)
		case !event.isNearEnd:
			r.hedgeTransfer(t)
		case !t.isLate && t.earlyForwarder == nil && r.canForward(t.target):
			t.earlyForwarder = r.addForwarder(t.target)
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
	return r.receiptGoal - len(r.receipts) - r.countTransfers(func(*transfer) bool { return true })
}

func (r *round) startTransfers(ctx context.Context) {
	r.excludeFullTargets(ctx)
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
		r.plan.SeparateTargets(r.listExpectedHolders(), r.targets, missingCount)
		index, _ := r.findFastestForwarder(r.targets[:min(len(r.targets), missingCount)])
		t := &transfer{target: r.targets[index], forwarder: via, hedged: make(chan struct{})}
		r.targets = slices.Delete(r.targets, index, index+1)
		r.startTransfer(ctx, t)
	}
}

// listExpectedHolders returns the nodes that have the chunk or are receiving it. A late copy can still succeed.
func (r *round) listExpectedHolders() (holders []wire.Contact) {
	for _, holder := range r.listHolders() {
		if holder.State != placement.Absent {
			holders = append(holders, holder.Contact)
		}
	}
	for _, t := range r.transfers {
		holders = append(holders, t.target)
	}
	return holders
}

// chooseForwarder returns the holder with spare capacity that would send the next copy fastest, or
// nil, and whether any is usable at all.
func (r *round) chooseForwarder() (best *forwarder, isAnyUsable bool) {
	var bestTime time.Duration
	for _, f := range r.forwarders {
		if f.failureCount >= maxForwardFailures {
			continue
		}
		isAnyUsable = true
		activeCount := r.countTransfers(func(t *transfer) bool { return t.forwarder == f })
		// A slow uplink sends its copies one by one, so that each new holder can help with the rest.
		if activeCount >= max(r.countConcurrentCopies(f.rate), 1) {
			continue
		}
		if copyTime := r.estimateCopyTime(f.rate / int64(activeCount+1)); best == nil || copyTime < bestTime {
			best = f
			bestTime = copyTime
		}
	}
	return best, isAnyUsable
}

func (r *round) startTransfer(ctx context.Context, t *transfer) {
	ctx, t.cancel = context.WithCancel(ctx)
	r.transfers = append(r.transfers, t)
	reportEvent := func(event transferEvent) {
		select {
		case r.events <- event:
		case <-ctx.Done():
		}
	}
	lateDelay := r.estimateLateDelay(t.target)
	if via := t.forwarder; via != nil {
		copyCount := max(min(r.countConcurrentCopies(via.rate), r.receiptGoal-len(r.receipts)), 1)
		t.startedAt = time.Now()
		t.lateAt = t.startedAt.Add(lateDelay + r.estimateCopyTime(via.rate/int64(copyCount)*2/3))
		if r.canForward(t.target) && r.countConcurrentCopies(r.neighborhood.SpareRates[t.target.ID]) > 0 {
			t.earlyForwarder = r.addForwarder(t.target)
		}
	}
	go func() {
		defer t.cancel()
		var result storeResult
		if via := t.forwarder; via != nil {
			result.receipt, result.err = r.uploader.forwardChunk(ctx, via.contact, t.target, r.getStoreRequest())
		} else {
			observer := storeObserver{
				lateDelay: lateDelay, onSent: r.releaseAdmission, hedged: t.hedged,
				onLate:    func() { reportEvent(transferEvent{transfer: t}) },
				onNearEnd: func() { reportEvent(transferEvent{transfer: t, isNearEnd: true}) },
			}
			result.receipt, result.err = r.uploader.storeChunk(ctx, t.target, wire.EncodeWithBody(r.getStoreRequest(), r.job.Data, r.job.getClass()), observer)
		}
		if result.err == nil {
			result.err = r.verifyReceipt(result.receipt, t.target)
		}
		r.events <- transferEvent{transfer: t, result: &result}
	}()
}

func (r *round) finishTransfer(t *transfer, result storeResult) {
	defer func() { r.transfers = slices.DeleteFunc(r.transfers, func(other *transfer) bool { return other == t }) }()
	via, early := t.forwarder, t.earlyForwarder
	if early != nil {
		early.receivedAt = time.Now()
		if result.err != nil {
			early.failureCount = maxForwardFailures
			r.abandonDependents(t)
		}
	}
	switch {
	case len(r.receipts) >= r.receiptGoal || r.hasReceipt(t.target):
	case result.err == nil:
		if via != nil {
			r.recordDelivery(t)
		}
		r.addReceipt(t.target, result.receipt)
		if r.canForward(t.target) && early == nil {
			r.addForwarder(t.target).receivedAt = time.Now()
		}
		r.targets = slices.DeleteFunc(r.targets, func(target wire.Contact) bool { return target.ID == t.target.ID })
		r.cancelSurplusTransfers()
	case t.isCanceled:
	case via != nil && !isTargetFailure(result.err):
		// A skipped target has not refused, so another attempt may succeed.
		r.hasTransientFailure = r.hasTransientFailure || t.isLate
		r.abandonForwarder(via)
	default:
		if via != nil {
			// The forwarder may be wrong about the target, so the refusal is not final.
			via.failureCount++
			r.hasTransientFailure = true
		}
		r.recordFailure(t.target, result.err)
		if r.isPrimary(t.target) && isBrieflyBusy(result.err) && time.Since(r.startedAt) < primaryRetryTimeout {
			r.targets = append(r.targets, t.target)
		}
		r.markLate(t)
	}
}
