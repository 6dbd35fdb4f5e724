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

// attachedChoiceCount is how many of the closest NAT nodes compete for a chunk's NAT replica.
const attachedChoiceCount = 8

// write is the state of one Job. One goroutine owns it.
type write struct {
	uploader *Uploader
	job      Job
	nonce    identity.Nonce

	neighborhood lookup.Neighborhood
	receipts     []identity.Receipt
	holders      []wire.Contact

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
		lookupErr := w.attemptPlacement(ctx)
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
func (w *write) attemptPlacement(ctx context.Context) (err error) {
	w.failures, w.hasTransientFailure, w.unauthorizedCount = make(failureCauses), false, 0
	for width := routing.NeighborhoodSize; ; width *= 2 {
		if w.neighborhood, err = w.uploader.findClosest(ctx, w.job.Key, width); err != nil {
			return err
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

// rankTargets orders the nodes still to be asked: the ranked 20 closest with a NAT node as the
// fifth holder, then the other NAT nodes, then the farther nodes.
func (w *write) rankTargets() []wire.Contact {
	closest, attached := w.neighborhood.Closest, w.neighborhood.Attached
	nearCount, choiceCount := min(len(closest), routing.NeighborhoodSize), min(len(attached), attachedChoiceCount)
	isUnusable := func(contact wire.Contact) bool {
		_, hasFailed := w.failures[contact.ID]
		return hasFailed || w.job.Exclude != nil && w.job.Exclude(contact.ID) ||
			slices.ContainsFunc(w.holders, func(holder wire.Contact) bool { return holder.ID == contact.ID })
	}
	targets := slices.DeleteFunc(placement.Rank(w.job.Key, closest[:nearCount]), isUnusable)
	attached = slices.DeleteFunc(append(placement.Rank(w.job.Key, attached[:choiceCount]), attached[choiceCount:]...), isUnusable)
	// A full node is asked last, not never: it signs if it has the chunk already.
	var fullNodes []wire.Contact
	targets = slices.DeleteFunc(targets, func(contact wire.Contact) bool {
		if w.neighborhood.Full[contact.ID] {
			fullNodes = append(fullNodes, contact)
		}
		return w.neighborhood.Full[contact.ID]
	})
	if natIndex := placement.ReplicaCount - 1 - len(w.receipts); len(attached) > 0 && natIndex >= 0 && natIndex <= len(targets) {
		targets, attached = slices.Insert(targets, natIndex, attached[0]), attached[1:]
	}
	return slices.Concat(targets, attached, fullNodes, slices.DeleteFunc(slices.Clone(closest[nearCount:]), isUnusable))
}

type storeResult struct {
	target  wire.Contact
	receipt identity.Receipt
	err     error
}

// storeOn asks targets in order, as many at once as receipts are missing.
func (w *write) storeOn(ctx context.Context, targets []wire.Contact) {
	results := make(chan storeResult)
	// One node can be listed both as reachable and as attached; it must not sign twice.
	asked := make(map[identity.NodeID]bool)
	for activeCount := 0; ; activeCount-- {
		for len(w.receipts)+activeCount < w.job.Count && len(targets) > 0 && ctx.Err() == nil && !w.isUnauthorized() {
			target := targets[0]
			if targets = targets[1:]; asked[target.ID] {
				continue
			}
			asked[target.ID] = true
			activeCount++
			go func() {
				receipt, err := w.uploader.Store(ctx, target, w.getStoreRequest(), w.job.Data, w.job.Class)
				results <- storeResult{target: target, receipt: receipt, err: err}
			}()
		}
		if activeCount == 0 {
			return
		}
		w.recordResult(<-results)
	}
}

func (w *write) getStoreRequest() *wire.Store {
	return &wire.Store{Key: w.job.Key, Nonce: w.nonce, Authorization: w.job.Authorization}
}

func (w *write) recordResult(result storeResult) {
	if result.err == nil {
		result.err = w.verifyReceipt(result.receipt, result.target)
	}
	if result.err == nil {
		w.receipts, w.holders = append(w.receipts, result.receipt), append(w.holders, result.target)
		return
	}
	w.failures.record(result.target.ID, result.err)
	if rpc.IsRejected(result.err, wire.ReasonUnauthorized) {
		w.unauthorizedCount++
	} else if !rpc.IsRejected(result.err, wire.ReasonFull) {
		w.hasTransientFailure = true
	}
}

// verifyReceipt accepts only the receipt that was asked for: this chunk, this write, this signer.
func (w *write) verifyReceipt(receipt identity.Receipt, target wire.Contact) error {
	if receipt.Key != w.job.Key || int(receipt.Size) != len(w.job.Data) || receipt.Nonce != w.nonce || receipt.Signer != target.Key {
		return fmt.Errorf("%w: it does not match the request", identity.ErrInvalidReceipt)
	}
	return receipt.Verify(w.uploader.endpoint.Self.Network)
}
