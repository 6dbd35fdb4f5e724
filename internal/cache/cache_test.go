package cache

import (
	"bytes"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkfile"
)

const testSize = 3*chunk.BlockSize + 100

func makeChunk(fill byte) (chunk.Key, []byte) {
	data := bytes.Repeat([]byte{fill}, testSize)
	return chunk.Sum(data), data
}

func createCache(t *testing.T, chunkCount int64) *Cache {
	t.Helper()
	c, err := New(chunkCount*chunkfile.GetFootprint(testSize), time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	return c
}

func mustPut(t *testing.T, c *Cache, fill byte) chunk.Key {
	t.Helper()
	key, data := makeChunk(fill)
	if err := c.Put(key, data); err != nil {
		t.Fatal(err)
	}
	clear(data) // The cache must have its own copy.
	return key
}

func TestLeastRecentlyReadChunkIsEvicted(t *testing.T) {
	c := createCache(t, 2)
	first, second := mustPut(t, c, 1), mustPut(t, c, 2)
	c.Get(first)
	mustPut(t, c, 3)
	mustPut(t, c, 3)
	if count, usedBytes := c.GetUsage(); count != 2 || usedBytes != 2*chunkfile.GetFootprint(testSize) || c.Get(second) != nil {
		t.Fatalf("%d chunks in %d bytes, expected the first and the third", count, usedBytes)
	}
	_, expected := makeChunk(1)
	if actual, err := c.Get(first).ReadBlocks(first, 2, 2, nil); err != nil || !bytes.Equal(actual, expected[2*chunk.BlockSize:]) {
		t.Errorf("ReadBlocks returned %d bytes, error %v", len(actual), err)
	}
}

func TestInvalidAdditionsAreRefused(t *testing.T) {
	c := createCache(t, 1)
	key := mustPut(t, c, 1)
	large := make([]byte, 2*testSize)
	if err := c.Put(chunk.Sum(large), large); !errors.Is(err, ErrTooLarge) || c.Get(key) == nil {
		t.Errorf("Put of an oversized chunk returned %v, expected ErrTooLarge and no eviction", err)
	}
	if err := c.Put(key, []byte("other")); err == nil {
		t.Error("Put accepted data that does not match its key")
	}
	_ = c.Close()
	if err := c.Put(makeChunk(2)); err == nil || c.Get(key) != nil {
		t.Error("the cache is not empty after Close")
	}
	if _, err := New(-1, time.Minute); err == nil {
		t.Error("New accepted a negative size")
	}
}

func TestIdleChunksExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := createCache(t, 2)
		read := mustPut(t, c, 1)
		mustPut(t, c, 2)
		time.Sleep(40 * time.Second)
		c.Get(read)
		for _, expected := range []int{1, 0} {
			time.Sleep(40 * time.Second)
			if count, _ := c.GetUsage(); count != expected {
				t.Errorf("%d chunks are cached, expected %d", count, expected)
			}
		}
	})
}

func TestIncompleteChunkIsReadUpToItsFirstGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, data := makeChunk(1)
		partial := NewChunk(testSize, nil)
		partial.AddBlock(1, data[:chunk.BlockSize])
		if count := partial.AwaitBlocks(0, 4, time.Second); count != 0 {
			t.Errorf("AwaitBlocks = %d without block 0, expected 0", count)
		}
		time.AfterFunc(time.Millisecond, func() { partial.AddBlock(0, data[:chunk.BlockSize]) })
		if count := partial.AwaitBlocks(0, 4, time.Second); count != 2 || partial.CountMissingBlocks() != 2 {
			t.Errorf("AwaitBlocks = %d with blocks 0 and 1, expected 2", count)
		}
	})
}
