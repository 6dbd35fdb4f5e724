package placement

import (
	"net/netip"

	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

// pool groups candidates by what a replica on them costs readers, lowest first.
type pool int8

const (
	// requiredPool stands for whichever kind of node the chunk lacks.
	requiredPool pool = iota
	nearPool
	farPrimaryPool
	attachedPool
	farPool
)

type candidate struct {
	contact *wire.Contact
	variate float64
	// primaryScore applies while the chunk lacks a primary holder, and score otherwise.
	primaryScore, score float64
	// capacity is the bytes that the node's positions near the key stand for, and freeRatio the free share of them.
	capacity, freeRatio float64

	allocation        netip.Prefix
	pool              pool
	overlap           overlap
	isPrimary, isFull bool
	// isAllocationUsed means that the holders in allocation have its share of the replicas.
	isAllocationUsed bool
	// isNegligible means that the node is full, and too small ever to have had a share.
	isNegligible bool
	// isRemote means that the node competes only because those near the key are full, so it has none of their older chunks.
	isRemote bool
	// isDeferred means that the node has left its turn in the order by speed to the order by space.
	isDeferred bool
}

// addCandidates lists each node of input once, except the holders.
func (s *selection) addCandidates(input *Input) {
	s.candidates = make([]candidate, 0, len(input.Reachable)+min(len(input.Farther), PrimaryChoiceCount)+len(input.Attached)+len(input.Distant))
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
			s.addPosition(input, s.addCandidate(input, contact, nearPool))
		case isAdmitted:
			s.addCandidate(input, contact, farPrimaryPool)
		default:
			s.addCandidate(input, contact, farPool)
		}
	}
	needsHosts := len(input.Farther) > 0 && HasFewHosts(input.Reachable)
	for index := range input.Farther {
		if contact := &input.Farther[index]; admitPrimary(contact) {
			s.addCandidate(input, contact, farPrimaryPool)
		} else if needsHosts && !s.hasCandidateOnHost(contact) {
			s.addCandidate(input, contact, farPool)
		}
	}
	for index := range input.Attached {
		if contact := &input.Attached[index]; s.findCandidate(contact) == nil {
			s.addPosition(input, s.addCandidate(input, contact, attachedPool))
		}
	}
	for index := range input.Distant {
		c := s.findCandidate(&input.Distant[index])
		if c == nil {
			c = s.addCandidate(input, &input.Distant[index], farPool)
		}
		s.addPosition(input, c)
		if c != nil && index >= len(input.Distant)-input.remoteCount {
			c.isRemote = true
		}
	}
}

func (s *selection) findCandidate(contact *wire.Contact) *candidate {
	for index := range s.candidates {
		if s.candidates[index].contact.ID == contact.ID {
			return &s.candidates[index]
		}
	}
	return nil
}

func (s *selection) hasCandidateOnHost(contact *wire.Contact) bool {
	for index := range s.candidates {
		if compareDomains(s.candidates[index].contact, contact) == hostOverlap {
			return true
		}
	}
	return false
}

// addCandidate returns nil for a holder. From attachedPool on, candidates keep the order of input.
func (s *selection) addCandidate(input *Input, contact *wire.Contact, pool pool) *candidate {
	for index := range input.Holders {
		if input.Holders[index].Contact.ID == contact.ID {
			return nil
		}
	}
	c := candidate{
		contact: contact, variate: drawVariate(input.Key, contact), score: float64(len(s.candidates)), pool: pool,
		isFull:     input.isFull(contact),
		allocation: allocationLevel.getDomain(contact),
	}
	if !c.isFull {
		c.freeRatio = contact.Space.GetFreeRatio()
	}
	c.isPrimary = contact.Via == nil && s.weights.isPrimary(contact)
	if pool < attachedPool {
		c.primaryScore = c.variate / s.weights.getPrimaryWeight(contact)
		c.score = (c.variate + input.Group.countReplicas(contact)) / s.weights.getSecondaryWeight(contact)
		if c.isPrimary {
			c.score *= primaryDiscount
		}
	}
	s.candidates = append(s.candidates, c)
	return &s.candidates[len(s.candidates)-1]
}

// addPosition credits c, unless it is nil, with one position near the key.
func (s *selection) addPosition(input *Input, c *candidate) {
	if c != nil && !input.IgnoresSpace {
		c.capacity += input.Scale.getPositionCapacity(c.contact.Space)
	}
}
