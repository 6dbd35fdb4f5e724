package lookup

import (
	"context"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

// Recipients are the nodes that confirm a statement, and pass it on to the whole network.
type Recipients struct {
	// Responsive are the closest nodes that answered.
	Responsive []wire.Contact
	// ExpectedCount is the length that Responsive would have if every known node answered. A majority is taken of it.
	ExpectedCount int
}

// FindRecipients looks up this node's neighbors. Peers soon stop listing the nodes behind a partition, so
// memberIDs count as known too. Remembered peers and the unresponsive nodes of the routing table may have
// left for good, so they count, with the bootstrap peers, only without memberIDs.
func (f *Finder) FindRecipients(ctx context.Context, memberIDs []identity.NodeID) (Recipients, error) {
	search := f.StartSearch(f.endpoint.Self.ID)
	f.RestartSearch(search)
	neighborhood, err := f.findClosest(ctx, search, routing.NeighborhoodSize)
	knownIDs := make(map[identity.NodeID]bool)
	for _, id := range memberIDs {
		knownIDs[id] = true
	}
	responsive := compactByID(neighborhood.Closest)
	for _, peer := range responsive {
		knownIDs[peer.ID] = true
	}
	if len(memberIDs) == 0 {
		for _, c := range search.candidates {
			knownIDs[c.contact.ID] = true
		}
	}
	delete(knownIDs, search.self)
	return Recipients{Responsive: responsive, ExpectedCount: max(len(responsive), min(len(knownIDs), routing.NeighborhoodSize))}, err
}
