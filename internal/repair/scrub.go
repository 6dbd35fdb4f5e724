package repair

import (
	"context"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/rpc"
)

const (
	// scrubStateName carries the format version of the persisted cursor, which is a key.
	scrubStateName = "scrub/1"
	// maxScrubDelay lets nodes with few chunks and short sessions make progress. It is also how
	// often the cursor is saved.
	maxScrubDelay = 10 * time.Minute
	minScrubDelay = 10 * time.Millisecond
)

// runScrubber reads every chunk once per ScrubInterval. The store drops a corrupt chunk and has it
// withdrawn, upon which the owners see one replica missing.
func (s *Service) runScrubber(ctx context.Context) {
	var cursor chunk.Key
	saved, _ := s.Table.LoadState(scrubStateName) // Without it, the pass starts over.
	copy(cursor[:], saved)
	savedAt := time.Now()
	for {
		delay := s.config.ScrubInterval / time.Duration(s.Store.GetUsage().ChunkCount+1)
		if !rpc.Sleep(ctx, min(max(delay, minScrubDelay), maxScrubDelay)) {
			return
		}
		next := s.Store.ListKeys(cursor, 1)
		if len(next) == 0 {
			cursor = chunk.Key{}
			continue
		}
		cursor = next[0]
		if _, _, err := s.Store.Read(cursor); err != nil {
			s.Logger.Debug("scrub failed", "key", cursor, "error", err)
		}
		s.scrubbedChunks.Add(1)
		if time.Since(savedAt) >= maxScrubDelay && s.Table.SaveState(scrubStateName, cursor[:], s.Table.GetGeneration()) == nil {
			savedAt = time.Now()
		}
	}
}
