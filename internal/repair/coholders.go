package repair

import (
	"cmp"
	"iter"
	"slices"
	"sync"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
)

const (
	// maxCoholders leaves room for replacements beside holders that may return, in an entry of 32 bytes.
	maxCoholders = 11
	// maxCoholderNodes bounds the distinct nodes in the index. A node of the archive has a few hundred, and
	// one with 5 million chunks up to 12,000.
	maxCoholderNodes = 1 << 15
	// indexShardCount bounds the entries that an insertion moves, and that a scan visits under the lock.
	indexShardCount = 256
)

// nodeNumber is an index into coholderIndex.nodes, plus 1.
type nodeNumber uint16

// indexEntry has the co-holders of the stored chunk whose key has the given position.
type indexEntry struct {
	position uint64
	// numbers ends with its unused elements, which are 0.
	numbers [maxCoholders]nodeNumber
	// isLearned is false while the entry has only the co-holders that have named themselves.
	isLearned bool
}

func (e *indexEntry) listNumbers() []nodeNumber {
	if end := slices.Index(e.numbers[:], 0); end >= 0 {
		return e.numbers[:end]
	}
	return e.numbers[:]
}

// indexedNode summarizes the entries that name one co-holder, so that a probe needs no scan.
type indexedNode struct {
	key identity.PublicKey
	// digest is the sum of the positions of those entries, and sharedCount their number.
	digest      uint64
	sharedCount int
	// newestPosition is that of the entry that gained the node last. It may have lost it since.
	newestPosition uint64
}

// coholderIndex remembers who else holds each of this node's chunks, so that repair depends on no
// provider table. It does no I/O, and is safe for concurrent use.
//
// Invariant: only a stored chunk has an entry. Two nodes with equal digests of each other therefore
// both store every chunk that either expects the other to store.
type coholderIndex struct {
	// isStored is called under mu. The store drops a chunk before removeChunk is called.
	isStored func(position uint64) bool

	mu sync.Mutex
	// shards are selected by the low bits of a position, since a node's chunks share the high ones. Each is sorted.
	shards [indexShardCount][]indexEntry
	// Only compactIndex releases a number, so numbers are stable between its calls.
	nodes       []indexedNode
	numbers     map[identity.PublicKey]nodeNumber
	freeNumbers []nodeNumber
	// learnedCount counts the entries with isLearned. changeCount rises with every change.
	learnedCount int
	changeCount  uint64
}

func newCoholderIndex(isStored func(position uint64) bool) *coholderIndex {
	return &coholderIndex{isStored: isStored, numbers: make(map[identity.PublicKey]nodeNumber)}
}

func compareEntryPosition(entry indexEntry, position uint64) int {
	return cmp.Compare(entry.position, position)
}

// findEntryLocked returns an entry with no co-holders if position has none.
func (x *coholderIndex) findEntryLocked(position uint64) indexEntry {
	shard := x.shards[position%indexShardCount]
	if index, isFound := slices.BinarySearchFunc(shard, position, compareEntryPosition); isFound {
		return shard[index]
	}
	return indexEntry{position: position}
}

// storeEntryLocked replaces the entry of the same position. One that is neither learned nor has a co-holder is deleted.
func (x *coholderIndex) storeEntryLocked(entry indexEntry) {
	previous := x.findEntryLocked(entry.position)
	if previous == entry {
		return
	}
	x.countChangeLocked(&previous, &entry)
	shard := &x.shards[entry.position%indexShardCount]
	switch index, isFound := slices.BinarySearchFunc(*shard, entry.position, compareEntryPosition); {
	case !isFound:
		*shard = slices.Insert(*shard, index, entry)
	case entry == indexEntry{position: entry.position}:
		*shard = slices.Delete(*shard, index, index+1)
	default:
		(*shard)[index] = entry
	}
}

// countChangeLocked updates the summaries for the replacement of previous by next.
func (x *coholderIndex) countChangeLocked(previous, next *indexEntry) {
	for _, number := range previous.listNumbers() {
		node := &x.nodes[number-1]
		node.digest -= previous.position
		node.sharedCount--
	}
	for _, number := range next.listNumbers() {
		node := &x.nodes[number-1]
		node.digest += next.position
		node.sharedCount++
		if !slices.Contains(previous.numbers[:], number) {
			node.newestPosition = next.position
		}
	}
	if previous.isLearned {
		x.learnedCount--
	}
	if next.isLearned {
		x.learnedCount++
	}
	x.changeCount++
}

// assignNumberLocked returns 0 if the index has no room for key.
func (x *coholderIndex) assignNumberLocked(key identity.PublicKey) nodeNumber {
	number := x.numbers[key]
	switch freeCount := len(x.freeNumbers); {
	case number > 0:
		return number
	case freeCount > 0:
		number = x.freeNumbers[freeCount-1]
		x.freeNumbers = x.freeNumbers[:freeCount-1]
	case len(x.nodes) < maxCoholderNodes:
		x.nodes = append(x.nodes, indexedNode{})
		number = nodeNumber(len(x.nodes))
	default:
		return 0
	}
	x.nodes[number-1] = indexedNode{key: key}
	x.numbers[key] = number
	return number
}

func (x *coholderIndex) appendKeysLocked(keys []identity.PublicKey, entry *indexEntry) []identity.PublicKey {
	for _, number := range entry.listNumbers() {
		keys = append(keys, x.nodes[number-1].key)
	}
	return keys
}

// updateEntry replaces the co-holders of a stored chunk by the first maxCoholders distinct nodes that update
// returns. It leaves out the nodes that do not fit. The chunk then seems short, which is the safe error.
func (x *coholderIndex) updateEntry(position uint64, isLearned bool, update func([]identity.PublicKey) []identity.PublicKey) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if !x.isStored(position) {
		return
	}
	previous := x.findEntryLocked(position)
	entry := indexEntry{position: position, isLearned: isLearned || previous.isLearned}
	numbers := entry.numbers[:0]
	for _, key := range update(x.appendKeysLocked(nil, &previous)) {
		if len(numbers) == maxCoholders {
			break
		}
		if number := x.assignNumberLocked(key); number > 0 && !slices.Contains(numbers, number) {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	x.storeEntryLocked(entry)
}

// setCoholders keeps the first maxCoholders of nodes.
func (x *coholderIndex) setCoholders(key chunk.Key, nodes []identity.PublicKey) {
	x.updateEntry(keyspace.GetPosition(key), true, func([]identity.PublicKey) []identity.PublicKey { return nodes })
}

// removeCoholder records that node lacks the chunk at position.
func (x *coholderIndex) removeCoholder(position uint64, node identity.PublicKey) {
	x.updateEntry(position, false, func(nodes []identity.PublicKey) []identity.PublicKey {
		return slices.DeleteFunc(nodes, func(other identity.PublicKey) bool { return other == node })
	})
}

// removeChunk deletes the entry of a chunk that has left the store, and returns its co-holders.
func (x *coholderIndex) removeChunk(key chunk.Key) []identity.PublicKey {
	x.mu.Lock()
	defer x.mu.Unlock()
	entry := x.findEntryLocked(keyspace.GetPosition(key))
	x.storeEntryLocked(indexEntry{position: entry.position})
	return x.appendKeysLocked(nil, &entry)
}

// appendCoholders appends the co-holders of key to nodes, and reports whether they have been learned.
func (x *coholderIndex) appendCoholders(nodes []identity.PublicKey, key chunk.Key) ([]identity.PublicKey, bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	entry := x.findEntryLocked(keyspace.GetPosition(key))
	return x.appendKeysLocked(nodes, &entry), entry.isLearned
}

// findNode returns the zero value for a node that shares no chunk.
func (x *coholderIndex) findNode(key identity.PublicKey) indexedNode {
	x.mu.Lock()
	defer x.mu.Unlock()
	if number := x.numbers[key]; number > 0 {
		return x.nodes[number-1]
	}
	return indexedNode{}
}

// findSample returns the position of a chunk that node shares, if possible the newest: a restored disk lacks that first.
func (x *coholderIndex) findSample(node identity.PublicKey) (position uint64, isFound bool) {
	x.mu.Lock()
	number := x.numbers[node]
	if number == 0 || x.nodes[number-1].sharedCount == 0 {
		x.mu.Unlock()
		return 0, false
	}
	newest := x.findEntryLocked(x.nodes[number-1].newestPosition)
	x.mu.Unlock()
	if slices.Contains(newest.numbers[:], number) {
		return newest.position, true
	}
	for position := range x.iterateShared(node) {
		x.mu.Lock()
		x.nodes[number-1].newestPosition = position
		x.mu.Unlock()
		return position, true
	}
	return 0, false
}

// iterateShared yields the positions of the chunks that node shares. It holds no lock while it yields.
func (x *coholderIndex) iterateShared(node identity.PublicKey) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		var positions []uint64
		for shardIndex := range indexShardCount {
			positions = x.appendShared(positions[:0], shardIndex, node)
			for _, position := range positions {
				if !yield(position) {
					return
				}
			}
		}
	}
}

func (x *coholderIndex) appendShared(positions []uint64, shardIndex int, node identity.PublicKey) []uint64 {
	x.mu.Lock()
	defer x.mu.Unlock()
	number, shard := x.numbers[node], x.shards[shardIndex]
	for index := 0; number > 0 && index < len(shard); index++ {
		if slices.Contains(shard[index].numbers[:], number) {
			positions = append(positions, shard[index].position)
		}
	}
	return positions
}

// listAll returns every node that has been a co-holder since the last compaction.
func (x *coholderIndex) listAll() []identity.PublicKey {
	x.mu.Lock()
	defer x.mu.Unlock()
	keys := make([]identity.PublicKey, 0, len(x.numbers))
	for index, node := range x.nodes {
		if x.numbers[node.key] == nodeNumber(index+1) {
			keys = append(keys, node.key)
		}
	}
	return keys
}

func (x *coholderIndex) countLearned() int {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.learnedCount
}

// compactIndex forgets the nodes that hasDeparted selects or no entry names, and any chunk whose removal has
// not been reported. It must not run concurrently with itself or appendIndex.
func (x *coholderIndex) compactIndex(hasDeparted func(identity.PublicKey) bool) {
	departed := make(map[nodeNumber]bool)
	for _, key := range slices.DeleteFunc(x.listAll(), func(key identity.PublicKey) bool { return !hasDeparted(key) }) {
		x.mu.Lock()
		departed[x.numbers[key]] = true
		x.mu.Unlock()
	}
	for shardIndex := range indexShardCount {
		x.compactShard(shardIndex, departed)
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	for index, node := range x.nodes {
		if number := nodeNumber(index + 1); node.sharedCount == 0 && x.numbers[node.key] == number {
			delete(x.numbers, node.key)
			x.freeNumbers = append(x.freeNumbers, number)
			x.changeCount++
		}
	}
}

func (x *coholderIndex) compactShard(shardIndex int, departed map[nodeNumber]bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	isDeparted := func(number nodeNumber) bool { return departed[number] }
	for _, entry := range slices.Clone(x.shards[shardIndex]) {
		numbers := entry.listNumbers()
		remaining := slices.DeleteFunc(numbers, isDeparted) // It zeroes the elements that it vacates.
		switch {
		case !x.isStored(entry.position):
			x.storeEntryLocked(indexEntry{position: entry.position})
		case len(remaining) < len(numbers):
			x.storeEntryLocked(entry)
		}
	}
}
