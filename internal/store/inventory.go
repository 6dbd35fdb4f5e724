package store

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkfile"
)

const (
	// The index is compared with the directory at these intervals. The scrub alone would take up to 30
	// days to find a deleted file.
	minInventoryInterval, maxInventoryInterval = 2 * time.Minute, 5 * time.Minute
	// inventoryIntervalFactor is the interval, within those limits, as a multiple of the last listing's duration.
	inventoryIntervalFactor = 20
)

// runInventory is separate from runMonitor, whose probes must not wait for a long listing.
func (s *Store) runInventory(ctx context.Context) {
	for interval := minInventoryInterval; sleep(ctx, interval); {
		if s.index.count() == 0 || s.Err() != nil {
			continue
		}
		startTime := time.Now()
		unlistedKeys := s.findUnlistedKeys()
		interval = min(max(inventoryIntervalFactor*time.Since(startTime), minInventoryInterval), maxInventoryInterval)
		for _, key := range unlistedKeys {
			if ctx.Err() != nil || s.Err() != nil {
				break
			}
			// A listing can miss a file that is being renamed. The probe checks under the key's lock.
			_ = s.probeRead(key)
		}
	}
}

// findUnlistedKeys returns the keys of the index that a listing of the directory lacks, or none if the listing fails.
func (s *Store) findUnlistedKeys() (unlisted []chunk.Key) {
	keys := s.ListKeys(chunk.Key{}, s.index.count())
	isListed := make([]bool, len(keys))
	_, err := s.files.List(func(entry chunkfile.Entry) {
		if index, isFound := slices.BinarySearchFunc(keys, entry.Key, func(a, b chunk.Key) int { return bytes.Compare(a[:], b[:]) }); isFound {
			isListed[index] = true
		}
	})
	if err != nil {
		s.config.Logger.Debug("cannot list the chunk files", "error", err)
		return nil
	}
	for index, key := range keys {
		if !isListed[index] {
			unlisted = append(unlisted, key)
		}
	}
	return unlisted
}
