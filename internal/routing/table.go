// Package routing keeps the Kademlia table of directly reachable storage nodes.
package routing

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// nearBucketWidth is the least width of the buckets that hold this node's neighbors, which
	// it has to know completely.
	nearBucketWidth = 4 * NeighborhoodSize
	// defaultRoundTrip stands in until a round trip has been measured.
	defaultRoundTrip = 150 * time.Millisecond

	// An unresponsive node stays for unresponsiveTTL, to be probed for its return. The closest
	// retainedCount stay for retainedTTL: after a long partition they lead back to its other side.
	unresponsiveTTL = 30 * time.Minute
	retainedTTL     = 7 * 24 * time.Hour
	retainedCount   = 3 * NeighborhoodSize

	// The node's own link counts as down after minOutageTime without contact, in which at least
	// minOutageTimeouts live nodes have timed out. That time exceeds the timeout of one call.
	minOutageTime     = 6 * time.Second
	minOutageTimeouts = 5
)

// Table is safe for concurrent use. It is one sorted slice, in which a bucket is only a count, so
// the same code serves buckets of 20 and of thousands.
type Table struct {
	self        identity.NodeID
	bucketWidth int
	epoch       time.Time
	families    atomic.Uint32 // identity.Families

	mu               sync.Mutex
	entries          []entry // Sorted by ID. A pointer to one is valid until the next insertion or removal.
	bucketSizes      [idBits]int32
	typicalRoundTrip time.Duration
	lastSeenAt       instant // Last direct contact with any node.
	isSynced         bool
	isDialable       func(identity.Carriers) bool
	random           *rand.Rand
	// timeoutCount is the number of live nodes that have timed out since lastSeenAt.
	timeoutCount  int
	isInOutage    bool
	outageEndedAt instant
}

// NewTable returns an empty table with bucketWidth entries per bucket.
func NewTable(self identity.NodeID, bucketWidth int) *Table {
	return &Table{
		self: self, bucketWidth: bucketWidth, epoch: time.Now().Add(-time.Hour),
		typicalRoundTrip: defaultRoundTrip, random: rand.New(rand.NewChaCha8(self)),
		isDialable: func(identity.Carriers) bool { return true },
	}
}

// SetDialFilter makes FindClosest and SampleContacts pass over the nodes whose carriers isDialable refuses. It runs
// with the table locked.
func (t *Table) SetDialFilter(isDialable func(identity.Carriers) bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.isDialable = isDialable
}

// SetRandom replaces the generator behind samples, which by default depends only on the node's ID.
func (t *Table) SetRandom(random *rand.Rand) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.random = random
}

func (t *Table) findLocked(id identity.NodeID) (index int, found *entry) {
	index = sort.Search(len(t.entries), func(index int) bool { return bytes.Compare(t.entries[index].id[:], id[:]) >= 0 })
	if index == len(t.entries) || t.entries[index].id != id {
		return index, nil
	}
	return index, &t.entries[index]
}

// ReportAlive records that the signer of record has answered from one of its addresses.
func (t *Table) ReportAlive(record identity.Record, signed identity.SignedRecord, roundTrip time.Duration) {
	contact, now := wire.NewContact(record), t.getNow()
	alternate, _ := t.selectAddress(&contact, record.Alternate)
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.isInOutage {
		t.outageEndedAt = now
	}
	t.lastSeenAt, t.timeoutCount, t.isInOutage = now, 0, false
	_, e := t.findLocked(contact.ID)
	if e == nil {
		if e = t.insertLocked(contact); e == nil {
			return
		}
	}
	if e.roundTrip == 0 && roundTrip > 0 {
		t.typicalRoundTrip += (roundTrip - t.typicalRoundTrip) / 8
	}
	if record.Sequence <= e.sequence && e.space.IsKnown() {
		contact.Space = e.space // A session keeps the record of its handshake.
	}
	e.setAlive(contact, alternate)
	e.isOutdated = wire.IsOutdated(record.Capabilities)
	e.lastSeenAt = now
	if roundTrip > 0 {
		e.roundTrip = roundTrip
	}
	if !e.isAuthentic || record.Sequence >= e.sequence {
		e.setRecord(signed, record.Sequence, now)
	}
}

// ReportUnresponsive records that the node did not answer.
func (t *Table) ReportUnresponsive(id identity.NodeID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	_, e := t.findLocked(id)
	if e == nil || !e.isLive() {
		return
	}
	e.unresponsiveAt = t.getNow()
	t.timeoutCount++
	t.isInOutage = t.timeoutCount >= minOutageTimeouts && e.unresponsiveAt-t.lastSeenAt > minOutageTime
	// Only neighbors pass a timeout on, and only while their own link works: one node's outage must
	// not make the whole network avoid its peers.
	if !e.isReportedUnresponsive && e.unresponsiveAt-t.lastSeenAt < 3*time.Second && t.isNeighborLocked(id) {
		e.isReportedUnresponsive, e.changedAt = true, e.unresponsiveAt
	}
}

// SetHandoverSequence sets Peer.HasHandedOver for the node's records up to sequence. 0 clears it.
func (t *Table) SetHandoverSequence(id identity.NodeID, sequence uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, e := t.findLocked(id); e != nil {
		e.handoverSequence = sequence
	}
}

// GetOutageEnd returns the first contact after the last outage of the node's own link, or the zero time.
func (t *Table) GetOutageEnd() time.Time {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.toTime(t.outageEndedAt)
}

// isNeighborLocked reports whether fewer than NeighborhoodSize live nodes are in closer buckets than id.
func (t *Table) isNeighborLocked(id identity.NodeID) bool {
	bucket, closerCount := CountCommonBits(t.self, id), 0
	walkByDistance(t.entries, &t.self, 0, func(e *entry) bool {
		isCloser := CountCommonBits(t.self, e.id) > bucket
		if isCloser && e.isLive() {
			closerCount++
		}
		return isCloser && closerCount < NeighborhoodSize
	})
	return closerCount < NeighborhoodSize
}

// countCloserLocked returns the number of entries in the buckets that are closer than bucket.
func (t *Table) countCloserLocked(bucket int) (count int) {
	for _, size := range t.bucketSizes[bucket+1:] {
		count += int(size)
	}
	return count
}

// Prune removes the unresponsive nodes that have expired. It also frees the records that ListChanges
// no longer returns. Those of neighbors stay, for FindSuperseding.
func (t *Table) Prune() {
	now := t.getNow()
	t.mu.Lock()
	defer t.mu.Unlock()
	isExpired := make(map[identity.NodeID]bool)
	liveCount, keptCount := 0, 0
	walkByDistance(t.entries, &t.self, 0, func(e *entry) bool {
		switch age := now - e.unresponsiveAt; {
		case e.isLive():
			liveCount++
		case age <= unresponsiveTTL:
		case age <= retainedTTL && keptCount < retainedCount:
			keptCount++
		default:
			isExpired[e.id] = true
			t.bucketSizes[CountCommonBits(t.self, e.id)]--
		}
		isNews := now-e.changedAt <= MaxChangeAge
		e.hasMoved = e.hasMoved && isNews
		if !isNews && liveCount > nearBucketWidth {
			e.signed = nil
		}
		return true
	})
	t.entries = slices.DeleteFunc(t.entries, func(e entry) bool { return isExpired[e.id] })
}

func (t *Table) removeLocked(id identity.NodeID) {
	if index, e := t.findLocked(id); e != nil {
		t.entries = slices.Delete(t.entries, index, index+1)
		t.bucketSizes[CountCommonBits(t.self, id)]--
	}
}

// isNearLocked reports whether bucket holds neighbors.
func (t *Table) isNearLocked(bucket int) bool {
	return t.countCloserLocked(bucket) < 2*NeighborhoodSize
}

// hasRoomLocked reports whether bucket is below its width, in a table of entryCount entries.
func (t *Table) hasRoomLocked(bucket, entryCount int) bool {
	size, width := int(t.bucketSizes[bucket]), t.bucketWidth
	if entryCount >= maxEntries {
		width = min(width, NeighborhoodSize)
	}
	return size < width || size < nearBucketWidth && t.isNearLocked(bucket)
}

// findRoomLocked reports whether id fits its bucket, and which unresponsive entry must leave for it.
// Live entries are never displaced: long-lived nodes are the likeliest to stay.
func (t *Table) findRoomLocked(id identity.NodeID) (hasRoom bool, evicted *entry) {
	bucket := CountCommonBits(t.self, id)
	if bucket == idBits {
		return false, nil
	}
	if t.hasRoomLocked(bucket, len(t.entries)) {
		return true, nil
	}
	walkByDistance(t.entries, &id, 0, func(e *entry) bool {
		if CountCommonBits(e.id, id) <= bucket {
			return false
		}
		if !e.isLive() {
			evicted = e
		}
		return evicted == nil
	})
	return evicted != nil, evicted
}

func (t *Table) insertLocked(contact wire.Contact) *entry {
	hasRoom, evicted := t.findRoomLocked(contact.ID)
	if !hasRoom {
		return nil
	}
	if evicted != nil {
		t.removeLocked(evicted.id)
	}
	index, _ := t.findLocked(contact.ID)
	t.entries = slices.Insert(t.entries, index, entry{id: contact.ID})
	t.bucketSizes[CountCommonBits(t.self, contact.ID)]++
	return &t.entries[index]
}

// IsUseful reports whether an answer from contact would add to the table or correct it.
func (t *Table) IsUseful(contact wire.Contact) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, e := t.findLocked(contact.ID); e != nil {
		return !e.isLive() || e.getAddress() != contact.Address
	}
	hasRoom, _ := t.findRoomLocked(contact.ID)
	return hasRoom
}

// walkByDistance visits entries, which share their first depth bits, in order of distance from
// target, until visit returns false. It returns whether it reached the end.
func walkByDistance(entries []entry, target *identity.NodeID, depth int, visit func(*entry) bool) bool {
	switch len(entries) {
	case 0:
		return true
	case 1:
		return visit(&entries[0])
	}
	split := sort.Search(len(entries), func(index int) bool { return getBit(&entries[index].id, depth) == 1 })
	near, far := entries[:split], entries[split:]
	if getBit(target, depth) == 1 {
		near, far = far, near
	}
	return walkByDistance(near, target, depth+1, visit) && walkByDistance(far, target, depth+1, visit)
}
