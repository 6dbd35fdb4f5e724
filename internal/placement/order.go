package placement

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

// pool groups candidates by what a replica on them costs readers, lowest first.
type pool int

const (
	// requiredPool stands for whichever kind of node the chunk lacks.
	requiredPool pool = iota
	nearPool
	farPrimaryPool
	attachedPool
	farPool
)

// overlap orders candidates by the risk of failing together with a holder, lowest first.
type overlap int

const (
	noOverlap overlap = iota
	subnetOverlap
	// unknownOverlap is that of a second node behind NAT, which may share a router with the first.
	unknownOverlap
	hostOverlap
)

// compareDomains returns the overlap of two directly reachable nodes.
func compareDomains(a, b *wire.Contact) overlap {
	switch subnet := subnetLevel.getDomain(a); {
	case !subnet.IsValid() || subnet != subnetLevel.getDomain(b):
		return noOverlap
	case hostLevel.getDomain(a) == hostLevel.getDomain(b):
		return hostOverlap
	}
	return subnetOverlap
}

// computeOverlap returns the greatest overlap of contact with another of holders.
func computeOverlap(contact *wire.Contact, holders []wire.Contact) (greatest overlap) {
	if contact.Via != nil {
		return unknownOverlap
	}
	for index := range holders {
		if holder := &holders[index]; holder.ID != contact.ID && holder.Via == nil {
			greatest = max(greatest, compareDomains(contact, holder))
		}
	}
	return greatest
}

type candidate struct {
	contact *wire.Contact
	pool    pool
	// primaryScore applies while the chunk lacks a primary holder, and score otherwise.
	primaryScore, score float64
	isPrimary, isFull   bool

	allocation netip.Prefix
	overlap    overlap
	// isAllocationUsed means that the holders in allocation have its share of the replicas.
	isAllocationUsed bool
}

// selection is the state of choosing one chunk's targets.
type selection struct {
	weights    weighting
	candidates []candidate
	// remaining are the candidates not chosen yet. It is a suffix of candidates.
	remaining   []candidate
	allocations []netip.Prefix

	primaryCount, reachableCount, attachedCount, homeCount int
	// primaryGoal and homeGoal are the holders of each kind that the chunk should have.
	primaryGoal, homeGoal int
}

// buildPlan lists every usable node of input, in the order in which to add it to holders.
func buildPlan(input *Input, holders []wire.Contact, copyCount int) Plan {
	s := selection{weights: newWeighting(input.Size, input.Reachable, input.Farther)}
	s.primaryGoal = PrimaryCount
	if input.Goal.Count == UrgentReplicaCount {
		// The absent holders are mostly home nodes. Replacing them by primary ones would in time leave no other kind.
		s.primaryGoal = UrgentReplicaCount - 1
	}
	// A new chunk has no such goal, because readers predict its holders.
	if len(holders) > 0 && HasHomeNodes(input.Reachable) {
		s.homeGoal = ReplicaCount - PrimaryCount
	}
	s.addCandidates(input)
	s.remaining = s.candidates
	for index := range holders {
		s.addHolder(&holders[index])
	}
	for count := len(holders); count < max(ReplicaCount, input.Goal.Count) && len(s.remaining) > 0; count++ {
		for index := range s.remaining {
			if s.compareCandidates(&s.remaining[index], &s.remaining[0]) < 0 {
				s.remaining[0], s.remaining[index] = s.remaining[index], s.remaining[0]
			}
		}
		chosen := s.remaining[0].contact
		s.remaining = s.remaining[1:]
		s.addHolder(chosen)
	}
	slices.SortFunc(s.remaining, func(a, b candidate) int { return s.compareCandidates(&a, &b) })
	targets := make([]wire.Contact, len(s.candidates))
	for index := range s.candidates {
		targets[index] = *s.candidates[index].contact
	}
	return Plan{CopyCount: copyCount, Targets: targets, weights: s.weights, full: input.Full}
}

// addCandidates lists a node that is both reachable and attached once.
func (s *selection) addCandidates(input *Input) {
	s.candidates = make([]candidate, 0, len(input.Reachable)+min(len(input.Farther), PrimaryChoiceCount)+len(input.Attached))
	primaryCount := 0
	admitPrimary := func(contact *wire.Contact) bool {
		if input.Size < MinLargeChunkSize || primaryCount == PrimaryChoiceCount || !s.weights.isPrimary(contact) {
			return false
		}
		primaryCount++
		return true
	}
	for index := range input.Reachable {
		contact := &input.Reachable[index]
		isAdmitted := admitPrimary(contact)
		switch {
		case index < routing.NeighborhoodSize:
			s.addCandidate(input, contact, nearPool)
		case isAdmitted:
			s.addCandidate(input, contact, farPrimaryPool)
		default:
			s.addCandidate(input, contact, farPool)
		}
	}
	for index := range input.Farther {
		if contact := &input.Farther[index]; admitPrimary(contact) {
			s.addCandidate(input, contact, farPrimaryPool)
		}
	}
	for index := range input.Attached {
		contact := &input.Attached[index]
		if !slices.ContainsFunc(s.candidates, func(other candidate) bool { return other.contact.ID == contact.ID }) {
			s.addCandidate(input, contact, attachedPool)
		}
	}
}

// addCandidate leaves out holders. From attachedPool on, candidates keep the order of input.
func (s *selection) addCandidate(input *Input, contact *wire.Contact, pool pool) {
	if slices.ContainsFunc(input.Holders, func(holder Holder) bool { return holder.Contact.ID == contact.ID }) {
		return
	}
	c := candidate{contact: contact, pool: pool, score: float64(len(s.candidates)), isFull: input.Full[contact.ID], allocation: allocationLevel.getDomain(contact)}
	if pool < attachedPool {
		variate := drawVariate(input.Key, contact)
		c.isPrimary = s.weights.isPrimary(contact)
		c.primaryScore = variate / s.weights.getPrimaryWeight(contact)
		c.score = (variate + input.Group.countReplicas(contact)) / s.weights.getSecondaryWeight(contact)
		if c.isPrimary {
			c.score *= primaryDiscount
		}
	}
	s.candidates = append(s.candidates, c)
}

func (s *selection) addHolder(holder *wire.Contact) {
	if IsHomeNode(*holder) {
		s.homeCount++
	}
	if holder.Via != nil {
		s.attachedCount++
		return
	}
	s.reachableCount++
	isPrimary := s.weights.isPrimary(holder)
	if isPrimary {
		s.primaryCount++
	}
	allocation := allocationLevel.getDomain(holder)
	if !allocation.IsValid() {
		return
	}
	s.allocations = append(s.allocations, allocation)
	isUsed := s.isAllocationUsed(allocation, isPrimary)
	for index := range s.remaining {
		c := &s.remaining[index]
		if c.allocation != allocation {
			continue
		}
		c.isAllocationUsed = isUsed
		c.overlap = max(c.overlap, compareDomains(c.contact, holder))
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
	overlap overlap
	pool    pool
	score   float64
}

func (s *selection) getPreference(c *candidate) preference {
	switch {
	case c.pool == attachedPool && s.attachedCount == 0 && s.reachableCount >= ReplicaCount-1:
		// The score is negative so that this replica stays behind NAT whatever else the chunk lacks.
		return preference{noOverlap, requiredPool, c.score - float64(len(s.candidates))}
	case c.pool == attachedPool:
		return preference{unknownOverlap, c.pool, c.score}
	case c.isPrimary && s.primaryCount < s.primaryGoal:
		return preference{c.overlap, requiredPool, c.primaryScore}
	case c.pool == nearPool && c.contact.AlwaysOn && s.homeCount < s.homeGoal:
		return preference{c.overlap, farPrimaryPool, c.score}
	}
	return preference{c.overlap, c.pool, c.score}
}

func (s *selection) compareCandidates(a, b *candidate) int {
	first, second := s.getPreference(a), s.getPreference(b)
	return cmp.Or(
		compareBooleans(a.isFull, b.isFull),
		cmp.Compare(first.overlap, second.overlap),
		cmp.Compare(first.pool, second.pool),
		compareBooleans(a.isAllocationUsed, b.isAllocationUsed),
		cmp.Compare(first.score, second.score),
	)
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
