package gateway

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/diskcache"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/takedown"
)

type moderatedStore struct {
	filestest.Store
	blocked []takedown.Ranges
}

func (s *moderatedStore) GetBlocked(context.Context, ...chunk.Key) ([]takedown.Ranges, error) {
	return s.blocked, nil
}

func TestDiskCacheReplacesHoldersButNotVerificationOrTakedowns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, data, directory := new(moderatedStore), generateData(2*chunk.MaxSize+5), t.TempDir()
		target := putFile(t, &store.Store, data)
		// readAfterRestart returns the status, and how many blocks came from holders.
		readAfterRestart := func(offset, end int) (status int, blockCount int64) {
			cache, err := diskcache.Open(disk.OS, directory, 64<<20, slog.New(slog.DiscardHandler))
			if err != nil {
				t.Fatal(err)
			}
			defer cache.Close()
			handler := New(Config{Resolver: files.NewResolver(store, 0).WithDiskCache(cache)})
			response := sendRequest(handler, http.MethodGet, target, "Range", fmt.Sprintf("bytes=%d-%d", offset, end-1))
			if response.Code == http.StatusPartialContent && !bytes.Equal(response.Body.Bytes(), data[offset:end]) {
				t.Fatalf("bytes %d to %d are wrong", offset, end)
			}
			synctest.Wait()
			return response.Code, store.BlockCount.Swap(0)
		}
		_, rangeBlockCount := readAfterRestart(1e6, 5e6)
		if _, count := readAfterRestart(0, len(data)); rangeBlockCount+count != int64(chunk.CountBlocks(len(data)))+2 {
			t.Errorf("fetched %d and %d blocks, expected each block once, and the manifest after each start", rangeBlockCount, count)
		}
		if status, count := readAfterRestart(777, len(data)-1); status != http.StatusPartialContent || count > 1 {
			t.Errorf("status %d with %d blocks fetched, expected 206 with only the manifest", status, count)
		}

		// A client that has met no peer knows of no takedown.
		store.BeforeFetch.Set(func(context.Context, download.Request) error { return download.ErrTimeout })
		if status, _ := readAfterRestart(0, len(data)); status != http.StatusGatewayTimeout {
			t.Errorf("status %d without contact with the network, expected 504", status)
		}
		store.BeforeFetch.Set(nil)

		store.blocked = []takedown.Ranges{takedown.NewRanges([]takedown.Range{takedown.NewRange(chunk.Sum(data[:chunk.MaxSize]), 0, chunk.MaxSize)})}
		if status, _ := readAfterRestart(0, len(data)); status != http.StatusUnavailableForLegalReasons {
			t.Errorf("status %d after a takedown, expected 451", status)
		}
		store.blocked = nil

		paths, _ := filepath.Glob(filepath.Join(directory, "*.blocks")) // The pattern is valid.
		for _, path := range paths {
			if err := os.WriteFile(path, generateData(chunk.MaxSize), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		if status, count := readAfterRestart(0, len(data)); status != http.StatusPartialContent || count <= 2*chunk.MaxBlockCount {
			t.Errorf("status %d with %d blocks fetched from a damaged cache, expected 206 with all", status, count)
		}
	})
}
