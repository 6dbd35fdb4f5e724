// Package cache holds evictable copies of chunks in memory, so it works on a node whose disk is full
// or slow. Nothing in it survives a restart or counts as a replica.
package cache

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkfile"
)

// ErrTooLarge means that a chunk does not fit even the empty cache.
var ErrTooLarge = errors.New("the chunk does not fit the cache")

// Cache evicts the least recently read chunk first. It is safe for concurrent use, and never blocks.
type Cache struct {
	idleTimeout time.Duration

	mutex               sync.Mutex
	items               *simplelru.LRU[chunk.Key, *item]
	usedBytes, maxBytes int64
	// expiryTimer runs while the cache is not empty.
	expiryTimer *time.Timer
}

type item struct {
	chunk  *Chunk
	usedAt time.Time
}

// New returns a cache of at most maxBytes, overhead included, which evicts a chunk that has not been
// read for idleTimeout.
func New(maxBytes int64, idleTimeout time.Duration) (*Cache, error) {
	if maxBytes < 0 {
		return nil, fmt.Errorf("cache size %d is negative", maxBytes)
	}
	c := &Cache{idleTimeout: idleTimeout, maxBytes: maxBytes}
	var err error
	c.items, err = simplelru.NewLRU(math.MaxInt, func(_ chunk.Key, evicted *item) {
		c.usedBytes -= chunkfile.GetFootprint(evicted.chunk.Size)
	})
	return c, err
}

// Fits reports whether eviction can make room for a chunk of size bytes.
func (c *Cache) Fits(size int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return chunkfile.GetFootprint(size) <= c.maxBytes
}

// Put adds a copy of data, which must be the chunk named key.
func (c *Cache) Put(key chunk.Key, data []byte) error {
	if !c.Fits(len(data)) {
		return ErrTooLarge
	}
	hashes, err := chunkfile.Verify(key, data)
	if err != nil {
		return err
	}
	return c.Add(key, &Chunk{Size: len(data), hashes: hashes, data: bytes.Clone(data)})
}

// Add adds or replaces the chunk named key, which may still be incomplete.
func (c *Cache) Add(key chunk.Key, added *Chunk) error {
	footprint := chunkfile.GetFootprint(added.Size)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if footprint > c.maxBytes {
		return ErrTooLarge
	}
	c.items.Remove(key)
	for c.usedBytes+footprint > c.maxBytes {
		c.items.RemoveOldest()
	}
	c.items.Add(key, &item{chunk: added, usedAt: time.Now()})
	c.usedBytes += footprint
	if c.expiryTimer == nil {
		c.expiryTimer = time.AfterFunc(c.idleTimeout, c.evictIdle)
	}
	return nil
}

// Get returns the chunk named key, or nil, and marks it as recently read.
func (c *Cache) Get(key chunk.Key) *Chunk {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	found, isCached := c.items.Get(key)
	if !isCached {
		return nil
	}
	found.usedAt = time.Now()
	return found.chunk
}

// Remove evicts the chunk named key, if it is cached.
func (c *Cache) Remove(key chunk.Key) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.items.Remove(key)
}

// GetUsage returns the number of cached chunks and the bytes that they occupy.
func (c *Cache) GetUsage() (chunkCount int, usedBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.items.Len(), c.usedBytes
}

// Close empties the cache and makes later additions fail.
func (c *Cache) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.maxBytes = 0
	c.items.Purge()
	if c.expiryTimer != nil {
		c.expiryTimer.Stop()
	}
	return nil
}

// evictIdle evicts the chunks that have reached the idle timeout, and sets the timer for the next.
func (c *Cache) evictIdle() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.items.Len() > 0 {
		_, oldest, _ := c.items.GetOldest()
		if remainingTime := c.idleTimeout - time.Since(oldest.usedAt); remainingTime > 0 {
			c.expiryTimer.Reset(remainingTime)
			return
		}
		c.items.RemoveOldest()
	}
	c.expiryTimer = nil
}
