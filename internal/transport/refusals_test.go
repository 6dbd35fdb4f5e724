package transport

import (
	"net/netip"
	"testing"
	"time"
)

func TestRedialsGetABoundedShareOfTheUplink(t *testing.T) {
	const capacity, callerCount, duration = 100 * baseDatagramSize, 1000, 10 * time.Second
	var log refusalLog
	now := time.Hour
	getAddress := func(index int) netip.AddrPort {
		return netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), uint16(index))
	}
	for index := range callerCount {
		for attempt := range 2 {
			if log.admitRedial(now, getAddress(index), 1, capacity) {
				t.Fatalf("attempt %d of the first dial of caller %d was admitted", attempt, index)
			}
		}
	}
	admittedCount := 0
	for index := range callerCount {
		now += duration / callerCount
		if log.admitRedial(now, getAddress(index), 2, capacity) {
			admittedCount++
		}
	}
	if admittedCount < 250 || admittedCount > 260 {
		t.Errorf("%d redials were admitted in %v, expected the 250 that a quarter of the uplink answers", admittedCount, duration)
	}
	for index := range 2 * maxRefusalCount {
		log.admitRedial(now, getAddress(callerCount+index), 1, capacity)
	}
	if count := log.initiatorIDs.Len(); count != maxRefusalCount {
		t.Errorf("%d refusals are remembered, expected %d", count, maxRefusalCount)
	}
}
