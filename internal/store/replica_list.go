package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkfile"
)

// packedReplica is a replica in 38 bytes. From the lowest, its bits are: size (23), Entry.Retired (1),
// isRetired (1), condition (2) and replicaCount (5).
type packedReplica struct {
	key               chunk.Key
	part              chunkfile.Part
	lowBits, highBits uint16
}

const (
	sizeMask                          = 1<<23 - 1
	retiredNameBit, retiredBit        = 1 << 23, 1 << 24
	conditionShift, replicaCountShift = 25, 27
	maxReplicaCount                   = 31
)

func packReplica(stored replica) packedReplica {
	bits := uint32(stored.Size) | uint32(stored.condition)<<conditionShift | uint32(min(stored.replicaCount, maxReplicaCount))<<replicaCountShift
	if stored.Retired {
		bits |= retiredNameBit
	}
	if stored.isRetired {
		bits |= retiredBit
	}
	return packedReplica{key: stored.Key, part: stored.Part, lowBits: uint16(bits), highBits: uint16(bits >> 16)}
}

func (p *packedReplica) unpack() replica {
	bits := uint32(p.highBits)<<16 | uint32(p.lowBits)
	return replica{
		Entry:     chunkfile.Entry{Key: p.key, Size: int32(bits & sizeMask), Part: p.part, Retired: bits&retiredNameBit != 0},
		isRetired: bits&retiredBit != 0, condition: condition(bits >> conditionShift & 3), replicaCount: uint8(bits >> replicaCountShift),
	}
}

const (
	// blockCapacity replicas fill an allocation of 8 KiB.
	blockCapacity = 215
	// A block that is full or nearly empty shares its replicas with its neighbors, windowSize blocks in all, and leaves
	// each at most maxSharedLength. Blocks are then about 94% full, where those of a B-tree are 69%.
	windowSize      = 8
	maxSharedLength = blockCapacity - 4
	minBlockLength  = blockCapacity / 4
)

// replicaList is a set of replicas in key order. Its blocks are reused and have no pointers, so millions of
// insertions cause neither garbage nor work for the collector.
type replicaList struct {
	// blocks are not empty, unless there is only one.
	blocks [][]packedReplica
	// lowerBounds[i] is greater than the keys before blocks[i], and at most those in it.
	lowerBounds []chunk.Key
	length      int
	scratch     []packedReplica
}

func compareKeys(a, b *chunk.Key) int {
	if order := cmp.Compare(binary.BigEndian.Uint64(a[:]), binary.BigEndian.Uint64(b[:])); order != 0 {
		return order
	}
	return bytes.Compare(a[:], b[:])
}

func newReplicaList() replicaList {
	return replicaList{blocks: make([][]packedReplica, 1), lowerBounds: make([]chunk.Key, 1)}
}

// search returns where key is, or would be inserted.
func (l *replicaList) search(key chunk.Key) (blockIndex, offset int, isFound bool) {
	blockIndex = sort.Search(len(l.blocks), func(index int) bool { return compareKeys(&l.lowerBounds[index], &key) > 0 }) - 1
	block := l.blocks[blockIndex]
	offset = sort.Search(len(block), func(index int) bool { return compareKeys(&block[index].key, &key) >= 0 })
	return blockIndex, offset, offset < len(block) && block[offset].key == key
}

func (l *replicaList) get(key chunk.Key) (replica, bool) {
	if blockIndex, offset, isFound := l.search(key); isFound {
		return l.blocks[blockIndex][offset].unpack(), true
	}
	return replica{}, false
}

// set adds stored, or replaces the replica with its key.
func (l *replicaList) set(stored replica) (previous replica, isReplaced bool) {
	blockIndex, offset, isFound := l.search(stored.Key)
	if isFound {
		previous = l.blocks[blockIndex][offset].unpack()
		l.blocks[blockIndex][offset] = packReplica(stored)
		return previous, true
	}
	l.blocks[blockIndex] = slices.Insert(l.blocks[blockIndex], offset, packReplica(stored))
	l.length++
	if len(l.blocks[blockIndex]) == blockCapacity {
		l.shareWithNeighbors(blockIndex)
	}
	return replica{}, false
}

func (l *replicaList) remove(key chunk.Key) (previous replica, isRemoved bool) {
	blockIndex, offset, isFound := l.search(key)
	if !isFound {
		return replica{}, false
	}
	previous = l.blocks[blockIndex][offset].unpack()
	l.blocks[blockIndex] = slices.Delete(l.blocks[blockIndex], offset, offset+1)
	l.length--
	if len(l.blocks[blockIndex]) < minBlockLength && len(l.blocks) > 1 {
		l.shareWithNeighbors(blockIndex)
	}
	return previous, true
}

// shareWithNeighbors spreads the replicas around blockIndex evenly over as few blocks as possible.
func (l *replicaList) shareWithNeighbors(blockIndex int) {
	first := max(min(blockIndex-windowSize/2, len(l.blocks)-windowSize), 0)
	end := min(first+windowSize, len(l.blocks))
	l.scratch = l.scratch[:0]
	for _, block := range l.blocks[first:end] {
		l.scratch = append(l.scratch, block...)
	}
	blockCount := (len(l.scratch) + maxSharedLength - 1) / maxSharedLength
	for ; end < first+blockCount; end++ {
		l.blocks = slices.Insert(l.blocks, end, make([]packedReplica, 0, blockCapacity))
		l.lowerBounds = slices.Insert(l.lowerBounds, end, chunk.Key{})
	}
	l.blocks = slices.Delete(l.blocks, first+blockCount, end)
	l.lowerBounds = slices.Delete(l.lowerBounds, first+blockCount, end)
	for index := range blockCount {
		share := l.scratch[index*len(l.scratch)/blockCount : (index+1)*len(l.scratch)/blockCount]
		l.blocks[first+index] = append(l.blocks[first+index][:0], share...)
		if index > 0 {
			l.lowerBounds[first+index] = share[0].key
		}
	}
}

// merge adds batch, which is in key order, in one sequential pass: a random insertion into a large list waits
// 2 µs for memory. It calls visit with each element of batch, and whether its key was new. Only those are added.
func (l *replicaList) merge(batch []packedReplica, visit func(added *packedReplica, isNew bool)) {
	var merged replicaList
	var freeBlocks [][]packedReplica
	var last *packedReplica
	appendReplica := func(next *packedReplica) {
		if merged.length%maxSharedLength == 0 {
			if len(freeBlocks) == 0 {
				freeBlocks = append(freeBlocks, make([]packedReplica, 0, blockCapacity))
			}
			merged.blocks = append(merged.blocks, freeBlocks[len(freeBlocks)-1][:0])
			merged.lowerBounds = append(merged.lowerBounds, next.key)
			freeBlocks = freeBlocks[:len(freeBlocks)-1]
		}
		block := &merged.blocks[len(merged.blocks)-1]
		*block = append(*block, *next)
		last = &(*block)[len(*block)-1]
		merged.length++
	}
	takeFromBatch := func() {
		isNew := last == nil || last.key != batch[0].key
		if isNew {
			appendReplica(&batch[0])
		}
		visit(&batch[0], isNew)
		batch = batch[1:]
	}
	for _, block := range l.blocks {
		for index := range block {
			for len(batch) > 0 && compareKeys(&batch[0].key, &block[index].key) < 0 {
				takeFromBatch()
			}
			appendReplica(&block[index])
		}
		if cap(block) >= blockCapacity {
			freeBlocks = append(freeBlocks, block)
		}
	}
	for len(batch) > 0 {
		takeFromBatch()
	}
	if merged.length > 0 {
		merged.lowerBounds[0] = chunk.Key{}
		*l = merged
	}
}

// visitAfter visits the replicas whose keys are greater than after, in order, until visit returns false.
func (l *replicaList) visitAfter(after chunk.Key, visit func(*packedReplica) bool) {
	blockIndex, offset, isFound := l.search(after)
	if isFound {
		offset++
	}
	for _, block := range l.blocks[blockIndex:] {
		for ; offset < len(block); offset++ {
			if !visit(&block[offset]) {
				return
			}
		}
		offset = 0
	}
}

// countBefore returns the number of keys that are less than key.
func (l *replicaList) countBefore(key chunk.Key) int {
	blockIndex, count, _ := l.search(key)
	for _, block := range l.blocks[:blockIndex] {
		count += len(block)
	}
	return count
}

// findByRank returns the key that has rank smaller ones.
func (l *replicaList) findByRank(rank int) (chunk.Key, bool) {
	for _, block := range l.blocks {
		if rank >= 0 && rank < len(block) {
			return block[rank].key, true
		}
		rank -= len(block)
	}
	return chunk.Key{}, false
}
