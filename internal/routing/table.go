// Package routing keeps the Kademlia table of directly reachable storage nodes.
package routing

import (
	"bytes"
	"slices"
	"sort"
	"sync"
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
)

type entry struct {
	contact  wire.Contact
	signed   identity.SignedRecord // The highest sequence number seen.
	sequence uint64
	// roundTrip is the smoothed RTT, or 0 if the node has never been contacted.
	roundTrip time.Duration
	heardAt   time.Time // Last direct contact.
	silentAt  time.Time // Zero while the node is presumed alive.

	// changedAt is when there was last news to pass on: a record, or isReportedSilent.
	changedAt time.Time
	// isReportedSilent lasts until a later record arrives, whatever this node hears directly.
	isReportedSilent bool
	// isAuthentic is set if signed came from the node itself, or has been verified.
	isAuthentic bool
}

func (e *entry) setRecord(signed identity.SignedRecord, sequence uint64, isAuthentic bool) {
	if isAuthentic && sequence != e.sequence {
		e.changedAt, e.isReportedSilent = time.Now(), false
	}
	e.signed, e.sequence, e.isAuthentic = signed, sequence, isAuthentic
}

func (e *entry) isLive() bool { return e.silentAt.IsZero() }

// Table is safe for concurrent use. It is one sorted slice, in which a bucket is only a count, so
// the same code serves buckets of 20 and of thousands.
type Table struct {
	self        identity.NodeID
	bucketWidth int

	mu               sync.Mutex
	entries          []*entry // Sorted by ID.
	bucketSizes      [idBits]int32
	typicalRoundTrip time.Duration
	heardAt          time.Time // Last direct contact with any node.
	isSynced         bool
}

// NewTable returns an empty table with bucketWidth entries per bucket.
func NewTable(self identity.NodeID, bucketWidth int) *Table {
	return &Table{self: self, bucketWidth: bucketWidth, typicalRoundTrip: defaultRoundTrip}
}

func (t *Table) findLocked(id identity.NodeID) (index int, found *entry) {
	index, isFound := slices.BinarySearchFunc(t.entries, id, func(e *entry, id identity.NodeID) int {
		return bytes.Compare(e.contact.ID[:], id[:])
	})
	if !isFound {
		return index, nil
	}
	return index, t.entries[index]
}

// ReportAlive records that the signer of record has answered from record.Address.
func (t *Table) ReportAlive(record identity.Record, signed identity.SignedRecord, roundTrip time.Duration) {
	contact, now := wire.NewContact(record), time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.heardAt = now
	_, e := t.findLocked(contact.ID)
	if e == nil {
		if e = t.insertLocked(contact); e == nil {
			return
		}
	}
	if e.roundTrip == 0 && roundTrip > 0 {
		t.typicalRoundTrip += (roundTrip - t.typicalRoundTrip) / 8
	}
	e.contact, e.heardAt, e.silentAt = contact, now, time.Time{}
	if roundTrip > 0 {
		e.roundTrip = roundTrip
	}
	if !e.isAuthentic || record.Sequence > e.sequence {
		e.setRecord(signed, record.Sequence, true)
	}
}

// ReportSilent records that the node did not answer.
func (t *Table) ReportSilent(id identity.NodeID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	_, e := t.findLocked(id)
	if e == nil || !e.isLive() {
		return
	}
	e.silentAt = time.Now()
	// Only neighbors pass silence on, and only while their own link works: one node's outage must
	// not make the whole network avoid its peers.
	if !e.isReportedSilent && e.silentAt.Sub(t.heardAt) < 3*time.Second && t.countCloserLocked(CountCommonBits(t.self, id)) < NeighborhoodSize {
		e.isReportedSilent, e.changedAt = true, e.silentAt
	}
}

// countCloserLocked returns the number of entries in the buckets that are closer than bucket.
func (t *Table) countCloserLocked(bucket int) (count int) {
	for _, size := range t.bucketSizes[bucket+1:] {
		count += int(size)
	}
	return count
}

// Remove forgets a node that has left, or is no longer directly reachable.
func (t *Table) Remove(id identity.NodeID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.removeLocked(id)
}

func (t *Table) removeLocked(id identity.NodeID) {
	if index, e := t.findLocked(id); e != nil {
		t.entries = slices.Delete(t.entries, index, index+1)
		t.bucketSizes[CountCommonBits(t.self, id)]--
	}
}

// findRoomLocked reports whether id fits its bucket, and which silent entry must leave for it.
// Live entries are never displaced: long-lived nodes are the likeliest to stay.
func (t *Table) findRoomLocked(id identity.NodeID) (hasRoom bool, evicted *entry) {
	bucket := CountCommonBits(t.self, id)
	if bucket == idBits {
		return false, nil
	}
	width := t.bucketWidth
	if len(t.entries) >= maxEntries {
		width = min(width, NeighborhoodSize)
	}
	if t.countCloserLocked(bucket) < 2*NeighborhoodSize {
		width = max(width, nearBucketWidth)
	}
	if int(t.bucketSizes[bucket]) < width {
		return true, nil
	}
	walkByDistance(t.entries, &id, 0, func(e *entry) bool {
		if CountCommonBits(e.contact.ID, id) <= bucket {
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
		t.removeLocked(evicted.contact.ID)
	}
	index, _ := t.findLocked(contact.ID)
	e := &entry{contact: contact}
	t.entries = slices.Insert(t.entries, index, e)
	t.bucketSizes[CountCommonBits(t.self, contact.ID)]++
	return e
}

// IsUseful reports whether an answer from contact would add to the table or correct it.
func (t *Table) IsUseful(contact wire.Contact) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, e := t.findLocked(contact.ID); e != nil {
		return !e.isLive() || e.contact.Address != contact.Address
	}
	hasRoom, _ := t.findRoomLocked(contact.ID)
	return hasRoom
}

// walkByDistance visits entries, which share their first depth bits, in order of distance from
// target, until visit returns false. It returns whether it reached the end.
func walkByDistance(entries []*entry, target *identity.NodeID, depth int, visit func(*entry) bool) bool {
	switch len(entries) {
	case 0:
		return true
	case 1:
		return visit(entries[0])
	}
	split := sort.Search(len(entries), func(index int) bool { return getBit(&entries[index].contact.ID, depth) == 1 })
	near, far := entries[:split], entries[split:]
	if getBit(target, depth) == 1 {
		near, far = far, near
	}
	return walkByDistance(near, target, depth+1, visit) && walkByDistance(far, target, depth+1, visit)
}
