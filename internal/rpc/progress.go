package rpc

import (
	"context"
	"sync/atomic"
	"time"
)

// ProgressInterval is the resolution of progress reports and of WithIdleTimeout.
const ProgressInterval = 100 * time.Millisecond

type progressKey struct{}

// WithProgressHandler replaces the handler that ReportProgress calls. onProgress must not block,
// and must be safe for concurrent use.
func WithProgressHandler(ctx context.Context, onProgress func()) context.Context {
	return context.WithValue(ctx, progressKey{}, onProgress)
}

// HasProgressHandler reports whether ReportProgress has an effect on ctx.
func HasProgressHandler(ctx context.Context) bool { return ctx.Value(progressKey{}) != nil }

// ReportProgress calls the innermost progress handler of ctx, if any.
func ReportProgress(ctx context.Context) {
	if onProgress, exists := ctx.Value(progressKey{}).(func()); exists {
		onProgress()
	}
}

type bodyHandlerKey struct{}

// WithBodyHandler sets the transport.Call.OnProgress of each Exchange under ctx.
func WithBodyHandler(ctx context.Context, onProgress func(receivedBytes int)) context.Context {
	return context.WithValue(ctx, bodyHandlerKey{}, onProgress)
}

// WithIdleTimeout is WithRunningTimeout, except that ReportProgress restarts timeout.
func WithIdleTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	var hasProgress atomic.Bool
	ctx, cancel := context.WithCancelCause(WithProgressHandler(ctx, func() { hasProgress.Store(true) }))
	go func() {
		for remaining := timeout; remaining > 0 && Sleep(ctx, min(remaining, ProgressInterval)); {
			remaining -= ProgressInterval
			if hasProgress.Swap(false) {
				remaining = timeout
			}
		}
		cancel(context.DeadlineExceeded)
	}()
	return ctx, func() { cancel(nil) }
}
