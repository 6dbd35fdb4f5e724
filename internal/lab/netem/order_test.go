package netem

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyReorderedRecordsAreOvertaken(t *testing.T) {
	for isReordered, expected := range map[bool]string{false: "first", true: "second"} {
		synctest.Test(t, func(t *testing.T) {
			network := NewTestNetwork(t)
			host := network.MustAddHost(HostConfig{})
			destination := host.LocalAddress()
			network.mutex.Lock()
			// The frames arrive together, since the first one's transit took 5 ms longer.
			for _, r := range []record{
				{delay: 8 * time.Millisecond, payload: []byte("first"), isReordered: isReordered},
				{delay: 3 * time.Millisecond, payload: []byte("second")},
			} {
				r.source, r.destination = netip.MustParseAddrPort("192.0.2.1:1"), destination
				network.acceptRecord(0, r)
			}
			actual := host.inTransit.entries[0].packet
			network.mutex.Unlock()
			if payload := string(actual.buffer[:actual.size]); payload != expected {
				t.Errorf("isReordered=%v: the earliest payload is %q, expected %q", isReordered, payload, expected)
			}
		})
	}
}
