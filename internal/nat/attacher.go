package nat

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// RelayCount relays leave one after any 4 failures.
	RelayCount = 5
	// keepaliveInterval is below the shortest NAT timeouts reported, and is how soon a lost relay
	// is noticed.
	keepaliveInterval = 5 * time.Second
	// minAttachHedgeDelay allows for a lost packet before a farther node is asked too.
	minAttachHedgeDelay = 700 * time.Millisecond
	// relayLookupInterval is how often the relays are compared with the closest nodes.
	relayLookupInterval = 2 * time.Minute
)

// Attacher keeps a NAT node attached to the reachable nodes closest to its ID, which is where
// writers and readers look for it.
type Attacher struct {
	Endpoint *rpc.Endpoint
	Finder   *lookup.Finder

	relayCount atomic.Int32
	calls      sync.WaitGroup
}

// CountRelays returns the number of relays that accepted the last keepalive.
func (a *Attacher) CountRelays() int { return int(a.relayCount.Load()) }

// Run maintains the relays until ctx ends.
func (a *Attacher) Run(ctx context.Context) {
	defer a.calls.Wait()
	defer a.relayCount.Store(0)
	a.findNeighbors(ctx)
	a.calls.Go(func() {
		for lookupAt := time.Now().Add(relayLookupInterval); rpc.Sleep(ctx, keepaliveInterval); {
			isDue := time.Now().After(lookupAt) || a.CountRelays() < RelayCount
			if isDue && a.Endpoint.Throttle.Wait(ctx, 0) {
				lookupAt = time.Now().Add(relayLookupInterval)
				a.findNeighbors(ctx)
			}
		}
	})
	for ctx.Err() == nil {
		startTime := time.Now()
		candidates := a.Endpoint.Table.FindClosest(routing.Query{Target: a.Endpoint.Self.ID, Count: routing.NeighborhoodSize})
		a.relayCount.Store(int32(len(a.attach(ctx, candidates))))
		rpc.Sleep(ctx, keepaliveInterval-time.Since(startTime))
	}
}

// findNeighbors has no result, since the nodes that answer a lookup enter the table.
func (a *Attacher) findNeighbors(ctx context.Context) {
	_, _ = a.Finder.FindClosest(ctx, a.Endpoint.Self.ID, routing.NeighborhoodSize)
}

// attach returns the first RelayCount candidates that accept this node. It takes at most
// keepaliveInterval, so that the first relays do not expire while others are tried.
func (a *Attacher) attach(ctx context.Context, candidates []wire.Contact) []wire.Contact {
	roundCtx, cancel := context.WithTimeout(ctx, keepaliveInterval)
	defer cancel()
	options := rpc.HedgeOptions{Count: RelayCount, Delay: a.Endpoint.GetHedgeDelay(candidates, minAttachHedgeDelay), Workers: &a.calls}
	return rpc.Hedge(roundCtx, candidates, options, func(candidate wire.Contact) (wire.Contact, error) {
		return candidate, a.Endpoint.Call(ctx, candidate, &wire.Attach{}, &wire.Accept{})
	})
}
