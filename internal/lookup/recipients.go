package lookup

import (
	"context"
	"slices"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

// samplingMarginDivisor makes the majority of a sample three fifths.
const samplingMarginDivisor = 10

// Recipients are the nodes that confirm a statement, and pass it on to the whole network.
type Recipients struct {
	// Targets are the closest nodes that answered.
	Targets []wire.Contact
	// ExpectedCount is the number of nodes of which most have to confirm. It includes known nodes that have not answered.
	ExpectedCount int
	// MarginCount more than half of them have to confirm.
	MarginCount int

	// otherVoters are the voters that are not in Targets.
	otherVoters []wire.Contact
}

// IncludeVoters adds the voters of all shards. Neighbors alone can all be on the small side of a partition, whereas
// the voters are a sample of the whole network that a partition does not change.
func (r Recipients) IncludeVoters() Recipients {
	targets := slices.Concat(r.Targets, r.otherVoters)
	included := Recipients{Targets: targets, ExpectedCount: max(r.ExpectedCount, len(targets))}
	// With that many, the network can have further nodes, and its small side can have just over half of the sample.
	if len(targets) >= routing.NeighborhoodSize {
		included.MarginCount = included.ExpectedCount / samplingMarginDivisor
	}
	return included
}

// CountRequired returns the number of confirmations that are needed, if excludedCount nodes cannot take part.
func (r Recipients) CountRequired(excludedCount int) int {
	return (r.ExpectedCount-excludedCount)/2 + 1 + r.MarginCount
}

// FindRecipients looks up this node's neighbors. Peers soon stop listing the nodes behind a partition, so voters and
// bootstrapIDs count as known too. Remembered peers and the unresponsive nodes of the routing table may have left
// for good, so they count only without voters.
func (f *Finder) FindRecipients(ctx context.Context, voters []wire.Contact, bootstrapIDs []identity.NodeID) (Recipients, error) {
	search := f.StartSearch(f.endpoint.Self.ID)
	f.RestartSearch(search)
	neighborhood, err := f.findClosest(ctx, search, routing.NeighborhoodSize)
	recipients := Recipients{Targets: compactByID(neighborhood.Closest)}
	isKnown := map[identity.NodeID]bool{search.self: true}
	for _, peer := range recipients.Targets {
		isKnown[peer.ID] = true
	}
	for _, voter := range voters {
		if !isKnown[voter.ID] {
			recipients.otherVoters = append(recipients.otherVoters, voter)
		}
		isKnown[voter.ID] = true
	}
	if len(voters) > 0 {
		for _, id := range bootstrapIDs {
			isKnown[id] = true
		}
	} else {
		for _, c := range search.candidates {
			isKnown[c.contact.ID] = true
		}
	}
	recipients.ExpectedCount = max(len(recipients.Targets), min(len(isKnown)-1, routing.NeighborhoodSize))
	return recipients, err
}
