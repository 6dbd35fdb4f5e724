package routing

import (
	"net/netip"
	"testing"

	"github.com/lumen-archive/lumen/internal/identity"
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
