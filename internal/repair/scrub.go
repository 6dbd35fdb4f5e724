package repair

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/store"
)

// maxScrubDelay lets nodes with few chunks and short sessions make progress.
const minScrubDelay, maxScrubDelay = 10 * time.Millisecond, 10 * time.Minute

// scrubber reads every chunk once per interval, upon which the store notices damage. A pass takes longer on a disk
// that it would otherwise keep busy for more than a tenth of the time.
type scrubber struct {
	store    *store.Store
	interval time.Duration
	logger   *slog.Logger
	// waitForTurn is rpc.Throttle.Wait.
	waitForTurn func(context.Context, time.Duration) bool

	// cursor is the last chunk that was read.
	cursor    atomic.Pointer[store.Location]
	readCount atomic.Int64
}

func (s *scrubber) runPasses(ctx context.Context) {
	for s.waitForNextRead(ctx, 0) {
		for location := range s.store.IterateLocations(*s.cursor.Load()) {
			s.cursor.Store(&location)
			startTime := time.Now()
			if err := s.store.Scrub(location.Key); err != nil {
				s.logger.Debug("scrub failed", "key", location.Key, "error", err)
			}
			s.readCount.Add(1)
			if !s.waitForNextRead(ctx, time.Since(startTime)) {
				return
			}
		}
		s.cursor.Store(new(store.Location))
	}
}

func (s *scrubber) waitForNextRead(ctx context.Context, readTime time.Duration) bool {
	period := min(s.interval/time.Duration(s.store.GetUsage().ChunkCount+1), maxScrubDelay)
	return rpc.Sleep(ctx, max(period-readTime, store.ComputeIdleTime(readTime), minScrubDelay)) && s.waitForTurn(ctx, 0)
}
