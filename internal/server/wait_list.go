package server

import (
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// waitListTTL is how long a caller keeps its position without a request. A reader retries within 5 s, and
	// a request can be lost.
	waitListTTL = 12 * time.Second
	// Below idleUplinkBacklog everyone is admitted, since those ahead may have found another source.
	idleUplinkBacklog = maxUplinkBacklog / 4
)

// waitList orders the callers for whom the uplink's queue has no room, first come first served. Without it a retry
// would be a lottery, and a caller could not tell a long wait from a holder that never serves it.
// Only the GET handler uses it, and handlers run one at a time.
type waitList struct {
	waiters []waiter
}

type waiter struct {
	caller identity.NodeID
	// cost is the time that the uplink needs for the caller's next block.
	cost      time.Duration
	expiresAt time.Time
}

// takeTurn returns a wait of 0 if the uplink has room for caller after all who have waited longer. Otherwise
// it returns when to ask again, and the caller's position, which is 0 if the list is full.
func (w *waitList) takeTurn(now time.Time, caller identity.NodeID, cost, uplinkBacklog time.Duration) (position int, wait time.Duration) {
	w.waiters = slices.DeleteFunc(w.waiters, func(other waiter) bool { return now.After(other.expiresAt) })
	index, backlog := 0, uplinkBacklog
	for ; index < len(w.waiters) && w.waiters[index].caller != caller; index++ {
		backlog += w.waiters[index].cost
	}
	if backlog <= maxUplinkBacklog || uplinkBacklog < idleUplinkBacklog {
		w.waiters = slices.Delete(w.waiters, index, min(index+1, len(w.waiters)))
		return 0, 0
	}
	wait = backlog - maxUplinkBacklog + idleUplinkBacklog
	if index == wire.MaxQueuePosition {
		return 0, wait
	}
	w.waiters = slices.Replace(w.waiters, index, min(index+1, len(w.waiters)), waiter{caller, cost, now.Add(waitListTTL)})
	return index + 1, wait
}
