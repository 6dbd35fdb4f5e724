package voter

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/lumen-archive/lumen/internal/wire"
)

// generateSuffixes returns up to count suffixes from first to last.
func generateSuffixes(random *rand.Rand, count int, first, last uint32) wire.MarkSuffixes {
	suffixes := make(wire.MarkSuffixes, count)
	for index := range suffixes {
		suffixes[index] = first + uint32(random.Uint64N(uint64(last-first)+1))
	}
	slices.Sort(suffixes)
	return slices.Compact(suffixes)
}

func TestPackedSuffixesMatchASortedSlice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	counts := []int{1023, 1024, 14_648, maxCopiedMarkCount}
	for count := range 200 {
		counts = append(counts, count)
	}
	for _, count := range counts {
		for _, bounds := range [][2]uint32{{0, math.MaxUint32}, {0, 500}, {math.MaxUint32 - 500, math.MaxUint32}} {
			expected := generateSuffixes(random, count, bounds[0], bounds[1])
			packed := packSuffixes(expected)
			if !slices.Equal(packed.unpack(), expected) {
				t.Fatalf("%d suffixes in %v differ after unpack", count, bounds)
			}
			for _, target := range slices.Concat(bounds[:], generateSuffixes(random, 10, bounds[0], bounds[1]), expected[max(len(expected)-10, 0):]) {
				if _, isPresent := slices.BinarySearch(expected, target); packed.contains(target) != isPresent {
					t.Fatalf("contains(%d) among %d suffixes in %v, expected %t", target, count, bounds, isPresent)
				}
			}
		}
	}
}

func TestGroupMarksSortsAndRemovesDuplicates(t *testing.T) {
	actual := groupMarks([]position{1<<60 | 2<<52 | 5<<20, 2<<52 | 9<<20, 3 << 52, 2<<52 | 7<<20, 2<<52 | 9<<20 | 1})
	expected := [ShardCount][]wire.MarkBucket{
		{{Index: 2, Suffixes: wire.MarkSuffixes{7, 9}}, {Index: 3, Suffixes: wire.MarkSuffixes{0}}},
		{{Index: 2, Suffixes: wire.MarkSuffixes{5}}},
	}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("buckets are %v, expected %v", actual, expected)
	}
}

func FuzzPackedSuffixes(f *testing.F) {
	packed := packSuffixes(wire.MarkSuffixes{1, 7, 1 << 20, math.MaxUint32})
	f.Add(append(packed.appendHeader(nil), packed.data...))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if suffixes, isValid := decodePackedSuffixes(encoded); isValid && !slices.Equal(packSuffixes(suffixes).unpack(), suffixes) {
			t.Errorf("%v differ after they are packed again", suffixes)
		}
	})
}
