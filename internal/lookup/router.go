package lookup

import (
	"context"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// relayQueryCount is how many of the nodes closest to a NAT node are asked whether they relay
	// for it. That takes a tenth of the traffic of a lookup.
	relayQueryCount = 2
	maxResolveCount = 2
	// unreachableTTL is how long a node counts as unreachable without a new attempt.
	unreachableTTL  = time.Minute
	maxCachedRoutes = 1024
)

// cachedRoute is the outcome of the last attempt to reach a node. One of its fields is set.
type cachedRoute struct {
	route    wire.Contact
	failedAt time.Time
}

// Router reaches nodes of which little more than the identity is known, such as the signers of
// receipts. It is safe for concurrent use.
type Router struct {
	finder *Finder
	routes *lru.Cache[identity.NodeID, cachedRoute]
}

// NewRouter returns a router with an empty cache.
func NewRouter(finder *Finder) *Router {
	routes, _ := lru.New[identity.NodeID, cachedRoute](maxCachedRoutes) // Only a size below 1 is an error.
	return &Router{finder: finder, routes: routes}
}

// TryRoutes calls attempt with routes to node, cheapest first, and returns the first for which it
// returns true. node may have no route of its own. Only a thorough search includes lookups.
func (r *Router) TryRoutes(ctx context.Context, node wire.Contact, isThorough bool, attempt func(wire.Contact) bool) (wire.Contact, bool) {
	var tried []wire.Contact
	isTried := func(route wire.Contact) bool {
		return slices.ContainsFunc(tried, func(other wire.Contact) bool { return isSameRoute(route, other) })
	}
	tryRoute := func(route wire.Contact) bool {
		if !route.HasRoute() || isTried(route) || ctx.Err() != nil {
			return false
		}
		tried = append(tried, route)
		if !attempt(route) {
			return false
		}
		r.routes.Add(node.ID, cachedRoute{route: route})
		return true
	}

	table := r.finder.endpoint.Table
	cached, _ := r.routes.Get(node.ID)
	known, _ := table.Find(node.ID)
	// The table has the node's current weight and flags, so a live entry goes first.
	routes := []wire.Contact{known.Contact, cached.route, node}
	if !known.IsLive() {
		routes = []wire.Contact{cached.route, node, known.Contact}
	}
	for _, route := range routes {
		if tryRoute(route) {
			return route, true
		}
	}
	for _, relay := range table.FindClosest(routing.Query{Target: node.ID, Count: relayQueryCount}) {
		if route := r.askForRoute(ctx, relay, node.ID); tryRoute(route) {
			return route, true
		}
	}
	for count := 0; isThorough && count < maxResolveCount; count++ {
		route, err := r.finder.Resolve(ctx, node.ID, isTried)
		if err != nil {
			break
		}
		if tryRoute(route) {
			return route, true
		}
	}
	if cached.route.HasRoute() {
		r.routes.Remove(node.ID)
	}
	return wire.Contact{}, false
}

// askForRoute returns the route to id that neighbor lists, or the zero Contact.
func (r *Router) askForRoute(ctx context.Context, neighbor wire.Contact, id identity.NodeID) wire.Contact {
	var peers wire.Peers
	if neighbor.ID == id || ctx.Err() != nil || r.finder.endpoint.Call(ctx, neighbor, &wire.FindNode{Target: id}, &peers) != nil {
		return wire.Contact{}
	}
	for _, contact := range peers.Contacts {
		if contact.ID == id {
			return contact
		}
	}
	return wire.Contact{}
}

// ReportUnreachable records that a thorough search has found no working route to id.
func (r *Router) ReportUnreachable(id identity.NodeID) {
	r.routes.Add(id, cachedRoute{failedAt: time.Now()})
}

// IsRecentlyUnreachable saves each of an absent holder's chunks from waiting for it again.
func (r *Router) IsRecentlyUnreachable(id identity.NodeID) bool {
	cached, _ := r.routes.Peek(id)
	known, _ := r.finder.endpoint.Table.Find(id)
	return time.Since(cached.failedAt) < unreachableTTL && !known.LastSeenAt.After(cached.failedAt)
}

func isSameRoute(a, b wire.Contact) bool {
	return a.Address == b.Address && (a.Via == nil) == (b.Via == nil) && (a.Via == nil || a.Via.ID == b.Via.ID)
}
