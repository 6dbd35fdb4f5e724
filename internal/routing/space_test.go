package routing

import (
	"net/netip"
	"testing"

	"github.com/lumen-archive/lumen/internal/identity"
)

func TestOldSessionDoesNotRevertTheSpace(t *testing.T) {
	table, keyPair := NewTable(identity.NodeID{}, WideBucketWidth), identity.NewKeyPair([32]byte{1})
	old := identity.Record{Key: keyPair.Public(), Sequence: 1, Weight: 1, Address: netip.MustParseAddrPort("192.0.2.1:1"), Space: identity.NewSpace(1000, 1000)}
	table.ReportAlive(old, keyPair.SignRecord(identity.NetworkID{}, old), 0)
	current := old
	current.Sequence = 2
	current.Space = identity.NewSpace(1000, 10)
	table.MergeRecords(identity.NetworkID{}, []identity.SignedRecord{keyPair.SignRecord(identity.NetworkID{}, current)}, false, func(*identity.Record) bool { return true })
	for range 2 {
		table.ReportAlive(old, keyPair.SignRecord(identity.NetworkID{}, old), 0)
		if peer, _ := table.Find(old.Key.ID()); peer.Space != current.Space {
			t.Fatalf("space %#x, expected %#x", peer.Space, current.Space)
		}
	}
}
