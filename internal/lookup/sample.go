package lookup

import (
	"context"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

// SampleHolders is FindHolders that asks only the 3 closest nodes. The rest of Closest comes from their
// answers and from the routing table; only the nodes in SpareRates have answered.
func (f *Finder) SampleHolders(ctx context.Context, key chunk.Key) (Neighborhood, error) {
	search := f.StartSearch(identity.NodeID(key))
	search.isSeekingProviders = true
	search.width = Parallelism
	sample, err := f.findClosest(ctx, search, search.width)
	if err == nil && !slices.ContainsFunc(sample.Closest, f.listsProviders) {
		return f.FindHolders(ctx, key)
	}
	search.width = max(search.width, routing.NeighborhoodSize)
	sample.Closest = compactByID(search.ListWindow(time.Now()))
	// The sample has a third of the positions of nodes behind NAT. Each counts three times, or those nodes would fill last.
	sample.Offered = slices.Concat(slices.Repeat(sample.Offered, 3), slices.Repeat(sample.Attached, 2))
	return sample, err
}

// compactByID keeps one contact of each node in a window. A node that has not answered may be listed under two addresses.
func compactByID(window []wire.Contact) []wire.Contact {
	return slices.CompactFunc(window, func(a, b wire.Contact) bool { return a.ID == b.ID })
}

// listsProviders reports whether a node that has just answered honors FindNode.Providers, as all but outdated ones do.
func (f *Finder) listsProviders(contact wire.Contact) bool {
	session, hasSession := f.endpoint.FindSession(contact.Key)
	return hasSession && !rpc.IsOutdated(session)
}
