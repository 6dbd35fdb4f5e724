package store

import (
	"iter"
	"maps"
	"slices"
	"sync"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkfile"
)

const (
	// maxAddedKeys bounds the keys that wait for TakeAddedKeys.
	maxAddedKeys = 16 << 10
	// An iteration copies pages that double from minPageLength to maxPageLength replicas, and looks at up to
	// maxVisitCount with the lock held, which takes about 20 µs.
	minPageLength, maxPageLength = 4, 256
	maxVisitCount                = 4096
)

// condition is what this process knows about a chunk's file.
type condition uint8

const (
	unverified  condition = iota // Only its name is known.
	durable                      // It has been verified and synced.
	damaged                      // It has failed verification or a sync, and has to be rewritten.
	provisional                  // Only an outdated listing names it. It exists only while the index is incomplete.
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

// index is the ordered set of stored chunks. It does no I/O, and is safe for concurrent use.
type index struct {
	mutex                    sync.RWMutex // Guards the fields below.
	replicas                 replicaList
	damagedKeys, retiredKeys map[chunk.Key]struct{}
	partSizes                map[chunkfile.Part]int
	addedKeys                []chunk.Key
}

func newIndex() *index {
	return &index{
		replicas: newReplicaList(), partSizes: map[chunkfile.Part]int{},
		damagedKeys: map[chunk.Key]struct{}{}, retiredKeys: map[chunk.Key]struct{}{},
	}
}

func (x *index) get(key chunk.Key) (replica, bool) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.replicas.get(key)
}

// set adds stored, or replaces the replica with its key.
func (x *index) set(stored replica) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if previous, isReplaced := x.replicas.set(stored); isReplaced {
		x.uncountLocked(previous)
	} else if stored.condition == durable && len(x.addedKeys) < maxAddedKeys {
		x.addedKeys = append(x.addedKeys, stored.Key)
	}
	x.countLocked(stored)
}

// addBatch adds the replicas of batch whose keys are new, and calls visit with each of batch. visit runs with the lock held.
func (x *index) addBatch(batch []packedReplica, visit func(stored replica, isAdded bool)) {
	slices.SortFunc(batch, func(a, b packedReplica) int { return compareKeys(&a.key, &b.key) })
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.replicas.merge(batch, func(packed *packedReplica, isNew bool) {
		stored := packed.unpack()
		if isNew {
			x.countLocked(stored)
		}
		visit(stored, isNew)
	})
}

func (x *index) countLocked(stored replica) {
	x.partSizes[stored.Part]++
	if stored.condition == damaged {
		x.damagedKeys[stored.Key] = struct{}{}
	}
	if stored.isRetired {
		x.retiredKeys[stored.Key] = struct{}{}
	}
}

func (x *index) remove(key chunk.Key) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if previous, isRemoved := x.replicas.remove(key); isRemoved {
		x.uncountLocked(previous)
	}
}

func (x *index) uncountLocked(previous replica) {
	delete(x.damagedKeys, previous.Key)
	delete(x.retiredKeys, previous.Key)
	x.partSizes[previous.Part]--
	if x.partSizes[previous.Part] == 0 {
		delete(x.partSizes, previous.Part)
	}
}

func (x *index) count() int {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.replicas.length
}

func (x *index) countInPart(part chunkfile.Part) int {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.partSizes[part]
}

// listParts returns the parts that have replicas, in ascending order.
func (x *index) listParts() []chunkfile.Part {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return slices.Sorted(maps.Keys(x.partSizes))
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

func (x *index) listRetired() []chunk.Key {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return slices.Collect(maps.Keys(x.retiredKeys))
}

func (x *index) takeAddedKeys() []chunk.Key {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	keys := x.addedKeys
	x.addedKeys = nil
	return keys
}

func (x *index) countBefore(key chunk.Key) int {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.replicas.countBefore(key)
}

func (x *index) findByRank(rank int) (chunk.Key, bool) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.replicas.findByRank(rank)
}

// findNext returns the first key that is greater than after.
func (x *index) findNext(after chunk.Key) (next chunk.Key, isFound bool) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	x.replicas.visitAfter(after, func(stored *packedReplica) bool {
		next = stored.key
		isFound = true
		return false
	})
	return next, isFound
}

// iterate yields the replicas whose keys are greater than after, in ascending order. If part is not nil, it yields only those
// in that part. It holds no lock while it yields, so a replica may have changed.
func (x *index) iterate(after chunk.Key, part *chunkfile.Part) iter.Seq[replica] {
	return func(yield func(replica) bool) {
		var page []packedReplica
		for cursor, length, isLast := after, minPageLength, false; !isLast; length = min(2*length, maxPageLength) {
			page, isLast = x.readPage(slices.Grow(page[:0], length), &cursor, part, length)
			for index := range page {
				if !yield(page[index].unpack()) {
					return
				}
			}
		}
	}
}

// readPage advances cursor over the replicas that it has looked at.
func (x *index) readPage(page []packedReplica, cursor *chunk.Key, part *chunkfile.Part, length int) (_ []packedReplica, isLast bool) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	visitCount, isLast := 0, true
	x.replicas.visitAfter(*cursor, func(stored *packedReplica) bool {
		if part == nil || stored.part == *part {
			page = append(page, *stored)
		}
		visitCount++
		if len(page) == length || visitCount == maxVisitCount {
			*cursor = stored.key
			isLast = false
		}
		return isLast
	})
	return page, isLast
}
