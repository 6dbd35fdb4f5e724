package store

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkfile"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/wire"
)

// reserveUntilFull returns the number of reservations of size bytes that s grants.
func reserveUntilFull(t *testing.T, s *Store, size int, priority wire.Priority) (count int) {
	for ; ; count++ {
		if _, err := s.ReserveWithPriority(size, priority); err != nil {
			expectError(t, err, ErrFull)
			return count
		}
	}
}

// smallFS reports a file system with availableBytes free.
type smallFS struct {
	disk.FS
	availableBytes int64
}

func (f smallFS) GetSpace(string) (disk.Space, error) {
	return disk.Space{Total: 1 << 40, Available: f.availableBytes}, nil
}

func TestEachPriorityLeavesSpaceToTheHigherOnes(t *testing.T) {
	footprint := chunkfile.GetFootprint(chunk.MaxSize)
	for name, test := range map[string]struct {
		quotaChunkCount, diskChunkCount int64
		// expectedCounts are the chunks that each priority adds, from the lowest.
		expectedCounts [3]int
	}{
		"one chunk":    {1, 1 << 20, [3]int{1, 0, 0}},
		"three chunks": {3, 1 << 20, [3]int{2, 0, 1}},
		"1.3 GB":       {300, 1 << 20, [3]int{289, 5, 6}},
		"2.5 TB":       {600_000, 1 << 20, [3]int{579_000, 9000, 12_000}},
		// Only the file system itself limits urgent repairs before the quota does.
		"disk below the quota": {1000, 301, [3]int{289, 5, 706}},
	} {
		t.Run(name, func(t *testing.T) {
			config, _ := newConfig(t)
			config.Quota = test.quotaChunkCount * footprint
			config.FS = smallFS{config.FS, test.diskChunkCount * footprint}
			s := openStore(t, config)
			var counts [3]int
			for index, priority := range []wire.Priority{wire.PriorityOptional, wire.PriorityRoutine, wire.PriorityUrgent} {
				counts[index] = reserveUntilFull(t, s, chunk.MaxSize, priority)
				if s.AcceptsUploads() {
					t.Errorf("AcceptsUploads is true after filling at priority %d", priority)
				}
			}
			if counts != test.expectedCounts {
				t.Errorf("the priorities added %v chunks, expected %v", counts, test.expectedCounts)
			}
		})
	}
}

func TestSmallChunksFitAfterLargeOnesAreRefused(t *testing.T) {
	config, _ := newConfig(t)
	config.Quota = 1000 * chunkfile.GetFootprint(chunk.MaxSize)
	s := openStore(t, config)
	reserveUntilFull(t, s, chunk.MaxSize, wire.PriorityOptional)
	if space := s.DescribeSpace(); !space.HasSmallRoom() {
		t.Errorf("space %#x, expected room for small chunks only", space)
	}
	if count := reserveUntilFull(t, s, chunk.BlockSize, wire.PriorityOptional); count < 1000 || s.DescribeSpace().HasSmallRoom() {
		t.Errorf("%d small chunks fit, expected 1000 and then none", count)
	}
}

func TestExtendedReserveEnds(t *testing.T) {
	config, _ := newConfig(t)
	config.Quota = 1000 * chunkfile.GetFootprint(chunk.MaxSize)
	s := openStore(t, config)
	s.ExtendReserve(time.Hour)
	extendedCount := reserveUntilFull(t, s, chunk.MaxSize, wire.PriorityOptional)
	s.ExtendReserve(0)
	if laterCount := reserveUntilFull(t, s, chunk.MaxSize, wire.PriorityOptional); extendedCount != 795 || laterCount != 170 {
		t.Errorf("%d chunks fit and then %d, expected 795 and 170", extendedCount, laterCount)
	}
}

func TestFreeBytesExcludeTheReserve(t *testing.T) {
	config, _ := newConfig(t)
	config.Quota = 3_000_000
	s := openStore(t, config)
	expectError(t, commitWithPriority(s, generateChunk(1, 100), wire.PriorityOptional), nil)
	for priority, limit := range map[wire.Priority]int64{0: 2_910_000, wire.PriorityOptional: 2_910_000, wire.PriorityRoutine: 2_940_000, wire.PriorityUrgent: 3_000_000} {
		if actual, expected := s.GetFreeBytes(priority), limit-chunkfile.GetFootprint(100); actual != expected {
			t.Errorf("%d bytes are free at priority %d, expected %d", actual, priority, expected)
		}
	}
}

func TestReplicaCountOnlyRisesAndLastsAsLongAsItsChunk(t *testing.T) {
	config, _ := newConfig(t)
	s, kept, deleted, lost := openStore(t, config), generateChunk(1, 100), generateChunk(2, 200), generateChunk(3, 300)
	expectError(t, s.RaiseReplicaCount(kept.key, 6), ErrNotFound)
	for _, c := range []testChunk{kept, deleted, lost} {
		expectError(t, errors.Join(commitChunk(s, c), s.RaiseReplicaCount(c.key, 6), s.RaiseReplicaCount(c.key, 7), s.RaiseReplicaCount(c.key, 6)), nil)
	}
	expectError(t, errors.Join(s.Retire(kept.key), s.Delete(deleted.key)), nil)
	expectError(t, os.Remove(filepath.Join(config.Directory, chunksName, lost.key.String()+"-300")), nil)
	s = reopenStore(t, s)
	markers, err := filepath.Glob(filepath.Join(config.Directory, chunksName, "*.replicas-*"))
	expectError(t, err, nil)
	if count := s.GetReplicaCount(kept.key); count != 7 || len(markers) != 1 || s.GetUsage().ChunkCount != 1 {
		t.Errorf("replica count %d with markers %v and usage %+v, expected 7 with one marker and one chunk", count, markers, s.GetUsage())
	}
}
