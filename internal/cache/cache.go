// Package cache holds evictable copies of chunks, in memory or on disk. Nothing in it is synced,
// survives a restart or counts as a replica.
package cache

import (
	"bytes"
	"cmp"
	"container/list"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkfile"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/store"
)

// maxEntryCount keeps the index of a large cache of tiny chunks within 4 MB of memory.
const maxEntryCount = 16384

// Config holds the parameters of New.
type Config struct {
	// FS defaults to disk.OS.
	FS disk.FS
	// Directory holds the cached chunks. If it is empty, they are kept in memory.
	Directory string
	// MaxBytes limits the cache, overhead included. With 0, nothing is cached.
	MaxBytes int64
	// IdleTimeout, if not 0, evicts a chunk that has not been read for this long.
	IdleTimeout time.Duration
	// Store is optional. A cache on disk uses only the part of its quota that replicas do not need.
	Store *store.Store
}

// Cache evicts the least recently read chunk first. It returns the errors of package store, and is
// safe for concurrent use.
type Cache struct {
	config Config
	files  *chunkfile.Directory // Nil in memory.
	// changeLock serializes changes, so that no write is in progress when shrink returns. It is
	// held during I/O, and is a channel for the same reason as the store's key locks.
	changeLock chan struct{}
	// expiryTimer runs while the cache is not empty. changeLock guards it.
	expiryTimer *time.Timer

	mutex     sync.Mutex // Guards the fields below. Never held during I/O.
	elements  map[chunk.Key]*list.Element
	recency   list.List // Of *item, most recently used first.
	usedBytes int64
}

type item struct {
	entry    chunkfile.Entry
	contents chunkfile.Contents // Empty on disk.
	usedAt   time.Time
}

// New returns an empty cache. It deletes the chunks that an earlier run left in config.Directory.
func New(config Config) (*Cache, error) {
	config.FS = cmp.Or(config.FS, disk.OS)
	if config.MaxBytes < 0 {
		return nil, fmt.Errorf("cache size %d is negative", config.MaxBytes)
	}
	c := &Cache{config: config, changeLock: make(chan struct{}, 1), elements: map[chunk.Key]*list.Element{}}
	if config.Directory == "" {
		c.config.Store = nil
		return c, nil
	}
	c.files = chunkfile.NewDirectory(config.FS, config.Directory)
	if err := c.removeStaleFiles(); err != nil {
		return nil, fmt.Errorf("clear cache: %w", err)
	}
	if config.Store != nil {
		config.Store.AttachCache(c.shrink)
	}
	return c, nil
}

// Put adds a copy of data, which must be the chunk named key. It fails with store.ErrFull if
// eviction cannot free enough space. On disk it blocks, behind other calls of Put.
func (c *Cache) Put(key chunk.Key, data []byte) error {
	if _, err := c.touch(key); err == nil {
		return nil
	}
	hashes, err := chunkfile.Verify(key, data)
	if err != nil {
		return err
	}
	c.changeLock <- struct{}{}
	defer func() { <-c.changeLock }()
	if _, err := c.touch(key); err == nil {
		return nil
	}
	footprint := chunkfile.GetFootprint(len(data))
	if err := c.acquireSpace(footprint); err != nil {
		return err
	}
	added := &item{entry: chunkfile.Entry{Key: key, Size: int32(len(data))}, usedAt: time.Now()}
	if c.files == nil {
		added.contents = chunkfile.Contents{Data: bytes.Clone(data), Hashes: hashes}
	} else if err := c.writeFile(added.entry, chunkfile.Contents{Data: data, Hashes: hashes}); err != nil {
		c.releaseSpace(footprint)
		return err
	}
	if c.expiryTimer == nil && c.config.IdleTimeout > 0 {
		c.expiryTimer = time.AfterFunc(c.config.IdleTimeout, c.evictIdle)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.elements[key] = c.recency.PushFront(added)
	c.usedBytes += footprint
	return nil
}

// GetSize returns the size of a cached chunk. It does no I/O.
func (c *Cache) GetSize(key chunk.Key) (size int, ok bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	element, ok := c.elements[key]
	if !ok {
		return 0, false
	}
	return int(element.Value.(*item).entry.Size), true
}

// GetUsage returns the number of cached chunks and the bytes that they occupy.
func (c *Cache) GetUsage() (chunkCount int, usedBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.elements), c.usedBytes
}

// ReadBlocks is store.Store.ReadBlocks for a cached chunk.
func (c *Cache) ReadBlocks(key chunk.Key, first, count int, buffer []byte) ([]byte, error) {
	found, err := c.touch(key)
	if err != nil {
		return nil, err
	}
	if c.files == nil {
		return chunkfile.CopyBlocks(found.contents.Data, first, count, buffer)
	}
	data, err := c.files.ReadBlocks(found.entry, first, count, buffer)
	return data, c.dropIfCorrupt(found, err)
}

// ReadHashes is store.Store.ReadHashes for a cached chunk.
func (c *Cache) ReadHashes(key chunk.Key) ([]byte, error) {
	found, err := c.touch(key)
	if err != nil {
		return nil, err
	}
	if c.files == nil {
		return found.contents.Hashes, nil
	}
	hashes, err := c.files.ReadHashes(found.entry)
	return hashes, c.dropIfCorrupt(found, err)
}

// Close empties the cache, closes its files and makes later calls of Put fail.
func (c *Cache) Close() error {
	c.changeLock <- struct{}{}
	if c.config.MaxBytes = 0; c.expiryTimer != nil {
		c.expiryTimer.Stop()
	}
	<-c.changeLock
	c.shrink(0)
	return nil
}

// touch returns key's item and marks it as recently used.
func (c *Cache) touch(key chunk.Key) (*item, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	element, ok := c.elements[key]
	if !ok {
		return nil, store.ErrNotFound
	}
	c.recency.MoveToFront(element)
	found := element.Value.(*item)
	found.usedAt = time.Now()
	return found, nil
}

// dropIfCorrupt handles the result of reading failed's file.
func (c *Cache) dropIfCorrupt(failed *item, readErr error) error {
	if !errors.Is(readErr, store.ErrCorrupt) {
		return readErr
	}
	c.changeLock <- struct{}{}
	defer func() { <-c.changeLock }()
	if current, _ := c.touch(failed.entry.Key); current != failed {
		return store.ErrNotFound // It was evicted during the read.
	}
	c.evict(failed)
	return readErr
}
