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
	// From minMarginInterval on, or 9 threads for each core, reads save CPU time too.
	minMarginInterval = 100 * time.Millisecond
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
	// MeasureRunQueue, if set before Endpoint.Serve, returns the runnable threads for each core.
	MeasureRunQueue func() float64
	// isCPUBound shows a process that is behind with its own work, on any host.
	isCPUBound func() bool
	// callCount is the number of calls that debt does not include yet.
	callCount atomic.Int64
	// turn admits the waiters in order of arrival.
	turn *semaphore.Weighted

	mu   sync.Mutex
	debt float64
	// hostInterval is the interval per call for the run queue at sampledAt.
	hostInterval         time.Duration
	updatedAt, sampledAt time.Time
}

func newThrottle(isCPUBound func() bool) *Throttle {
	return &Throttle{isCPUBound: isCPUBound, turn: semaphore.NewWeighted(1), updatedAt: time.Now()}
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
	t.sampleLocked(now)
	callInterval := t.hostInterval
	if t.isCPUBound() {
		callInterval = maxCallInterval
	}
	callCount, elapsed := t.callCount.Swap(0), now.Sub(t.updatedAt)
	t.updatedAt = now
	if callInterval == 0 {
		t.debt = 0
		return 0
	}
	t.debt = min(max(t.debt-float64(elapsed)/float64(callInterval), 0)+float64(callCount), maxDebt)
	return time.Duration(t.debt * float64(callInterval))
}

// GetTimeoutMargin returns what to add to the time within which an answer is expected. It is 0 unless the
// process or its host is short of CPU, when to ask again or elsewhere would take still more.
func (e *Endpoint) GetTimeoutMargin() time.Duration {
	margin, t := e.Transport.GetTimeoutMargin(), e.Throttle
	t.mu.Lock()
	defer t.mu.Unlock()
	t.sampleLocked(time.Now())
	if t.hostInterval < minMarginInterval {
		return margin
	}
	return max(margin, t.hostInterval/2)
}

func (t *Throttle) sampleLocked(now time.Time) {
	if t.MeasureRunQueue == nil || now.Sub(t.sampledAt) < cpuSampleInterval {
		return
	}
	t.sampledAt = now
	pressure := min(max(t.MeasureRunQueue()-minQueueLength, 0)/(SaturatedQueueLength-minQueueLength), 1)
	t.hostInterval = time.Duration(pressure * pressure * float64(maxCallInterval))
}
