package keyspace

import (
	"math/rand/v2"
	"testing"
)

func TestRegionMatchesRanksByDistance(t *testing.T) {
	const width, sampleCount = 20, 400
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		self, others := random.Uint64(), make([]uint64, random.IntN(300))
		for index := range others {
			others[index] = random.Uint64()
		}
		region := ComputeRegion(self, others, width)
		if len(region) > 64 || !region.Contains(self) {
			t.Fatalf("seed %d: the region has %d ranges, expected at most 64 that include self", seed, len(region))
		}
		for range sampleCount {
			position, rank := self^random.Uint64()>>random.IntN(6), 0
			for _, other := range others {
				if other^position < self^position {
					rank++
				}
			}
			// The bounding prefix may cost the last ranks, and rounding may add a few.
			if isIncluded := region.Contains(position); isIncluded && rank >= width+3 || !isIncluded && rank < width-5 {
				t.Fatalf("seed %d: a position of rank %d is in the region: %t", seed, rank, isIncluded)
			}
		}
	}
}

func TestRegionOfAdjacentNodesIsBounded(t *testing.T) {
	var others []uint64
	for bit := range 64 {
		others = append(others, 1<<bit)
	}
	for _, width := range []int{1, 2, 20, 64} {
		if region := ComputeRegion(0, others, width); len(region) > 64 || !region.Contains(0) {
			t.Errorf("width %d: region = %v, expected at most 64 ranges that include 0", width, region)
		}
	}
}
