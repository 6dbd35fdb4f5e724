package rpc

import (
	"context"
	"time"
)

// Sleep waits for duration, and returns false if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) bool {
	// A select on an expired timer can crash the race detector in a synctest bubble.
	if duration <= 0 {
		return ctx.Err() == nil
	}
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
		return true
	case <-ctx.Done():
		return false
	}
}

// Signal wakes the receiver of a channel of capacity 1, unless a wakeup is already pending.
func Signal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// WithRunningTimeout returns a context that ends, with the cause context.DeadlineExceeded, after timeout.
// A suspension of the process counts as at most a second.
func WithRunningTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for timeout > 0 && Sleep(ctx, min(timeout, time.Second)) {
			timeout -= time.Second
		}
		cancel(context.DeadlineExceeded)
	}()
	return ctx, func() { cancel(nil) }
}
