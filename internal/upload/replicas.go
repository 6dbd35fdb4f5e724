package upload

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

// write is the state of one Job. One goroutine owns it.
type write struct {
	uploader *Uploader
	job      Job
	nonce    identity.Nonce

	neighborhood lookup.Neighborhood
	receipts     []identity.Receipt
	holders      []wire.Contact
	forwarders   []*forwarder

	// The rest describes the current attempt.
	failures            failureCauses
	hasTransientFailure bool
	unauthorizedCount   int
}

// placeReplicas moves outward from the key until enough nodes have signed, and starts over while
// busy or silent nodes may yet do so.
func (w *write) placeReplicas(ctx context.Context) error {
	var progressAt time.Time
	for {
		receiptCount := len(w.receipts)
		lookupErr := w.attemptPlacement(ctx, !progressAt.IsZero())
		if len(w.receipts) >= w.job.Count {
			return nil
		}
		if progressAt.IsZero() || len(w.receipts) > receiptCount {
			progressAt = time.Now()
		}
		nodeCount := len(w.neighborhood.Closest) + len(w.neighborhood.Attached)
		isDefinite := w.isUnauthorized() || lookupErr == nil && !w.hasTransientFailure && nodeCount >= w.job.Count && len(w.failures) > 0
		if ctx.Err() == nil && (isDefinite || time.Since(progressAt) > retryTimeout) {
			reason := fmt.Sprintf("%d of %d receipts, %d storage nodes found%s", len(w.receipts), w.job.Count, nodeCount, w.failures)
			if lookupErr != nil {
				reason += "; " + lookupErr.Error()
			}
			return &RefusedError{Key: w.job.Key, ReceiptCount: len(w.receipts), Reason: reason}
		}
		if !rpc.Sleep(ctx, getRetryDelay(time.Since(progressAt))) {
			return context.Cause(ctx)
		}
	}
}

// attemptPlacement asks each node once. Its error is that of a failed lookup.
func (w *write) attemptPlacement(ctx context.Context, isRetry bool) (err error) {
	w.failures, w.hasTransientFailure, w.unauthorizedCount = make(failureCauses), false, 0
	for width := routing.NeighborhoodSize; ; width *= 2 {
		if w.neighborhood, err = w.uploader.findClosest(ctx, w.job.Key, width, isRetry); err != nil {
			return err
		}
		if width == routing.NeighborhoodSize && w.uploader.canWiden(w.neighborhood, width) && w.lacksAlwaysOnTargets() {
			continue
		}
		w.storeOn(ctx, w.rankTargets())
		if len(w.receipts) >= w.job.Count || w.isUnauthorized() || !w.uploader.canWiden(w.neighborhood, width) {
			return nil
		}
	}
}

// isUnauthorized reports whether so many nodes deny the authorization that asking more is useless.
func (w *write) isUnauthorized() bool {
	return w.unauthorizedCount >= placement.ReplicaCount && len(w.receipts) == 0
}

type storeResult struct {
	target    wire.Contact
	forwarder *forwarder // Nil if the writer sent the copy itself.
	receipt   identity.Receipt
	err       error
}

// storeOn asks targets in order, as many at once as receipts are missing. Where it can, it sends
// one copy and has holders send the others.
func (w *write) storeOn(ctx context.Context, targets []wire.Contact) {
	// One node can be listed both as reachable and as attached; it must not sign twice.
	isListed := make(map[identity.NodeID]bool)
	targets = slices.DeleteFunc(targets, func(target wire.Contact) bool {
		defer func() { isListed[target.ID] = true }()
		return isListed[target.ID]
	})
	results := make(chan storeResult)
	// seedCount counts the copies on their way to nodes that will be able to forward.
	for activeCount, seedCount := 0, 0; ; activeCount-- {
		for len(w.receipts)+activeCount < w.job.Count && len(targets) > 0 && ctx.Err() == nil && !w.isUnauthorized() {
			via, hasForwarder := w.chooseForwarder()
			if via == nil && (hasForwarder || seedCount > 0) {
				break
			}
			index := 0
			if via != nil {
				via.activeCount++
			} else {
				index = max(slices.IndexFunc(targets[:min(len(targets), w.job.Count-len(w.receipts)-activeCount)], w.canForward), 0)
			}
			result := storeResult{target: targets[index], forwarder: via}
			targets = slices.Delete(targets, index, index+1)
			if activeCount++; w.canForward(result.target) {
				seedCount++
			}
			go func() { results <- w.sendCopy(ctx, result) }()
		}
		if activeCount == 0 {
			return
		}
		result := <-results
		if w.canForward(result.target) {
			seedCount--
		}
		if !w.recordResult(result) {
			targets = slices.Insert(targets, 0, result.target)
		} else if result.err != nil && result.target.AlwaysOn {
			promoteAlwaysOn(targets, w.job.Count-len(w.receipts)-activeCount)
		}
	}
}

// sendCopy fills in the outcome of result.
func (w *write) sendCopy(ctx context.Context, result storeResult) storeResult {
	if result.forwarder != nil {
		result.receipt, result.err = w.uploader.forward(ctx, result.forwarder.contact, result.target, w.getStoreRequest())
	} else {
		result.receipt, result.err = w.uploader.Store(ctx, result.target, w.getStoreRequest(), w.job.Data, w.job.Class)
	}
	if result.err == nil {
		result.err = w.verifyReceipt(result.receipt, result.target)
	}
	return result
}

func (w *write) getStoreRequest() *wire.Store {
	return &wire.Store{Key: w.job.Key, Nonce: w.nonce, Authorization: w.job.Authorization}
}

// recordResult returns false if the result says nothing about the target, which is then asked again.
func (w *write) recordResult(result storeResult) (isSettled bool) {
	if via := result.forwarder; via != nil {
		if via.activeCount--; result.err != nil && !isTargetFailure(result.err) {
			via.failureCount = maxForwardFailures
			return false
		}
		if result.err != nil {
			// The forwarder may be wrong about the target, so the refusal is not final.
			via.failureCount++
			w.hasTransientFailure = true
		}
	}
	switch {
	case result.err == nil:
		w.receipts, w.holders = append(w.receipts, result.receipt), append(w.holders, result.target)
		if w.canForward(result.target) {
			w.forwarders = append(w.forwarders, &forwarder{contact: result.target})
		}
		return true
	case rpc.IsRejected(result.err, wire.ReasonUnauthorized):
		w.unauthorizedCount++
	case !rpc.IsRejected(result.err, wire.ReasonFull):
		w.hasTransientFailure = true
	}
	w.failures.record(result.target.ID, result.err)
	return true
}

// verifyReceipt accepts only the receipt that was asked for: this chunk, this write, this signer.
func (w *write) verifyReceipt(receipt identity.Receipt, target wire.Contact) error {
	if receipt.Key != w.job.Key || int(receipt.Size) != len(w.job.Data) || receipt.Nonce != w.nonce || receipt.Signer != target.Key {
		return fmt.Errorf("%w: it does not match the request", identity.ErrInvalidReceipt)
	}
	return receipt.Verify(w.uploader.endpoint.Self.Network)
}
