package routing

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestSignedRecordCorrectsASnapshotEntryOfTheSameSequence(t *testing.T) {
	keyPair, network := identity.GenerateKeyPair(), identity.NetworkID{}
	record := identity.Record{Key: keyPair.Public(), Sequence: 1, Weight: 1, Address: netip.MustParseAddrPort("192.0.2.1:1")}
	forged := record
	forged.Address = netip.MustParseAddrPort("192.0.2.2:1")
	table := NewTable(identity.NodeID{}, WideBucketWidth)
	table.MergeSnapshot(makeSnapshot(t, forged), acceptAll)
	table.MergeRecord(network, record, keyPair.SignRecord(network, record))
	if peer, _ := table.Find(record.Key.ID()); peer.Address != record.Address {
		t.Errorf("address is %v, expected the signed %v", peer.Address, record.Address)
	}
}

func TestReportKeepsTheTimeOfAnEarlierTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		record := identity.Record{Key: identity.PublicKey{1}, Sequence: 1, Weight: 1, Address: netip.MustParseAddrPort("192.0.2.1:1")}
		table, id := NewTable(identity.NodeID{}, WideBucketWidth), record.Key.ID()
		table.ReportAlive(record, nil, 0)
		time.Sleep(time.Minute) // Without a recent contact, the timeout is not passed on.
		table.ReportUnresponsive(id)
		expected := time.Now()
		time.Sleep(20 * time.Minute)
		table.MergeUnresponsive(wire.UnresponsiveNode{Position: keyspace.GetPosition(id), Sequence: 1})
		if peer, _ := table.Find(id); !peer.UnresponsiveAt.Equal(expected) {
			t.Errorf("UnresponsiveAt is %v, expected %v", peer.UnresponsiveAt, expected)
		}
		if changes := table.ListChanges(time.Now().Add(-time.Second)); len(changes.Unresponsive) != 1 {
			t.Errorf("changes are %+v, expected the report", changes)
		}
	})
}
