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
	self := a.Endpoint.Self.ID
	// The nodes that answer a lookup enter the table.
	findNeighbors := func() { _, _ = a.Finder.FindClosest(ctx, self, routing.NeighborhoodSize) }
	findNeighbors()
	for lookupAt := time.Now().Add(relayLookupInterval); ctx.Err() == nil; {
		startTime := time.Now()
		candidates := a.Endpoint.Table.FindClosest(routing.Query{Target: self, Count: routing.NeighborhoodSize})
		a.relayCount.Store(int32(len(a.attach(ctx, candidates))))
		if startTime.After(lookupAt) || a.CountRelays() < RelayCount {
			lookupAt = startTime.Add(relayLookupInterval)
			a.calls.Go(findNeighbors)
		}
		rpc.Sleep(ctx, keepaliveInterval-time.Since(startTime))
	}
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
