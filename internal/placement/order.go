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
	farAlwaysOnPool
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

type candidate struct {
	contact *wire.Contact
	pool    pool
	score   float64
	isFull  bool

	allocation netip.Prefix
	overlap    overlap
	// isAllocationUsed means that the holders in allocation have its share of the replicas.
	isAllocationUsed bool
}

// selection is the state of choosing one chunk's targets.
type selection struct {
	candidates []candidate
	// remaining are the candidates not chosen yet. It is a suffix of candidates.
	remaining   []candidate
	allocations []netip.Prefix

	alwaysOnCount, reachableCount, attachedCount int
}

// orderTargets returns every usable node of input, in the order in which to add it to holders.
func orderTargets(input *Input, holders []wire.Contact) []wire.Contact {
	s := selection{candidates: listCandidates(input)}
	s.remaining = s.candidates
	for index := range holders {
		s.addHolder(&holders[index])
	}
	for count := len(holders); count < ReplicaCount && len(s.remaining) > 0; count++ {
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
	return targets
}

// listCandidates leaves out holders, and lists a node that is both reachable and attached once.
func listCandidates(input *Input) []candidate {
	candidates := make([]candidate, 0, len(input.Reachable)+len(input.Attached))
	addCandidate := func(contact *wire.Contact, pool pool, score float64) {
		if !slices.ContainsFunc(input.Holders, func(holder Holder) bool { return holder.Contact.ID == contact.ID }) {
			candidates = append(candidates, candidate{
				contact: contact, pool: pool, score: score, isFull: input.Full[contact.ID], allocation: allocationLevel.getDomain(contact),
			})
		}
	}
	alwaysOnCount := 0
	for index := range input.Reachable {
		contact := &input.Reachable[index]
		if contact.AlwaysOn {
			alwaysOnCount++
		}
		switch {
		case index < routing.NeighborhoodSize:
			addCandidate(contact, nearPool, computeScore(input.Key, contact))
		case contact.AlwaysOn && alwaysOnCount <= AlwaysOnChoiceCount && input.Size >= MinLargeChunkSize:
			addCandidate(contact, farAlwaysOnPool, computeScore(input.Key, contact))
		default:
			addCandidate(contact, farPool, float64(index))
		}
	}
	for index := range input.Attached {
		contact := &input.Attached[index]
		if !slices.ContainsFunc(candidates, func(other candidate) bool { return other.contact.ID == contact.ID }) {
			addCandidate(contact, attachedPool, float64(index))
		}
	}
	return candidates
}

func (s *selection) addHolder(holder *wire.Contact) {
	if holder.Via != nil {
		s.attachedCount++
		return
	}
	s.reachableCount++
	if holder.AlwaysOn {
		s.alwaysOnCount++
	}
	allocation := allocationLevel.getDomain(holder)
	if !allocation.IsValid() {
		return
	}
	s.allocations = append(s.allocations, allocation)
	isUsed := s.isAllocationUsed(allocation, holder.AlwaysOn)
	for index := range s.remaining {
		c := &s.remaining[index]
		if c.allocation != allocation {
			continue
		}
		c.isAllocationUsed = isUsed
		if hostLevel.getDomain(c.contact) == hostLevel.getDomain(holder) {
			c.overlap = hostOverlap
		} else if subnetLevel.getDomain(c.contact) == subnetLevel.getDomain(holder) {
			c.overlap = max(c.overlap, subnetOverlap)
		}
	}
}

// isAllocationUsed allows an allocation one replica for each third of the candidates of the same
// kind that it has. A fixed limit would overload the few nodes outside a dominant provider.
func (s *selection) isAllocationUsed(allocation netip.Prefix, isAlwaysOn bool) bool {
	holderCount, insideCount, totalCount := 0, 0, 0
	for _, other := range s.allocations {
		if other == allocation {
			holderCount++
		}
	}
	for index := range s.candidates {
		if c := &s.candidates[index]; c.pool < attachedPool && c.contact.AlwaysOn == isAlwaysOn {
			totalCount++
			if c.allocation == allocation {
				insideCount++
			}
		}
	}
	return holderCount*totalCount >= AlwaysOnCount*insideCount
}

// preference is a candidate's sort key for the next replica, most significant field first.
type preference struct {
	overlap overlap
	pool    pool
	score   float64
}

func (s *selection) getPreference(c *candidate) preference {
	isAlwaysOn := c.contact.AlwaysOn && c.pool < attachedPool
	switch {
	case c.pool == attachedPool && s.attachedCount == 0 && s.reachableCount >= ReplicaCount-1:
		// The score is negative so that this replica stays behind NAT whatever else the chunk lacks.
		return preference{noOverlap, requiredPool, c.score - float64(len(s.candidates))}
	case c.pool == attachedPool:
		return preference{unknownOverlap, c.pool, c.score}
	case isAlwaysOn && s.alwaysOnCount < AlwaysOnCount:
		return preference{c.overlap, requiredPool, c.score}
	case isAlwaysOn:
		return preference{c.overlap, c.pool, c.score * alwaysOnDiscount}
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
