package server

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/rpc"
)

const (
	// These bound the bodies in memory. minStoreCost also bounds the number of small ones.
	maxPoolBytes        = 12 * chunk.MaxSize
	maxCallerStoreBytes = 5 * chunk.MaxSize
	minStoreCost        = 256 << 10
	// An upload is slow if, after minRateSampleDuration, its rate predicts more than slowUploadDuration.
	minRateSampleDuration = 2 * time.Second
	slowUploadDuration    = 30 * time.Second
	slowCallerTTL         = 5 * time.Minute
	maxSlowCallerCount    = 4096
)

// uploadSlot is the admission of one STORE.
type uploadSlot struct {
	caller           identity.NodeID
	bodySize         int
	startedAt        time.Time
	getReceivedBytes func() int
	abort            func()

	// pool counts this upload, and is nil after an abort. uploadSlots.mutex guards it.
	pool *int
}

func (u *uploadSlot) getCost() int { return max(u.bodySize, minStoreCost) }

func (u *uploadSlot) isSlow(now time.Time) bool {
	age, receivedBytes := now.Sub(u.startedAt), u.getReceivedBytes()
	if age < minRateSampleDuration || receivedBytes >= u.bodySize {
		return false
	}
	return age.Seconds()*float64(u.bodySize) > slowUploadDuration.Seconds()*float64(receivedBytes)
}

func (u *uploadSlot) moveToPool(pool *int) {
	if u.pool != nil {
		*u.pool -= u.getCost()
	}
	u.pool = pool
	if pool != nil {
		*pool += u.getCost()
	}
}

// uploadSlots admits uploads to two pools, so that slow writers compete only with each other. An
// upload in the slow pool is never preempted, so every writer that makes progress finishes.
type uploadSlots struct {
	callerGate *rpc.Gate

	mutex                   sync.Mutex // Guards the fields below.
	regularBytes, slowBytes int
	uploads                 []*uploadSlot
	// slowCallers has the time at which each caller last had a slow upload.
	slowCallers *simplelru.LRU[identity.NodeID, time.Time]
}

func newUploadSlots() *uploadSlots {
	slowCallers, _ := simplelru.NewLRU[identity.NodeID, time.Time](maxSlowCallerCount, nil) // The size is positive.
	return &uploadSlots{callerGate: rpc.NewGate(math.MaxInt32, maxCallerStoreBytes), slowCallers: slowCallers}
}

// admit returns the function that frees the slot, or nil if there is none.
func (s *uploadSlots) admit(upload *uploadSlot) (release func()) {
	releaseCaller := s.callerGate.Acquire(upload.caller, upload.getCost())
	if releaseCaller == nil {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pool := &s.regularBytes
	if slowAt, isKnown := s.slowCallers.Get(upload.caller); isKnown && upload.startedAt.Sub(slowAt) < slowCallerTTL {
		pool = &s.slowBytes
	} else {
		s.preemptLocked(upload.getCost(), upload.startedAt)
	}
	if *pool+upload.getCost() > maxPoolBytes {
		releaseCaller()
		return nil
	}
	upload.moveToPool(pool)
	s.uploads = append(s.uploads, upload)
	return func() {
		releaseCaller()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		upload.moveToPool(nil)
		s.uploads = slices.DeleteFunc(s.uploads, func(other *uploadSlot) bool { return other == upload })
	}
}

// preemptLocked frees cost bytes of the regular pool from slow uploads. The most advanced move to
// the slow pool, and if that is full, the least advanced are aborted.
func (s *uploadSlots) preemptLocked(cost int, now time.Time) {
	if s.regularBytes+cost <= maxPoolBytes {
		return
	}
	candidates := slices.DeleteFunc(slices.Clone(s.uploads), func(u *uploadSlot) bool { return u.pool != &s.regularBytes || !u.isSlow(now) })
	slices.SortFunc(candidates, func(a, b *uploadSlot) int { return cmp.Compare(b.getReceivedBytes(), a.getReceivedBytes()) })
	for _, upload := range candidates {
		s.slowCallers.Add(upload.caller, now)
		if s.slowBytes+upload.getCost() <= maxPoolBytes {
			upload.moveToPool(&s.slowBytes)
		}
	}
	for _, upload := range slices.Backward(candidates) {
		if upload.pool == &s.regularBytes && s.regularBytes+cost > maxPoolBytes {
			upload.moveToPool(nil)
			upload.abort()
		}
	}
}
