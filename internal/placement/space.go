package placement

import (
	"cmp"
	"slices"

	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

// journal/unequal-disks.md has the measurements behind these constants.
const (
	// A node whose free ratio is below minRelativeFreeRatio of the candidates' mean is overfilled.
	minRelativeFreeRatio = 0.95
	// maxLag bounds the free ratio over the mean that still raises a node's weight.
	maxLag = 2
	// firstPrimaryBonus multiplies the weight of primary nodes for a chunk that has none.
	firstPrimaryBonus = 8
	// maxAttachedCount replicas go behind NAT before the other candidates are full.
	maxAttachedCount = 2
	// A node's space is reserved for the chunks in demand once its free ratio is below reservedFreeRatio.
	reservedFreeRatio = 0.3
)

// spaceRules decides which replicas go by space.
type spaceRules struct {
	// meanFreeRatio is that of the capacity near the key, or 0 if it is unknown or full.
	meanFreeRatio float64
	// hasUnevenSpace means that some candidate is overfilled, so that chunks near the key have been placed by space.
	hasUnevenSpace bool
	// hasFastTier means that the primary nodes are a minority, whose space is worth more than that of the others.
	hasFastTier bool
	isSmall     bool
	demand      Demand
}

func (s *selection) initializeSpaceRules(input *Input) {
	s.demand = input.Goal.Demand
	s.isSmall = input.Size < MinLargeChunkSize
	capacity, freeBytes := 0.0, 0.0
	for index := range s.candidates {
		if c := &s.candidates[index]; c.contact.Space.IsKnown() {
			capacity += c.capacity
			freeBytes += c.capacity * c.freeRatio
		}
	}
	if capacity == 0 {
		return
	}
	s.meanFreeRatio = freeBytes / capacity
	for index := range s.candidates {
		c := &s.candidates[index]
		if !c.contact.Space.IsKnown() && !c.isFull {
			c.freeRatio = cmp.Or(s.meanFreeRatio, 1)
		}
		c.isNegligible = c.isFull && c.contact.Space.GetCapacity() < input.Scale.unit/MaxPositionCount
		s.hasUnevenSpace = s.hasUnevenSpace || !c.isNegligible && c.freeRatio < minRelativeFreeRatio
	}
	s.hasFastTier = !s.isSmall && s.weights.hasFastTier(input.Reachable[:min(len(input.Reachable), routing.NeighborhoodSize)])
}

// isReserved reports whether c keeps its remaining space from this chunk.
func (s *selection) isReserved(c *candidate) bool {
	return s.hasFastTier && c.isPrimary && c.freeRatio < reservedFreeRatio && s.demand != HighDemand
}

// keepsTurn reports whether c, which is next in the order by speed, gets the replica.
func (s *selection) keepsTurn(c *candidate) bool {
	switch {
	case s.meanFreeRatio == 0:
		return true
	case c.isFull || c.isDeferred:
		return false
	case s.isSmall && s.turns.reachable < PrimaryCount:
		return true // Every reader predicts these, and its lookup is the whole download.
	case s.hasFastTier && c.isPrimary && s.demand == HighDemand && s.holders.primary < PrimaryCount:
		return true
	case s.hasFastTier && c.isPrimary && s.demand != LowDemand && s.holders.primary == 0:
		return true
	}
	return c.freeRatio >= minRelativeFreeRatio*s.meanFreeRatio && !s.isReserved(c)
}

// getSpacePreference gives equally full nodes replicas in proportion to their capacities.
func (s *selection) getSpacePreference(c *candidate) preference {
	p := preference{isFull: c.isFull, overlap: c.overlap, pool: nearPool, isAllocationUsed: c.isAllocationUsed, score: c.variate}
	isLastAlwaysOn := s.hasHomeNodes && s.holders.home == 0 && s.holders.reachable >= ReplicaCount-1 && !IsHomeNode(*c.contact)
	hasEnoughPrimaries := s.hasFastTier && s.holders.primary >= PrimaryCount && c.freeRatio < reservedFreeRatio
	switch {
	case c.capacity == 0 || c.isFull:
		p.pool = farPool
		return p
	case c.contact.Via != nil && s.holders.attached >= maxAttachedCount:
		p.overlap = max(p.overlap, unknownOverlap)
	case isLastAlwaysOn, s.isReserved(c), c.isPrimary && hasEnoughPrimaries:
		p.pool = farPrimaryPool
	case c.isPrimary && s.holders.primary == 0:
		p.score /= firstPrimaryBonus
	}
	// The cube makes a node that lags catch up. With its bound, an empty node or a false claim earns data only gradually.
	lag := min(c.freeRatio/s.meanFreeRatio, maxLag)
	p.score /= c.capacity * lag * lag * lag
	return p
}

// listByCapacity returns the first count nodes of the order by space, had all been equally full. The 20 closest are never remote.
func (s *selection) listByCapacity(count int) []*wire.Contact {
	best := make([]*candidate, 0, count+1)
	for index := range s.candidates {
		if c := &s.candidates[index]; c.capacity > 0 && !c.isRemote {
			rank, _ := slices.BinarySearchFunc(best, c, func(a, b *candidate) int { return cmp.Compare(a.variate/a.capacity, b.variate/b.capacity) })
			best = slices.Insert(best, rank, c)[:min(len(best)+1, count)]
		}
	}
	contacts := make([]*wire.Contact, len(best))
	for index, c := range best {
		contacts[index] = c.contact
	}
	return contacts
}
