package download

import (
	"testing"

	"pgregory.net/rapid"
)

func TestBlockSetMatchesBooleans(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var set blockSet
		var model [maxBlocks]bool
		for range 6 {
			first, count := rapid.IntRange(0, maxBlocks+10).Draw(t, "first"), rapid.IntRange(0, maxBlocks).Draw(t, "count")
			isAdded := rapid.Bool().Draw(t, "isAdded")
			if set = set.subtract(newBlockRange(first, count)); isAdded {
				set = set.union(newBlockRange(first, count))
			}
			for index := first; index < min(first+count, maxBlocks); index++ {
				model[index] = isAdded
			}
		}
		memberCount, runFirst, runCount := 0, 0, 0
		for index, isMember := range model {
			if set.has(index) != isMember {
				t.Fatalf("has(%d) = %t", index, !isMember)
			}
			if isMember && memberCount == 0 {
				runFirst = index
			}
			if isMember && index == runFirst+runCount {
				runCount++
			}
			if isMember {
				memberCount++
			}
		}
		if first, count := set.findRun(40); set.count() != memberCount || first != runFirst || count != min(runCount, 40) {
			t.Fatalf("count %d and run [%d, +%d), expected %d and [%d, +%d)", set.count(), first, count, memberCount, runFirst, runCount)
		}
	})
}
