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
)

type record struct {
	contact wire.Contact
	addedAt time.Time
}

// Records lists the nodes that have recently had a cached copy of a chunk. It is in memory, at
// most 3 MB, and separate from the replicas' records, which it therefore cannot displace.
type Records struct {
	mu      sync.Mutex
	byKey   map[chunk.Key][]record // Oldest first, never empty.
	sweptAt time.Time
}

// Add records contact as a cache of key, and returns false if there is no room.
func (r *Records) Add(key chunk.Key, contact wire.Contact) bool {
	now := time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sweepLocked(now)
	records, isKnown := r.byKey[key]
	if !isKnown && !r.hasRoomForKeyLocked(contact) {
		return false
	}
	records = slices.DeleteFunc(records, func(old record) bool { return old.contact.ID == contact.ID })
	if len(records) == maxRecordsPerKey {
		if now.Sub(records[0].addedAt) < minRecordAge {
			return false
		}
		records = slices.Delete(records, 0, 1)
	}
	contact.Cache, contact.Replica = true, false
	if r.byKey == nil {
		r.byKey = make(map[chunk.Key][]record)
	}
	r.byKey[key] = append(records, record{contact: contact, addedAt: now})
	return true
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

// Sample returns up to count random caches of key.
func (r *Records) Sample(key chunk.Key, count int) wire.Contacts {
	now := time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sweepLocked(now)
	records := r.byKey[key]
	for len(records) > 0 && now.Sub(records[0].addedAt) > recordLifetime {
		records = records[1:]
	}
	if len(records) == 0 {
		return nil
	}
	contacts := make(wire.Contacts, min(count, len(records)))
	for index, recordIndex := range rand.Perm(len(records))[:len(contacts)] {
		contacts[index] = records[recordIndex].contact
	}
	return contacts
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
