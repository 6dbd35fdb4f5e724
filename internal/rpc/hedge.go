package rpc

import (
	"context"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/wire"
)

// HedgeOptions are the parameters of Hedge.
type HedgeOptions struct {
	// Count is the number of results that the caller needs.
	Count int
	// Delay is the time between two batches of attempts. It is positive.
	Delay time.Duration
	// Workers runs the attempts. Open ones outlive Hedge, so that the table learns of their outcome.
	Workers *sync.WaitGroup
}

// Hedge tries redundant candidates in order, and returns the first options.Count results, or fewer if
// all attempts or ctx have ended. A failure is replaced at once, and each delay starts twice as many
// attempts as the last, so n dead candidates cost about log2(n) delays.
func Hedge[Candidate, Result any](ctx context.Context, candidates []Candidate, options HedgeOptions, attempt func(Candidate) (Result, error)) (results []Result) {
	type outcome struct {
		result Result
		err    error
	}
	outcomes, pendingCount := make(chan outcome, len(candidates)), 0
	startAttempts := func(count int) {
		count = min(count, len(candidates))
		for _, candidate := range candidates[:count] {
			options.Workers.Go(func() {
				result, err := attempt(candidate)
				outcomes <- outcome{result, err}
			})
		}
		candidates = candidates[count:]
		pendingCount += count
	}
	startAttempts(options.Count)
	ticker := time.NewTicker(options.Delay)
	defer ticker.Stop()
	for factor := 1; len(results) < options.Count && pendingCount > 0; {
		select {
		case <-ctx.Done():
			return results
		case <-ticker.C:
			factor = min(2*factor, len(candidates))
			startAttempts(factor * (options.Count - len(results)))
		case finished := <-outcomes:
			pendingCount--
			if finished.err == nil {
				results = append(results, finished.result)
			} else {
				startAttempts(1)
			}
		}
	}
	return results
}

// GetHedgeDelay returns a HedgeOptions.Delay of at least minimum that suits the node's link.
func (e *Endpoint) GetHedgeDelay(candidates []wire.Contact, minimum time.Duration) time.Duration {
	if len(candidates) == 0 {
		return minimum
	}
	return e.ExtendTimeout(max(2*e.Table.EstimateRoundTrip(candidates[0].ID), minimum) + e.GetTimeoutMargin())
}
