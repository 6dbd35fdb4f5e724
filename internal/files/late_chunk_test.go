package files_test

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
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/contenttest"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/output"
	"github.com/lumen-archive/lumen/internal/parity"
	"github.com/lumen-archive/lumen/internal/rpc"
)

// delayShards makes each block of shards take blockTime, and reports their fetches as late.
func delayShards(f contenttest.ProtectedFile, blockTime time.Duration, shards ...parity.Ref) {
	isSlow := func(key chunk.Key) bool {
		return slices.ContainsFunc(shards, func(shard parity.Ref) bool { return shard.Key == key })
	}
	f.BeforeFetch.Set(func(ctx context.Context, request download.Request) error {
		if isSlow(request.Key) {
			time.AfterFunc(500*time.Millisecond, request.OnLate)
		}
		rpc.Sleep(ctx, filestest.TestRoundTrip)
		return nil
	})
	f.BeforeBlock.Set(func(ctx context.Context, key chunk.Key, _ int) error {
		if isSlow(key) {
			rpc.Sleep(ctx, blockTime)
		}
		return ctx.Err()
	})
}

// requireCost fails unless read takes at most maxTime and fetches at most maxBytes.
func requireCost(f contenttest.ProtectedFile, t *testing.T, name string, maxTime time.Duration, maxBytes int, read func()) {
	t.Helper()
	f.BlockCount.Store(0)
	start := time.Now()
	read()
	if elapsed, fetchedBytes := time.Since(start), int(f.BlockCount.Load())*chunk.BlockSize; elapsed > maxTime || fetchedBytes > maxBytes {
		t.Errorf("%s took %v and %d bytes, expected at most %v and %d", name, elapsed, fetchedBytes, maxTime, maxBytes)
	}
}

func readStream(f contenttest.ProtectedFile, t *testing.T, memoryLimit int) {
	t.Helper()
	resolver := files.NewMemory(memoryLimit).NewResolver(f, 0)
	reader := must(resolver.Open(t.Context(), must(resolver.Stat(t.Context(), f.CID, ""))))
	must(reader.WriteTo(&comparingWriter{expected: f.Data}))
	files.RequireNothingReserved(t, resolver.GetMemory())
}

// The holders alone would take 256 s for each chunk, and each reconstruction must do without both.
func TestEveryInterfaceReconstructsLateChunks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := contenttest.PutProtectedFile(t)
		delayShards(f, time.Second, f.Members[0], f.Members[7])
		size := len(f.Data)
		requireCost(f, t, "a download", 2*time.Second, size+size/100, func() { f.Download(t) })
		requireCost(f, t, "a stream", 4*time.Second, size+size/100, func() { readStream(f, t, files.DefaultMemoryLimit) })
		requireCost(f, t, "a stream in the least memory", 20*time.Second, 3*size, func() { readStream(f, t, files.MinMemoryLimit) })
		requireCost(f, t, "a range", 2*time.Second, 15<<20, func() { requireRange(f, t, 7*chunk.MaxSize+5, 1<<20) })
		requireCost(f, t, "a download to an unreadable output", 3*time.Second, 2*size, func() {
			destination := make(filestest.MemoryFile, size)
			if _, err := output.GetTo(t.Context(), f, f.CID, destination, output.GetOptions{}); err != nil || !bytes.Equal(destination, f.Data) {
				t.Fatalf("the download failed or differs: %v", err)
			}
		})
	})
}

func TestLateParityChunkIsReplacedByAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := contenttest.PutProtectedFile(t)
		delayShards(f, time.Second, f.Members[2], f.Parity[0])
		requireCost(f, t, "a range", 2*time.Second, 15<<20, func() { requireRange(f, t, 2*chunk.MaxSize, 1<<20) })
	})
}

func TestRangeFetchesNoMemberInAnOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := contenttest.PutProtectedFile(t)
		delayShards(f, 100*time.Millisecond, f.ListShards()...)
		requireCost(f, t, "a range", 7*time.Second, 1<<20*5/4, func() { requireRange(f, t, 2*chunk.MaxSize, 1<<20) })
	})
}

func TestLateChunkThatBlocksNoReaderIsNotReconstructed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := contenttest.PutProtectedFile(t)
		delayShards(f, 20*time.Millisecond, f.Members[1])
		reader := openReader(t, f.Store, f.CID)
		defer reader.Close()
		reader.SetReadAheadLimit(reader.Size())
		requireCost(f, t, "the read-ahead", time.Minute, files.InitialReadAhead+chunk.BlockSize, func() {
			must(io.ReadFull(reader, make([]byte, 1)))
			time.Sleep(files.StreamIdleTimeout - time.Second)
		})
	})
}

func TestParityBudgetLimitsOnlyLateChunks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := contenttest.PutProtectedFile(t)
		delayShards(f, time.Second, f.Members[0])
		f.RemoveAll(f.Members[1])
		reader, buffer := openReader(t, f.Store, f.CID), make([]byte, 10*chunk.BlockSize)
		reader.GetMemory().ExhaustParityBudget()
		readAt := func(offset int64) func() { return func() { must(reader.ReadAt(buffer, offset)) } }
		requireCost(f, t, "a late range without a budget", 11*time.Second, len(buffer)+chunk.BlockSize, readAt(0))
		requireCost(f, t, "a missing range without a budget", 2*time.Second, 16*len(buffer), readAt(chunk.MaxSize))
		must(reader.ReadAt(make([]byte, 3*chunk.MaxSize), 2*chunk.MaxSize))
		requireCost(f, t, "a late range after other reads", 2*time.Second, 16*len(buffer), readAt(1<<20))
	})
}

func TestDownloadFetchesAParityListButNoParityInAdvance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := contenttest.PutProtectedFile(t)
		delayShards(f, 0)
		f.TakeRequests()
		f.Download(t)
		requests := f.TakeRequests()
		isFetched := func(ref parity.Ref) bool {
			return slices.ContainsFunc(requests, func(request download.Request) bool { return request.Key == ref.Key })
		}
		if hasList, hasParity := slices.ContainsFunc(f.Lists, isFetched), slices.ContainsFunc(f.Parity, isFetched); !hasList || hasParity {
			t.Errorf("a list was fetched: %t, and a parity chunk: %t; expected only a list", hasList, hasParity)
		}
	})
}
