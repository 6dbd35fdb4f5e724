package placement

import (
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

// Predict orders the nodes that a reader asks for a chunk of the given size, negative if unknown.
// closest has up to SearchWidth nodes, closest first. The result has the 20 closest, and the likely
// holders beyond them. One of its first four is among the 20 closest, and so has the key's records.
func Predict(key chunk.Key, size int, closest []wire.Contact) []wire.Contact {
	nearCount := min(len(closest), routing.NeighborhoodSize)
	return predictHolders(&Input{Key: key, Size: size, Goal: Goal{Count: ReplicaCount}, Reachable: closest[:nearCount], Farther: closest[nearCount:]})
}

func predictHolders(input *Input) []wire.Contact {
	if input.Size < MinLargeChunkSize || len(input.Reachable) < ReplicaCount {
		return Rank(input.Key, input.Reachable)
	}
	input.Goal.Demand = HighDemand
	s := newSelection(input, nil)
	// A node that is full now may have had room for the chunk.
	fastest := s.findBest(func(c *candidate) preference {
		p := s.getSpeedPreference(c)
		p.isFull = c.isNegligible
		return p
	}).contact
	s.chooseTargets(ReplicaCount - 1)
	var likely []*wire.Contact
	for index := range len(s.candidates) - len(s.remaining) {
		likely = append(likely, s.candidates[index].contact)
	}
	// The first release chose among the 20 closest alone, as for a small chunk.
	near := newSelection(&Input{Key: input.Key, Reachable: input.Reachable, IgnoresSpace: true}, nil)
	near.chooseTargets(1)
	keeper := near.candidates[0].contact
	if s.hasUnevenSpace {
		// An older chunk was placed under other fill levels, which its holders' capacities outlast.
		largest := s.listByCapacity(3)
		likely = slices.Concat(likely[:1], []*wire.Contact{fastest}, largest[:1], likely[1:2], largest[1:], likely[2:])
	} else {
		likely = slices.Insert(likely, 1, keeper)
	}
	predicted := make([]wire.Contact, 0, len(likely)+len(input.Reachable))
	addContact := func(contact *wire.Contact) {
		if !containsNode(predicted, &contact.ID) {
			predicted = append(predicted, *contact)
		}
	}
	hasKeeper := false
	for _, contact := range likely {
		if len(predicted) == 3 && !hasKeeper {
			addContact(keeper)
		}
		hasKeeper = hasKeeper || containsNode(input.Reachable, &contact.ID)
		addContact(contact)
	}
	addContact(keeper)
	for index := range input.Reachable {
		addContact(&input.Reachable[index])
	}
	return predicted
}
