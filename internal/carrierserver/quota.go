package carrierserver

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

// quotaLimits bound one kind of resource, in total and for each IPv4 address or IPv6 /64.
type quotaLimits struct {
	total, perHost int
	// A slot that has been idle for evictionAge gives way to a new one at a limit. After timeout it ends anyway.
	evictionAge, timeout time.Duration
}

// quota hands out slots. It is safe for concurrent use.
type quota struct {
	limits quotaLimits
	epoch  time.Time
	// refusedCount includes evictions.
	refusedCount atomic.Int64

	mutex  sync.Mutex
	slots  map[*slot]struct{}
	byHost map[netip.Prefix]map[*slot]struct{}
	// fullUntil is the earliest time at which any slot can be evicted. It spares a flood the search.
	fullUntil time.Duration
	isClosed  bool
}

type slot struct {
	quota *quota
	host  netip.Prefix
	// revoke ends the slot's user. It is called at most once, with no lock of the quota held.
	revoke   func()
	timer    *time.Timer
	activeAt atomic.Int64 // The time since quota.epoch.
}

func newQuota(limits quotaLimits) *quota {
	return &quota{limits: limits, epoch: time.Now(), slots: make(map[*slot]struct{}), byHost: make(map[netip.Prefix]map[*slot]struct{})}
}

// acquire returns nil at a limit. It may call the revoke function of another slot.
func (q *quota) acquire(remote netip.Addr, revoke func()) *slot {
	host, _ := remote.Prefix(min(remote.BitLen(), 64)) // The length is within range.
	s := &slot{quota: q, host: host, revoke: revoke}
	s.touch()
	evicted, isAdded := q.add(s)
	if evicted != nil || !isAdded {
		q.refusedCount.Add(1)
	}
	if evicted != nil {
		evicted.revoke()
	}
	if !isAdded {
		return nil
	}
	return s
}

func (q *quota) add(s *slot) (evicted *slot, isAdded bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Since(q.epoch)
	isHostFull, isFull := len(q.byHost[s.host]) >= q.limits.perHost, len(q.slots) >= q.limits.total
	switch {
	case q.isClosed || isFull && now < q.fullUntil:
		return nil, false
	case isHostFull:
		evicted = findIdlest(q.byHost[s.host])
	case isFull:
		evicted = findIdlest(q.slots)
		q.fullUntil = evicted.getActiveAt() + q.limits.evictionAge
	}
	if evicted != nil {
		if now-evicted.getActiveAt() < q.limits.evictionAge {
			return nil, false
		}
		q.removeLocked(evicted)
	}
	if q.byHost[s.host] == nil {
		q.byHost[s.host] = make(map[*slot]struct{})
	}
	q.slots[s], q.byHost[s.host][s] = struct{}{}, struct{}{}
	s.timer = time.AfterFunc(q.limits.timeout, s.expire)
	return evicted, true
}

func findIdlest(slots map[*slot]struct{}) (idlest *slot) {
	for s := range slots {
		if idlest == nil || s.getActiveAt() < idlest.getActiveAt() {
			idlest = s
		}
	}
	return idlest
}

func (q *quota) removeLocked(s *slot) (wasHeld bool) {
	if _, wasHeld = q.slots[s]; wasHeld {
		s.timer.Stop()
		delete(q.slots, s)
		delete(q.byHost[s.host], s)
		if len(q.byHost[s.host]) == 0 {
			delete(q.byHost, s.host)
		}
	}
	return wasHeld
}

func (q *quota) countSlots() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.slots)
}

// close revokes every slot, and refuses new ones.
func (q *quota) close() {
	q.mutex.Lock()
	q.isClosed = true
	var revoked []*slot
	for s := range q.slots {
		q.removeLocked(s)
		revoked = append(revoked, s)
	}
	q.mutex.Unlock()
	for _, s := range revoked {
		s.revoke()
	}
}

func (s *slot) getActiveAt() time.Duration { return time.Duration(s.activeAt.Load()) }

// touch restarts the slot's idle time.
func (s *slot) touch() { s.activeAt.Store(int64(time.Since(s.quota.epoch))) }

// release can be called repeatedly, and on a nil slot.
func (s *slot) release() {
	if s != nil {
		s.quota.mutex.Lock()
		defer s.quota.mutex.Unlock()
		s.quota.removeLocked(s)
	}
}

func (s *slot) expire() {
	q := s.quota
	q.mutex.Lock()
	remaining := s.getActiveAt() + q.limits.timeout - time.Since(q.epoch)
	isRevoked := remaining <= 0 && q.removeLocked(s)
	if _, isHeld := q.slots[s]; isHeld {
		s.timer.Reset(remaining)
	}
	q.mutex.Unlock()
	if isRevoked {
		s.revoke()
	}
}
