package nat

import (
	"context"
	"slices"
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
	attachTimeout     = 2500 * time.Millisecond
	// relayLookupInterval is how often the relays are compared with the closest nodes.
	relayLookupInterval = 2 * time.Minute
)

// Attacher keeps a NAT node attached to the reachable nodes closest to its ID, which is where
// writers and readers look for it.
type Attacher struct {
	Endpoint *rpc.Endpoint
	Finder   *lookup.Finder

	relayCount atomic.Int32
}

// CountRelays returns the number of relays that accepted the last keepalive.
func (a *Attacher) CountRelays() int { return int(a.relayCount.Load()) }

// Run maintains the relays until ctx ends.
func (a *Attacher) Run(ctx context.Context) {
	defer a.relayCount.Store(0)
	self := a.Endpoint.Self.ID
	var relays []wire.Contact
	for lookupAt := time.Now(); ; {
		startTime := time.Now()
		candidates := a.Endpoint.Table.FindClosest(routing.Query{Target: self, Count: routing.NeighborhoodSize})
		if startTime.After(lookupAt) || len(relays) < RelayCount && len(candidates) < routing.NeighborhoodSize {
			if neighborhood, err := a.Finder.FindClosest(ctx, self, routing.NeighborhoodSize); err == nil {
				candidates, lookupAt = neighborhood.Closest, startTime.Add(relayLookupInterval)
			}
		}
		relays = nil
		for len(relays) < RelayCount && len(candidates) > 0 && ctx.Err() == nil {
			count := min(RelayCount-len(relays), len(candidates))
			relays, candidates = append(relays, a.attach(ctx, candidates[:count])...), candidates[count:]
			// The first relays must not expire while replacements for the others are tried.
			if time.Since(startTime) > keepaliveInterval {
				break
			}
		}
		if a.relayCount.Store(int32(len(relays))); len(relays) < RelayCount && len(candidates) > 0 {
			lookupAt = startTime
		}
		if !rpc.Sleep(ctx, keepaliveInterval-time.Since(startTime)) || ctx.Err() != nil {
			return
		}
	}
}

// attach returns the candidates that accept this node.
func (a *Attacher) attach(ctx context.Context, candidates []wire.Contact) []wire.Contact {
	callCtx, cancel := context.WithTimeout(ctx, attachTimeout)
	defer cancel()
	accepted := make([]wire.Contact, len(candidates))
	var calls sync.WaitGroup
	for index, candidate := range candidates {
		calls.Go(func() {
			if a.Endpoint.Call(callCtx, candidate, &wire.Attach{}, &wire.Accept{}) == nil {
				accepted[index] = candidate
			} else if callCtx.Err() != nil && ctx.Err() == nil {
				a.Endpoint.Table.ReportSilent(candidate.ID)
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(accepted, func(contact wire.Contact) bool { return !contact.HasRoute() })
}
