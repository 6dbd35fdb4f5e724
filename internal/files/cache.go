package files

import (
	"container/list"
	"context"
	"sync"

	"github.com/lumen-archive/lumen/internal/manifest"
)

// cacheSize bounds a Resolver's manifests and whole chunks, in bytes of memory.
const cacheSize = 32 << 20

// loadedChunk is a decoded manifest or the data of a raw chunk.
type loadedChunk struct {
	manifest *manifest.Manifest
	data     []byte
	size     int
}

func (c loadedChunk) estimateMemory() int {
	if c.manifest == nil {
		return cap(c.data)
	}
	const elementSize = 128
	return c.size + elementSize*(len(c.manifest.Parts)+len(c.manifest.Entries)+len(c.manifest.Pages))
}

// pendingLoad is shared by everyone who needs the same chunk. done is closed once the rest is set.
type pendingLoad struct {
	done          chan struct{}
	requestedSize int
	chunk         loadedChunk
	err           error
	isCanceled    bool // The context of the caller that started the load ended.
}

type cacheEntry struct {
	cid            manifest.CID
	load           *pendingLoad // nil if only ranges of the chunk have been read.
	rangeReadCount int
	weight         int
}

// chunkCache is an LRU cache that merges concurrent loads of one chunk. It keeps no failures.
type chunkCache struct {
	mutex    sync.Mutex
	elements map[manifest.CID]*list.Element
	order    list.List // Of *cacheEntry, most recently used first.
	weight   int
}

// start returns the load of link's chunk, and runs fetch on a new goroutine if there is none.
func (c *chunkCache) start(ctx context.Context, link manifest.Link, fetch func() (loadedChunk, error)) *pendingLoad {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := c.touchLocked(link.CID)
	if entry.load != nil {
		return entry.load
	}
	load := &pendingLoad{done: make(chan struct{}), requestedSize: link.Size}
	entry.load = load
	go func() {
		defer close(load.done)
		load.chunk, load.err = fetch()
		load.isCanceled = load.err != nil && ctx.Err() != nil

		c.mutex.Lock()
		defer c.mutex.Unlock()
		if load.err != nil {
			entry.load = nil
		} else if element := c.elements[link.CID]; element != nil && element.Value == entry {
			c.addWeightLocked(entry, load.chunk.estimateMemory())
		}
	}()
	return load
}

// findLoaded returns the chunk of cid if it is in the cache.
func (c *chunkCache) findLoaded(cid manifest.CID) (loaded loadedChunk, isFound bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	element := c.elements[cid]
	if element == nil {
		return loadedChunk{}, false
	}
	c.order.MoveToFront(element)
	if load := element.Value.(*cacheEntry).load; load != nil {
		select {
		case <-load.done:
			return load.chunk, true // A failed load leaves its entry before it is done.
		default:
		}
	}
	return loadedChunk{}, false
}

// countRangeRead records a partial read of cid. It returns the number so far, and whether the
// whole chunk is cached or being loaded.
func (c *chunkCache) countRangeRead(cid manifest.CID) (count int, hasLoad bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry := c.touchLocked(cid)
	entry.rangeReadCount++
	return entry.rangeReadCount, entry.load != nil
}

func (c *chunkCache) touchLocked(cid manifest.CID) *cacheEntry {
	if element := c.elements[cid]; element != nil {
		c.order.MoveToFront(element)
		return element.Value.(*cacheEntry)
	}
	if c.elements == nil {
		c.elements = make(map[manifest.CID]*list.Element)
	}
	// The base weight makes read counts expire: at most 2,048 chunks are tracked.
	const baseWeight = 16 << 10
	entry := &cacheEntry{cid: cid}
	c.elements[cid] = c.order.PushFront(entry)
	c.addWeightLocked(entry, baseWeight)
	return entry
}

func (c *chunkCache) addWeightLocked(entry *cacheEntry, weight int) {
	entry.weight += weight
	c.weight += weight
	for c.weight > cacheSize {
		oldest := c.order.Remove(c.order.Back()).(*cacheEntry)
		delete(c.elements, oldest.cid)
		c.weight -= oldest.weight
	}
}
