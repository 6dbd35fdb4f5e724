package lookup

import (
	"context"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/routing"
)

// FindHoldersByMajority is FindHolders that ends once most of the closest nodes have answered, and so does
// not wait for failed ones. Closest also has the others, which Full lists so that they are chosen last.
func (f *Finder) FindHoldersByMajority(ctx context.Context, key chunk.Key) (Neighborhood, error) {
	search := f.StartSearch(identity.NodeID(key))
	search.isSeekingProviders = true
	result, err := f.findClosestUntil(ctx, search, routing.NeighborhoodSize, search.hasMajority)
	result.Closest = compactByID(result.Closest)
	for _, contact := range result.Closest {
		if _, hasAnswered := result.SpareRates[contact.ID]; !hasAnswered {
			result.Full[contact.ID] = true
		}
	}
	return result, err
}

func (s *Search) hasMajority(now time.Time) bool {
	var windowLength, answerCount, alwaysOnCount, alwaysOnAnswerCount int
	for c := range s.iterateWindow(now, s.width) {
		windowLength++
		if c.status == answered {
			answerCount++
		}
		if c.contact.AlwaysOn {
			alwaysOnCount++
		}
		if c.contact.AlwaysOn && c.status == answered {
			alwaysOnAnswerCount++
		}
	}
	return answerCount > max(windowLength/2, placement.ReplicaCount) && alwaysOnAnswerCount >= min(alwaysOnCount, placement.PrimaryCount)
}
