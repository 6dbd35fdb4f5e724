package repair

import (
	"context"
	"iter"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/reconcile"
	"github.com/lumen-archive/lumen/internal/rpc"
)

// iterateKeys yields the stored keys in region, in ascending order.
func (s *Service) iterateKeys(region keyspace.Set) iter.Seq[chunk.Key] {
	return func(yield func(chunk.Key) bool) {
		for _, r := range region {
			if !s.yieldRange(r, yield) {
				return
			}
		}
	}
}

func (s *Service) yieldRange(r keyspace.Range, yield func(chunk.Key) bool) bool {
	// The first key of a range ends in 192 zero bits, so no chunk has it. Most ranges are small.
	for after, pageSize := chunk.Key(r.GetFirstKey()), 16; ; pageSize = min(2*pageSize, 1024) {
		page := s.Store.ListKeys(after, pageSize)
		for _, after = range page {
			if keyspace.GetPosition(after) > r.Last {
				return true
			}
			if !yield(after) {
				return false
			}
		}
		if len(page) < pageSize {
			return true
		}
	}
}

// scanStore is the reconcile.Scanner of the stored chunks.
func (s *Service) scanStore(region keyspace.Set, visit func(chunk.Key, provider.Digest) bool) error {
	for key := range s.iterateKeys(region) {
		if !visit(key, reconcile.GetKeyDigest(key)) {
			break
		}
	}
	return s.Store.Err()
}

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
