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

// minFailedAttempts applies besides retryTimeout, which one attempt on a slow link can exceed.
const minFailedAttempts = 2

// write is the state of one Job. One goroutine owns it.
type write struct {
	uploader *Uploader
	job      Job
	nonce    identity.Nonce
	// releaseAdmission lets the next write begin its lookup. Any goroutine may call it, repeatedly.
	releaseAdmission func()

	neighborhood lookup.Neighborhood
	group        placement.Group
	// stage is what the current round is to reach.
	stage placement.Stage
	// signers[i] has signed receipts[i].
	receipts   []identity.Receipt
	signers    []wire.Contact
	forwarders []*forwarder
	// denials has the nodes that were said to have the chunk, and did not confirm it.
	denials map[identity.NodeID]bool

	// The rest describes the current attempt.
	failures                     failureCauses
	hasTransientFailure          bool
	hasDenylistRejection         bool
	unauthorizedCount, fullCount int
}

// placeReplicas moves outward from the key until the goal is reached, and starts over while busy
// or unresponsive nodes may yet sign.
func (w *write) placeReplicas(ctx context.Context) error {
	var progressAt time.Time
	for failedCount := 0; ; failedCount++ {
		receiptCount := len(w.receipts)
		isComplete, lookupErr := w.attemptPlacement(ctx, !progressAt.IsZero())
		w.releaseAdmission()
		if isComplete {
			return nil
		}
		if progressAt.IsZero() || len(w.receipts) > receiptCount {
			progressAt = time.Now()
			failedCount = 0
		}
		isExhausted := time.Since(progressAt) > retryTimeout && failedCount >= minFailedAttempts
		// Nobody waits for optional replicas, and a later repair adds them.
		lacksOnlyOptional := w.job.Goal.Count > placement.ReplicaCount && w.countHolders() >= placement.ReplicaCount
		if ctx.Err() == nil && (isExhausted || lacksOnlyOptional || lookupErr == nil && w.isDefinitelyRefused()) {
			return w.buildRefusal(lookupErr)
		}
		if !rpc.Sleep(ctx, getRetryDelay(time.Since(progressAt))) {
			return context.Cause(ctx)
		}
	}
}

// attemptPlacement asks each node once. Its error is that of a failed lookup.
func (w *write) attemptPlacement(ctx context.Context, isRetry bool) (isComplete bool, err error) {
	w.failures = make(failureCauses)
	w.hasTransientFailure = false
	w.hasDenylistRejection = false
	w.unauthorizedCount = 0
	w.fullCount = 0
	if isRetry {
		w.neighborhood, err = w.uploader.findClosest(ctx, w.job.Key, routing.NeighborhoodSize, true)
	}
	if err == nil && (isRetry || len(w.neighborhood.Closest) == 0) {
		w.neighborhood, err = w.uploader.findHolders(ctx, &w.job)
	}
	if err != nil {
		return false, err
	}
	w.confirmHolders(ctx)
	for width := routing.NeighborhoodSize; !w.sendCopies(ctx); width *= 2 {
		if !w.canSendCopies() || !w.uploader.canWiden(w.neighborhood, width) {
			return false, nil
		}
		if w.neighborhood, err = w.uploader.findClosest(ctx, w.job.Key, 2*width, isRetry); err != nil {
			return false, err
		}
	}
	return true, nil
}

// sendCopies carries out plans on the current neighborhood, and reports whether the goal is reached.
func (w *write) sendCopies(ctx context.Context) bool {
	for w.updateStage(); w.planCopies(fartherNodes{}).CopyCount > 0; w.updateStage() {
		if !w.canSendCopies() {
			return false
		}
		plan := w.chooseTargets(ctx)
		receiptGoal := len(w.receipts) + plan.CopyCount
		w.storeOnTargets(ctx, plan, receiptGoal)
		if len(w.receipts) < receiptGoal {
			return false
		}
	}
	return true
}

// updateStage keeps a repair's less urgent copies out of the space that is reserved for the more urgent ones.
func (w *write) updateStage() {
	w.stage = placement.Stage{ReplicaCount: w.job.Goal.Count}
	if w.job.IsRepair {
		w.stage = placement.GetNextStage(w.countHolders(), w.job.Goal.Count)
	}
	if w.job.IsUnsaved || w.job.YieldsReserve && w.stage.Priority != wire.PriorityUrgent {
		w.stage.Priority = wire.PriorityOptional
	}
}

func (w *write) getStageGoal() placement.Goal {
	goal := w.job.Goal
	goal.Count = w.stage.ReplicaCount
	if !w.job.IsRepair {
		goal.Demand = placement.HighDemand
	}
	// A second disk of one host is better than a missing replica of a saved chunk, and is no reason to call a chunk saved.
	if restoresSavedChunk := w.stage.Priority > wire.PriorityOptional; !restoresSavedChunk && !placement.HasFewHosts(w.neighborhood.Closest) {
		goal.RequiresNewHost = true
	}
	return goal
}

// countHolders returns the number of replicas that count toward the goal.
func (w *write) countHolders() (count int) {
	for _, holder := range w.listHolders() {
		if holder.State != placement.Absent {
			count++
		}
	}
	return count
}

func (w *write) canSendCopies() bool { return len(w.job.Data) == w.job.Size && !w.isUnauthorized() }

// listHolders returns the nodes that count toward the goal, or are not to be asked in this attempt.
func (w *write) listHolders() []placement.Holder {
	holders := slices.DeleteFunc(slices.Clone(w.job.Holders), func(holder placement.Holder) bool {
		return holder.State == placement.Unknown && !w.job.Goal.CountsUnknown
	})
	for _, signer := range w.signers {
		holders = append(holders, placement.Holder{Contact: signer, State: placement.Verified})
	}
	for id := range w.failures {
		holders = append(holders, placement.Holder{Contact: wire.Contact{ID: id}, State: placement.Absent})
	}
	return holders
}

func (w *write) countVerified() int {
	count := len(w.receipts)
	for _, holder := range w.job.Holders {
		if holder.State == placement.Verified {
			count++
		}
	}
	return count
}

// isUnauthorized reports whether so many nodes deny the authorization that asking more is useless.
// A repair goes on, because only some nodes accept the chunks of a revoked publisher.
func (w *write) isUnauthorized() bool {
	return w.unauthorizedCount >= placement.ReplicaCount && len(w.receipts) == 0 && !w.job.IsRepair
}

func (w *write) countNodes() int { return len(w.neighborhood.Closest) + len(w.neighborhood.Attached) }

func (w *write) isDefinitelyRefused() bool {
	return !w.canSendCopies() || !w.hasTransientFailure && w.countNodes() >= w.job.Goal.Count
}

func (w *write) buildRefusal(lookupErr error) *RefusedError {
	refusal := &RefusedError{
		Key: w.job.Key, ReceiptCount: len(w.receipts), hasDenylistRejection: w.hasDenylistRejection,
		Reason: fmt.Sprintf("%d of %d receipts, %d storage nodes found%s", w.countVerified(), w.job.Goal.Count, w.countNodes(), w.failures),
	}
	switch {
	case lookupErr != nil:
		refusal.Reason += "; " + lookupErr.Error()
	case w.hasDenylistRejection:
		// Another Cause would delay the repairs without Job.Serving, which those nodes accept.
		refusal.Reason += "; the denylists of the blocked nodes withhold blocks of this chunk"
	case w.unauthorizedCount > w.fullCount:
		refusal.Cause = CauseUnauthorized
	case w.fullCount > 0:
		refusal.Cause = CauseFull
	}
	return refusal
}

func (w *write) getStoreRequest() *wire.Store {
	return &wire.Store{
		Key: w.job.Key, Nonce: w.nonce, Authorization: w.job.Authorization, Serving: w.job.Serving,
		IsRepair: w.job.IsRepair, Priority: w.stage.Priority, ReplicaCount: uint8(w.job.ReplicaCount),
	}
}

func (w *write) addReceipt(signer wire.Contact, receipt identity.Receipt) {
	w.signers = append(w.signers, signer)
	w.receipts = append(w.receipts, receipt)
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
	switch {
	case rpc.IsRejected(err, wire.ReasonUnauthorized):
		w.unauthorizedCount++
	case rpc.IsRejected(err, wire.ReasonFull):
		w.fullCount++
	case w.isDenylistRejection(err):
		w.hasDenylistRejection = true
	default:
		w.hasTransientFailure = true
	}
	w.failures.record(target.ID, err)
}

func (w *write) isDenylistRejection(err error) bool {
	return w.job.Serving != nil && rpc.IsRejected(err, wire.ReasonBlocked)
}

// verifyReceipt accepts only the receipt that was asked for: this chunk, this write, this signer.
func (w *write) verifyReceipt(receipt identity.Receipt, target wire.Contact) error {
	if receipt.Key != w.job.Key || int(receipt.Size) != w.job.Size || receipt.Nonce != w.nonce || receipt.Signer != target.Key {
		return fmt.Errorf("%w: it does not match the request", identity.ErrInvalidReceipt)
	}
	return receipt.Verify(w.uploader.endpoint.Self.Network)
}
