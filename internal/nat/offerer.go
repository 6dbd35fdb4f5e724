package nat

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// Offers are renewed every offerInterval. A change of the relay or of the space renews them after minOfferInterval.
	offerInterval, minOfferInterval = 5 * time.Minute, 30 * time.Second
	maxConcurrentOffers             = 4
)

// offerer announces the derived positions of a node behind NAT that is larger than the mean. Each goes to a few
// reachable nodes near it, which a writer's lookup asks. One goroutine owns it.
type offerer struct {
	*Attacher
	// keepers[i] have last accepted position i.
	keepers [][]wire.Contact
	// The rest describes the last round.
	relay     wire.Contact
	space     identity.Space
	offeredAt time.Time
}

func (o *offerer) run(ctx context.Context) {
	for delay := time.Second; rpc.Sleep(ctx, delay); delay = min(2*delay, keepaliveInterval) {
		record, _ := o.Endpoint.Self.GetRecord()
		relays, positionCount := o.listRelays(), o.Finder.Map.GetScale().CountPositions(record.Space)
		hasRelay := slices.ContainsFunc(relays, func(relay wire.Contact) bool { return relay.ID == o.relay.ID })
		hasChanged, age := !hasRelay || record.Space != o.space || positionCount > len(o.keepers), time.Since(o.offeredAt)
		isDue := hasChanged && age > minOfferInterval || age > offerInterval && !record.Space.IsFull()
		if positionCount == 1 || len(relays) == 0 || !isDue {
			continue
		}
		if !hasRelay {
			o.relay = slices.MaxFunc(relays, func(a, b wire.Contact) int { return cmp.Compare(a.UplinkRate, b.UplinkRate) })
		}
		o.space = record.Space
		o.offeredAt = time.Now()
		o.keepers = append(o.keepers, make([][]wire.Contact, max(positionCount-len(o.keepers), 0))...)
		var group errgroup.Group
		group.SetLimit(maxConcurrentOffers)
		for index := 1; index < positionCount && o.Endpoint.Throttle.Wait(ctx, 0); index++ {
			group.Go(func() error {
				o.keepers[index] = o.offerPosition(ctx, index)
				return nil
			})
		}
		_ = group.Wait() // No call returns an error.
	}
}

// offerPosition returns the nodes that keep the offer now. A narrow table needs a lookup only if one of the previous ones fails.
func (o *offerer) offerPosition(ctx context.Context, index int) (keepers []wire.Contact) {
	request := &wire.Attach{Space: o.space, PositionIndex: uint16(index), Relay: wire.Contacts{o.relay}}
	offerTo := func(candidates []wire.Contact) {
		options := rpc.HedgeOptions{Count: placement.OfferKeeperCount - len(keepers), Delay: o.Endpoint.GetHedgeDelay(candidates, minAttachHedgeDelay), Workers: &o.calls}
		keepers = append(keepers, rpc.Hedge(ctx, candidates, options, func(keeper wire.Contact) (wire.Contact, error) {
			return keeper, o.Endpoint.Call(ctx, keeper, request, &wire.Accept{})
		})...)
	}
	offerTo(o.keepers[index])
	if len(keepers) == placement.OfferKeeperCount {
		return keepers
	}
	target := keyspace.Range{First: placement.GetPosition(o.Endpoint.Self.ID, index)}.GetFirstKey()
	closest, _ := o.Finder.EstimateClosest(ctx, identity.NodeID(target)) // The next round tries again.
	offerTo(slices.DeleteFunc(closest[:min(len(closest), maxRelayRank)], func(contact wire.Contact) bool {
		// A node of an earlier release would take the offer for an attachment.
		return !contact.Space.IsKnown() || slices.ContainsFunc(keepers, func(keeper wire.Contact) bool { return keeper.ID == contact.ID })
	}))
	return keepers
}
