package store

import (
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
)

func TestIdleStoreFindsEveryDeletedFileWithinMinutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const deletedCount = 40
		config, _ := newConfig(t)
		var reportCount atomic.Int32
		config.OnCorrupt = func(chunk.Key) { reportCount.Add(1) }
		s := openStore(t, config)
		for seed := range 2 * deletedCount {
			c := generateChunk(seed, 100)
			expectError(t, commitChunk(s, c), nil)
			if seed >= deletedCount {
				expectError(t, os.Remove(getChunkPath(t, s, c)), nil)
			}
		}
		time.Sleep(6 * time.Minute)
		if count := reportCount.Load(); count != deletedCount {
			t.Errorf("%d deleted files were reported, expected %d", count, deletedCount)
		}
		for seed := range deletedCount {
			expectStored(t, s, generateChunk(seed, 100))
		}
	})
}
