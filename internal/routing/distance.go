package routing

import (
	"cmp"
	"math/bits"

	"github.com/lumen-archive/lumen/internal/identity"
)

// NeighborhoodSize is Kademlia's k: the number of nodes that keep a key's provider records.
const NeighborhoodSize = 20

const idBits = 8 * len(identity.NodeID{})

// CompareDistance orders a and b by their XOR distance from target.
func CompareDistance(target, a, b identity.NodeID) int {
	for index := range target {
		if a[index] != b[index] {
			return cmp.Compare(a[index]^target[index], b[index]^target[index])
		}
	}
	return 0
}

// CountCommonBits returns the length of the common prefix of a and b.
func CountCommonBits(a, b identity.NodeID) int {
	for index := range a {
		if difference := a[index] ^ b[index]; difference != 0 {
			return 8*index + bits.LeadingZeros8(difference)
		}
	}
	return idBits
}

func getBit(id *identity.NodeID, index int) byte { return id[index/8] >> (7 - index%8) & 1 }
