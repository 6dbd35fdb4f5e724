package files

import (
	"bytes"
	"context"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/parity"
)

// delayShards makes each block of shards take blockTime, and reports their fetches as late.
func (f protectedFile) delayShards(blockTime time.Duration, shards ...parity.Ref) {
	isSlow := func(key chunk.Key) bool {
		return slices.ContainsFunc(shards, func(shard parity.Ref) bool { return shard.Key == key })
	}
	f.BeforeFetch = func(ctx context.Context, request download.Request) error {
		if isSlow(request.Key) {
			time.AfterFunc(500*time.Millisecond, request.OnLate)
		}
		receive(ctx, time.After(testRoundTrip))
		return nil
	}
	f.BeforeBlock = func(ctx context.Context, key chunk.Key, _ int) error {
		if isSlow(key) {
			receive(ctx, time.After(blockTime))
		}
		return ctx.Err()
	}
}

// requireCost fails unless read takes at most maxTime and fetches at most maxBytes.
func (f protectedFile) requireCost(t *testing.T, name string, maxTime time.Duration, maxBytes int, read func()) {
	t.Helper()
	f.BlockCount.Store(0)
	start := time.Now()
	read()
	if elapsed, fetchedBytes := time.Since(start), int(f.BlockCount.Load())*chunk.BlockSize; elapsed > maxTime || fetchedBytes > maxBytes {
		t.Errorf("%s took %v and %d bytes, expected at most %v and %d", name, elapsed, fetchedBytes, maxTime, maxBytes)
	}
}

func (f protectedFile) readStream(t *testing.T, memoryLimit int) {
	t.Helper()
	resolver := NewMemory(memoryLimit).NewResolver(f, 0)
	reader := must(resolver.Open(t.Context(), must(resolver.Stat(t.Context(), f.cid, ""))))
	must(reader.WriteTo(&comparingWriter{expected: f.data}))
	requireNothingReserved(t, resolver.memory)
}

// The holders alone would take 256 s for each chunk, and each reconstruction must do without both.
func TestEveryInterfaceReconstructsLateChunks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := putProtectedFile(t)
		f.delayShards(time.Second, f.Members[0], f.Members[7])
		size := len(f.data)
		f.requireCost(t, "a download", 2*time.Second, size*101/100, func() { f.download(t) })
		f.requireCost(t, "a stream", 4*time.Second, size*101/100, func() { f.readStream(t, DefaultMemoryLimit) })
		f.requireCost(t, "a stream in the least memory", 20*time.Second, 3*size, func() { f.readStream(t, MinMemoryLimit) })
		f.requireCost(t, "a range", 2*time.Second, 15<<20, func() { f.requireRange(t, 7*chunk.MaxSize+5, 1<<20) })
		f.requireCost(t, "a download to an unreadable output", 3*time.Second, 2*size, func() {
			output := make(memoryFile, size)
			if _, err := GetTo(t.Context(), f, f.cid, output, GetOptions{}); err != nil || !bytes.Equal(output, f.data) {
				t.Fatalf("the download failed or differs: %v", err)
			}
		})
	})
}

func TestLateParityChunkIsReplacedByAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := putProtectedFile(t)
		f.delayShards(time.Second, f.Members[2], f.Parity[0])
		f.requireCost(t, "a range", 2*time.Second, 15<<20, func() { f.requireRange(t, 2*chunk.MaxSize, 1<<20) })
	})
}

func TestRangeFetchesNoMemberInAnOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := putProtectedFile(t)
		f.delayShards(100*time.Millisecond, f.ListShards()...)
		f.requireCost(t, "a range", 7*time.Second, 1<<20*5/4, func() { f.requireRange(t, 2*chunk.MaxSize, 1<<20) })
	})
}

func TestLateChunkThatBlocksNoReaderIsNotReconstructed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := putProtectedFile(t)
		f.delayShards(20*time.Millisecond, f.Members[1])
		reader := openReader(t, f.Store, f.cid)
		defer reader.Close()
		reader.SetReadAheadLimit(reader.Size())
		f.requireCost(t, "the read-ahead", time.Minute, initialReadAhead+chunk.BlockSize, func() {
			must(io.ReadFull(reader, make([]byte, 1)))
			time.Sleep(streamIdleTimeout - time.Second)
		})
	})
}

func TestParityBudgetLimitsOnlyLateChunks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := putProtectedFile(t)
		f.delayShards(time.Second, f.Members[0])
		f.removeAll(f.Members[1])
		reader, buffer := openReader(t, f.Store, f.cid), make([]byte, 10*chunk.BlockSize)
		reader.resolver.memory.parityBudget.trySpend(maxParityDebt)
		readAt := func(offset int64) func() { return func() { must(reader.ReadAt(buffer, offset)) } }
		f.requireCost(t, "a late range without a budget", 11*time.Second, len(buffer)+chunk.BlockSize, readAt(0))
		f.requireCost(t, "a missing range without a budget", 2*time.Second, 16*len(buffer), readAt(chunk.MaxSize))
		must(reader.ReadAt(make([]byte, 3*chunk.MaxSize), 2*chunk.MaxSize))
		f.requireCost(t, "a late range after other reads", 2*time.Second, 16*len(buffer), readAt(1<<20))
	})
}
