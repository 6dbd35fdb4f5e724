package repair

import (
	"context"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/rpc"
)

// maxScrubDelay lets nodes with few chunks and short sessions make progress.
const minScrubDelay, maxScrubDelay = 10 * time.Millisecond, 10 * time.Minute

// runScrubber reads every chunk once per ScrubInterval, upon which the store notices damage.
func (s *Service) runScrubber(ctx context.Context) {
	for {
		delay := s.config.ScrubInterval / time.Duration(s.Store.GetUsage().ChunkCount+1)
		if !rpc.Sleep(ctx, min(max(delay, minScrubDelay), maxScrubDelay)) || !s.Endpoint.Throttle.Wait(ctx, 0) {
			return
		}
		next := s.Store.ListKeys(*s.scrubCursor.Load(), 1)
		if len(next) == 0 {
			s.scrubCursor.Store(new(chunk.Key))
			continue
		}
		s.scrubCursor.Store(&next[0])
		if _, _, err := s.Store.Read(next[0]); err != nil {
			s.Logger.Debug("scrub failed", "key", next[0], "error", err)
		}
		s.scrubbedChunks.Add(1)
	}
}
