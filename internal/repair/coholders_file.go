package repair

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/lumen-archive/lumen/internal/identity"
)

// The payload of coholdersFileName is big-endian. A node number of 0 is unused.
//
//	format 2: entries ‖ nodes ‖ node count (2)
//	  entry = position (8) ‖ learnedFlag + count (1) ‖ node numbers (2 each)
//	  node  = public key (32) ‖ newest position (8)
//	format 1: node count (2) ‖ public keys (32 each) ‖ entries
//	  entry = position (8) ‖ 8 node numbers (2 each)
const (
	coholdersFormat = 2
	learnedFlag     = 0x80
	publicKeySize   = len(identity.PublicKey{})
	encodedNodeSize = publicKeySize + 8
	// format1NumberCount is the number of node numbers in each entry of format 1.
	format1NumberCount = 8
)

func (x *coholderIndex) getChangeCount() uint64 {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.changeCount
}

// appendIndex appends the payload of format 2. It locks one shard at a time, so the nodes come last: an
// entry can name one that was added meanwhile.
func (x *coholderIndex) appendIndex(encoded []byte) []byte {
	for shardIndex := range indexShardCount {
		x.mu.Lock()
		for _, entry := range x.shards[shardIndex] {
			encoded = appendEntry(encoded, &entry)
		}
		x.mu.Unlock()
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, node := range x.nodes {
		encoded = binary.BigEndian.AppendUint64(append(encoded, node.key[:]...), node.newestPosition)
	}
	return binary.BigEndian.AppendUint16(encoded, uint16(len(x.nodes)))
}

func appendEntry(encoded []byte, entry *indexEntry) []byte {
	numbers := entry.listNumbers()
	header := byte(len(numbers))
	if entry.isLearned {
		header |= learnedFlag
	}
	encoded = append(binary.BigEndian.AppendUint64(encoded, entry.position), header)
	for _, number := range numbers {
		encoded = binary.BigEndian.AppendUint16(encoded, uint16(number))
	}
	return encoded
}

// decodeCoholders drops the entries of chunks that are no longer stored. It keeps their nodes, whose first
// probes tell them of the restart.
func decodeCoholders(format byte, encoded []byte, isStored func(position uint64) bool) (*coholderIndex, error) {
	nodes, entries, err := splitPayload(format, encoded)
	if err != nil {
		return nil, err
	}
	x := newCoholderIndex(isStored)
	for len(entries) > 0 {
		entry, size, err := x.decodeEntry(format, entries, nodes)
		if err != nil {
			return nil, err
		}
		entries = entries[size:]
		if shard := &x.shards[entry.position%indexShardCount]; isStored(entry.position) && entry != (indexEntry{position: entry.position}) {
			*shard = append(*shard, entry)
		}
	}
	for shardIndex, shard := range x.shards {
		slices.SortFunc(shard, func(a, b indexEntry) int { return compareEntryPosition(a, b.position) })
		shard = slices.CompactFunc(shard, func(a, b indexEntry) bool { return a.position == b.position })
		for index := range shard {
			x.countChangeLocked(new(indexEntry), &shard[index])
		}
		x.shards[shardIndex] = shard
	}
	for _, node := range nodes {
		if number := x.numbers[node.key]; number > 0 && node.newestPosition != 0 {
			x.nodes[number-1].newestPosition = node.newestPosition
		}
	}
	x.changeCount = 0
	return x, nil
}

// splitPayload returns the nodes of a payload, and its encoded entries.
func splitPayload(format byte, encoded []byte) (nodes []indexedNode, entries []byte, err error) {
	if len(encoded) < 2 {
		return nil, nil, fmt.Errorf("index of %d bytes has no node count", len(encoded))
	}
	nodeSize, count, rest := encodedNodeSize, encoded[len(encoded)-2:], encoded[:len(encoded)-2]
	if format == 1 {
		nodeSize, count, rest = publicKeySize, encoded[:2], encoded[2:]
	}
	nodeCount := int(binary.BigEndian.Uint16(count))
	tableSize := nodeCount * nodeSize
	if nodeCount > maxCoholderNodes || tableSize > len(rest) {
		return nil, nil, fmt.Errorf("%d nodes exceed %d, or the remaining %d bytes", nodeCount, maxCoholderNodes, len(rest))
	}
	entries, table := rest[:len(rest)-tableSize], rest[len(rest)-tableSize:]
	if format == 1 {
		table, entries = rest[:tableSize], rest[tableSize:]
	}
	for data := range slices.Chunk(table, nodeSize) {
		node := indexedNode{key: identity.PublicKey(data)}
		if format != 1 {
			node.newestPosition = binary.BigEndian.Uint64(data[publicKeySize:])
		}
		nodes = append(nodes, node)
	}
	return nodes, entries, nil
}

// decodeEntry returns the first of entries, with the numbers that x assigns to its nodes, and its encoded size.
func (x *coholderIndex) decodeEntry(format byte, entries []byte, nodes []indexedNode) (entry indexEntry, size int, err error) {
	start, count, isLearned := 8, format1NumberCount, true
	if format != 1 && len(entries) > 8 {
		start, count, isLearned = 9, int(entries[8]&^learnedFlag), entries[8]&learnedFlag != 0
	}
	size = start + 2*count
	if size > len(entries) || count > maxCoholders {
		return entry, 0, fmt.Errorf("an entry of %d nodes exceeds %d, or the remaining %d bytes", count, maxCoholders, len(entries))
	}
	entry = indexEntry{position: binary.BigEndian.Uint64(entries), isLearned: isLearned}
	numbers := entry.numbers[:0]
	for data := range slices.Chunk(entries[start:size], 2) {
		savedNumber := int(binary.BigEndian.Uint16(data))
		if savedNumber > len(nodes) {
			return entry, 0, fmt.Errorf("an entry names node %d of %d", savedNumber, len(nodes))
		}
		if savedNumber == 0 {
			continue
		}
		if number := x.assignNumberLocked(nodes[savedNumber-1].key); !slices.Contains(numbers, number) {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return entry, size, nil
}
