package repair

import (
	"context"
	"slices"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// relayQueryCount is how many of the nodes closest to a NAT node are asked whether they relay
	// for it. That takes a tenth of the traffic of a lookup.
	relayQueryCount = 2
	maxResolveCount = 2
)

func isSameRoute(a, b wire.Contact) bool {
	return a.Address == b.Address && (a.Via == nil) == (b.Via == nil) && (a.Via == nil || a.Via.ID == b.Via.ID)
}

// isHolderAlive reports whether the node at route answers, and still has its data directory.
func (s *Service) isHolderAlive(ctx context.Context, route wire.Contact) bool {
	err := s.Endpoint.Call(ctx, route, &wire.Repair{}, &wire.Accept{})
	_, isBusy := rpc.GetRetryAfter(err)
	return err == nil || isBusy
}

// tryRoutes calls attempt with routes to the node id, cheapest first, and returns the one for which
// it succeeds. cached may be empty. Only a thorough search includes lookups.
func (s *Service) tryRoutes(ctx context.Context, id identity.NodeID, cached wire.Contact, isThorough bool, attempt func(wire.Contact) bool) (wire.Contact, bool) {
	var failed []wire.Contact
	hasFailed := func(route wire.Contact) bool {
		return slices.ContainsFunc(failed, func(other wire.Contact) bool { return isSameRoute(route, other) })
	}
	tryRoute := func(route wire.Contact) bool {
		if !route.HasRoute() || hasFailed(route) {
			return false
		}
		failed = append(failed, route)
		return attempt(route)
	}

	known, isKnown := s.Endpoint.Table.Find(id)
	for _, route := range []wire.Contact{cached, known.Contact} {
		if tryRoute(route) {
			return route, true
		}
	}
	if !isKnown {
		for _, relay := range s.Endpoint.Table.FindClosest(routing.Query{Target: id, Count: relayQueryCount}) {
			var peers wire.Peers
			if s.Endpoint.Call(ctx, relay, &wire.FindNode{Target: id}, &peers) != nil {
				continue
			}
			index := slices.IndexFunc(peers.Contacts, func(contact wire.Contact) bool { return contact.ID == id })
			if index >= 0 && tryRoute(peers.Contacts[index]) {
				return peers.Contacts[index], true
			}
		}
	}
	for count := 0; isThorough && count < maxResolveCount; count++ {
		route, err := s.Finder.Resolve(ctx, id, hasFailed)
		if err != nil {
			break
		}
		if tryRoute(route) {
			return route, true
		}
	}
	return wire.Contact{}, false
}
