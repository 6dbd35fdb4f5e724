package transport

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestRangeSetMatchesABitmap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var set rangeSet
		var bitmap [40]bool
		for range 30 {
			start := rapid.IntRange(0, len(bitmap)-1).Draw(t, "start")
			end := rapid.IntRange(start+1, min(start+8, len(bitmap))).Draw(t, "end")
			if expected := !slices.Contains(bitmap[start:end], false); set.contains(start, end) != expected {
				t.Fatalf("%v.contains(%d, %d) != %v", set, start, end, expected)
			}
			isAdd, changedCount := rapid.Bool().Draw(t, "isAdd"), 0
			for value := start; value < end; value++ {
				if bitmap[value] != isAdd {
					bitmap[value] = isAdd
					changedCount++
				}
			}
			if !isAdd {
				set.remove(start, end)
			} else if addedCount := set.add(start, end); addedCount != changedCount {
				t.Fatalf("add(%d, %d) = %d, expected %d", start, end, addedCount, changedCount)
			}
			var expected rangeSet
			for value, isSet := range bitmap {
				if isSet && value > 0 && bitmap[value-1] {
					expected[len(expected)-1].end++
				} else if isSet {
					expected = append(expected, span{value, value + 1})
				}
			}
			if !slices.Equal(set, expected) {
				t.Fatalf("set = %v, expected %v", set, expected)
			}
		}
	})
}
