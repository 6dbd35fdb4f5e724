package download

import (
	"math/bits"

	"github.com/lumen-archive/lumen/internal/chunk"
)

const maxBlocks = chunk.MaxSize / chunk.BlockSize

// blockSet is a set of block indexes within one chunk.
type blockSet [maxBlocks / 64]uint64

// newBlockRange returns the set [first, first+count).
func newBlockRange(first, count int) blockSet {
	var set blockSet
	for word := range set {
		low, high := min(max(first-64*word, 0), 64), min(max(first+count-64*word, 0), 64)
		set[word] = (1<<high - 1) &^ (1<<low - 1)
	}
	return set
}

func (s blockSet) has(index int) bool { return index < maxBlocks && s[index/64]>>(index%64)&1 != 0 }
func (s *blockSet) add(index int)     { s[index/64] |= 1 << (index % 64) }
func (s blockSet) isEmpty() bool      { return s == blockSet{} }

func (s blockSet) union(other blockSet) blockSet {
	return blockSet{s[0] | other[0], s[1] | other[1], s[2] | other[2], s[3] | other[3]}
}

func (s blockSet) subtract(other blockSet) blockSet {
	return blockSet{s[0] &^ other[0], s[1] &^ other[1], s[2] &^ other[2], s[3] &^ other[3]}
}

func (s blockSet) intersect(other blockSet) blockSet { return s.subtract(s.subtract(other)) }

func (s blockSet) count() int {
	return bits.OnesCount64(s[0]) + bits.OnesCount64(s[1]) + bits.OnesCount64(s[2]) + bits.OnesCount64(s[3])
}

// findRun returns the first run of consecutive members, cut to maxCount. count is 0 if s is empty.
func (s blockSet) findRun(maxCount int) (first, count int) {
	for word, members := range s {
		if members != 0 {
			first = 64*word + bits.TrailingZeros64(members)
			for count < maxCount && s.has(first+count) {
				count++
			}
			break
		}
	}
	return first, count
}
