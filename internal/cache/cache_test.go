package cache

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkfile"
	"github.com/lumen-archive/lumen/internal/lab/diskem"
	"github.com/lumen-archive/lumen/internal/store"
)

const testChunkSize = 2*chunk.BlockSize + 1

var testFootprint = chunkfile.GetFootprint(testChunkSize)

func generateChunk(seed int) (chunk.Key, []byte) {
	data := bytes.Repeat([]byte{byte(seed)}, testChunkSize)
	return chunk.Sum(data), data
}

func expectError(t *testing.T, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error %v, expected %v", actual, expected)
	}
}

func newCache(t *testing.T, config Config) *Cache {
	c, err := New(config)
	expectError(t, err, nil)
	t.Cleanup(func() { expectError(t, c.Close(), nil) })
	return c
}

func TestLeastRecentlyReadChunkIsEvicted(t *testing.T) {
	for _, directory := range []string{"", filepath.Join(t.TempDir(), "cache")} {
		c := newCache(t, Config{Directory: directory, MaxBytes: 2 * testFootprint})
		popularKey, popular := generateChunk(0)
		reused := bytes.Clone(popular)
		expectError(t, c.Put(chunk.Key{1}, popular), store.ErrMismatch)
		expectError(t, c.Put(popularKey, reused), nil)
		reused[chunk.BlockSize] = 1
		for seed := 1; seed <= 3; seed++ {
			expectError(t, c.Put(generateChunk(seed)), nil)
			blocks, blocksErr := c.ReadBlocks(popularKey, 1, 2, nil)
			hashes, hashesErr := c.ReadHashes(popularKey)
			if !bytes.Equal(blocks, popular[chunk.BlockSize:]) || !chunk.VerifyHashes(popularKey, hashes) {
				t.Fatalf("the popular chunk reads back differently: %v, %v", blocksErr, hashesErr)
			}
		}
		evictedKey, _ := generateChunk(2)
		_, err := c.ReadBlocks(evictedKey, 0, 1, nil)
		expectError(t, err, store.ErrNotFound)
		expectError(t, c.Put(chunk.Sum(make([]byte, 1<<20)), make([]byte, 1<<20)), store.ErrFull)
		if count, usedBytes := c.GetUsage(); count != 2 || usedBytes != 2*testFootprint {
			t.Errorf("%d chunks in %d bytes, expected 2 in %d", count, usedBytes, 2*testFootprint)
		}
	}
}

func TestCorruptChunkIsDroppedAndRestartClearsOnlyChunks(t *testing.T) {
	directory := t.TempDir()
	c := newCache(t, Config{Directory: directory, MaxBytes: 1 << 20})
	key, data := generateChunk(1)
	expectError(t, c.Put(key, data), nil)
	paths, _ := filepath.Glob(filepath.Join(directory, "*"))
	expectError(t, os.Truncate(paths[0], 0), nil)
	_, err := c.ReadBlocks(key, 0, 1, nil)
	expectError(t, err, store.ErrCorrupt)
	if _, ok := c.GetSize(key); ok {
		t.Error("a corrupt chunk is still claimed")
	}

	expectError(t, errors.Join(c.Put(key, data), os.WriteFile(filepath.Join(directory, "other"), nil, 0o600)), nil)
	newCache(t, Config{Directory: directory})
	if entries, _ := os.ReadDir(directory); len(entries) != 1 || entries[0].Name() != "other" {
		t.Errorf("entries %v after a restart", entries)
	}
}

func TestReplicasDisplaceTheCacheWithinTheQuota(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity = 6
		emulated, err := diskem.Open(diskem.Config{SkipHostSync: true, Conditions: diskem.Conditions{Latency: time.Millisecond}})
		expectError(t, err, nil)
		directory := t.TempDir()
		replicas, err := store.Open(store.Config{FS: emulated, Directory: directory, Quota: capacity * testFootprint})
		expectError(t, err, nil)
		defer replicas.Close()
		c := newCache(t, Config{FS: emulated, Directory: filepath.Join(directory, "cache"), MaxBytes: 1 << 30, Store: replicas})

		var group sync.WaitGroup
		group.Go(func() {
			for seed := range 100 {
				if err := c.Put(generateChunk(100 + seed)); err != nil && !errors.Is(err, store.ErrFull) {
					t.Error(err)
				}
			}
		})
		for seed := range capacity {
			group.Go(func() {
				time.Sleep(time.Duration(50+seed) * time.Millisecond)
				reservation, err := replicas.Reserve(testChunkSize)
				if key, data := generateChunk(seed); err != nil || reservation.Commit(key, data, nil) != nil {
					t.Errorf("replica %d was refused: %v", seed, err)
				}
			})
		}
		maxFileCount := 0
		for range 400 {
			time.Sleep(time.Millisecond / 2)
			synctest.Wait()
			paths, _ := filepath.Glob(filepath.Join(directory, "c*", "*-*")) // Partial files too.
			maxFileCount = max(maxFileCount, len(paths))
		}
		group.Wait()
		if usage := replicas.GetUsage(); maxFileCount != capacity || usage.ChunkCount != capacity || usage.CacheBytes != 0 {
			t.Errorf("up to %d files with final usage %+v, expected %d replicas", maxFileCount, usage, capacity)
		}
	})
}

func TestOnlyIdleChunksExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCache(t, Config{MaxBytes: 2 * testFootprint, IdleTimeout: time.Minute})
		idleKey, idle := generateChunk(0)
		readKey, read := generateChunk(1)
		// The second round starts from a cache that has been emptied by expiry.
		for range 2 {
			expectError(t, errors.Join(c.Put(idleKey, idle), c.Put(readKey, read)), nil)
			for range 3 {
				time.Sleep(40 * time.Second)
				_, err := c.ReadHashes(readKey)
				expectError(t, err, nil)
			}
			_, err := c.ReadHashes(idleKey)
			expectError(t, err, store.ErrNotFound)
			time.Sleep(61 * time.Second)
			if count, usedBytes := c.GetUsage(); count != 0 || usedBytes != 0 {
				t.Fatalf("%d chunks and %d bytes remain after the idle timeout, expected 0", count, usedBytes)
			}
		}
	})
}
