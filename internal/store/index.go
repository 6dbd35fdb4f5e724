package store

import (
	"bytes"
	"maps"
	"slices"
	"sync"

	"github.com/tidwall/btree"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkfile"
)

// condition is what this process knows about a chunk's file.
type condition uint8

const (
	unverified condition = iota // Only its name is known.
	durable                     // It has been verified and synced.
	damaged                     // It has failed verification or a sync, and has to be rewritten.
)

// replica is a stored chunk. Its key's lock guards changes.
type replica struct {
	chunkfile.Entry
	condition condition
	// isRetired differs from Entry.Retired if a read-only disk has prevented the rename.
	isRetired bool
	// replicaCount is the highest count of RaiseReplicaCount, or 0.
	replicaCount uint8
}

// index is the ordered set of stored chunks.
type index struct {
	mutex       sync.RWMutex // Guards the fields below. The tree's own locking does not cover Len.
	tree        *btree.BTreeG[replica]
	damagedKeys map[chunk.Key]struct{}
}

func newIndex() *index {
	isLess := func(a, b replica) bool { return bytes.Compare(a.Key[:], b.Key[:]) < 0 }
	return &index{tree: btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true}), damagedKeys: map[chunk.Key]struct{}{}}
}

func newPivot(key chunk.Key) replica { return replica{Entry: chunkfile.Entry{Key: key}} }

func (x *index) get(key chunk.Key) (replica, bool) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.tree.Get(newPivot(key))
}

func (x *index) set(stored replica) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.tree.Set(stored)
	if stored.condition == damaged {
		x.damagedKeys[stored.Key] = struct{}{}
	} else {
		delete(x.damagedKeys, stored.Key)
	}
}

func (x *index) remove(key chunk.Key) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.tree.Delete(newPivot(key))
	delete(x.damagedKeys, key)
}

func (x *index) count() int {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.tree.Len()
}

func (x *index) countDamaged() int {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return len(x.damagedKeys)
}

func (x *index) listDamaged() []chunk.Key {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return slices.Collect(maps.Keys(x.damagedKeys))
}

// appendKeys appends the keys that follow after, until keys has limit elements.
func (x *index) appendKeys(keys []chunk.Key, after chunk.Key, limit int) []chunk.Key {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	x.tree.Ascend(newPivot(after), func(stored replica) bool {
		if stored.Key != after && len(keys) < limit {
			keys = append(keys, stored.Key)
		}
		return len(keys) < limit
	})
	return keys
}
