package takedown

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
)

func TestRangesMatchABitmap(t *testing.T) {
	const unit, unitsPerBlock, unitCount = chunk.BlockSize / 4, 4, 30
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		var isBlocked [2][unitCount]bool
		var added []Range
		for range random.IntN(8) {
			keyIndex, start := random.IntN(2), random.IntN(unitCount)
			end := min(start+1+random.IntN(9), unitCount)
			added = append(added, NewRange(chunk.Key{byte(keyIndex)}, start*unit, end*unit))
			copy(isBlocked[keyIndex][start:], slices.Repeat([]bool{true}, end-start))
		}
		ranges, start := NewRanges(added), random.IntN(unitCount)/unitsPerBlock*unitsPerBlock
		end := min(start+unitsPerBlock*random.IntN(5), unitCount)
		selected := isBlocked[0][start:end]
		coversBlock := slices.ContainsFunc(slices.Collect(slices.Chunk(selected, unitsPerBlock)), func(block []bool) bool { return !slices.Contains(block, false) })
		if ranges.Overlaps(chunk.Key{}, start*unit, end*unit) != slices.Contains(selected, true) || ranges.CoversBlock(chunk.Key{}, start*unit, end*unit) != coversBlock {
			t.Fatalf("wrong result for units %d to %d of %v", start, end, isBlocked[0])
		}
	}
}
