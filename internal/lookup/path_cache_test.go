package lookup

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const slowRate, fastRate = 5e6 / 8, 100e6 / 8

// createFinder has a complete table of nodeCount nodes, of which half have version 3 and a third fastRate.
func createFinder(nodeCount int) *Finder {
	random := rand.NewChaCha8([32]byte{})
	var page wire.SnapshotPage
	for index := range nodeCount {
		contact := wire.Contact{
			Address: netip.MustParseAddrPort("192.0.2.1:4001"), Weight: 1,
			Version: uint8(2 + index%2), UplinkRate: [...]uint32{slowRate, slowRate, fastRate}[index%3],
		}
		_, _ = random.Read(contact.ID[:]) // It never fails.
		page.Contacts = append(page.Contacts, contact)
		page.Sequences = append(page.Sequences, 1)
	}
	slices.SortFunc(page.Contacts, func(a, b wire.Contact) int { return slices.Compare(a.ID[:], b.ID[:]) })
	table := routing.NewTable(identity.NodeID{}, routing.WideBucketWidth)
	table.MergeSnapshot([]wire.SnapshotPage{page}, func(wire.Contact) bool { return true })
	return NewFinder(&rpc.Endpoint{Table: table})
}

func TestPathCachesAreManyFastNodesNearTheKey(t *testing.T) {
	const requestCount = 5000
	random := rand.New(rand.NewPCG(1, 1))
	for _, nodeCount := range []int{700, 14000} {
		finder, key := createFinder(nodeCount), identity.NodeID{0x9a}
		region := finder.endpoint.Table.FindClosest(routing.Query{Target: key, Count: 2 * maxPathWidth})
		requestCounts, slowCount := make(map[wire.Contact]int), 0
		for range requestCount {
			if contact, isFound := finder.ChoosePathCache(key, random); isFound {
				requestCounts[contact]++
			}
		}
		for contact, count := range requestCounts {
			if contact.Version < 3 || !slices.Contains(region, contact) || count > requestCount/15 {
				t.Errorf("%d nodes: %+v got %d of %d requests", nodeCount, contact, count, requestCount)
			}
			if contact.UplinkRate == slowRate {
				slowCount += count
			}
		}
		if len(requestCounts) < 100 || slowCount > requestCount/10 {
			t.Errorf("%d nodes: %d path caches and %d requests to slow ones, expected at least 100 and at most %d",
				nodeCount, len(requestCounts), slowCount, requestCount/10)
		}
	}
}

func TestNetworkOfOneNeighborhoodHasNoPathCache(t *testing.T) {
	if contact, isFound := createFinder(routing.NeighborhoodSize).ChoosePathCache(identity.NodeID{1}, rand.New(rand.NewPCG(1, 1))); isFound {
		t.Errorf("ChoosePathCache = %+v, expected none", contact)
	}
}

func TestCopyTargetsAreSortedByUplinkClassAndThenByDistance(t *testing.T) {
	contacts := []wire.Contact{
		{Version: 2, UplinkRate: 10 * fastRate},
		{Version: 3, UplinkRate: slowRate, Weight: 32},
		{Version: 3, UplinkRate: fastRate},
		{Version: 3, UplinkRate: 1.1 * fastRate},
		{Version: 3, UplinkRate: fastRate, AlwaysOn: true},
		{Version: 3, UplinkRate: 10 * fastRate, Weight: 1},
		{Version: 3, UplinkRate: 1<<32 - 1},
		{Version: 3, Weight: 8},
	}
	for index := range contacts {
		contacts[index].ID[0] = byte(index)
	}
	var order []byte
	for _, contact := range SortCopyTargets(identity.NodeID{}, contacts) {
		order = append(order, contact.ID[0])
	}
	if expected := []byte{5, 6, 4, 2, 3, 7, 1}; !slices.Equal(order, expected) {
		t.Errorf("the order is %v, expected %v", order, expected)
	}
}

func TestAdjacentChunksPreferDifferentCopyTargets(t *testing.T) {
	nodes := newRankedNetwork(1000, 0).nodes
	first := ScatterCopyTargets(nodes[0].ID, slices.Clone(nodes))[:100]
	second := ScatterCopyTargets(nodes[1].ID, slices.Clone(nodes))[:100]
	shared := slices.DeleteFunc(second, func(contact wire.Contact) bool { return !slices.Contains(first, contact) })
	if len(shared) > 20 {
		t.Errorf("the chunks share %d of their first 100 targets, expected about 10", len(shared))
	}
	slices.Reverse(nodes)
	if !slices.Equal(ScatterCopyTargets(nodes[len(nodes)-1].ID, nodes)[:100], first) {
		t.Error("the targets depend on the order of the contacts")
	}
}
