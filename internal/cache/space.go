package cache

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/lumen-archive/lumen/internal/chunkfile"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/store"
)

func (c *Cache) removeStaleFiles() error {
	var entries []chunkfile.Entry
	partialPaths, err := c.files.Scan(func(entry chunkfile.Entry) { entries = append(entries, entry) })
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, path := range partialPaths {
		err = errors.Join(err, disk.RemoveIfExists(c.config.FS, path))
	}
	for _, entry := range entries {
		if err == nil {
			err = c.files.Remove(entry)
		}
	}
	return err
}

// writeFile creates the directory on first use, so that a node starts on a full disk. It does not
// create the parent, whose absence means an unmounted disk.
func (c *Cache) writeFile(entry chunkfile.Entry, contents chunkfile.Contents) error {
	err := c.files.Write(entry, contents, false)
	if errors.Is(err, fs.ErrNotExist) {
		if err = c.config.FS.Mkdir(c.config.Directory, 0o700); err == nil {
			err = c.files.Write(entry, contents, false)
		}
	}
	if disk.IsFull(err) {
		return fmt.Errorf("%w: %w", store.ErrFull, err)
	}
	return err
}

// acquireSpace evicts until size more bytes fit every limit. The caller holds changeLock.
func (c *Cache) acquireSpace(size int64) error {
	for size <= c.config.MaxBytes {
		count, usedBytes := c.GetUsage()
		if count < maxEntryCount && usedBytes+size <= c.config.MaxBytes &&
			(c.config.Store == nil || c.config.Store.AcquireCacheSpace(size)) {
			return nil
		}
		if !c.evictOldest() {
			break
		}
	}
	return fmt.Errorf("%w: %d bytes do not fit the cache", store.ErrFull, size)
}

func (c *Cache) releaseSpace(size int64) {
	if c.config.Store != nil {
		c.config.Store.ReleaseCacheSpace(size)
	}
}

// shrink evicts until the cache occupies at most targetSize bytes.
func (c *Cache) shrink(targetSize int64) {
	c.changeLock <- struct{}{}
	defer func() { <-c.changeLock }()
	for {
		if _, usedBytes := c.GetUsage(); usedBytes <= targetSize || !c.evictOldest() {
			return
		}
	}
}

// evictIdle evicts the chunks that have reached the idle timeout, and sets the timer for the next.
func (c *Cache) evictIdle() {
	c.changeLock <- struct{}{}
	defer func() { <-c.changeLock }()
	for {
		c.mutex.Lock()
		oldest, remainingTime := c.recency.Back(), time.Duration(0)
		if oldest != nil {
			remainingTime = c.config.IdleTimeout - time.Since(oldest.Value.(*item).usedAt)
		}
		c.mutex.Unlock()
		switch {
		case oldest == nil || c.config.MaxBytes == 0:
			c.expiryTimer = nil
			return
		case remainingTime > 0:
			c.expiryTimer.Reset(remainingTime)
			return
		}
		c.evict(oldest.Value.(*item))
	}
}

// evictOldest reports whether there was a chunk to evict. The caller holds changeLock.
func (c *Cache) evictOldest() bool {
	c.mutex.Lock()
	oldest := c.recency.Back()
	c.mutex.Unlock()
	if oldest != nil {
		c.evict(oldest.Value.(*item))
	}
	return oldest != nil
}

// evict removes a cached item. The caller holds changeLock.
func (c *Cache) evict(evicted *item) {
	footprint := chunkfile.GetFootprint(int(evicted.entry.Size))
	c.mutex.Lock()
	c.recency.Remove(c.elements[evicted.entry.Key])
	delete(c.elements, evicted.entry.Key)
	c.usedBytes -= footprint
	c.mutex.Unlock()
	// A file that cannot be deleted keeps its share of the quota until the next start.
	if c.files == nil || c.files.Remove(evicted.entry) == nil {
		c.releaseSpace(footprint)
	}
}
