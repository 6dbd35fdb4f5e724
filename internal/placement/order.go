package placement

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/lumen-archive/lumen/internal/wire"
)

// kindCounts counts holders by kind.
type kindCounts struct{ primary, reachable, attached, home int }

func (k *kindCounts) add(contact *wire.Contact, isPrimary bool) {
	if IsHomeNode(*contact) {
		k.home++
	}
	if contact.Via != nil {
		k.attached++
	} else {
		k.reachable++
	}
	if isPrimary {
		k.primary++
	}
}

// selection is the state of choosing one chunk's targets. Each replica goes to the next node in the order by speed,
// which depends on the key and on stable properties of the nodes. If that node is much fuller than the
// others, the replica goes to the next in the order by space.
type selection struct {
	spaceRules
	weights    weighting
	candidates []candidate
	// remaining are the candidates not chosen yet. It is a suffix of candidates.
	remaining   []candidate
	allocations []netip.Prefix

	// holders counts those that exist or are chosen. turns also counts the deferred candidates.
	holders, turns kindCounts
	// primaryGoal and homeGoal are the holders of each kind that the chunk should have.
	primaryGoal, homeGoal int
	hasHomeNodes          bool
}

func newSelection(input *Input, holders []wire.Contact) *selection {
	s := &selection{weights: newWeighting(input.Size, input.Reachable, input.Farther), primaryGoal: PrimaryCount, hasHomeNodes: HasHomeNodes(input.Reachable)}
	if input.Goal.Count == UrgentReplicaCount {
		// The absent holders are mostly home nodes. Replacing them by primary ones would in time leave no other kind.
		s.primaryGoal = UrgentReplicaCount - 1
	}
	// A new chunk has no such goal, because readers predict its holders.
	if len(holders) > 0 && s.hasHomeNodes {
		s.homeGoal = ReplicaCount - PrimaryCount
	}
	s.addCandidates(input)
	s.remaining = s.candidates
	s.initializeSpaceRules(input)
	for index := range holders {
		s.addHolder(&holders[index])
	}
	return s
}

// buildPlan lists every usable node of input, in the order in which to add it to holders.
func buildPlan(input *Input, holders []wire.Contact, copyCount int) Plan {
	s := newSelection(input, holders)
	// A stage that ends below ReplicaCount takes only the first turns, whichever order fills them.
	getPreference := s.chooseTargets(copyCount)
	if laterCount := ReplicaCount - len(holders) - copyCount; laterCount > 0 {
		getPreference = s.chooseTargets(laterCount)
	}
	slices.SortFunc(s.remaining, func(a, b candidate) int { return getPreference(&a).compare(getPreference(&b)) })
	plan := Plan{CopyCount: copyCount, Targets: make([]wire.Contact, len(s.candidates)), weights: s.weights}
	for index := range s.candidates {
		c := &s.candidates[index]
		plan.Targets[index] = *c.contact
		if c.isFull {
			plan.full = append(plan.full, c.contact.ID)
		}
	}
	return plan
}

// chooseTargets takes count candidates out of remaining, and returns the order that has chosen the last.
func (s *selection) chooseTargets(count int) func(*candidate) preference {
	deferredCount := 0
	for range min(count, len(s.remaining)) {
		if best := s.findBest(s.getSpeedPreference); s.keepsTurn(best) {
			s.chooseCandidate(best)
		} else {
			best.isDeferred = true
			s.turns.add(best.contact, best.isPrimary)
			deferredCount++
		}
	}
	if deferredCount == 0 {
		return s.getSpeedPreference
	}
	for range deferredCount {
		s.chooseCandidate(s.findBest(s.getSpacePreference))
	}
	s.turns = s.holders
	return s.getSpacePreference
}

func (s *selection) findBest(getPreference func(*candidate) preference) *candidate {
	best := &s.remaining[0]
	least := getPreference(best)
	for index := 1; index < len(s.remaining); index++ {
		if current := getPreference(&s.remaining[index]); current.compare(least) < 0 {
			best = &s.remaining[index]
			least = current
		}
	}
	return best
}

// chooseCandidate requires an element of remaining.
func (s *selection) chooseCandidate(c *candidate) {
	chosen := c.contact
	s.remaining[0], *c = *c, s.remaining[0]
	s.remaining = s.remaining[1:]
	s.addHolder(chosen)
}

func (s *selection) addHolder(holder *wire.Contact) {
	isPrimary := holder.Via == nil && s.weights.isPrimary(holder)
	s.holders.add(holder, isPrimary)
	s.turns.add(holder, isPrimary)
	allocation, isUsed := allocationLevel.getDomain(holder), false
	if allocation.IsValid() {
		s.allocations = append(s.allocations, allocation)
		isUsed = s.isAllocationUsed(allocation, isPrimary)
	}
	for index := range s.remaining {
		c := &s.remaining[index]
		isInAllocation := c.allocation == allocation && allocation.IsValid()
		if isInAllocation {
			c.isAllocationUsed = isUsed
		}
		if isInAllocation || holder.Via != nil || c.contact.Via != nil {
			c.overlap = max(c.overlap, compareDomains(c.contact, holder))
		}
	}
}

// isAllocationUsed allows an allocation one replica for each third of the candidates of the same
// kind that it has. A fixed limit would overload the few nodes outside a dominant provider.
func (s *selection) isAllocationUsed(allocation netip.Prefix, isPrimary bool) bool {
	holderCount, insideCount, totalCount := 0, 0, 0
	for _, other := range s.allocations {
		if other == allocation {
			holderCount++
		}
	}
	for index := range s.candidates {
		if c := &s.candidates[index]; c.pool < attachedPool && c.isPrimary == isPrimary {
			totalCount++
			if c.allocation == allocation {
				insideCount++
			}
		}
	}
	return holderCount*totalCount >= PrimaryCount*insideCount
}

// preference is a candidate's sort key for the next replica, most significant field first.
type preference struct {
	isFull           bool
	overlap          overlap
	pool             pool
	isAllocationUsed bool
	score            float64
}

func (p preference) compare(other preference) int {
	switch {
	case p.isFull != other.isFull:
		return compareBooleans(p.isFull, other.isFull)
	case p.overlap != other.overlap:
		return cmp.Compare(p.overlap, other.overlap)
	case p.pool != other.pool:
		return cmp.Compare(p.pool, other.pool)
	case p.isAllocationUsed != other.isAllocationUsed:
		return compareBooleans(p.isAllocationUsed, other.isAllocationUsed)
	}
	return cmp.Compare(p.score, other.score)
}

func (s *selection) getSpeedPreference(c *candidate) preference {
	p := preference{c.isFull, c.overlap, c.pool, c.isAllocationUsed, c.score}
	isAttachedTurn := s.turns.attached == 0 && s.turns.reachable >= ReplicaCount-1
	switch {
	case c.isDeferred:
		p.pool = farPool
	case c.pool == attachedPool && isAttachedTurn:
		// The score is negative so that this replica stays behind NAT whatever else the chunk lacks.
		p.pool = requiredPool
		p.score -= float64(len(s.candidates))
	case c.contact.Via != nil:
		p.overlap = max(p.overlap, unknownOverlap)
	case c.pool < attachedPool && c.isPrimary && s.turns.primary < s.primaryGoal:
		p.pool = requiredPool
		p.score = c.primaryScore
	case c.pool == nearPool && c.contact.AlwaysOn && s.turns.home < s.homeGoal:
		p.pool = farPrimaryPool
	}
	return p
}

// compareBooleans orders false before true.
func compareBooleans(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}
