package takedown

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const (
	// maxCachedChunks covers 256 GB of whole chunks, in about 8 MB.
	maxCachedChunks = 1 << 16
	// maxPendingBatches bounds the lookups in progress. Further chunks wait for their caller's next attempt.
	maxPendingBatches = 16
	// minResultTTL is how long a result lasts although peers report another digest. With two pollIntervals, it is below a minute.
	minResultTTL = 10 * time.Second
	// failedLookupTTL paces the attempts while no peer answers.
	failedLookupTTL = 500 * time.Millisecond
)

// batch is one lookup of several chunks, usually those of one manifest.
type batch struct {
	chunks []Hash
	// done is closed once the fields below are set.
	done chan struct{}

	blocked Ranges
	// digests are those of the peers that answered completely. It is empty after a failure.
	digests []uint64
	endTime time.Time
}

// lookupCache has the results of lookups, and queues those that are missing or stale. It is safe for concurrent use.
type lookupCache struct {
	// queue has the batches to look up. Their consumer calls finishBatch.
	queue chan *batch

	mutex         sync.Mutex // Guards the fields below.
	batches       *simplelru.LRU[Hash, *batch]
	pendingCount  int
	networkDigest uint64
}

func newLookupCache() *lookupCache {
	batches, _ := simplelru.NewLRU[Hash, *batch](maxCachedChunks, nil) // It fails only for a size below 1.
	return &lookupCache{queue: make(chan *batch, maxPendingBatches), batches: batches}
}

// setNetworkDigest makes the results of peers with another digest stale.
func (c *lookupCache) setNetworkDigest(digest uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.networkDigest = digest
}

func (c *lookupCache) isStaleLocked(b *batch) bool {
	switch {
	case !isClosed(b.done):
		return false
	case len(b.digests) == 0:
		return time.Since(b.endTime) > failedLookupTTL
	}
	return time.Since(b.endTime) > minResultTTL && !slices.Contains(b.digests, c.networkDigest)
}

// waitForRanges returns the blocked bytes of chunks. isKnown is false if a lookup fails, or outlasts ctx or timeout.
func (c *lookupCache) waitForRanges(ctx context.Context, chunks []Hash, timeout time.Duration) (blocked Ranges, isKnown bool) {
	batches, isKnown := c.startBatches(chunks)
	var deadline <-chan time.Time
	for _, b := range batches {
		if !isClosed(b.done) && deadline == nil {
			deadline = time.After(timeout)
		}
		if !isClosed(b.done) {
			select {
			case <-b.done:
			case <-deadline:
				return nil, false
			case <-ctx.Done():
				return nil, false
			}
		}
		isKnown = isKnown && len(b.digests) > 0
	}
	for _, hash := range chunks {
		for _, b := range batches {
			blocked = append(blocked, b.blocked.selectChunk(hash)...)
		}
	}
	return NewRanges(blocked), isKnown
}

// startBatches returns the batches of chunks. isCovered is false if too many are pending to start one for each.
func (c *lookupCache) startBatches(chunks []Hash) (batches []*batch, isCovered bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var missing []Hash
	var stale []*batch
	for _, hash := range chunks {
		switch b, isFound := c.batches.Get(hash); {
		case !isFound:
			missing = append(missing, hash)
		case slices.Contains(batches, b), slices.Contains(stale, b):
		case c.isStaleLocked(b):
			// A download that needs one chunk of a manifest soon needs the others.
			stale = append(stale, b)
			missing = append(missing, b.chunks...)
		default:
			batches = append(batches, b)
		}
	}
	for part := range slices.Chunk(missing, maxLookupChunks) {
		if c.pendingCount == maxPendingBatches {
			return batches, false
		}
		b := &batch{chunks: slices.Clone(part), done: make(chan struct{})}
		for _, hash := range part {
			c.batches.Add(hash, b)
		}
		c.pendingCount++
		c.queue <- b
		batches = append(batches, b)
	}
	return batches, true
}

// finishBatch takes no digests after a failure.
func (c *lookupCache) finishBatch(b *batch, blocked Ranges, digests []uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	b.blocked = blocked
	b.digests = digests
	b.endTime = time.Now()
	close(b.done)
	c.pendingCount--
}

// findRanges returns what the last lookup of a chunk has found, however old it is.
func (c *lookupCache) findRanges(hash Hash) Ranges {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if b, isFound := c.batches.Peek(hash); isFound {
		return b.blocked.selectChunk(hash)
	}
	return nil
}

func (c *lookupCache) forget(hash Hash) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.batches.Remove(hash)
}

func (c *lookupCache) forgetAll() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.batches.Purge()
}
