// Package hotkey makes a chunk's serving capacity grow with its demand. Records and Announcer are
// protocol version 1, so that every reader can be sent to a cache; Spreader is version 3.
// docs/serving.md specifies the rules.
package hotkey

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// recordTTL is short, because a cache can leave without notice.
	recordTTL = 30 * time.Second
	// minRecordAge protects a record from replacement, so a flood of announcements spills outward
	// instead of churning the list.
	minRecordAge = 5 * time.Second
	// Clients come and go by the thousand, so their records have a limit of their own for each key.
	maxNodeRecords, maxClientRecords = 192, 48
	maxRecordKeys                    = 512
	maxRecordCount                   = maxRecordKeys * maxClientRecords
	// maxKeysPerCache keeps one peer from filling the table with keys that only it announces.
	maxKeysPerCache = maxRecordKeys / 4
)

type record struct {
	contact wire.Contact
	addedAt time.Time
	// statedRate is the bytes per second that the cache can give to the chunk, or 0 if it has not said.
	statedRate uint32
}

func (r record) getRate() float64 {
	return float64(min(cmp.Or(r.statedRate, r.contact.UplinkRate, assumedUplinkRate), maxSourceRate))
}

// keyRecords are the caches of one key, oldest first.
type keyRecords struct {
	nodes, clients []record
	// lastCache announced the key last, at updatedAt.
	lastCache identity.NodeID
	updatedAt time.Time
	// hasShortage is set while the nodes do not cover the demand.
	hasShortage bool
}

// Records lists the nodes that have recently had a cached copy of a chunk. It is in memory, at most
// 5 MB, and separate from the replicas' records, which it therefore cannot displace.
type Records struct {
	mu          sync.Mutex
	byKey       *simplelru.LRU[chunk.Key, *keyRecords] // In the order of updatedAt.
	recordCount int
	random      *rand.Rand
}

// NewRecords returns an empty table that draws its samples from random.
func NewRecords(random *rand.Rand) *Records {
	return &Records{byKey: newLRU[chunk.Key, *keyRecords](maxRecordKeys), random: random}
}

// Add records contact as a cache of key, and returns false if there is no room.
func (r *Records) Add(key chunk.Key, contact wire.Contact) bool {
	return r.AddWithSpareRate(key, contact, 0)
}

// AddWithSpareRate is Add for a cache that can give spareRate bytes per second to the chunk. With 0,
// any previous rate remains.
func (r *Records) AddWithSpareRate(key chunk.Key, contact wire.Contact, spareRate uint32) bool {
	now := time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	entry := r.findLocked(key, now)
	if entry == nil {
		if !r.hasRoomForKeyLocked(contact.ID) {
			return false
		}
		entry = new(keyRecords)
	}
	list, limit := &entry.nodes, maxNodeRecords
	if contact.Weight == 0 {
		list, limit = &entry.clients, maxClientRecords
	}
	index := findRecord(*list, contact.ID)
	switch {
	case index >= 0:
		spareRate = cmp.Or(spareRate, (*list)[index].statedRate)
		r.deleteLocked(list, index)
	case len(*list) < limit && r.recordCount < maxRecordCount:
	case len(*list) > 0 && now.Sub((*list)[0].addedAt) >= minRecordAge:
		r.deleteLocked(list, 0)
	default:
		return false
	}
	contact.Cache = true
	contact.Replica = false
	*list = append(*list, record{contact: contact, addedAt: now, statedRate: spareRate})
	r.recordCount++
	entry.lastCache = contact.ID
	entry.updatedAt = now
	r.byKey.Add(key, entry)
	return true
}

func findRecord(records []record, id identity.NodeID) int {
	return slices.IndexFunc(records, func(listed record) bool { return listed.contact.ID == id })
}

func (r *Records) deleteLocked(list *[]record, index int) {
	*list = slices.Delete(*list, index, index+1)
	r.recordCount--
}

func (r *Records) hasRoomForKeyLocked(id identity.NodeID) bool {
	keyCount := 0
	for _, entry := range r.byKey.Values() {
		if entry.lastCache == id {
			keyCount++
		}
	}
	return r.byKey.Len() < maxRecordKeys && keyCount < maxKeysPerCache
}

func (r *Records) expireKeysLocked(now time.Time) {
	for r.byKey.Len() > 0 {
		_, oldest, _ := r.byKey.GetOldest()
		if now.Sub(oldest.updatedAt) <= recordTTL {
			return
		}
		r.recordCount -= len(oldest.nodes) + len(oldest.clients)
		r.byKey.RemoveOldest()
	}
}

// findLocked returns the unexpired records of key, or nil.
func (r *Records) findLocked(key chunk.Key, now time.Time) *keyRecords {
	r.expireKeysLocked(now)
	entry, isKnown := r.byKey.Peek(key)
	if !isKnown {
		return nil
	}
	for _, list := range [...]*[]record{&entry.nodes, &entry.clients} {
		for len(*list) > 0 && now.Sub((*list)[0].addedAt) > recordTTL {
			r.deleteLocked(list, 0)
		}
	}
	return entry
}

// updateEntry applies update to the records of key, if it has any.
func (r *Records) updateEntry(key chunk.Key, update func(*keyRecords)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if entry := r.findLocked(key, time.Now()); entry != nil {
		update(entry)
	}
}

// Sample returns up to count caches of key, drawn in proportion to their rates. A client may exit at
// any moment, so clients are drawn only while storage nodes do not suffice.
func (r *Records) Sample(key chunk.Key, count int) (contacts wire.Contacts) {
	r.updateEntry(key, func(entry *keyRecords) {
		records := entry.nodes
		if entry.hasShortage || len(records) == 0 {
			records = slices.Concat(records, entry.clients)
		}
		weights, totalWeight := make([]int64, len(records)), int64(0)
		for index, listed := range records {
			weights[index] = int64(listed.getRate())
			totalWeight += weights[index]
		}
		for range min(count, len(records)) {
			index := 0
			for offset := r.random.Int64N(totalWeight); offset >= weights[index]; index++ {
				offset -= weights[index]
			}
			contacts = append(contacts, records[index].contact)
			totalWeight -= weights[index]
			weights[index] = 0
		}
	})
	return contacts
}

// SumRates returns the bytes per second that the caches of key on storage nodes can give to it.
func (r *Records) SumRates(key chunk.Key) (totalRate float64) {
	r.updateEntry(key, func(entry *keyRecords) {
		for _, listed := range entry.nodes {
			totalRate += listed.getRate()
		}
	})
	return totalRate
}

// listNodes returns the records of key on storage nodes, the fastest first.
func (r *Records) listNodes(key chunk.Key) (records []record) {
	r.updateEntry(key, func(entry *keyRecords) { records = slices.Clone(entry.nodes) })
	slices.SortFunc(records, func(a, b record) int { return cmp.Compare(b.getRate(), a.getRate()) })
	return records
}

func (r *Records) remove(key chunk.Key, id identity.NodeID) {
	r.updateEntry(key, func(entry *keyRecords) {
		if index := findRecord(entry.nodes, id); index >= 0 {
			r.deleteLocked(&entry.nodes, index)
		}
	})
}

func (r *Records) setShortage(key chunk.Key, hasShortage bool) {
	r.updateEntry(key, func(entry *keyRecords) { entry.hasShortage = hasShortage })
}

// Count returns the number of records.
func (r *Records) Count() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.expireKeysLocked(time.Now())
	return r.recordCount
}
