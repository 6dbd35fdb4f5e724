package catchup

import (
	"math/bits"

	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/routing"
)

const (
	// resolutionBits limits a region to 2^7 cells of the neighborhood. A cell is included if the
	// node is among the 20 closest to any key in it, so a few keys have 21 owners.
	resolutionBits = 7
	maxBucket      = 64 - resolutionBits - 2
)

// bucketCounts has the number of members that share exactly i leading bits with a node. Such a
// member is closer to a key than the node is exactly if the key differs from the node in bit i, so
// the counts alone determine the node's rank for every key.
type bucketCounts [maxBucket + 1]int

func getBucket(self, other uint64) int { return min(bits.LeadingZeros64(self^other), maxBucket) }

// findFullBucket returns the deepest bucket with 20 members, or -1.
func (c *bucketCounts) findFullBucket() int {
	bucket := maxBucket
	for bucket >= 0 && c[bucket] < routing.NeighborhoodSize {
		bucket--
	}
	return bucket
}

// computeRegion returns the keys for which the node at self is among the 20 closest. Buckets
// below floor are taken to be full.
func (c *bucketCounts) computeRegion(self uint64, floor int) keyspace.Set {
	maxDepth := min(floor+1+resolutionBits, maxBucket+1)
	var remaining [maxBucket + 2]int
	for bucket := maxDepth - 1; bucket >= floor; bucket-- {
		remaining[bucket] = remaining[bucket+1] + c[bucket]
	}
	var region keyspace.Set
	var visit func(prefix uint64, depth, rank int)
	visit = func(prefix uint64, depth, rank int) {
		if rank >= routing.NeighborhoodSize {
			return
		}
		if rank+remaining[depth] < routing.NeighborhoodSize {
			region = region.Append(keyspace.NewPrefix(prefix, depth))
			return
		}
		bit := uint64(1) << (63 - depth)
		for _, child := range [...]uint64{prefix &^ bit, prefix | bit} {
			if (child^self)&bit == 0 {
				visit(child, depth+1, rank)
			} else {
				visit(child, depth+1, rank+c[depth])
			}
		}
	}
	visit(self, floor, 0)
	return region
}
