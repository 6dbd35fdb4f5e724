package rpc

import (
	"net/netip"
	"testing"
)

func TestAddressesNeverLeaveTheirScope(t *testing.T) {
	sources := []string{"127.0.0.1", "192.168.1.1", "203.0.113.9"}
	// Each address may be dialed when learned from this many of the sources, in their order.
	for address, expectedCount := range map[string]int{
		"198.51.100.1:1": 3, "[2001:db8::1]:1": 3,
		"10.0.0.1:1": 2, "100.64.0.1:1": 2, "[fd00::1]:1": 2, "[::ffff:10.0.0.1]:1": 2,
		"127.0.0.1:1": 1, "[::1]:1": 1,
		"198.51.100.1:0": 0, "0.0.0.0:1": 0, "169.254.1.1:1": 0, "224.0.0.1:1": 0, "255.255.255.255:1": 0, "[fe80::1]:1": 0,
	} {
		for index, source := range sources {
			if actual := IsDialable(netip.MustParseAddrPort(address), netip.MustParseAddr(source)); actual != (index < expectedCount) {
				t.Errorf("IsDialable(%s, from %s) = %t", address, source, actual)
			}
		}
	}
}
