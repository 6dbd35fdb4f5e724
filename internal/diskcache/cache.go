// Package diskcache keeps fetched blocks in a directory of bounded size. It verifies every block that it reads, so a
// crash, a failing disk or an edit costs only a fetch. A slow disk is bypassed.
package diskcache

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkbuffer"
	"github.com/lumen-archive/lumen/internal/disk"
)

const (
	// MinLimit holds a few chunks.
	MinLimit = 16 << 20
	// maxFileCount bounds the index at about 60 MB of memory. That many whole chunks are 1 TiB.
	maxFileCount = 1 << 18
	// These bound the reads and the writes in progress, of which each counts at least minPendingWeight.
	maxReadBytes, maxWriteBytes = 32 << 20, 1 << 30
	minPendingWeight            = 256 << 10
	// For bypassTime after a read has timed out, no read waits for its turn.
	bypassTime = time.Minute
	// diskTimeout is how long a read, or Close, waits for the disk.
	diskTimeout = 2 * time.Second
	lockName    = "cache.lock"
)

// Cache is safe for concurrent use.
type Cache struct {
	fileSystem            disk.FS
	directory             string
	limit                 int64
	lock                  io.Closer
	logger                *slog.Logger
	warnings              rate.Sometimes
	readBytes, writeBytes *semaphore.Weighted
	// writeMutex makes the eviction and the write that it precedes one step, so the directory never exceeds the limit.
	writeMutex sync.Mutex
	isClosed   atomic.Bool

	mutex      sync.Mutex
	usedBytes  int64
	timedOutAt time.Time
	// elements has the files of each chunk. order holds the Range of each file, most recently used first.
	elements map[chunk.Key][]*list.Element
	order    list.List
}

// Open locks directory, which it creates if necessary, and reduces the cache in it to limit bytes.
func Open(fileSystem disk.FS, directory string, limit int64, logger *slog.Logger) (*Cache, error) {
	if limit < MinLimit {
		return nil, fmt.Errorf("the cache size is %d bytes, expected at least %d", limit, MinLimit)
	}
	c := &Cache{
		fileSystem: fileSystem, directory: directory, limit: limit, logger: logger, warnings: rate.Sometimes{Interval: time.Minute},
		readBytes: semaphore.NewWeighted(maxReadBytes), writeBytes: semaphore.NewWeighted(maxWriteBytes),
		elements: make(map[chunk.Key][]*list.Element),
	}
	if err := c.load(); err != nil {
		return nil, fmt.Errorf("cache directory %s: %w", directory, err)
	}
	return c, nil
}

func (c *Cache) load() (err error) {
	if err := disk.MkdirAll(c.fileSystem, c.directory); err != nil {
		return err
	}
	if c.lock, err = c.fileSystem.Lock(filepath.Join(c.directory, lockName)); err != nil {
		return err
	}
	err = c.fileSystem.ListDirectory(c.directory, func(name string) bool {
		if stored, isValid := parseName(name); isValid {
			c.addEntry(stored)
		}
		return true
	})
	if err = errors.Join(err, c.evict(c.limit)); err != nil {
		return errors.Join(err, c.lock.Close())
	}
	return nil
}

// Close waits briefly for the writes in progress. Afterwards nothing is found or stored.
func (c *Cache) Close() error {
	if c.isClosed.Swap(true) {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), diskTimeout)
	defer cancel()
	_ = c.writeBytes.Acquire(ctx, maxWriteBytes) // An unfinished file is harmless.
	return c.lock.Close()
}

func (c *Cache) getPath(stored Range) string { return filepath.Join(c.directory, stored.formatName()) }

// findLocked returns the file that has the longest prefix of r, and the end of that prefix. If there is none, end is
// where the next file starts.
func (c *Cache) findLocked(r Range) (found *list.Element, end int) {
	foundEnd, gapEnd := r.Offset, r.getEnd()
	for _, element := range c.elements[r.Key] {
		switch stored := element.Value.(Range); {
		case stored.ChunkSize != r.ChunkSize || c.isClosed.Load():
		case stored.Offset > r.Offset:
			gapEnd = min(gapEnd, stored.Offset)
		case stored.getEnd() > foundEnd:
			found = element
			foundEnd = stored.getEnd()
		}
	}
	if found == nil {
		return nil, gapEnd
	}
	return found, min(foundEnd, r.getEnd())
}

// MeasurePrefix returns the length of the longest prefix of r that is in one file, or in none. r need not be aligned.
func (c *Cache) MeasurePrefix(r Range) (length int, isCached bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	element, end := c.findLocked(r)
	return end - r.Offset, element != nil
}

// FindWhole returns all of the chunk named key, if one file has that.
func (c *Cache) FindWhole(key chunk.Key) (_ Range, isFound bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, element := range c.elements[key] {
		if stored := element.Value.(Range); stored.Length == stored.ChunkSize {
			return stored, true
		}
	}
	return Range{}, false
}

// Has reports whether one file has all of r.
func (c *Cache) Has(r Range) bool {
	length, isCached := c.MeasurePrefix(r)
	return isCached && length == r.Length
}

// Read fills buffer with the verified blocks r, or returns false and leaves it unchanged.
func (c *Cache) Read(ctx context.Context, r Range, buffer []byte) bool {
	stored, isFound, isSlow := c.touch(r)
	if !isFound {
		return false
	}
	timeoutCtx, cancel := context.WithTimeout(ctx, diskTimeout)
	defer cancel()
	weight := int64(max(r.Length, minPendingWeight))
	if isSlow && !c.readBytes.TryAcquire(weight) {
		return false
	}
	results := make(chan []byte, 1)
	if isSlow || c.readBytes.Acquire(timeoutCtx, weight) == nil {
		go func() {
			defer c.readBytes.Release(weight)
			results <- c.read(stored, r)
		}()
	}
	select {
	case data := <-results:
		defer chunkbuffer.ReleaseSized(data)
		return copy(buffer, data) == r.Length
	case <-timeoutCtx.Done():
	}
	if ctx.Err() == nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.timedOutAt = time.Now()
	}
	return false
}

// touch returns the file that has r, and marks it as used. isSlow means that a read has timed out within bypassTime.
func (c *Cache) touch(r Range) (stored Range, isFound, isSlow bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	element, end := c.findLocked(r)
	if element == nil || end < r.getEnd() || !r.isValid() {
		return Range{}, false, false
	}
	c.order.MoveToFront(element)
	return element.Value.(Range), true, time.Since(c.timedOutAt) < bypassTime
}

// read uses a buffer of its own, because it can outlast its caller. It returns nil after a failure.
func (c *Cache) read(stored, r Range) []byte {
	data := chunkbuffer.AcquireSized(r.Length)
	err := readFile(c.fileSystem, c.getPath(stored), stored, r.Offset, data)
	if err == nil {
		return data
	}
	if !disk.IsTransient(err) {
		c.writeMutex.Lock()
		defer c.writeMutex.Unlock()
		err = errors.Join(err, c.remove(stored))
	}
	c.logFailure(stored, err)
	return nil
}

// StartWrite stores data, which is r, unless the disk is behind, and then calls onDone. hashes are the chunk's block
// hashes, and may be nil for a whole chunk.
func (c *Cache) StartWrite(r Range, hashes, data []byte, onDone func()) {
	weight := int64(max(r.Length, minPendingWeight))
	isVerifiable := len(hashes) == chunk.GetHashesSize(r.ChunkSize) || r.Length == r.ChunkSize
	if !r.isValid() || !isVerifiable || c.isClosed.Load() || !c.writeBytes.TryAcquire(weight) {
		onDone()
		return
	}
	go func() {
		defer c.writeBytes.Release(weight)
		defer onDone()
		if len(hashes) != chunk.GetHashesSize(r.ChunkSize) {
			_, hashes = chunk.HashBlocks(data)
		}
		if err := c.write(r, hashes, data); err != nil {
			c.logFailure(r, err)
		}
	}()
}

func (c *Cache) write(r Range, hashes, data []byte) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.Has(r) {
		return nil
	}
	if err := c.evict(c.limit - r.getFootprint()); err != nil {
		return err
	}
	err := writeFile(c.fileSystem, c.getPath(r), hashes, data)
	c.addEntry(r) // Even a partial file takes space until it is removed.
	if err == nil {
		return nil
	}
	err = errors.Join(err, c.remove(r))
	if disk.IsFull(err) { // The cache goes on replacing its oldest files, in the space that it has.
		err = errors.Join(err, c.evict(c.getUsedBytes()-2*r.getFootprint()))
	}
	return err
}

func (c *Cache) logFailure(r Range, err error) {
	c.warnings.Do(func() { c.logger.Warn("disk cache failure", "path", c.getPath(r), "error", err) })
}

func (c *Cache) getUsedBytes() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.usedBytes
}

func (c *Cache) addEntry(stored Range) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.elements[stored.Key] = append(c.elements[stored.Key], c.order.PushFront(stored))
	c.usedBytes += stored.getFootprint()
}

// evict removes the least recently used files until at most maxBytes remain, and there is room for another file.
func (c *Cache) evict(maxBytes int64) error {
	for {
		c.mutex.Lock()
		oldest, hasRoom := c.order.Back(), c.usedBytes <= maxBytes && c.order.Len() < maxFileCount
		c.mutex.Unlock()
		if hasRoom || oldest == nil {
			return nil
		}
		if err := c.remove(oldest.Value.(Range)); err != nil {
			return err
		}
	}
}

// remove keeps the entry of a file that it cannot delete, so that its space stays counted.
func (c *Cache) remove(stored Range) error {
	err := disk.RemoveIfExists(c.fileSystem, c.getPath(stored))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	elements := c.elements[stored.Key]
	index := slices.IndexFunc(elements, func(element *list.Element) bool { return element.Value == stored })
	switch {
	case index < 0:
	case err != nil:
		c.order.MoveToFront(elements[index]) // The next eviction tries another file.
	default:
		c.order.Remove(elements[index])
		c.usedBytes -= stored.getFootprint()
		if c.elements[stored.Key] = slices.Delete(elements, index, index+1); len(elements) == 1 {
			delete(c.elements, stored.Key)
		}
	}
	return err
}
