package placement

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"github.com/lumen-archive/lumen/internal/identity"
)

const (
	// Nobody can verify a capacity, so a claim counts as at most maxClaimRatio times the capacity that one node in
	// claimRankDivisor exceeds, and at least minClaimRank nodes. Fewer false claims than that cannot raise the bound.
	maxClaimRatio    = 4
	claimRankDivisor = 200
	minClaimRank     = 2
	// MaxPositionCount bounds the co-holders of one node.
	MaxPositionCount = 256
	// OfferKeeperCount nodes near a derived position of a node behind NAT name it to writers. With one, writers that
	// ask only the 3 closest nodes leave those disks 80% full when the others refuse uploads.
	OfferKeeperCount = 4
)

// Scale relates a node's capacity to those of the others, so that placement has no constant in bytes. With the
// zero value every node has one position.
type Scale struct {
	// unit is the mean capacity, and maxCapacity what the largest claim counts as.
	unit, maxCapacity float64
}

// NewScale returns the scale of a network whose nodes have the given spaces, all of which are known. It sorts spaces.
func NewScale(spaces []identity.Space) (scale Scale) {
	if len(spaces) == 0 {
		return scale
	}
	slices.Sort(spaces) // The capacity is the high byte.
	rank := max(len(spaces)/claimRankDivisor, minClaimRank)
	scale.maxCapacity = maxClaimRatio * spaces[max(len(spaces)-1-rank, 0)].GetCapacity()
	for _, space := range spaces {
		scale.unit += min(space.GetCapacity(), scale.maxCapacity) / float64(len(spaces))
	}
	return scale
}

// CountPositions returns the number of positions at which a node competes for chunks: its ID, and derived ones.
func (s Scale) CountPositions(space identity.Space) int {
	if s.unit == 0 {
		return 1
	}
	return int(min(max(math.Round(min(space.GetCapacity(), s.maxCapacity)/s.unit), 1), MaxPositionCount))
}

// getPositionCapacity returns the bytes that one position of a node stands for. A node of an earlier release is taken as typical.
func (s Scale) getPositionCapacity(space identity.Space) float64 {
	if s.unit == 0 || !space.IsKnown() {
		return max(s.unit, 1)
	}
	return min(space.GetCapacity(), s.maxCapacity) / float64(s.CountPositions(space))
}

// GetPosition returns a node's position with the given index, as the first 64 bits of a key. Index 0 is its ID.
func GetPosition(id identity.NodeID, index int) uint64 {
	if index == 0 {
		return binary.BigEndian.Uint64(id[:])
	}
	return mixBits(binary.BigEndian.Uint64(id[16:]) + uint64(index)*0x9e3779b97f4a7c15)
}

type nodePosition struct {
	position  uint64
	nodeIndex int32
}

// positionList is in ascending order once sort has been called.
type positionList []nodePosition

func (l positionList) sort() {
	slices.SortFunc(l, func(a, b nodePosition) int { return cmp.Compare(a.position, b.position) })
}

// walkByDistance visits the positions in order of XOR distance from target, until visit returns false. They share their
// bits above bit. It returns whether it has reached the end.
func (l positionList) walkByDistance(target, bit uint64, visit func(nodePosition) bool) bool {
	if len(l) <= 1 || bit == 0 {
		return !slices.ContainsFunc(l, func(entry nodePosition) bool { return !visit(entry) })
	}
	split := sort.Search(len(l), func(index int) bool { return l[index].position&bit != 0 })
	near, far := l[:split], l[split:]
	if target&bit != 0 {
		near, far = far, near
	}
	return near.walkByDistance(target, bit>>1, visit) && far.walkByDistance(target, bit>>1, visit)
}
