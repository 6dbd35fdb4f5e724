// Package placement decides which nodes should hold a chunk. Writers and readers compute the same
// order, so a reader's first request usually reaches a holder.
package placement

import (
	"cmp"
	"encoding/binary"
	"math"
	"net/netip"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// ReplicaCount is the number of receipts that save a chunk.
	ReplicaCount = 5
	// AlwaysOnCount is how many replicas go to always-on nodes where they exist. With two, both are
	// overloaded at once often enough to decide the p99 of downloads (journal/placement.md).
	AlwaysOnCount = 3
	// alwaysOnDiscount divides the weight of further always-on nodes, which have had their share.
	alwaysOnDiscount = 8

	// Weights count weightUnit bytes of quota. The clamp bounds what a false claim can attract.
	weightUnit = 16 << 30
	maxWeight  = 32
)

// GetWeight returns the weight that a storage node with the given quota advertises.
func GetWeight(quota int64) uint8 { return uint8(min(max(quota/weightUnit, 1), maxWeight)) }

// Rank orders contacts, normally the 20 closest to key, by preference as holders: by
// capacity-weighted rendezvous hash, with three always-on nodes first and repeated subnets last.
func Rank(key chunk.Key, contacts []wire.Contact) []wire.Contact {
	type scoredContact struct {
		index int
		tier  int
		score float64
	}
	scored := make([]scoredContact, len(contacts))
	for index := range contacts {
		scored[index] = scoredContact{index: index, score: computeScore(key, &contacts[index])}
	}

	const alwaysOnTier, distinctTier, repeatedTier = -2, -1, 0
	subnets := make([]netip.Prefix, 0, len(contacts))
	for _, tier := range [...]int{alwaysOnTier, distinctTier} {
		slices.SortFunc(scored, func(a, b scoredContact) int { return cmp.Compare(a.score, b.score) })
		for rank := range scored {
			contact := &contacts[scored[rank].index]
			isEligible := tier == distinctTier || contact.AlwaysOn && len(subnets) < AlwaysOnCount
			subnet := getSubnet(contact.Address.Addr())
			if isEligible && scored[rank].tier == repeatedTier && (!subnet.IsValid() || !slices.Contains(subnets, subnet)) {
				scored[rank].tier = tier
				subnets = append(subnets, subnet)
			} else if contact.AlwaysOn && tier == alwaysOnTier {
				scored[rank].score *= alwaysOnDiscount
			}
		}
	}
	slices.SortStableFunc(scored, func(a, b scoredContact) int { return cmp.Compare(a.tier, b.tier) })

	ranked := make([]wire.Contact, len(contacts))
	for rank, item := range scored {
		ranked[rank] = contacts[item.index]
	}
	return ranked
}

// computeScore draws an exponential variable whose rate is the node's weight, so the lowest score
// falls to each node in proportion to its weight. The last 8 bytes of key and ID are independent
// of their distance; the SplitMix64 finalizer mixes them.
func computeScore(key chunk.Key, contact *wire.Contact) float64 {
	mixed := binary.BigEndian.Uint64(key[24:]) ^ binary.BigEndian.Uint64(contact.ID[24:])
	mixed = (mixed ^ mixed>>30) * 0xbf58476d1ce4e5b9
	mixed = (mixed ^ mixed>>27) * 0x94d049bb133111eb
	mixed ^= mixed >> 31
	uniform := float64(mixed>>11+1) / (1 << 53)
	return -math.Log(uniform) / float64(min(max(contact.Weight, 1), maxWeight))
}

// getSubnet returns the /24 or /48 of address, or an invalid prefix if there is no address.
func getSubnet(address netip.Addr) netip.Prefix {
	bits := 48
	if address.Is4() {
		bits = 24
	}
	subnet, _ := address.Prefix(bits)
	return subnet
}

// RankByDistance keeps contacts in their order, which makes the five closest nodes the holders. It
// exists for the comparison in journal/placement.md.
func RankByDistance(_ chunk.Key, contacts []wire.Contact) []wire.Contact {
	return slices.Clone(contacts)
}
