package upload

import (
	"context"
	"fmt"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// announceRoundTimeout bounds the wait for one round of ADD_PROVIDER requests.
	announceRoundTimeout = 6 * time.Second
	// stragglerTimeout is how long a round waits for the rest once it has a quorum. Their
	// rejections decide how far to spill.
	stragglerTimeout = time.Second
	// acceptanceLifetime is less than the time in which a silent owner is replaced.
	acceptanceLifetime = 10 * time.Second
)

// announcement is the state of announcing one chunk's receipts. One goroutine owns it.
type announcement struct {
	uploader *Uploader
	request  wire.AddProvider

	memberCount  int
	countedSince time.Time
	// recorded has the nodes that persisted the records, full those that had no room, and owners
	// the owners that persisted the records or a spill flag.
	recorded, full, owners map[identity.NodeID]bool
	failures               failureCauses
}

// announceReceipts repeats rounds until a write quorum of owners has the records, or a flag that
// leads to them. neighborhood may be empty.
func (u *Uploader) announceReceipts(ctx context.Context, authorization identity.Authorization, receipts []identity.Receipt, neighborhood lookup.Neighborhood) error {
	key := receipts[0].Key
	a := &announcement{
		uploader: u, request: wire.AddProvider{Key: key, Receipts: receipts, Authorization: authorization},
		recorded: make(map[identity.NodeID]bool), full: make(map[identity.NodeID]bool),
		owners: make(map[identity.NodeID]bool), failures: make(failureCauses),
	}
	for startTime, width := time.Now(), routing.NeighborhoodSize; ; {
		if len(neighborhood.Closest) == 0 {
			// A failed lookup leaves the neighborhood empty, and is retried.
			neighborhood, _ = u.findClosest(ctx, key, width, width == lookup.OwnerWidth)
		}
		if len(neighborhood.Closest) > 0 && a.runRound(ctx, neighborhood, width) {
			return nil
		}
		if ctx.Err() == nil && time.Since(startTime) > retryTimeout {
			return &RefusedError{Key: key, ReceiptCount: len(receipts), Reason: fmt.Sprintf(
				"provider records accepted by %d of the %d nodes required%s", len(a.owners), a.getQuorum(), a.failures)}
		}
		if !rpc.Sleep(ctx, getRetryDelay(time.Since(startTime))) {
			return context.Cause(ctx)
		}
		neighborhood, width = lookup.Neighborhood{}, lookup.OwnerWidth
	}
}

func (a *announcement) getQuorum() int { return routing.GetWriteQuorum(a.memberCount) }

func (a *announcement) hasQuorum() bool { return len(a.owners) >= a.getQuorum() }

// runRound offers the records to the width closest nodes, and reports whether the chunk is saved.
func (a *announcement) runRound(ctx context.Context, neighborhood lookup.Neighborhood, width int) bool {
	// Acceptances from before a change of membership must not add up with those from after it.
	if neighborhood.MemberCount < a.memberCount || time.Since(a.countedSince) > acceptanceLifetime {
		clear(a.owners)
		a.countedSince = time.Now()
	}
	a.memberCount = neighborhood.MemberCount
	var targets []wire.Contact
	for _, contact := range neighborhood.Closest[:min(len(neighborhood.Closest), width)] {
		if !a.owners[contact.ID] {
			targets = append(targets, contact)
		}
	}
	answers := a.sendRequests(targets, a.request)
	a.collectAnswers(ctx, answers, announceRoundTimeout, a.hasQuorum)
	if !a.hasQuorum() {
		a.spillRecords(ctx, neighborhood, targets)
		return a.hasQuorum()
	}
	// The chunk is saved. Spilling for the full nodes among the rest only adds redundancy.
	go func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), retryTimeout)
		defer cancel()
		a.collectAnswers(ctx, answers, stragglerTimeout, func() bool { return false })
		a.spillRecords(ctx, neighborhood, targets)
	}()
	return true
}

type acceptResult struct {
	target wire.Contact
	reply  wire.Accept
	err    error
}

// pendingAnswers are the open requests of one call of sendRequests.
type pendingAnswers struct {
	results chan acceptResult
	count   int
	isFlag  bool
}

func (a *announcement) sendRequests(targets []wire.Contact, request wire.AddProvider) *pendingAnswers {
	answers := &pendingAnswers{results: make(chan acceptResult, len(targets)), count: len(targets), isFlag: request.SpillBits != nil}
	message := wire.Encode(&request)
	for _, target := range targets {
		a.failures[target.ID] = "no answer"
		a.uploader.endpoint.Start(target, transport.Call{Message: message, OnDone: func(response transport.Response, err error) {
			result := acceptResult{target: target}
			result.err = rpc.Decode(response, err, &result.reply)
			answers.results <- result
		}})
	}
	return answers
}

// collectAnswers records answers until isEnough is true or timeout has passed. The open requests still
// complete.
func (a *announcement) collectAnswers(ctx context.Context, answers *pendingAnswers, timeout time.Duration, isEnough func() bool) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for ; answers.count > 0 && !isEnough(); answers.count-- {
		select {
		case result := <-answers.results:
			a.recordResult(result, answers.isFlag)
		case <-ctx.Done():
			return
		}
	}
}

func (a *announcement) recordResult(result acceptResult, isFlag bool) {
	id := result.target.ID
	if result.err != nil {
		a.failures.record(id, result.err)
		if rpc.IsRejected(result.err, wire.ReasonFull) {
			a.full[id] = true
		}
		return
	}
	if !isFlag {
		a.recorded[id] = true
		delete(a.full, id)
	}
	a.failures[id] = "not caught up, or not among the closest"
	if result.reply.Owner {
		a.owners[id] = true
		a.memberCount = max(a.memberCount, int(result.reply.MemberCount))
		delete(a.failures, id)
	}
}
