package routing

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
)

func makeRecords(count int) []identity.Record {
	random := rand.NewChaCha8([32]byte{1})
	records := make([]identity.Record, count)
	for index := range records {
		records[index] = identity.Record{Sequence: 1, Weight: 1, Address: netip.MustParseAddrPort("192.0.2.1:1")}
		_, _ = random.Read(records[index].Key[:])
	}
	return records
}

func TestFindClosestMatchesSort(t *testing.T) {
	records, table := makeRecords(500), NewTable(identity.NodeID{}, 1000)
	var liveIDs []identity.NodeID
	for index, record := range records[:400] {
		if table.ReportAlive(record, nil, time.Millisecond); index%4 == 0 {
			table.ReportUnresponsive(record.Key.ID())
		} else {
			liveIDs = append(liveIDs, record.Key.ID())
		}
	}
	for index, record := range records[350:] {
		target := record.Key.ID()
		slices.SortFunc(liveIDs, func(a, b identity.NodeID) int { return CompareDistance(target, a, b) })
		query, expected := Query{Target: target, Count: 20}, liveIDs[:20]
		if index%2 == 1 {
			query.After, expected = &liveIDs[index], liveIDs[index+1:index+21]
		}
		var actual []identity.NodeID
		for _, contact := range table.FindClosest(query) {
			actual = append(actual, contact.ID)
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("query %d returned %v, expected %v", index, actual, expected)
		}
	}
}

func TestFullBucketReplacesOnlyUnresponsiveNodes(t *testing.T) {
	self, records := identity.NodeID{}, makeRecords(2000)
	table := NewTable(self, NeighborhoodSize)
	// The neighborhood comes first: until it is known, far buckets may hold neighbors.
	slices.SortFunc(records, func(a, b identity.Record) int { return CompareDistance(self, a.Key.ID(), b.Key.ID()) })
	for _, record := range records {
		table.ReportAlive(record, nil, 0)
	}
	farthest := table.Sample(len(records), func(peer Peer) bool { return CountCommonBits(self, peer.ID) == 0 })
	if len(farthest) != NeighborhoodSize {
		t.Fatalf("bucket 0 has %d entries, expected %d", len(farthest), NeighborhoodSize)
	}
	joiner := records[len(records)-1]
	table.ReportUnresponsive(farthest[0].ID)
	table.ReportAlive(joiner, nil, 0)
	_, hasUnresponsive := table.Find(farthest[0].ID)
	if _, hasJoiner := table.Find(joiner.Key.ID()); hasUnresponsive || !hasJoiner {
		t.Errorf("table has the unresponsive node: %t, and the joiner: %t; expected only the joiner", hasUnresponsive, hasJoiner)
	}
}

func TestPruneRetainsFewUnresponsiveNodesForALimitedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := NewTable(identity.NodeID{}, WideBucketWidth)
		for _, record := range makeRecords(500) {
			table.ReportAlive(record, nil, 0)
			table.ReportUnresponsive(record.Key.ID())
		}
		for _, step := range []struct {
			delay    time.Duration
			expected int
		}{{unresponsiveTTL, 500}, {time.Second, retainedCount}, {retainedTTL, 0}} {
			time.Sleep(step.delay)
			table.Prune()
			if actual := table.CountEntries(); actual != step.expected {
				t.Errorf("%d entries after a further %v, expected %d", actual, step.delay, step.expected)
			}
		}
	})
}

func TestHandoverCanArriveBeforeItsRecord(t *testing.T) {
	record, table := makeRecords(1)[0], NewTable(identity.NodeID{}, NeighborhoodSize)
	table.ReportAlive(record, nil, 0)
	table.SetHandoverSequence(record.Key.ID(), record.Sequence+1)
	for _, expected := range []bool{true, false} {
		record.Sequence++
		table.ReportAlive(record, nil, 0)
		if peer, _ := table.Find(record.Key.ID()); peer.HasHandedOver != expected {
			t.Errorf("HasHandedOver is %t at sequence %d, expected %t", peer.HasHandedOver, record.Sequence, expected)
		}
	}
}
