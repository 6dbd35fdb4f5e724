package rpc

import (
	"context"
	"math"
	"sync"
	"time"
)

// The constants are explained, with their measurements, in journal/cpu-overload.md.
const (
	// The delay for each request of background work follows the peak of the measured CPU shortage, up
	// to maxRequestDelay. Below minRequestDelay nothing waits.
	minRequestDelay, maxRequestDelay = 10 * time.Millisecond, 500 * time.Millisecond
	// maxFirstRequestDelay keeps one pause of the process from delaying its catch-up for long.
	maxFirstRequestDelay = 150 * time.Millisecond
	// throttleTimeConstant is that of the peak's decay. A process stops being late as soon as it
	// sleeps, although the host is still saturated.
	throttleTimeConstant = 5 * time.Second
	// maxYieldDelay bounds one Yield, so that background work is never starved.
	maxYieldDelay          = 20 * time.Second
	throttleSampleInterval = time.Second

	// A host is saturated if wakeupProbeCount consecutive wakeups are late by minWakeupLateness,
	// which exceeds the rounding of timers.
	wakeupProbeCount  = 2
	minWakeupLateness = 2 * time.Millisecond
	// delayPerLateness converts the lateness of a wakeup into the delay for each request.
	delayPerLateness = 32
)

// throttle delays the background work of one node while CPU is short.
type throttle struct {
	// measure returns the delay for each request that the present shortage calls for. It may block.
	measure func() time.Duration

	mu sync.Mutex
	// peak has been decaying since peakAt.
	peak              time.Duration
	peakAt, sampledAt time.Time
}

// Yield precedes a step of background work that makes about requestCount requests. It waits only if
// CPU has recently been short, and returns false if ctx ends first. Call it before the step's
// timeout starts, and never between a check and the action that relies on it.
func (e *Endpoint) Yield(ctx context.Context, requestCount int) bool {
	return e.throttle.wait(ctx, requestCount)
}

func (t *throttle) wait(ctx context.Context, requestCount int) bool {
	for startTime := time.Now(); ; {
		if t.claimSample(time.Now()) {
			t.addSample(t.measure())
		}
		remaining := min(time.Duration(requestCount)*t.getRequestDelay(), maxYieldDelay) - time.Since(startTime)
		if isRunning := Sleep(ctx, min(remaining, throttleSampleInterval)); !isRunning || remaining <= 0 {
			return isRunning
		}
	}
}

// claimSample reports whether the caller is the one to take a sample that is due.
func (t *throttle) claimSample(now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if now.Sub(t.sampledAt) < throttleSampleInterval {
		return false
	}
	t.sampledAt = now
	return true
}

func (t *throttle) addSample(requestDelay time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if current := t.getRequestDelayLocked(); requestDelay > current {
		t.peak, t.peakAt = min(requestDelay, 2*current+maxFirstRequestDelay, maxRequestDelay), time.Now()
	}
}

func (t *throttle) getRequestDelay() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.getRequestDelayLocked()
}

func (t *throttle) getRequestDelayLocked() time.Duration {
	decay := math.Exp(-time.Since(t.peakAt).Seconds() / throttleTimeConstant.Seconds())
	if requestDelay := time.Duration(float64(t.peak) * decay); requestDelay >= minRequestDelay {
		return requestDelay
	}
	return 0
}

// measureCPUShortage needs more than the transport's timeout margin. On a saturated host, only the
// busiest processes have one, and those are the ones that serve reads.
func (e *Endpoint) measureCPUShortage() time.Duration {
	return max(e.Transport.GetTimeoutMargin(), delayPerLateness*measureWakeupLateness())
}

// measureWakeupLateness returns the mean lateness of a few short sleeps, or 0 if one is on time.
func measureWakeupLateness() time.Duration {
	var total time.Duration
	for range wakeupProbeCount {
		dueAt := time.Now().Add(time.Millisecond)
		time.Sleep(time.Millisecond)
		lateness := time.Since(dueAt)
		if lateness < minWakeupLateness {
			return 0
		}
		total += lateness
	}
	return total / wakeupProbeCount
}
