// Package hotkey makes a chunk's serving capacity grow with its demand. Records and Announce are
// protocol version 1, so that every reader can be sent to a cache; Spreader is version 3.
package hotkey

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// recordLifetime is short, because a cache can leave without notice.
	recordLifetime = 30 * time.Second
	// minRecordAge protects a record from replacement, so a flood of announcements spills outward
	// instead of churning the list.
	minRecordAge     = 5 * time.Second
	maxRecordsPerKey = 48
	maxRecordKeys    = 512
	// maxKeysPerCache keeps one peer from filling the table with keys that only it announces.
	maxKeysPerCache = maxRecordKeys / 4

	defaultAlwaysOnWeight         = 8
	newRecordAge, newRecordWeight = 1500 * time.Millisecond, 3
)

type record struct {
	contact wire.Contact
	addedAt time.Time
	// spareRate is the unused uplink that the cache reported at reportedAt, in bytes per second.
	spareRate  int
	reportedAt time.Time
}

// Records lists the nodes that have recently had a cached copy of a chunk. It is in memory, at
// most 5 MB, and separate from the replicas' records, which it therefore cannot displace.
type Records struct {
	mu      sync.Mutex
	byKey   map[chunk.Key][]record // Oldest first, never empty.
	sweptAt time.Time
}

// Add records contact as a cache of key, and returns false if there is no room.
func (r *Records) Add(key chunk.Key, contact wire.Contact) bool {
	return r.AddWithSpareRate(key, contact, 0)
}

// AddWithSpareRate is Add for a cache that reports spareRate bytes per second of unused uplink. With
// 0, or if contact is not always-on, any previous report remains.
func (r *Records) AddWithSpareRate(key chunk.Key, contact wire.Contact, spareRate uint32) bool {
	now := time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sweepLocked(now)
	records, isKnown := r.byKey[key]
	if !isKnown && !r.hasRoomForKeyLocked(contact) {
		return false
	}
	var added record
	if index := slices.IndexFunc(records, func(old record) bool { return old.contact.ID == contact.ID }); index >= 0 {
		added = records[index]
		records = slices.Delete(records, index, index+1)
	}
	if len(records) == maxRecordsPerKey {
		index := findReplaceable(records, contact, now)
		if index < 0 {
			return false
		}
		records = slices.Delete(records, index, index+1)
	}
	contact.Cache, contact.Replica = true, false
	if r.byKey == nil {
		r.byKey = make(map[chunk.Key][]record)
	}
	added.contact, added.addedAt = contact, now
	if spareRate > 0 && contact.AlwaysOn {
		added.spareRate, added.reportedAt = int(min(spareRate, maxSpareRate)), now
	}
	r.byKey[key] = append(records, added)
	return true
}

// findReplaceable returns the index of the record that contact may replace, or -1. Readers come
// and go by the thousand, and must not displace the always-on caches.
func findReplaceable(records []record, contact wire.Contact, now time.Time) int {
	index := slices.IndexFunc(records, func(old record) bool { return !old.contact.AlwaysOn || now.Sub(old.addedAt) > recordLifetime })
	switch {
	case index >= 0 && (contact.AlwaysOn || now.Sub(records[index].addedAt) >= minRecordAge):
		return index
	case contact.AlwaysOn && now.Sub(records[0].addedAt) >= newRecordAge:
		return 0
	}
	return -1
}

func (r *Records) hasRoomForKeyLocked(contact wire.Contact) bool {
	keyCount := 0
	for _, records := range r.byKey {
		if records[len(records)-1].contact.ID == contact.ID {
			keyCount++
		}
	}
	return len(r.byKey) < maxRecordKeys && keyCount < maxKeysPerCache
}

func (r *Records) sweepLocked(now time.Time) {
	if now.Sub(r.sweptAt) > time.Second {
		r.sweptAt = now
		maps.DeleteFunc(r.byKey, func(_ chunk.Key, records []record) bool {
			return now.Sub(records[len(records)-1].addedAt) > recordLifetime
		})
	}
}

// listLocked returns the unexpired records of key.
func (r *Records) listLocked(key chunk.Key, now time.Time) []record {
	r.sweepLocked(now)
	records := r.byKey[key]
	for len(records) > 0 && now.Sub(records[0].addedAt) > recordLifetime {
		records = records[1:]
	}
	return records
}

// getWeight favors the caches that are likely to be fast and still present, those with spare
// uplink, and new ones, which few readers know yet.
func (r record) getWeight(now time.Time, alwaysOnWeight int) int {
	switch {
	case !r.contact.AlwaysOn:
		return 1
	case r.getSpareRate(now) > 0:
		return alwaysOnWeight * (1 + r.getSpareRate(now)*spareWeight/maxSpareRate)
	case now.Sub(r.addedAt) < newRecordAge:
		return alwaysOnWeight * newRecordWeight
	}
	return alwaysOnWeight
}

// Sample returns up to count caches of key, drawn by weight without replacement.
func (r *Records) Sample(key chunk.Key, count int) wire.Contacts {
	return r.drawSample(key, count, defaultAlwaysOnWeight)
}

// SampleEvenly is Sample for a cache that is overloaded, as the other always-on ones then are.
func (r *Records) SampleEvenly(key chunk.Key, count int) wire.Contacts {
	return r.drawSample(key, count, 1)
}

func (r *Records) drawSample(key chunk.Key, count, alwaysOnWeight int) (contacts wire.Contacts) {
	now := time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	records := r.listLocked(key, now)
	var weights [maxRecordsPerKey]int
	totalWeight := 0
	for index := range records {
		weights[index] = records[index].getWeight(now, alwaysOnWeight)
		totalWeight += weights[index]
	}
	for len(contacts) < min(count, len(records)) {
		index := 0
		for offset := rand.IntN(totalWeight); offset >= weights[index]; index++ {
			offset -= weights[index]
		}
		contacts = append(contacts, records[index].contact)
		totalWeight, weights[index] = totalWeight-weights[index], 0
	}
	return contacts
}

// Find returns the contact of id, if it is listed as a cache of key.
func (r *Records) Find(key chunk.Key, id identity.NodeID) (contact wire.Contact, isListed bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, listed := range r.listLocked(key, time.Now()) {
		if listed.contact.ID == id {
			return listed.contact, true
		}
	}
	return contact, false
}

// CountAlwaysOn returns the number of always-on caches of key.
func (r *Records) CountAlwaysOn(key chunk.Key) (count int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, listed := range r.listLocked(key, time.Now()) {
		if listed.contact.AlwaysOn {
			count++
		}
	}
	return count
}

// Count returns the number of records.
func (r *Records) Count() (count int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sweepLocked(time.Now())
	for _, records := range r.byKey {
		count += len(records)
	}
	return count
}
