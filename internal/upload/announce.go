package upload

import (
	"context"
	"fmt"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// announceRoundTimeout bounds the wait for one round of ADD_PROVIDER requests.
	announceRoundTimeout = 6 * time.Second
	// stragglerTimeout is how long a round waits for the rest once enough nodes have accepted. Their
	// rejections decide how far to spill.
	stragglerTimeout = time.Second
)

// announcement is the state of announcing one chunk's receipts. One goroutine owns it.
type announcement struct {
	uploader *Uploader
	request  wire.AddProvider
	// requiredCount tables must have the records, so that one remains when 4 signers fail. It is below 5
	// only if no lookup has found that many nodes, unresponsive ones included.
	requiredCount int
	// recorded has the nodes that have synced the records, and full those that had no room.
	recorded, full map[identity.NodeID]bool
	failures       failureCauses
}

func (u *Uploader) newAnnouncement(authorization identity.Authorization, receipts []identity.Receipt) *announcement {
	return &announcement{
		uploader: u, request: wire.AddProvider{Key: receipts[0].Key, Receipts: receipts, Authorization: authorization}, requiredCount: 1,
		recorded: make(map[identity.NodeID]bool), full: make(map[identity.NodeID]bool), failures: make(failureCauses),
	}
}

// announceReceipts repeats rounds until readers can find each signer without the others. neighborhood
// may be empty.
func (u *Uploader) announceReceipts(ctx context.Context, authorization identity.Authorization, receipts []identity.Receipt, neighborhood lookup.Neighborhood) error {
	return u.runAnnouncement(ctx, u.newAnnouncement(authorization, receipts), neighborhood)
}

func (u *Uploader) runAnnouncement(ctx context.Context, a *announcement, neighborhood lookup.Neighborhood) error {
	key := a.request.Key
	if a.delegateRound(ctx, neighborhood) {
		return nil
	}
	for startTime, roundCount := time.Now(), 1; ; roundCount++ {
		isRetry := roundCount > 1
		// A failed lookup leaves the neighborhood empty, and is retried.
		if len(neighborhood.Closest) == 0 && !isRetry {
			neighborhood, _ = u.findClosest(ctx, key, routing.NeighborhoodSize, false)
		}
		if len(neighborhood.Closest) < placement.ReplicaCount || isRetry {
			neighborhood, _ = u.findClosest(ctx, key, routing.NeighborhoodSize, true)
		}
		a.requiredCount = min(max(len(neighborhood.Closest), a.requiredCount), placement.ReplicaCount)
		if len(neighborhood.Closest) > 0 && a.runRound(ctx, neighborhood) {
			return nil
		}
		if ctx.Err() == nil && time.Since(startTime) > retryTimeout && roundCount >= minFailedAttempts {
			return &RefusedError{Key: key, ReceiptCount: len(a.request.Receipts), Reason: fmt.Sprintf(
				"provider records accepted by %d of the %d nodes required%s", len(a.recorded), a.requiredCount, a.failures)}
		}
		if !rpc.Sleep(ctx, getRetryDelay(time.Since(startTime))) {
			return context.Cause(ctx)
		}
	}
}

// recordInOwnTable includes the writer's table, which no lookup returns, if fewer than 5 others exist.
// A full or hung table does not fail the upload.
func (a *announcement) recordInOwnTable(ctx context.Context) {
	if a.uploader.AddOwnRecords == nil || a.requiredCount >= placement.ReplicaCount {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, announceRoundTimeout)
	go func() {
		defer cancel()
		a.uploader.AddOwnRecords(a.request.Authorization, a.request.Receipts)
	}()
	<-ctx.Done()
}

func (a *announcement) isFindable() bool { return len(a.recorded) >= a.requiredCount }

// runRound offers the records to the 20 closest nodes, and reports whether readers can find them.
func (a *announcement) runRound(ctx context.Context, neighborhood lookup.Neighborhood) bool {
	closest := neighborhood.Closest[:min(len(neighborhood.Closest), routing.NeighborhoodSize)]
	hasMajority := func() bool { return a.isFindable() && 2*len(a.recorded) > len(closest) }
	answers := a.sendRequests(closest)
	a.collectAnswers(ctx, answers, announceRoundTimeout, a.isFindable)
	a.collectAnswers(ctx, answers, stragglerTimeout, hasMajority)
	if !hasMajority() {
		a.spillRecords(ctx, neighborhood)
		return a.isFindable()
	}
	// Spilling for the full nodes among the rest only adds redundancy.
	go func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), retryTimeout)
		defer cancel()
		a.collectAnswers(ctx, answers, stragglerTimeout, func() bool { return false })
		a.spillRecords(ctx, neighborhood)
	}()
	return true
}

type acceptResult struct {
	target identity.NodeID
	err    error
}

// pendingAnswers are the open requests of one call of sendRequests.
type pendingAnswers struct {
	results chan acceptResult
	count   int
}

// sendRequests leaves out the targets that have the records.
func (a *announcement) sendRequests(targets []wire.Contact) *pendingAnswers {
	answers := &pendingAnswers{results: make(chan acceptResult, len(targets))}
	for _, target := range targets {
		if a.recorded[target.ID] {
			continue
		}
		answers.count++
		a.failures[target.ID] = "no answer"
		a.uploader.endpoint.StartCall(target, &a.request, func(response transport.Response, err error) {
			answers.results <- acceptResult{target: target.ID, err: rpc.Decode(response, err, &wire.Accept{})}
		})
	}
	return answers
}

// collectAnswers records answers until isEnough is true or timeout has passed. The open requests run on
// until their own timeout.
func (a *announcement) collectAnswers(ctx context.Context, answers *pendingAnswers, timeout time.Duration, isEnough func() bool) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for ; answers.count > 0 && !isEnough(); answers.count-- {
		select {
		case result := <-answers.results:
			a.recordResult(result)
		case <-ctx.Done():
			return
		}
	}
}

func (a *announcement) recordResult(result acceptResult) {
	id := result.target
	if result.err != nil {
		a.failures.record(id, result.err)
		if rpc.IsRejected(result.err, wire.ReasonFull) {
			a.full[id] = true
		}
		return
	}
	a.recorded[id] = true
	delete(a.full, id)
	delete(a.failures, id)
}
