package catalog

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/semaphore"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// maxCachedEntries takes about 12 MB. With 5 million entries on 20,000 nodes, a table indexes 7,000.
	maxCachedEntries = 1 << 14
	maxFetchCount    = 256
	fetchTimeout     = 5 * time.Second
	// An entry is dropped once it is unused for one to two times entryTTL, so a listing leaves none behind.
	entryTTL = 5 * time.Minute
	// editionTTL applies after a resolution, which would otherwise wait for every edition of its name again.
	editionTTL = 48 * time.Hour
)

// entryCache has the chunks that may be entries. They are immutable, so it is never stale.
type entryCache struct {
	verifier   verifier
	startFetch func(context.Context, download.Request) <-chan download.Result
	// Made-up records have their own limit, so that they delay no other fetch.
	fetches, unauthorizedFetches *semaphore.Weighted
	// loadCount is the number of loads that were ever started.
	loadCount atomic.Uint64

	mutex             sync.Mutex
	loads             *simplelru.LRU[wire.CatalogChunk, *entryLoad]
	isExpiryScheduled bool
}

// entryLoad is a fetch and, once done is closed, its result.
type entryLoad struct {
	// sequence is entryCache.loadCount just after the creation, which precedes the fetch.
	sequence   uint64
	startTime  time.Time
	expiryTime time.Time // Guarded by entryCache.mutex.
	done       chan struct{}
	// statement is nil if the chunk is no entry, or if hasFailed.
	statement *statement
	hasFailed bool
	// isDenied means that the fetch ended in not-found.
	isDenied bool
}

func newEntryCache(v verifier, startFetch func(context.Context, download.Request) <-chan download.Result) *entryCache {
	loads, _ := simplelru.NewLRU[wire.CatalogChunk, *entryLoad](maxCachedEntries, nil) // The size is positive.
	return &entryCache{
		verifier: v, startFetch: startFetch, loads: loads,
		fetches: semaphore.NewWeighted(maxFetchCount), unauthorizedFetches: semaphore.NewWeighted(maxFetchCount),
	}
}

// findLoad returns the load of key or nil, and keeps it for at least ttl.
func (c *entryCache) findLoad(key wire.CatalogChunk, ttl time.Duration) *entryLoad {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	load, isFound := c.loads.Get(key)
	if isFound && time.Until(load.expiryTime) < ttl {
		load.expiryTime = time.Now().Add(ttl)
	}
	return load
}

func (c *entryCache) scheduleExpiryLocked() {
	if !c.isExpiryScheduled && c.loads.Len() > 0 {
		c.isExpiryScheduled = true
		time.AfterFunc(entryTTL, c.removeExpiredLoads)
	}
}

func (c *entryCache) removeExpiredLoads() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, key := range c.loads.Keys() {
		if load, _ := c.loads.Peek(key); time.Until(load.expiryTime) <= 0 {
			c.loads.Remove(key)
		}
	}
	c.isExpiryScheduled = false
	c.scheduleExpiryLocked()
}

// findStatement returns nil and true for a cached chunk that is no entry.
func (c *entryCache) findStatement(key wire.CatalogChunk) (_ *statement, isCached bool) {
	if load := c.findLoad(key, entryTTL); load != nil && load.hasSucceeded() {
		return load.statement, true
	}
	return nil, false
}

// startLoad returns the cached load of key, or starts one that outlives ctx. It returns nil if ctx ends first.
func (c *entryCache) startLoad(ctx context.Context, found candidate) *entryLoad {
	key, fetches := found.CatalogChunk, c.fetches
	if found.isUnauthorized {
		fetches = c.unauthorizedFetches
	}
	if load := c.findLoad(key, entryTTL); load != nil {
		return load
	}
	if err := fetches.Acquire(ctx, 1); err != nil {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	load, isStarted := c.loads.Get(key)
	if isStarted {
		fetches.Release(1)
		return load
	}
	load = &entryLoad{sequence: c.loadCount.Add(1), startTime: time.Now(), expiryTime: time.Now().Add(entryTTL), done: make(chan struct{})}
	c.loads.Add(key, load)
	c.scheduleExpiryLocked()
	go func() {
		defer fetches.Release(1)
		c.runLoad(context.WithoutCancel(ctx), load, key)
	}()
	return load
}

// runLoad ends with the node, which fails every fetch.
func (c *entryCache) runLoad(ctx context.Context, load *entryLoad, key wire.CatalogChunk) {
	defer close(load.done)
	request := download.Request{Key: key.Key, Size: key.Size, Stream: rand.Uint64() | 1, Timeout: fetchTimeout}
	result := <-c.startFetch(ctx, request)
	if result.Err != nil {
		// Not-found does not rule out an entry: the chunk has records, and voters can lose marks.
		load.hasFailed = !errors.Is(result.Err, download.ErrWrongSize)
		load.isDenied = errors.Is(result.Err, download.ErrNotFound)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.loads.Remove(key)
		return
	}
	if decoded, err := c.verifier.decodeChunk(request.Key, result.Data); err == nil {
		load.statement = &decoded
	}
}

func (l *entryLoad) hasSucceeded() bool {
	select {
	case <-l.done:
		return !l.hasFailed
	default:
		return false
	}
}

// isStaleDenial reports whether the load has ended in a denial that can predate an upload that the caller
// knows of. callSequence is entryCache.loadCount at the start of the call.
func (l *entryLoad) isStaleDenial(callSequence uint64) bool {
	return l.hasEndedInDenial() && l.sequence <= callSequence
}

func (l *entryLoad) hasEndedInDenial() bool {
	select {
	case <-l.done:
		return l.isDenied
	default:
		return false
	}
}

// waitForResult reports whether the load has succeeded by the end of ctx, or maxAge after its start.
func (l *entryLoad) waitForResult(ctx context.Context, maxAge time.Duration) bool {
	if l.hasSucceeded() {
		return true
	}
	select {
	case <-l.done:
		return !l.hasFailed
	case <-time.After(time.Until(l.startTime.Add(maxAge))):
	case <-ctx.Done():
	}
	return false
}
