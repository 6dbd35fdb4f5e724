package audit

import (
	"context"
	"time"

	"github.com/lumen-archive/lumen/internal/rpc"
)

const (
	// A pass makes every holder read every replica. By default the passes therefore take at most one
	// dutyDivisor-th of the time, unless that would leave more than maxDefaultInterval between their starts.
	dutyDivisor        = 10
	maxDefaultInterval = 24 * time.Hour
	minDefaultPause    = time.Minute
	// The delay before a pass resumes doubles between these while it makes no progress.
	minResumeDelay, maxResumeDelay = 5 * time.Second, 10 * time.Minute
)

// CatalogWatchOptions configures [Checker.WatchCatalog].
type CatalogWatchOptions struct {
	CatalogCheckOptions
	// Interval is the time between the starts of two passes. Zero selects ten times the duration of the pass, at most 24 hours.
	Interval time.Duration
	// OnPass, if set, is called when the check is complete, with the result of CheckCatalog. Its error ends the watch.
	OnPass func(listingErr error) error
	// OnRetry, if set, receives each retryable error that has interrupted a pass.
	OnRetry func(error)
}

// WatchCatalog completes check, resets it, and repeats that until ctx ends or isRetryable is false for an error.
func (c *Checker) WatchCatalog(ctx context.Context, check *CatalogCheck, options CatalogWatchOptions, isRetryable func(error) bool) error {
	options.skipsTimeouts = true
	for {
		startTime := time.Now()
		err := c.runWithMemo(options.TemporaryDirectory, func(pass *Checker) error { return pass.completePass(ctx, check, options, isRetryable) })
		if !check.IsComplete {
			return err
		}
		if options.OnPass != nil {
			if err := options.OnPass(err); err != nil {
				return err
			}
		}
		if !rpc.Sleep(ctx, computePause(options.Interval, time.Since(startTime))) {
			return context.Cause(ctx)
		}
		*check = CatalogCheck{}
	}
}

func (c *Checker) completePass(ctx context.Context, check *CatalogCheck, options CatalogWatchOptions, isRetryable func(error) bool) error {
	for delay := minResumeDelay; ; delay = min(2*delay, maxResumeDelay) {
		entryCount := check.EntryCount
		err := c.resumePass(ctx, check, options.CatalogCheckOptions)
		if check.IsComplete || ctx.Err() != nil || !isRetryable(err) {
			return err
		}
		if options.OnRetry != nil {
			options.OnRetry(err)
		}
		if check.EntryCount > entryCount {
			delay = minResumeDelay
		}
		if !rpc.Sleep(ctx, delay) {
			return context.Cause(ctx)
		}
	}
}

// computePause returns the time between the end of a pass that took duration and the start of the next.
func computePause(interval, duration time.Duration) time.Duration {
	if interval > 0 {
		return max(interval-duration, 0)
	}
	return max(min(dutyDivisor*duration, maxDefaultInterval)-duration, minDefaultPause)
}
