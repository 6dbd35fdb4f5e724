package nat

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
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
	// maxRelayRank keeps the relays well within the neighborhood that a reader's search asks.
	maxRelayRank = routing.NeighborhoodSize / 2
)

// Attacher keeps a NAT node attached to the reachable nodes closest to its ID, which is where
// writers and readers look for it.
type Attacher struct {
	Endpoint *rpc.Endpoint
	Finder   *lookup.Finder

	// relays accepted the last keepalive.
	relays atomic.Pointer[[]wire.Contact]
	calls  sync.WaitGroup
}

// CountRelays returns the number of relays that accepted the last keepalive.
func (a *Attacher) CountRelays() int { return len(a.listRelays()) }

func (a *Attacher) listRelays() []wire.Contact {
	if relays := a.relays.Load(); relays != nil {
		return *relays
	}
	return nil
}

// Run maintains the relays until ctx ends.
func (a *Attacher) Run(ctx context.Context) {
	defer a.calls.Wait()
	defer a.relays.Store(nil)
	neighbors, _ := a.Finder.FindOwnNeighbors(ctx) // After an error, hasDistantRelay causes another lookup.
	roundEnded, lookupEnded := make(chan struct{}, 1), make(chan struct{}, 1)
	a.calls.Go(func() { a.refreshNeighbors(ctx, neighbors, roundEnded, lookupEnded) })
	a.calls.Go(func() { (&offerer{Attacher: a}).run(ctx) })
	ticker := time.NewTicker(keepaliveInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		candidates := a.Endpoint.Table.FindClosest(routing.Query{Target: a.Endpoint.Self.ID, Count: routing.NeighborhoodSize})
		a.relays.Store(new(a.attach(ctx, candidates)))
		rpc.Signal(roundEnded)
		select {
		case <-ctx.Done():
		case <-ticker.C:
		case <-lookupEnded:
		}
	}
}

// refreshNeighbors repeats the lookup that enters the closest nodes into the table. It does not wait for
// the throttle while readers may not find the relays.
func (a *Attacher) refreshNeighbors(ctx context.Context, neighbors []identity.NodeID, roundEnded <-chan struct{}, lookupEnded chan<- struct{}) {
	admitted := make(chan struct{}, 1)
	a.calls.Go(func() {
		for lookupAt := time.Now().Add(relayLookupInterval); rpc.Sleep(ctx, keepaliveInterval); {
			isDue := time.Now().After(lookupAt) || a.CountRelays() < RelayCount
			if isDue && a.Endpoint.Throttle.Wait(ctx, 0) {
				lookupAt = time.Now().Add(relayLookupInterval)
				rpc.Signal(admitted)
			}
		}
	})
	for {
		select {
		case <-ctx.Done():
			return
		case <-admitted:
		case <-roundEnded:
			if !a.hasDistantRelay(neighbors) {
				continue
			}
		}
		startTime := time.Now()
		if found, err := a.Finder.FindOwnNeighbors(ctx); err == nil {
			neighbors = found
			rpc.Signal(lookupEnded)
		}
		rpc.Sleep(ctx, keepaliveInterval-time.Since(startTime))
	}
}

// hasDistantRelay reports whether a relay ranks beyond maxRelayRank among neighbors, which are closest first.
func (a *Attacher) hasDistantRelay(neighbors []identity.NodeID) bool {
	neighbors = neighbors[:min(len(neighbors), maxRelayRank)]
	return slices.ContainsFunc(a.listRelays(), func(relay wire.Contact) bool {
		return len(neighbors) == 0 || routing.CompareDistance(a.Endpoint.Self.ID, relay.ID, neighbors[len(neighbors)-1]) > 0
	})
}

// attach returns the first RelayCount candidates that accept this node. It takes at most
// keepaliveInterval, so that the first relays do not expire while others are tried.
func (a *Attacher) attach(ctx context.Context, candidates []wire.Contact) []wire.Contact {
	roundCtx, cancel := context.WithTimeout(ctx, keepaliveInterval)
	defer cancel()
	record, _ := a.Endpoint.Self.GetRecord()
	attachToFirst := func(count int, candidates []wire.Contact) []wire.Contact {
		options := rpc.HedgeOptions{Count: count, Delay: a.Endpoint.GetHedgeDelay(candidates, minAttachHedgeDelay), Workers: &a.calls}
		return rpc.Hedge(roundCtx, candidates, options, func(candidate wire.Contact) (wire.Contact, error) {
			return candidate, a.Endpoint.Call(ctx, candidate, &wire.Attach{Space: record.Space}, &wire.Accept{})
		})
	}
	relays := attachToFirst(RelayCount, candidates)
	if len(relays) < RelayCount {
		return relays
	}
	// A single-stack caller needs a relay in its own family. That one is not returned, because it may be distant.
	for _, family := range []identity.Families{identity.FamilyIPv4, identity.FamilyIPv6} {
		if len(a.selectByFamily(relays, family)) == 0 {
			attachToFirst(1, a.selectByFamily(candidates, family))
		}
	}
	return relays
}

// selectByFamily returns the contacts that have an address in family.
func (a *Attacher) selectByFamily(contacts []wire.Contact, family identity.Families) []wire.Contact {
	return slices.DeleteFunc(slices.Clone(contacts), func(contact wire.Contact) bool {
		address, _ := a.Endpoint.Table.FindAddress(contact.ID, family)
		return !address.IsValid()
	})
}
