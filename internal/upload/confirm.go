package upload

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// confirmTimeout covers a search for the holder's relay, and a disk that stalls for a few seconds.
	confirmTimeout = 15 * time.Second
	// maxConfirmations bounds the requests that a false list of holders can cause.
	maxConfirmations = 32
)

type confirmation struct {
	holder wire.Contact
	storeResult
}

// confirmHolders asks the nodes that are said to have the chunk for fresh receipts, and sends no
// bytes. It returns once the goal is reached, or each has answered or timed out.
func (w *write) confirmHolders(ctx context.Context) {
	holders := w.listUnconfirmed()
	if len(holders) == 0 {
		return
	}
	w.releaseAdmission()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	confirmations := make(chan confirmation)
	for _, holder := range holders {
		go func() { confirmations <- w.confirmHolder(ctx, holder) }()
	}
	for range holders {
		switch result := <-confirmations; {
		case ctx.Err() != nil:
		case result.err == nil:
			w.addReceipt(result.holder, result.receipt)
			if w.countVerified() >= w.job.Goal.Count {
				cancel()
			}
		case isDenial(result.err):
			w.denials[result.holder.ID] = true
		case errors.Is(result.err, lookup.ErrUnresolved):
			// Retries would not bring a departed holder back, so it is no transient failure.
			w.failures.record(result.holder.ID, result.err)
		default:
			w.recordFailure(result.holder, result.err)
		}
	}
}

func (w *write) listUnconfirmed() (unconfirmed []wire.Contact) {
	var listed []wire.Contact
	for _, holder := range w.job.Holders {
		if holder.State == placement.Unknown && !w.job.Goal.CountsUnknown {
			listed = append(listed, holder.Contact)
		}
	}
	isSettled := map[identity.NodeID]bool{w.uploader.endpoint.Self.ID: true}
	for _, holder := range w.listHolders() {
		isSettled[holder.Contact.ID] = true
	}
	for _, contact := range slices.Concat(listed, w.neighborhood.Replicas) {
		if !isSettled[contact.ID] && !w.denials[contact.ID] && len(unconfirmed) < maxConfirmations {
			isSettled[contact.ID] = true
			unconfirmed = append(unconfirmed, contact)
		}
	}
	return unconfirmed
}

// confirmHolder sends a STORE with no body, which only a node that has the chunk signs for. It may
// run concurrently with the owner of w.
func (w *write) confirmHolder(ctx context.Context, holder wire.Contact) confirmation {
	router := w.uploader.router
	result := confirmation{holder: holder, storeResult: storeResult{err: lookup.ErrUnresolved}}
	if holder.Via == nil && router.IsRecentlyUnreachable(holder.ID) {
		return result
	}
	attemptCtx, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	route, hasAnswered := router.TryRoutes(attemptCtx, holder, true, func(route wire.Contact) bool {
		answer := w.requestConfirmation(attemptCtx, route)
		_, isBusy := rpc.GetRetryAfter(answer.err)
		if answer.err != nil && !isDenial(answer.err) && !w.isDenylistRejection(answer.err) && !isBusy {
			return false
		}
		result.storeResult = answer
		return true
	})
	if hasAnswered {
		result.holder = route
	} else if ctx.Err() == nil {
		router.ReportUnreachable(holder.ID)
	}
	return result
}

// requestConfirmation repeats the request while the holder is busy, because giving up costs a
// permanent surplus replica.
func (w *write) requestConfirmation(ctx context.Context, route wire.Contact) storeResult {
	for {
		var reply wire.Receipt
		err := w.uploader.endpoint.Call(ctx, route, w.getStoreRequest(), &reply)
		if err == nil {
			return storeResult{reply.Receipt, w.verifyReceipt(reply.Receipt, route)}
		}
		if retryAfter, isBusy := rpc.GetRetryAfter(err); !isBusy || !rpc.Sleep(ctx, retryAfter) {
			return storeResult{err: err}
		}
	}
}

// isDenial reports whether err is how a node without the chunk answers a STORE that has no body.
func isDenial(err error) bool {
	return rpc.IsRejected(err, wire.ReasonInvalid) || rpc.IsRejected(err, wire.ReasonFull) || rpc.IsRejected(err, wire.ReasonUnauthorized)
}
