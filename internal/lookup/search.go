// Package lookup implements iterative Kademlia lookup. Search is the state machine, which does no
// I/O; Finder runs it for FIND_NODE, and package download runs it for GET.
package lookup

import (
	"iter"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// MaxWidth is how far outward a search extends, in nodes. It bounds spillover too.
	MaxWidth = 8 * routing.NeighborhoodSize
	// maxCandidates bounds what peers can add to a search.
	maxCandidates = 2 * MaxWidth
	// targetTimeout bounds how long a stale or false address of the target can suspend a search.
	targetTimeout = 3 * time.Second
	// maxBusyWait is how long a search waits for a busy node.
	maxBusyWait = 3 * time.Second
)

type status uint8

const (
	unasked status = iota
	pending
	answered
	failed
)

type candidate struct {
	contact wire.Contact
	status  status
	// While pending, hedgeAt ends the request's claim on the parallelism, and slowAt the wait
	// for it. The request stays valid after both.
	hedgeAt, slowAt time.Time
	retryAt         time.Time  // While unasked, after a busy rejection.
	reply           wire.Peers // Without its Contacts.
	listsReplica    bool
	// busyDeadline is maxBusyWait after the node was first busy, or the zero time.
	busyDeadline time.Time
}

// hasStayedBusy reports whether the node cannot answer by its busyDeadline.
func (c *candidate) hasStayedBusy(now time.Time) bool {
	return c.status != failed && !c.busyDeadline.IsZero() && (now.After(c.busyDeadline) || c.retryAt.After(c.busyDeadline))
}

// Search tracks the nodes closest to a target, and what each has answered.
type Search struct {
	target, self identity.NodeID
	candidates   []*candidate // Closest first.
	width        int
	after        *identity.NodeID
	// hasShortFirstPage is set once an answer has listed providers, and so fewer close nodes.
	hasShortFirstPage bool
	// isExact is set once the closest candidates are believed to be the closest in the network.
	isExact bool
	// includesUnresponsive is set once recently unresponsive nodes are asked too.
	includesUnresponsive bool
	// asksAllListed is set if a recently unresponsive node is asked when an answer lists it.
	asksAllListed bool
	// isSeekingNode is set if the search can end before the whole window has answered.
	isSeekingNode bool
	// isSeekingProviders is set if FIND_NODE requests ask for the target's replicas.
	isSeekingProviders bool
	// skippedIDs are the nodes that are not asked.
	skippedIDs []identity.NodeID
	// hasTablePeers is set once the routing table has supplied a candidate.
	hasTablePeers bool
	// targetListedAt is when an answer first gave an address of the node that the search seeks.
	targetListedAt time.Time
}

// NewSearch returns a search with no candidates. It never returns self.
func NewSearch(target, self identity.NodeID) *Search {
	return &Search{target: target, self: self, width: routing.NeighborhoodSize}
}

func (s *Search) find(contact wire.Contact) *candidate {
	index := s.findIndex(contact.ID)
	for ; index < len(s.candidates) && s.candidates[index].contact.ID == contact.ID; index++ {
		if s.candidates[index].contact.Address == contact.Address {
			return s.candidates[index]
		}
	}
	return nil
}

func (s *Search) findIndex(id identity.NodeID) int {
	index, _ := slices.BinarySearchFunc(s.candidates, id, func(c *candidate, id identity.NodeID) int {
		return routing.CompareDistance(s.target, c.contact.ID, id)
	})
	return index
}

// Add offers candidates. A node may be listed under two addresses, because either may be stale or
// false; only one of them can count as answered.
func (s *Search) Add(contacts []wire.Contact) {
	for _, contact := range contacts {
		// A client can be a cache provider, but it does not route.
		if !contact.Address.IsValid() || contact.Weight == 0 || contact.ID == s.self {
			continue
		}
		contact.Replica, contact.Cache = false, false
		if known := s.find(contact); known != nil {
			// A bootstrap peer starts with no version, and no true hints for placement.
			if known.contact.Version == 0 {
				known.contact = contact
			}
			continue
		}
		index := s.findIndex(contact.ID)
		if index+1 < len(s.candidates) && s.candidates[index+1].contact.ID == contact.ID {
			continue
		}
		s.candidates = slices.Insert(s.candidates, index, &candidate{contact: contact})
	}
	s.candidates = s.candidates[:min(len(s.candidates), maxCandidates)]
}

// IsExact reports whether the closest candidates are believed to be the closest in the network.
func (s *Search) IsExact() bool { return s.isExact }

// GetAfter returns the After field for requests of this search.
func (s *Search) GetAfter() *identity.NodeID { return s.after }

// iterateWindow yields the closest candidates, width of them, that have not failed, been slow to answer,
// or stayed busy.
func (s *Search) iterateWindow(now time.Time, width int) iter.Seq[*candidate] {
	return func(yield func(*candidate) bool) {
		count := 0
		for _, c := range s.candidates {
			if c.status == failed || c.status == pending && now.After(c.slowAt) || c.hasStayedBusy(now) {
				continue
			}
			if count++; count > width || !yield(c) {
				return
			}
		}
	}
}

// ListWindow returns the closest usable candidates, whether asked or not.
func (s *Search) ListWindow(now time.Time) []wire.Contact {
	contacts := make([]wire.Contact, 0, s.width)
	for c := range s.iterateWindow(now, s.width) {
		contacts = append(contacts, c.contact)
	}
	return contacts
}

// ListBusy returns the candidates that have left the window because they stayed busy. They may be asked again.
func (s *Search) ListBusy(now time.Time) (contacts []wire.Contact) {
	for _, c := range s.candidates {
		if c.hasStayedBusy(now) {
			contacts = append(contacts, c.contact)
		}
	}
	return contacts
}

// IsReady reports whether contact may be asked now.
func (s *Search) IsReady(contact wire.Contact, now time.Time) bool {
	c := s.find(contact)
	return c != nil && c.status == unasked && !now.Before(c.retryAt)
}

// CountActive returns the number of requests that are not yet due for a hedge.
func (s *Search) CountActive(now time.Time) int {
	count := 0
	for _, c := range s.candidates {
		if c.status == pending && now.Before(c.hedgeAt) {
			count++
		}
	}
	return count
}

// countOverdue returns the number of unanswered requests that are due for a hedge.
func (s *Search) countOverdue(now time.Time) int {
	count := 0
	for _, c := range s.candidates {
		if c.status == pending && !now.Before(c.hedgeAt) {
			count++
		}
	}
	return count
}

// GetHedgeDelay returns how long to wait for a peer with the given RTT before asking another too.
func GetHedgeDelay(roundTrip time.Duration) time.Duration {
	return max(roundTrip*3/2, 20*time.Millisecond)
}

// MarkAsked records a request to contact.
func (s *Search) MarkAsked(contact wire.Contact, now time.Time, hedgeDelay time.Duration) {
	if c := s.find(contact); c != nil {
		// The wait covers a peer with twice the expected RTT that loses a packet.
		slowDelay := max(5*hedgeDelay, 300*time.Millisecond)
		c.status, c.hedgeAt, c.slowAt = pending, now.Add(hedgeDelay), now.Add(min(slowDelay, hedgeDelay+time.Second))
	}
}

// MarkAnswered records the reply of contact, and adds the nodes that it lists.
func (s *Search) MarkAnswered(contact wire.Contact, reply wire.Peers) {
	s.Add(reply.Contacts)
	listsReplica := slices.ContainsFunc(reply.Contacts, func(listed wire.Contact) bool { return listed.Replica })
	listsCache := slices.ContainsFunc(reply.Contacts, func(listed wire.Contact) bool { return listed.Cache })
	if s.after == nil && (listsReplica || listsCache) {
		s.hasShortFirstPage = true
	}
	if reply.Wide || listsReplica || s.ranksItselfAmongClosest(contact, reply.Contacts) {
		s.isExact = true
	}
	reply.Contacts = nil
	for _, c := range s.candidates[s.findIndex(contact.ID):] {
		if c.contact.ID != contact.ID {
			break
		}
		c.status = failed
		if c.contact.Address == contact.Address {
			*c = candidate{contact: c.contact, status: answered, reply: reply, listsReplica: listsReplica}
		}
	}
}

// ranksItselfAmongClosest reports whether sender is closer to the target than a node that it lists.
// The target is then in its neighborhood, which every routing table knows completely.
func (s *Search) ranksItselfAmongClosest(sender wire.Contact, listed []wire.Contact) bool {
	return slices.ContainsFunc(listed, func(other wire.Contact) bool {
		return other.Address.IsValid() && !other.Cache && routing.CompareDistance(s.target, sender.ID, other.ID) < 0
	})
}

// MarkBusy records that contact may be asked again at retryAt.
func (s *Search) MarkBusy(contact wire.Contact, now, retryAt time.Time) {
	if c := s.find(contact); c != nil && (c.status == pending || c.status == unasked) {
		c.status, c.retryAt = unasked, retryAt
		if c.busyDeadline.IsZero() {
			c.busyDeadline = now.Add(maxBusyWait)
		}
	}
}

// MarkFailed records that contact gave no usable answer.
func (s *Search) MarkFailed(contact wire.Contact) {
	if c := s.find(contact); c != nil {
		c.status = failed
	}
}

// IsSettled reports whether every node in the window has answered.
func (s *Search) IsSettled(now time.Time) bool {
	for c := range s.iterateWindow(now, s.width) {
		if c.status != answered {
			return false
		}
	}
	return true
}

// isAwaitingTarget reports whether the node that the search seeks is listed as live, and may still
// answer. It is then most likely just slow, and further nodes would only list the same address.
func (s *Search) isAwaitingTarget(now time.Time) bool {
	return now.Sub(s.targetListedAt) < targetTimeout && slices.ContainsFunc(s.candidates, func(c *candidate) bool {
		return c.contact.ID == s.target && (c.status == unasked || c.status == pending)
	})
}

// mayReachTarget reports whether an address of the target is known that has neither answered, failed
// nor been slow.
func (s *Search) mayReachTarget(now time.Time) bool {
	for c := range s.iterateWindow(now, 1) {
		return c.contact.ID == s.target && c.status != answered
	}
	return false
}

// HasPending reports whether any request is unanswered.
func (s *Search) HasPending() bool {
	return slices.ContainsFunc(s.candidates, func(c *candidate) bool { return c.status == pending })
}

// Restart forgets every outcome, so that all candidates are asked again.
func (s *Search) Restart() {
	s.width, s.after = routing.NeighborhoodSize, nil
	for _, c := range s.candidates {
		if c.status != pending {
			*c = candidate{contact: c.contact}
		}
	}
}
