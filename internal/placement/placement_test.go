package placement

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

func makeContacts() []wire.Contact {
	contacts := make([]wire.Contact, 20)
	for index := range contacts {
		address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, byte(index), 1}), 1)
		contacts[index] = wire.Contact{ID: identity.PublicKey{byte(index)}.ID(), Address: address, Weight: 1}
	}
	return contacts
}

func makeKey(index int) chunk.Key { return chunk.Sum(binary.AppendUvarint(nil, uint64(index))) }

func TestFirstRankFollowsClampedWeight(t *testing.T) {
	contacts := makeContacts()
	contacts[0].Weight, contacts[1].Weight = 10, 255
	const keyCount, totalWeight = 20_000, 18 + 10 + maxWeight
	counts := make(map[identity.NodeID]float64)
	for index := range keyCount {
		counts[Rank(makeKey(index), contacts)[0].ID]++
	}
	for index, weight := range []float64{10, maxWeight, 1} {
		if ratio := counts[contacts[index].ID] / (keyCount * weight / totalWeight); ratio < 0.8 || ratio > 1.2 {
			t.Errorf("node %d ranks first %.2f times as often as its weight implies", index, ratio)
		}
	}
}

func TestRankPrefersAlwaysOnNodesAndDistinctSubnets(t *testing.T) {
	contacts := makeContacts()
	for index := range contacts {
		if contacts[index].AlwaysOn = index < 4; index >= 8 || index == 1 {
			contacts[index].Address = contacts[0].Address
		}
	}
	reversed := slices.Clone(contacts)
	slices.Reverse(reversed)
	for index := range 200 {
		ranked := Rank(makeKey(index), contacts)
		subnets := make(map[netip.AddrPort]bool)
		for _, contact := range ranked[:ReplicaCount] {
			subnets[contact.Address] = true
		}
		if !ranked[0].AlwaysOn || !ranked[1].AlwaysOn || !ranked[2].AlwaysOn || len(subnets) != ReplicaCount {
			t.Fatalf("key %d has holders %+v", index, ranked[:ReplicaCount])
		}
		if !slices.Equal(ranked, Rank(makeKey(index), reversed)) {
			t.Fatalf("the rank of key %d depends on the order of the input", index)
		}
	}
}
