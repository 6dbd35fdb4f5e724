package routing

import (
	"net/netip"
	"testing"

	"github.com/lumen-archive/lumen/internal/identity"
)

func TestTableListsOnlyAddressesOfItsFamilies(t *testing.T) {
	ipv6 := netip.MustParseAddrPort("[2001:db8::1]:1")
	records := makeRecords(3)
	records[1].Alternate = ipv6
	records[2].Address = ipv6
	table := NewTable(identity.NodeID{}, WideBucketWidth)
	table.SetFamilies(identity.FamilyIPv6)
	table.MergeSnapshot(makeSnapshot(t, records...), acceptAll)
	for index, expected := range []netip.AddrPort{{}, ipv6, ipv6} {
		if peer, _ := table.Find(records[index].Key.ID()); peer.Address != expected {
			t.Errorf("node %d is listed at %v, expected %v", index, peer.Address, expected)
		}
	}
	if actual, _ := table.FindAddress(records[1].Key.ID(), identity.FamilyIPv4); actual != records[1].Address {
		t.Errorf("IPv4 address %v, expected %v", actual, records[1].Address)
	}
}
