package rpc

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// The constants are explained, with their measurements, in journal/cpu-overload.md.
const (
	// The interval per call grows quadratically, from 0 at minQueueLength runnable threads for each core
	// to maxCallInterval at SaturatedQueueLength.
	minQueueLength       = 4
	SaturatedQueueLength = 20
	maxCallInterval      = time.Second
	// maxDebt is in calls. A turn ends after maxTurnTime even so, since readers can cause further calls.
	maxDebt     = 60
	maxTurnTime = 30 * time.Second
	// cpuSampleInterval is the lifetime of a measurement of the queue.
	cpuSampleInterval = 2 * time.Second
)

// Throttle makes maintenance yield to reads and writes while the process waits for a CPU. The node's
// calls are a debt, since each costs both sides CPU time, and a step of maintenance starts only once
// the debt is paid. Calls themselves never wait, so throttling causes no timeout.
type Throttle struct {
	measureQueueLength func() float64
	// callCount is the number of calls that debt does not include yet.
	callCount atomic.Int64
	// turn admits the waiters in order of arrival.
	turn *semaphore.Weighted

	mu sync.Mutex
	// debt falls by one call in each callInterval.
	debt                 float64
	callInterval         time.Duration
	updatedAt, sampledAt time.Time
}

// NewThrottle returns a throttle without debt.
func NewThrottle(measureQueueLength func() float64) *Throttle {
	return &Throttle{measureQueueLength: measureQueueLength, turn: semaphore.NewWeighted(1), updatedAt: time.Now()}
}

// Wait sleeps for delay, and then until a step of maintenance may start. It returns false if ctx ends.
// The step's timeouts must start afterwards.
func (t *Throttle) Wait(ctx context.Context, delay time.Duration) bool {
	t.updateDebt() // The preceding step's calls are paid for during delay.
	if !Sleep(ctx, delay) || t.turn.Acquire(ctx, 1) != nil {
		return false
	}
	defer t.turn.Release(1)
	t.updateDebt()
	t.callCount.Add(1) // The next step must not start before this one has made its calls.
	for deadline := time.Now().Add(maxTurnTime); ; {
		remaining := min(t.updateDebt(), time.Until(deadline))
		if remaining < time.Millisecond || !Sleep(ctx, min(remaining, cpuSampleInterval)) {
			return ctx.Err() == nil
		}
	}
}

// updateDebt returns the time in which the debt will be paid.
func (t *Throttle) updateDebt() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	if now.Sub(t.sampledAt) >= cpuSampleInterval {
		t.sampledAt = now
		pressure := min(max(t.measureQueueLength()-minQueueLength, 0)/(SaturatedQueueLength-minQueueLength), 1)
		t.callInterval = time.Duration(pressure * pressure * float64(maxCallInterval))
	}
	callCount, elapsed := t.callCount.Swap(0), now.Sub(t.updatedAt)
	t.updatedAt = now
	if t.callInterval == 0 {
		t.debt = 0
		return 0
	}
	t.debt = min(max(t.debt-float64(elapsed)/float64(t.callInterval), 0)+float64(callCount), maxDebt)
	return time.Duration(t.debt * float64(t.callInterval))
}
