package repair

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"sync"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
)

const (
	// maxCoholders leaves room for replacements beside holders that may return.
	maxCoholders = 8
	// maxCoholderNodes bounds the distinct nodes in the index. Co-holders are neighbors, so an
	// honest network needs a few hundred.
	maxCoholderNodes = 4096
)

// coholderSet has indexes into coholderIndex.nodes, plus 1. Unused elements are 0.
type coholderSet [maxCoholders]uint16

// coholderIndex remembers who else holds each of this node's chunks, in 24 bytes a chunk, so that
// repair depends on no provider table. It is safe for concurrent use.
type coholderIndex struct {
	mu sync.Mutex
	coholderContents
	// changeCount rises with every change.
	changeCount uint64
}

type coholderContents struct {
	nodes   []identity.PublicKey
	numbers map[identity.PublicKey]uint16
	// sets is keyed by a chunk key's position.
	sets map[uint64]coholderSet
}

func newCoholderContents() coholderContents {
	return coholderContents{numbers: make(map[identity.PublicKey]uint16), sets: make(map[uint64]coholderSet)}
}

// storeSet leaves out the nodes that do not fit. The chunk then seems short, which is the safe error.
func (c *coholderContents) storeSet(position uint64, nodes []identity.PublicKey) {
	var set coholderSet
	for index, node := range nodes[:min(len(nodes), maxCoholders)] {
		if c.numbers[node] == 0 && len(c.nodes) < maxCoholderNodes {
			c.nodes = append(c.nodes, node)
			c.numbers[node] = uint16(len(c.nodes))
		}
		set[index] = c.numbers[node]
	}
	slices.Sort(set[:])
	c.sets[position] = set
}

func (c *coholderContents) appendNodes(nodes []identity.PublicKey, set coholderSet) []identity.PublicKey {
	for _, number := range set {
		if number > 0 {
			nodes = append(nodes, c.nodes[number-1])
		}
	}
	return nodes
}

// setCoholders keeps the first maxCoholders of nodes, which must be distinct.
func (x *coholderIndex) setCoholders(key chunk.Key, nodes []identity.PublicKey) {
	x.mu.Lock()
	defer x.mu.Unlock()
	position := keyspace.GetPosition(key)
	previous, wasIndexed := x.sets[position]
	x.storeSet(position, nodes)
	if !wasIndexed || x.sets[position] != previous {
		x.changeCount++
	}
}

// appendCoholders appends the co-holders of key to nodes, and reports whether they have been learned.
func (x *coholderIndex) appendCoholders(nodes []identity.PublicKey, key chunk.Key) ([]identity.PublicKey, bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	set, isIndexed := x.sets[keyspace.GetPosition(key)]
	return x.appendNodes(nodes, set), isIndexed
}

// listAll returns every node that has been a co-holder since the last compaction.
func (x *coholderIndex) listAll() []identity.PublicKey {
	x.mu.Lock()
	defer x.mu.Unlock()
	return slices.Clone(x.nodes)
}

// compactIndex forgets the chunks that are not in storedKeys, and the nodes that hasDeparted selects
// or that no chunk names.
func (x *coholderIndex) compactIndex(storedKeys iter.Seq[chunk.Key], hasDeparted func(identity.PublicKey) bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	compacted := newCoholderContents()
	var nodes []identity.PublicKey
	for key := range storedKeys {
		position := keyspace.GetPosition(key)
		if set, isIndexed := x.sets[position]; isIndexed {
			nodes = slices.DeleteFunc(x.appendNodes(nodes[:0], set), hasDeparted)
			compacted.storeSet(position, nodes)
		}
	}
	if len(compacted.nodes) != len(x.nodes) || len(compacted.sets) != len(x.sets) {
		x.coholderContents = compacted
		x.changeCount++
	}
}

// coholderEntry is one chunk in the encoded index.
type coholderEntry struct {
	Position uint64
	Set      coholderSet
}

// encodeIndex returns the node count (2 bytes), the nodes' keys and the entries, all big-endian.
func (x *coholderIndex) encodeIndex() (encoded []byte, changeCount uint64) {
	x.mu.Lock()
	defer x.mu.Unlock()
	encoded = binary.BigEndian.AppendUint16(nil, uint16(len(x.nodes)))
	for _, node := range x.nodes {
		encoded = append(encoded, node[:]...)
	}
	for position, set := range x.sets {
		encoded, _ = binary.Append(encoded, binary.BigEndian, coholderEntry{position, set}) // Its size is fixed.
	}
	return encoded, x.changeCount
}

func decodeCoholders(encoded []byte) (coholderContents, error) {
	const keySize = len(identity.PublicKey{})
	contents := newCoholderContents()
	if len(encoded) < 2 {
		return contents, fmt.Errorf("index of %d bytes has no node count", len(encoded))
	}
	nodeCount, encoded := int(binary.BigEndian.Uint16(encoded)), encoded[2:]
	if nodeCount > maxCoholderNodes || nodeCount*keySize > len(encoded) {
		return contents, fmt.Errorf("%d nodes exceed %d, or the remaining %d bytes", nodeCount, maxCoholderNodes, len(encoded))
	}
	for key := range slices.Chunk(encoded[:nodeCount*keySize], keySize) {
		contents.nodes = append(contents.nodes, identity.PublicKey(key))
		contents.numbers[identity.PublicKey(key)] = uint16(len(contents.nodes))
	}
	for data := range slices.Chunk(encoded[nodeCount*keySize:], binary.Size(coholderEntry{})) {
		var entry coholderEntry
		if _, err := binary.Decode(data, binary.BigEndian, &entry); err != nil {
			return contents, err
		}
		if number := slices.Max(entry.Set[:]); int(number) > nodeCount {
			return contents, fmt.Errorf("an entry names node %d of %d", number, nodeCount)
		}
		contents.sets[entry.Position] = entry.Set
	}
	return contents, nil
}
