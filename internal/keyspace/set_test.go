package keyspace

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// expandBitmap maps each bit to a sixteenth of the key space.
func expandBitmap(bitmap uint16) Set {
	var set Set
	for index, part := range All.Split(16) {
		if bitmap>>index&1 == 1 {
			set = set.Append(part)
		}
	}
	return set
}

func TestSetOperationsMatchBitmaps(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b, c := rapid.Uint16().Draw(t, "a"), rapid.Uint16().Draw(t, "b"), rapid.Uint16().Draw(t, "c")
		setA, setB := expandBitmap(a), expandBitmap(b)
		assertEqual := func(name string, actual Set, expected uint16) {
			if !slices.Equal(actual, expandBitmap(expected)) {
				t.Fatalf("%s = %x, expected %x", name, actual, expandBitmap(expected))
			}
		}
		assertEqual("Union", setA.Union(setB), a|b)
		assertEqual("Intersect", setA.Intersect(setB), a&b)
		assertEqual("Subtract", setA.Subtract(setB), a&^b)
		assertEqual("FindCovered", FindCovered([]Set{setA, setB, expandBitmap(c)}, 2), a&b|a&c|b&c)
		if setA.Covers(setB) != (b&^a == 0) || setA.Overlaps(setB) != (a&b != 0) {
			t.Fatalf("Covers = %t, Overlaps = %t", setA.Covers(setB), setA.Overlaps(setB))
		}
		position := rapid.Uint64().Draw(t, "position")
		if setA.Contains(position) != (a>>(position>>60)&1 == 1) {
			t.Fatalf("Contains(%x) = %t", position, setA.Contains(position))
		}
	})
}

func TestSplitPartitionsRange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		first := rapid.Uint64().Draw(t, "first")
		whole := Range{first, rapid.Uint64Range(first, math.MaxUint64).Draw(t, "last")}
		partCount := rapid.IntRange(2, 16).Draw(t, "partCount")
		parts := whole.Split(partCount)
		var joined Set
		for _, part := range parts {
			joined = joined.Append(part)
		}
		if len(parts) > partCount || !slices.Equal(joined, Set{whole}) {
			t.Fatalf("Split(%d) = %x", partCount, parts)
		}
	})
}

func FuzzUnmarshalSet(f *testing.F) {
	seed, _ := expandBitmap(0x9a5c).MarshalBinary()
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var set Set
		if set.UnmarshalBinary(data) != nil {
			return
		}
		var decoded Set
		encoded, _ := set.MarshalBinary()
		if decoded.UnmarshalBinary(encoded) != nil || !slices.Equal(decoded, set) || len(set.Subtract(set)) != 0 {
			t.Fatalf("accepted the malformed set %x", data)
		}
	})
}
