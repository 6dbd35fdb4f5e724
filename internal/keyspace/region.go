package keyspace

import (
	"math/bits"
	"slices"
)

// regionPrecision is the number of bits, from the first in which a region varies, after which it is
// rounded outward. That bounds a region to 64 ranges.
const regionPrecision = 7

// NewPositionSet returns the positions of keys, which may be in any order.
func NewPositionSet[Key ~[32]byte](keys []Key) (set Set) {
	positions := make([]uint64, len(keys))
	for index, key := range keys {
		positions[index] = GetPosition(key)
	}
	slices.Sort(positions)
	for _, position := range slices.Compact(positions) {
		set = set.Append(Range{position, position})
	}
	return set
}

// ComputeRegion returns the positions to which fewer than width of others are closer than self is, by
// XOR distance. others may lack distant nodes: the result stays within the smallest prefix around self
// that has 2*width of them, outside which width closer nodes almost certainly exist.
func ComputeRegion(self uint64, others []uint64, width int) (region Set) {
	// A node of bucket b is closer than self to exactly the positions whose bit b differs from self's.
	var bucketSizes, deeperCounts [65]int
	for _, other := range others {
		bucketSizes[bits.LeadingZeros64(self^other)]++
	}
	for bucket := 63; bucket >= 0; bucket-- {
		deeperCounts[bucket] = deeperCounts[bucket+1] + bucketSizes[bucket]
	}
	floor := 0
	for floor < 64 && (bucketSizes[floor] >= width || deeperCounts[floor+1] >= 2*width) {
		floor++
	}
	var visitPrefix func(position uint64, depth, closerCount int)
	visitPrefix = func(position uint64, depth, closerCount int) {
		if closerCount >= width {
			return
		}
		prefix := NewPrefix(position, depth)
		if closerCount+deeperCounts[depth] < width || depth == floor+regionPrecision {
			region = region.Append(prefix)
			return
		}
		for _, half := range []uint64{prefix.First, prefix.Last} {
			differs := int((half ^ self) >> (63 - depth) & 1)
			visitPrefix(half, depth+1, closerCount+differs*bucketSizes[depth])
		}
	}
	visitPrefix(self, floor, 0)
	return region
}
