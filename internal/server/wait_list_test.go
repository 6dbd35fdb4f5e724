package server

import (
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

func makeCallerID(index int) identity.NodeID { return identity.NodeID{byte(index), byte(index >> 8)} }

func TestWaitListAdmitsInTheOrderOfArrival(t *testing.T) {
	var w waitList
	now := time.Now()
	checkPosition := func(caller int, uplinkBacklog time.Duration, expected int) {
		t.Helper()
		if position, wait := w.takeTurn(now, makeCallerID(caller), time.Second, uplinkBacklog); position != expected || (wait > 0) != (expected > 0) {
			t.Errorf("caller %d behind %v: position %d and a wait of %v, expected position %d", caller, uplinkBacklog, position, wait, expected)
		}
	}
	for caller := range 4 {
		checkPosition(caller, 2*maxUplinkBacklog, caller+1)
	}
	// There is room for two, and the last to arrive asks first.
	backlog := maxUplinkBacklog - time.Second
	checkPosition(3, backlog, 4)
	checkPosition(1, backlog, 0)
	checkPosition(3, backlog, 3)
	checkPosition(1, backlog, 4)

	// Callers 0 and 2 have left.
	now = now.Add(waitListTTL / 2)
	checkPosition(3, backlog, 3)
	now = now.Add(waitListTTL * 3 / 4)
	checkPosition(3, backlog, 0)
}

func TestWaitListIsBoundedAndDoesNotIdleTheUplink(t *testing.T) {
	var w waitList
	now := time.Now()
	for caller := range wire.MaxQueuePosition + 10 {
		expected := (caller + 1) % (wire.MaxQueuePosition + 1)
		if caller > wire.MaxQueuePosition {
			expected = 0
		}
		if position, wait := w.takeTurn(now, makeCallerID(caller), time.Second, time.Minute); position != expected || wait <= 0 {
			t.Fatalf("caller %d: position %d and a wait of %v, expected position %d", caller, position, wait, expected)
		}
	}
	if _, wait := w.takeTurn(now, makeCallerID(5000), time.Second, idleUplinkBacklog/2); wait != 0 || len(w.waiters) != wire.MaxQueuePosition {
		t.Errorf("a wait of %v at a nearly idle uplink with %d waiters, expected 0 with %d", wait, len(w.waiters), wire.MaxQueuePosition)
	}
}
