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
	// releaseAdmission lets the next write begin its lookup. Any goroutine may call it, repeatedly.
	releaseAdmission func()

	neighborhood lookup.Neighborhood
	receipts     []identity.Receipt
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
		w.releaseAdmission()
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
		if isRetry || width > routing.NeighborhoodSize || len(w.neighborhood.Closest) == 0 {
			if w.neighborhood, err = w.uploader.findClosest(ctx, w.job.Key, width, isRetry); err != nil {
				return err
			}
		}
		targets := w.chooseTargets(ctx)
		w.storeOnTargets(ctx, targets)
		if len(w.receipts) >= w.job.Count || w.isUnauthorized() || !w.uploader.canWiden(w.neighborhood, width) {
			return nil
		}
	}
}

// isUnauthorized reports whether so many nodes deny the authorization that asking more is useless.
func (w *write) isUnauthorized() bool {
	return w.unauthorizedCount >= placement.ReplicaCount && len(w.receipts) == 0
}

func (w *write) getStoreRequest() *wire.Store {
	return &wire.Store{Key: w.job.Key, Nonce: w.nonce, Authorization: w.job.Authorization}
}

func (w *write) hasReceipt(target wire.Contact) bool {
	return slices.ContainsFunc(w.receipts, func(receipt identity.Receipt) bool { return receipt.Signer == target.Key })
}

func (w *write) addForwarder(contact wire.Contact) *forwarder {
	added := &forwarder{contact: contact, rate: w.estimateSpareRate(contact)}
	w.forwarders = append(w.forwarders, added)
	return added
}

func (w *write) recordFailure(target wire.Contact, err error) {
	if rpc.IsRejected(err, wire.ReasonUnauthorized) {
		w.unauthorizedCount++
	} else if !rpc.IsRejected(err, wire.ReasonFull) {
		w.hasTransientFailure = true
	}
	w.failures.record(target.ID, err)
}

// verifyReceipt accepts only the receipt that was asked for: this chunk, this write, this signer.
func (w *write) verifyReceipt(receipt identity.Receipt, target wire.Contact) error {
	if receipt.Key != w.job.Key || int(receipt.Size) != len(w.job.Data) || receipt.Nonce != w.nonce || receipt.Signer != target.Key {
		return fmt.Errorf("%w: it does not match the request", identity.ErrInvalidReceipt)
	}
	return receipt.Verify(w.uploader.endpoint.Self.Network)
}
