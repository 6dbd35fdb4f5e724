package routing

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

func acceptAll(wire.Contact) bool { return true }

func makeSnapshot(t *testing.T, records ...identity.Record) []wire.SnapshotPage {
	source := NewTable(identity.NodeID{1}, WideBucketWidth)
	for _, record := range records {
		source.ReportAlive(record, nil, 0)
	}
	pages, _ := source.GetSnapshot(0, maxEntries, true)
	sent, received := wire.TableChanges{Snapshot: pages}, wire.TableChanges{}
	if err := received.DecodeBody(sent.EncodeBody()); err != nil {
		t.Fatal(err)
	}
	return received.Snapshot
}

func TestSnapshotIsCompleteAndIsNotAChange(t *testing.T) {
	records, table := makeRecords(1000), NewTable(identity.NodeID{}, WideBucketWidth)
	pages := makeSnapshot(t, records...)
	table.MergeSnapshot(append(pages, pages...), acceptAll)
	for _, record := range records {
		if peer, _ := table.Find(record.Key.ID()); peer.Contact != wire.NewContact(record) || peer.Sequence != record.Sequence {
			t.Fatalf("entry is %+v, expected %+v", peer, record)
		}
	}
	changes := table.ListChanges(time.Now().Add(-time.Minute))
	if count := table.CountEntries(); count != len(records) || len(changes.Records) > 0 || !table.Covers(identity.NodeID{0xff}) {
		t.Errorf("%d entries and %d changes, expected a complete table of %d and no change", count, len(changes.Records), len(records))
	}
}

func TestOverflowingBucketIsSampledUniformly(t *testing.T) {
	const width = 200
	table := NewTable(identity.NodeID{}, width)
	table.MergeSnapshot(makeSnapshot(t, makeRecords(4000)...), acceptAll)
	// The last quarter of the keyspace is half of bucket 0. The bounds are 8 standard deviations out.
	count := len(table.Sample(4000, func(peer Peer) bool { return peer.ID[0] >= 0xc0 }))
	if count < 40 || count > 160 || table.Covers(identity.NodeID{0xff}) {
		t.Errorf("%d of %d entries are in the bucket's upper half, expected about half and no coverage", count, width)
	}
}

func TestFalseSnapshotCannotMoveOrBlockANode(t *testing.T) {
	keyPair, network := identity.GenerateKeyPair(), identity.NetworkID{}
	record := identity.Record{Key: keyPair.Public(), Sequence: 1, Weight: 1, Address: netip.MustParseAddrPort("192.0.2.1:1")}
	forged := record
	forged.Sequence, forged.Address = 1000, netip.MustParseAddrPort("192.0.2.2:1")
	table := NewTable(identity.NodeID{}, WideBucketWidth)
	table.MergeSnapshot(makeSnapshot(t, forged), acceptAll)
	table.MergeRecord(network, record, keyPair.SignRecord(network, record))
	table.MergeSnapshot(makeSnapshot(t, forged), acceptAll)
	if peer, _ := table.Find(record.Key.ID()); peer.Address != record.Address || peer.Sequence != record.Sequence {
		t.Errorf("entry is %+v, expected the signed record %+v", peer, record)
	}
}

func TestPruneKeepsOnlyNeighborsRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := NewTable(identity.NodeID{}, WideBucketWidth)
		for _, record := range makeRecords(1000) {
			table.ReportAlive(record, identity.SignedRecord{1}, 0)
		}
		near := table.FindClosest(Query{Count: NeighborhoodSize})[NeighborhoodSize-1].ID
		far := table.FindClosest(Query{Target: identity.NodeID{0xff}, Count: 1})[0].ID
		if table.Prune(); table.FindSuperseding(far, 0) == nil {
			t.Error("a record was freed while ListChanges returned it")
		}
		time.Sleep(MaxChangeAge + time.Second)
		if table.Prune(); table.FindSuperseding(far, 0) != nil || table.FindSuperseding(near, 0) == nil {
			t.Error("expected only the neighbor's record to remain")
		}
	})
}
