package upload

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

// directTargetCount leaves room for 2 tables that are full or slow.
const directTargetCount = placement.ReplicaCount + 2

// delegateRound spares a writer whose lookup has asked only a few of the closest nodes, because each new
// destination takes an entry in its NAT. It reports whether 5 tables have accepted the records from the
// writer itself, so that no promise rests on the one that passes them on to the rest.
func (a *announcement) delegateRound(ctx context.Context, neighborhood lookup.Neighborhood) bool {
	var contacted, others []wire.Contact
	for _, contact := range neighborhood.Closest[:min(len(neighborhood.Closest), routing.NeighborhoodSize)] {
		if _, hasAnswered := neighborhood.SpareRates[contact.ID]; hasAnswered {
			contacted = append(contacted, contact)
		} else {
			others = append(others, contact)
		}
	}
	if len(others) < routing.NeighborhoodSize/2 {
		return false
	}
	a.requiredCount = placement.ReplicaCount
	targets := slices.Concat(contacted, others)[:max(len(contacted), directTargetCount)]
	a.collectAnswers(ctx, a.sendRequests(targets), a.getAnswerTimeout(targets[0]), a.isFindable)
	if !a.isFindable() {
		return false
	}
	acceptors := slices.DeleteFunc(targets, func(contact wire.Contact) bool { return !a.recorded[contact.ID] })
	slices.SortStableFunc(acceptors, func(x, y wire.Contact) int {
		return cmp.Compare(neighborhood.SpareRates[y.ID], neighborhood.SpareRates[x.ID])
	})
	return slices.ContainsFunc(acceptors, func(contact wire.Contact) bool { return a.requestSpread(ctx, contact) })
}

// getAnswerTimeout covers a dial, one loss and a sync.
func (a *announcement) getAnswerTimeout(target wire.Contact) time.Duration {
	endpoint := a.uploader.endpoint
	return stragglerTimeout + 3*endpoint.Table.EstimateRoundTrip(target.ID) + endpoint.Transport.GetLoad().DialDelay
}

// requestSpread reports whether target agrees to pass the records on. A busy node does not.
func (a *announcement) requestSpread(ctx context.Context, target wire.Contact) bool {
	ctx, cancel := context.WithTimeout(ctx, a.getAnswerTimeout(target))
	defer cancel()
	request := a.request
	request.Spread = true
	var reply wire.Accept
	return a.uploader.endpoint.Call(ctx, target, &request, &reply) == nil && reply.Spread
}

// SpreadReceipts offers a writer's receipts once to the nodes closest to their key, of which this node is
// one. Tables and holders make up for a failure within minutes.
func (u *Uploader) SpreadReceipts(ctx context.Context, authorization identity.Authorization, receipts []identity.Receipt) {
	closest := u.endpoint.Table.FindClosest(routing.Query{Target: identity.NodeID(receipts[0].Key), Count: routing.NeighborhoodSize})
	a := u.newAnnouncement(authorization, receipts)
	a.runRound(ctx, lookup.Neighborhood{Closest: closest[:min(len(closest), routing.NeighborhoodSize-1)]})
}
