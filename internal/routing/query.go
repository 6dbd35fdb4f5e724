package routing

import (
	"net/netip"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

// Peer is a snapshot of a table entry.
type Peer struct {
	wire.Contact
	Sequence uint64
	// RoundTrip is 0, and LastSeenAt is the zero time, if the node has never been contacted.
	RoundTrip  time.Duration
	LastSeenAt time.Time
	// UnresponsiveAt is when the node was first found unresponsive, or the zero time if it is presumed alive.
	UnresponsiveAt time.Time
	// HasHandedOver means that the node has drained, so its departure loses no provider record.
	HasHandedOver bool
	// IsOutdated is wire.IsOutdated of the node's record, and false if the table has not seen one.
	IsOutdated bool

	isAuthentic bool
	signed      identity.SignedRecord
}

// IsLive reports whether the node is presumed alive.
func (p Peer) IsLive() bool { return p.UnresponsiveAt.IsZero() }

func (t *Table) describeEntry(e *entry) Peer {
	return Peer{
		Contact: e.getContact(), Sequence: e.sequence,
		RoundTrip: e.roundTrip, LastSeenAt: t.toTime(e.lastSeenAt), UnresponsiveAt: t.toTime(e.unresponsiveAt),
		HasHandedOver: e.handoverSequence >= max(e.sequence, 1), IsOutdated: e.isOutdated, isAuthentic: e.isAuthentic, signed: e.signed,
	}
}

// Find returns the entry for id.
func (t *Table) Find(id identity.NodeID) (Peer, bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, e := t.findLocked(id); e != nil {
		return t.describeEntry(e), true
	}
	return Peer{}, false
}

// IsUnresponsiveAt reports whether the node is known to be unresponsive at address.
func (t *Table) IsUnresponsiveAt(id identity.NodeID, address netip.AddrPort) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	_, e := t.findLocked(id)
	return e != nil && !e.isLive() && e.getAddress() == address
}

// Query selects nodes by their distance from Target.
type Query struct {
	Target identity.NodeID
	// After, if set, skips nodes that are no farther from Target than this ID is.
	After               *identity.NodeID
	Count               int
	IncludeUnresponsive bool
}

// FindClosest returns the nodes that query selects, closest first.
func (t *Table) FindClosest(query Query) []wire.Contact {
	t.mu.Lock()
	defer t.mu.Unlock()
	contacts := make([]wire.Contact, 0, min(query.Count, len(t.entries)))
	walkByDistance(t.entries, &query.Target, 0, func(e *entry) bool {
		isSkipped := query.After != nil && CompareDistance(query.Target, e.id, *query.After) <= 0
		if !isSkipped && (query.IncludeUnresponsive || e.isLive()) && t.isDialable(e.carriers) {
			contacts = append(contacts, e.getContact())
		}
		return len(contacts) < query.Count
	})
	return contacts
}

// ListNeighbors returns the liveCount live nodes that are closest to this one, and the unresponsive
// nodes between them, closest first.
func (t *Table) ListNeighbors(liveCount int) (peers []Peer) {
	t.mu.Lock()
	defer t.mu.Unlock()
	peers = make([]Peer, 0, min(liveCount, len(t.entries)))
	walkByDistance(t.entries, &t.self, 0, func(e *entry) bool {
		peers = append(peers, t.describeEntry(e))
		if e.isLive() {
			liveCount--
		}
		return liveCount > 0
	})
	return peers
}

// Sample returns up to count entries for which accept is true, chosen uniformly. accept runs
// with the table locked.
func (t *Table) Sample(count int, accept func(Peer) bool) []Peer {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.entries) == 0 {
		return nil
	}
	// A stride that is a prime larger than the table visits every index once.
	const stride = 2_147_483_647
	size := uint64(len(t.entries))
	var peers []Peer
	for step, index := uint64(0), t.random.Uint64N(size); step < size && len(peers) < count; step, index = step+1, (index+stride)%size {
		if peer := t.describeEntry(&t.entries[index]); accept(peer) {
			peers = append(peers, peer)
		}
	}
	return peers
}

// SampleContacts is Sample for callers that only dial.
func (t *Table) SampleContacts(count int, accept func(Peer) bool) []wire.Contact {
	var contacts []wire.Contact
	for _, peer := range t.Sample(count, func(peer Peer) bool { return t.isDialable(peer.Carriers) && accept(peer) }) {
		contacts = append(contacts, peer.Contact)
	}
	return contacts
}

// CountLive returns the number of nodes that are presumed alive.
func (t *Table) CountLive() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	count := 0
	for index := range t.entries {
		if t.entries[index].isLive() {
			count++
		}
	}
	return count
}

// CountOutdated returns the number of nodes that are presumed alive and have Peer.IsOutdated.
func (t *Table) CountOutdated() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	count := 0
	for index := range t.entries {
		if e := &t.entries[index]; e.isLive() && e.isOutdated {
			count++
		}
	}
	return count
}

// CountEntries returns the number of nodes, unresponsive ones included.
func (t *Table) CountEntries() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.entries)
}

// EstimateRoundTrip returns the measured RTT to id, or else the typical RTT to other nodes.
func (t *Table) EstimateRoundTrip(id identity.NodeID) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, e := t.findLocked(id); e != nil && e.roundTrip > 0 {
		return e.roundTrip
	}
	return t.typicalRoundTrip
}

// FindSuperseding returns the record of id that makes others disregard its record with the given
// sequence number, or nil if there is none.
func (t *Table) FindSuperseding(id identity.NodeID, sequence uint64) identity.SignedRecord {
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, e := t.findLocked(id); e != nil && (e.sequence > sequence || e.sequence == sequence && e.isReportedUnresponsive) {
		return e.signed
	}
	return nil
}
