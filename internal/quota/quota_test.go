package quota_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/backend/archivetest"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/parity"
	"github.com/lumen-archive/lumen/internal/quota"
	"github.com/lumen-archive/lumen/internal/survey"
	"github.com/lumen-archive/lumen/internal/wire"
)

// overhead bounds the manifests and catalog entries of a test.
const overhead = 5000

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func issueKey(a *archivetest.Archive, name string, limit int64) lumen.PutOptions {
	return lumen.PutOptions{Publisher: must(lumen.IssueKey(a.Network, a.Root, lumen.Grant{Name: name, Quota: limit})), OmitParity: true}
}

func putFile(a *archivetest.Archive, data []byte, options lumen.PutOptions) error {
	path := filepath.Join(a.T.TempDir(), "file")
	must(0, os.WriteFile(path, data, 0o644))
	_, err := a.NewClient().PutPath(a.T.Context(), path, options)
	return err
}

func assertQuotaRefusal(t *testing.T, err error) {
	t.Helper()
	if refused, isRefused := errors.AsType[*lumen.RefusedError](err); !isRefused || refused.Cause != lumen.CauseQuota || lumen.IsRetryable(err) {
		t.Fatalf("got %v, expected a final refusal by the quota", err)
	}
}

func assertUsage(a *archivetest.Archive, name string, minBytes, maxBytes, limit int64) {
	a.T.Helper()
	time.Sleep(2 * time.Second)
	rows := must(a.NewClient().SumCatalog(a.T.Context(), lumen.CatalogFilter{Publisher: name}))
	if len(rows) != 1 || rows[0].Publisher != name || rows[0].StoredBytes < minBytes || rows[0].StoredBytes > maxBytes || rows[0].Quota != limit || rows[0].IsEstimate {
		a.T.Fatalf("usage %+v, expected %d to %d bytes of %s, and a quota of %d", rows, minBytes, maxBytes, name, limit)
	}
}

func TestFileBeyondTheQuotaIsRefusedBeforeItIsSent(t *testing.T) {
	archivetest.Run(t, 6, map[string]int{"other": 300_000}, func(t *testing.T, a *archivetest.Archive) {
		options, first := issueKey(a, "Maria", 100_000), a.MakeData(60_000)
		options.Name = "first"
		must(0, putFile(a, first, options))
		assertQuotaRefusal(t, putFile(a, a.MakeData(60_000), options))
		assertUsage(a, "Maria", 60_000, 60_000+overhead, 100_000)

		// Stored chunks are free, whoever has uploaded them.
		must(0, putFile(a, first, options))
		must(a.NewClient().Put(t.Context(), bytes.NewReader(first), options))
		must(0, putFile(a, a.MakeData(30_000), options))
		assertUsage(a, "Maria", 90_000, 90_000+overhead, 100_000)
		must(a.NewClient().ResolveName(t.Context(), "Maria", "first"))
	})
}

func TestStreamStopsAtTheQuotaAndItsChunksCount(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"other": 1}, func(t *testing.T, a *archivetest.Archive) {
		const limit = chunk.MaxSize * 3 / 2
		_, err := a.NewClient().Put(t.Context(), bytes.NewReader(a.MakeData(3*chunk.MaxSize)), issueKey(a, "Maria", limit))
		assertQuotaRefusal(t, err)
		assertUsage(a, "Maria", chunk.MaxSize, chunk.MaxSize, limit)
	})
}

func TestFailedUploadCountsWithoutAQuota(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"other": 1}, func(t *testing.T, a *archivetest.Archive) {
		options := issueKey(a, "Maria", 0)
		reader, writer := io.Pipe()
		options.OnChunk = func(lumen.SavedChunk) { writer.CloseWithError(iotest.ErrTimeout) }
		if _, err := a.NewClient().Put(t.Context(), io.MultiReader(bytes.NewReader(a.MakeData(chunk.MaxSize)), reader), options); !errors.Is(err, iotest.ErrTimeout) {
			t.Fatalf("got %v, expected the error of the input", err)
		}
		assertUsage(a, "Maria", chunk.MaxSize, chunk.MaxSize, 0)
	})
}

func TestConcurrentUploadsShareTheQuota(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"other": 1}, func(t *testing.T, a *archivetest.Archive) {
		const writerCount, chunkSize, limit = 3, 10_000, 400_000
		publisher, errs := issueKey(a, "Maria", limit).Publisher, make([]error, writerCount)
		var writers sync.WaitGroup
		for index := range writerCount {
			guard := quota.NewGuard(a.NewClient().Backend, publisher)
			chunks := slices.Chunk(a.MakeData(limit), chunkSize)
			writers.Go(func() {
				for data := range chunks {
					if _, errs[index] = guard.SaveChunk(t.Context(), data, publisher); errs[index] != nil {
						return
					}
				}
			})
		}
		writers.Wait()
		for _, err := range errs {
			assertQuotaRefusal(t, err)
		}
		assertUsage(a, "Maria", limit, limit+writerCount*limit/8, limit)
	})
}

func TestUsageIsExactAcrossRegionsPagesAndFailures(t *testing.T) {
	archivetest.Run(t, 32, map[string]int{"other": 1}, func(t *testing.T, a *archivetest.Archive) {
		client, expected := a.AddClient(nodetest.Options{}), make(map[string]int64)
		for index := range wire.UsagePageSize + 5 {
			name := fmt.Sprint("publisher", index)
			expected[name] = int64(must(client.SaveChunk(t.Context(), a.MakeData(100+index), issueKey(a, name, 0).Publisher)).Size)
		}
		for _, failed := range [][]*nodetest.Member{nil, a.Nodes[4:8]} {
			for _, member := range failed {
				member.SetCutOff(true)
			}
			time.Sleep(20 * time.Second)
			usage, matchCount := must(client.MeasureUsage(t.Context(), survey.UsageQuery{})), 0
			for _, key := range usage.Keys {
				if expected[key.Name] == key.StoredBytes {
					matchCount++
				}
			}
			if matchCount != len(expected) {
				t.Fatalf("%d of %d publishers have their bytes in %+v", matchCount, len(expected), usage)
			}
		}
	})
}

func TestUpdateWhoseParityExceedsTheQuotaIsRefusedBeforeItIsSent(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"other": chunk.MaxSize + 1}, func(t *testing.T, a *archivetest.Archive) {
		options := issueKey(a, "Maria", 100_000)
		must(a.NewClient().AddToCatalog(t.Context(), a.CID, "letters", options.Publisher))
		options.Onto, options.OmitParity = "Maria/letters", false
		assertQuotaRefusal(t, putFile(a, a.MakeData(60_000), options))
		assertUsage(a, "Maria", 0, overhead, 100_000)
		must(0, putFile(a, a.MakeData(20_000), options))
		assertUsage(a, "Maria", 60_000, 100_000, 100_000)
	})
}

func TestQuotaCheckDoesNotConsumeTheStreamOfAnUpdate(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"zeros": 1}, func(t *testing.T, a *archivetest.Archive) {
		client, zeros, options := a.NewClient(), make([]byte, parity.MinFileSize+chunk.MaxSize), issueKey(a, "Maria", 500_000)
		must(client.Put(t.Context(), bytes.NewReader(zeros[:chunk.MaxSize]), lumen.PutOptions{Publisher: a.Publisher}))
		base := must(client.AddToCatalog(t.Context(), a.CID, "letters", options.Publisher))
		options.Onto = "Maria/letters/stream"
		if size := must(client.Put(t.Context(), bytes.NewReader(zeros), options)).Size - base.Size; size != int64(len(zeros)) {
			t.Fatalf("the update added %d bytes, expected %d", size, len(zeros))
		}
	})
}

func TestKeyAtItsQuotaPublishesOnlyThePagesOfARemoval(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": 10, "b": 10}, func(t *testing.T, a *archivetest.Archive) {
		client, options := a.NewClient(), issueKey(a, "Maria", 100_000)
		must(client.AddToCatalog(t.Context(), a.CID, "letters", options.Publisher))
		time.Sleep(2 * time.Second)
		usedBytes := must(client.SumCatalog(t.Context(), lumen.CatalogFilter{Publisher: "Maria"}))[0].StoredBytes
		must(0, putFile(a, a.MakeData(int(100_000-usedBytes)), options))
		options.Onto = "Maria/letters"
		assertQuotaRefusal(t, putFile(a, a.MakeData(1), options))
		assertQuotaRefusal(t, putFile(a, nil, options))
		options.Remove = []string{"a"}
		if result := must(client.PutPath(t.Context(), "", options)); result.Update.RemovedCount != 1 {
			t.Errorf("the update has removed %d entries, expected 1", result.Update.RemovedCount)
		}
	})
}

func TestNetworkThatIsFullOfLargeChunksAcceptsARemoval(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		a := &archivetest.Archive{T: t, Signers: make(map[lumen.ChunkKey][]*nodetest.Member)}
		a.Cluster = nodetest.NewCluster(t, 5, func(int) nodetest.Options { return nodetest.Options{Config: node.Config{Quota: 8 << 20}} })
		a.Contents = map[string][]byte{"a": a.MakeData(10), "b": a.MakeData(10)}
		a.PublishContents()
		options := lumen.PutOptions{Publisher: a.Publisher}
		var err error
		for size := 4 << 20; size >= 256<<10; {
			if err = putFile(a, a.MakeData(size), options); err != nil {
				size /= 2
			}
		}
		if refused, isRefused := errors.AsType[*lumen.RefusedError](err); !isRefused || refused.Cause != lumen.CauseFull {
			t.Fatalf("got %v, expected a refusal by full nodes", err)
		}
		options.Onto, options.Remove = "test/site", []string{"a"}
		must(a.NewClient().PutPath(t.Context(), "", options))
	})
}
