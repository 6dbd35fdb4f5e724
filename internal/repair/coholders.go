package repair

import (
	"iter"
	"slices"
	"sync"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/provider"
)

const (
	// maxCoholders leaves room for replacements beside holders that may return.
	maxCoholders = 11
	// maxCoholderNodes bounds the distinct nodes in the index, and exceeds the size of any supported network. A node
	// of the archive has a few hundred, and one with 5 million chunks up to 12,000.
	maxCoholderNodes = 1 << 17
	// maxChangedPositions bounds the changes that wait for a scan. After more, the scan assesses every chunk.
	maxChangedPositions = 128 << 10
)

// nodeNumber is an index into coholderIndex.nodes, plus 1.
type nodeNumber uint32

// indexEntry has the co-holders of the stored chunk whose key has the given position.
type indexEntry struct {
	position uint64
	// numbers is in ascending order, and ends with its unused elements, which are 0.
	numbers [maxCoholders]nodeNumber
	// isLearned is false while the entry has only the co-holders that have named themselves.
	isLearned bool
}

func (e *indexEntry) isEmpty() bool { return !e.isLearned && e.numbers[0] == 0 }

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
	indexContents
}

// indexContents is the part of a coholderIndex that its mutex guards.
type indexContents struct {
	entries entryList
	// Only compactIndex releases a number, so numbers are stable between its calls.
	nodes       []indexedNode
	numbers     map[identity.PublicKey]nodeNumber
	freeNumbers []nodeNumber
	// learnedCount counts the entries with isLearned. changeCount rises with every change.
	learnedCount     int
	changeCount      uint64
	changedPositions []uint64
	// checkedPosition is where removeUnstoredChunks continues.
	checkedPosition uint64
}

func newCoholderIndex(isStored func(position uint64) bool) *coholderIndex {
	return &coholderIndex{isStored: isStored, indexContents: indexContents{numbers: make(map[identity.PublicKey]nodeNumber)}}
}

// replaceContents takes over loaded, which nothing else uses.
func (x *coholderIndex) replaceContents(loaded *coholderIndex) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.indexContents = loaded.indexContents
}

// storeEntryLocked replaces the entry of the same position. An empty one is deleted.
func (x *coholderIndex) storeEntryLocked(entry indexEntry) {
	previous := x.entries.get(entry.position)
	if previous == entry {
		return
	}
	x.countChangeLocked(&previous, &entry)
	x.entries.set(entry)
	if len(x.changedPositions) < maxChangedPositions {
		x.changedPositions = append(x.changedPositions, entry.position)
	}
}

// takeChangedPositions returns the positions whose entries have changed since its last call.
func (x *coholderIndex) takeChangedPositions() (_ []uint64, isComplete bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	positions := x.changedPositions
	x.changedPositions = nil
	return positions, len(positions) < maxChangedPositions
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
	previous := x.entries.get(position)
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
	entry := x.entries.get(keyspace.GetPosition(key))
	x.storeEntryLocked(indexEntry{position: entry.position})
	return x.appendKeysLocked(nil, &entry)
}

// appendCoholders appends the co-holders of key to nodes, and reports whether they have been learned.
func (x *coholderIndex) appendCoholders(nodes []identity.PublicKey, key chunk.Key) ([]identity.PublicKey, bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	entry := x.entries.get(keyspace.GetPosition(key))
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

func (x *coholderIndex) getNode(number nodeNumber) indexedNode {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.nodes[number-1]
}

// findSample returns the position of a chunk that node shares, if possible the newest: a restored disk lacks that first.
func (x *coholderIndex) findSample(node identity.PublicKey) (position uint64, isFound bool) {
	x.mu.Lock()
	number := x.numbers[node]
	if number == 0 || x.nodes[number-1].sharedCount == 0 {
		x.mu.Unlock()
		return 0, false
	}
	newest := x.entries.get(x.nodes[number-1].newestPosition)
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

// iterateEntries yields the entries from position first on, in ascending order. Unless isSelected is nil, they are those
// that name a node for which it is true. It holds no lock while it yields, so an entry may have changed.
func (x *coholderIndex) iterateEntries(first uint64, isSelected func(nodeNumber) bool) iter.Seq[*indexEntry] {
	return func(yield func(*indexEntry) bool) {
		var page []indexEntry
		for next, isLast := first, false; !isLast; {
			x.mu.Lock()
			page, next, isLast = x.entries.appendPage(page[:0], next, isSelected)
			x.mu.Unlock()
			for index := range page {
				if !yield(&page[index]) {
					return
				}
			}
		}
	}
}

// iterateShared yields the positions of the chunks that node shares. It holds no lock while it yields.
func (x *coholderIndex) iterateShared(node identity.PublicKey) iter.Seq[uint64] {
	x.mu.Lock()
	defer x.mu.Unlock()
	if number := x.numbers[node]; number > 0 {
		return x.iterateSharedWithAny([]nodeNumber{number})
	}
	return x.iterateSharedWithAny(nil)
}

// iterateHeldBy is iterateShared for several nodes.
func (x *coholderIndex) iterateHeldBy(holders holderSet) iter.Seq[uint64] {
	return x.iterateSharedWithAny(x.selectNumbers(func(key identity.PublicKey) bool { return holders[provider.GetHolderTag(key)] }))
}

func (x *coholderIndex) iterateSharedWithAny(numbers []nodeNumber) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		if len(numbers) == 0 {
			return
		}
		isMember := make([]bool, slices.Max(numbers)+1)
		for _, number := range numbers {
			isMember[number] = true
		}
		isSelected := func(number nodeNumber) bool { return int(number) < len(isMember) && isMember[number] }
		x.iterateEntries(0, isSelected)(func(entry *indexEntry) bool { return yield(entry.position) })
	}
}

// selectNumbers calls isSelected with no lock held.
func (x *coholderIndex) selectNumbers(isSelected func(identity.PublicKey) bool) (numbers []nodeNumber) {
	keys := slices.DeleteFunc(x.listAll(), func(key identity.PublicKey) bool { return !isSelected(key) })
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, key := range keys {
		if number := x.numbers[key]; number > 0 {
			numbers = append(numbers, number)
		}
	}
	return numbers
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

// compactIndex forgets the nodes that hasDeparted selects or no entry names, and checks the next entries for
// chunks whose removal has not been reported. It must not run concurrently with itself or writeIndex.
func (x *coholderIndex) compactIndex(hasDeparted func(identity.PublicKey) bool) {
	departed, numbers := make(map[identity.PublicKey]bool), x.selectNumbers(hasDeparted)
	for _, number := range numbers {
		departed[x.getNode(number).key] = true
	}
	for position := range x.iterateSharedWithAny(numbers) {
		x.updateEntry(position, false, func(nodes []identity.PublicKey) []identity.PublicKey {
			return slices.DeleteFunc(nodes, func(node identity.PublicKey) bool { return departed[node] })
		})
	}
	x.removeUnstoredChunks()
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

// removeUnstoredChunks checks the next entries, from where its last call has stopped. Calls must not overlap.
func (x *coholderIndex) removeUnstoredChunks() {
	limit := defaultSweepLength
	for entry := range x.iterateEntries(x.checkedPosition, nil) {
		if limit == 0 {
			x.checkedPosition = entry.position
			return
		}
		limit--
		x.mu.Lock()
		if !x.isStored(entry.position) {
			x.storeEntryLocked(indexEntry{position: entry.position})
		}
		x.mu.Unlock()
	}
	x.checkedPosition = 0
}
