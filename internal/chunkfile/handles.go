package chunkfile

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lumen-archive/lumen/internal/disk"
)

// maxHandleCount bounds the open files of one Directory. Each holds up to 8 KiB of block hashes.
const maxHandleCount = 64

// handle is an open chunk file with its verified block hashes.
type handle struct {
	entry  Entry
	file   disk.File
	hashes []byte
	// referenceCount counts the readers, and the handleCache while it lists the handle.
	referenceCount atomic.Int32
}

func (h *handle) release() {
	if h.referenceCount.Add(-1) == 0 {
		_ = h.file.Close() // The file is read-only, so a failure loses nothing.
	}
}

// handleCache keeps recently read files open. A reader asks for many ranges of one chunk, and
// opening the file and reading its block hashes costs as much as reading a small range.
type handleCache struct {
	mutex   sync.Mutex // Guards the fields below. Never held during I/O.
	handles []*handle  // Most recently used first.
	// generation counts invalidations, so that a file opened before one is not cached after it.
	generation uint64
}

// acquire returns entry's handle, which the caller releases, or nil and the argument for add.
func (c *handleCache) acquire(entry Entry) (*handle, uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := c.findLocked(entry)
	if index < 0 {
		return nil, c.generation
	}
	found := c.handles[index]
	copy(c.handles[1:], c.handles[:index])
	c.handles[0] = found
	found.referenceCount.Add(1)
	return found, 0
}

func (c *handleCache) findLocked(entry Entry) int {
	return slices.IndexFunc(c.handles, func(h *handle) bool { return h.entry == entry })
}

// add returns a handle that owns file. The caller releases it.
func (c *handleCache) add(entry Entry, file disk.File, hashes []byte, generation uint64) *handle {
	added := &handle{entry: entry, file: file, hashes: hashes}
	added.referenceCount.Store(1)
	c.mutex.Lock()
	if generation == c.generation && c.findLocked(entry) < 0 {
		added.referenceCount.Add(1)
		c.handles = slices.Insert(c.handles, 0, added)
	}
	if len(c.handles) > maxHandleCount {
		defer c.removeLocked(maxHandleCount).release()
	}
	c.mutex.Unlock()
	return added
}

func (c *handleCache) removeLocked(index int) *handle {
	removed := c.handles[index]
	c.handles = slices.Delete(c.handles, index, index+1)
	return removed
}

// invalidate closes entry's handle, and returns the argument for add.
func (c *handleCache) invalidate(entry Entry) uint64 {
	c.mutex.Lock()
	c.generation++
	generation := c.generation
	if index := c.findLocked(entry); index >= 0 {
		defer c.removeLocked(index).release()
	}
	c.mutex.Unlock()
	return generation
}

func (c *handleCache) invalidateAll() {
	c.mutex.Lock()
	c.generation++
	handles := c.handles
	c.handles = nil
	c.mutex.Unlock()
	for _, handle := range handles {
		handle.release()
	}
}
