package server

import (
	"container/list"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/placement"
)

// journal/read-order.md has the measurements behind these constants.
const (
	// diskReadTimeout is the longest that a request waits for the disk. A longer read counts as a stall.
	diskReadTimeout = 400 * time.Millisecond
	// The disk counts as slow while over slowReadShare of the recent reads take seekDuration.
	seekDuration  = 4 * time.Millisecond
	slowReadShare = 0.3
	// A slow disk is read in extents, which take a hard disk about as long as a seek.
	extentBlocks   = 64
	maxExtentCount = 48
	// maxLoadCount bounds the extents that wait for the disk.
	maxLoadCount = 16
	// extentTTL starts again with each use.
	extentTTL = 10 * time.Second
)

type extentID struct {
	key   chunk.Key
	index int
}

// extent is an aligned run of verified blocks, with the block hashes of its chunk.
type extent struct {
	// The other fields are valid once loaded is closed. data ends before a block that cannot be read.
	loaded       chan struct{}
	data, hashes []byte
	expiry       *time.Timer
}

// diskReader reads replicas. Readers ask for a chunk in dozens of ascending ranges, and a hard disk
// would seek for each. So a slow disk is read ahead in extents, and each byte only once.
type diskReader struct {
	store  ChunkReader
	demand placement.DemandTracker

	mu      sync.Mutex
	extents *simplelru.LRU[extentID, *extent]
	// slowShare is the moving average of whether a read took seekDuration.
	slowShare float64
	loadCount int
	// readStarts holds the time.Time at which each read in progress began, the oldest first.
	readStarts list.List
	// stalledAt is the end of the last read that outlasted diskReadTimeout.
	stalledAt time.Time
}

func newDiskReader(store ChunkReader) *diskReader {
	extents, _ := simplelru.NewLRU[extentID, *extent](maxExtentCount, nil) // The size is positive.
	return &diskReader{store: store, extents: extents}
}

// timeRead runs read, and learns from how long it takes.
func (d *diskReader) timeRead(read func()) {
	d.mu.Lock()
	start := time.Now()
	element := d.readStarts.PushBack(start)
	d.mu.Unlock()
	read()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.readStarts.Remove(element)
	if time.Since(start) >= diskReadTimeout {
		d.stalledAt = time.Now()
	}
	const weight = 1.0 / 16
	d.slowShare *= 1 - weight
	if time.Since(start) >= seekDuration {
		d.slowShare += weight
	}
}

// getDelay returns how long the oldest read in progress has taken, which is what a new one has to expect.
func (d *diskReader) getDelay() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.getDelayLocked()
}

func (d *diskReader) getDelayLocked() time.Duration {
	if oldest := d.readStarts.Front(); oldest != nil {
		return time.Since(oldest.Value.(time.Time))
	}
	return 0
}

func (d *diskReader) readRange(key chunk.Key, first, count int, buffer []byte) (data []byte, err error) {
	d.timeRead(func() { data, err = d.store.ReadBlocks(key, first, count, buffer) })
	return data, err
}

// diskChunk is the ChunkReader of one request. It fails with errNotReady instead of joining a stall.
type diskChunk struct {
	*diskReader
	size        int
	usesExtents bool
	// isStalled is set if the disk's delay exceeds the request's timeout.
	isStalled bool
	startLoad func(func())
	// hashes are those of an extent that the request has used.
	hashes []byte
}

// openChunk takes the function that runs a load in a goroutine.
func (d *diskReader) openChunk(read *rangeRead, startLoad func(func())) *diskChunk {
	d.mu.Lock()
	defer d.mu.Unlock()
	c := &diskChunk{diskReader: d, size: int(read.data.Size), isStalled: d.getDelayLocked() >= read.getDiskTimeout(), startLoad: startLoad}
	// A request for the hashes may be a check of the replica, which has to reach the disk if it can.
	isSlow := d.slowShare > slowReadShare && !read.get.Hashes
	c.usesExtents = isSlow || d.isStallingLocked()
	return c
}

func (c *diskChunk) ReadBlocks(key chunk.Key, first, count int, buffer []byte) (data []byte, err error) {
	c.demand.RecordUse(key, c.size, count*chunk.BlockSize)
	if !c.usesExtents && c.isStalled {
		return nil, errNotReady
	}
	if !c.usesExtents {
		return c.readRange(key, first, count, buffer)
	}
	data = buffer[:0]
	for offset, end := first*chunk.BlockSize, min((first+count)*chunk.BlockSize, c.size); offset < end; {
		const extentSize = extentBlocks * chunk.BlockSize
		loaded, err := c.awaitExtent(extentID{key, offset / extentSize})
		if err != nil {
			return nil, err
		}
		available := loaded.data[min(offset%extentSize, len(loaded.data)):]
		if len(available) == 0 {
			// The extent ends at a damaged block, which this range may begin after.
			return c.readRange(key, first, count, buffer)
		}
		data = append(data, available[:min(len(available), end-offset)]...)
		offset += len(available)
	}
	return data, nil
}

func (c *diskChunk) ReadHashes(key chunk.Key) ([]byte, error) {
	if c.hashes == nil && c.usesExtents {
		if _, err := c.awaitExtent(extentID{key, 0}); err != nil {
			return nil, err
		}
	}
	if c.hashes != nil {
		return c.hashes, nil
	}
	if c.isStalled && !c.usesExtents {
		return nil, errNotReady
	}
	return c.store.ReadHashes(key)
}

func (c *diskChunk) ReadAuthorization(key chunk.Key) (identity.Authorization, error) {
	if c.isStalled {
		return nil, errNotReady
	}
	return c.store.ReadAuthorization(key)
}

// awaitExtent starts a load even during a stall, so that a retry finds the extent in memory.
func (c *diskChunk) awaitExtent(id extentID) (*extent, error) {
	found, isLoaded := c.ensureExtent(id)
	if found == nil || c.isStalled && !isLoaded {
		return nil, errNotReady
	}
	<-found.loaded
	c.hashes = found.hashes
	return found, nil
}

// ensureExtent returns nil if too many loads are in progress.
func (c *diskChunk) ensureExtent(id extentID) (found *extent, isLoaded bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	found, isKnown := c.extents.Get(id)
	switch {
	case isKnown && found.expiry != nil:
		found.expiry.Reset(extentTTL)
		return found, true
	case !isKnown && c.loadCount < maxLoadCount:
		found = &extent{loaded: make(chan struct{})}
		c.extents.Add(id, found)
		c.loadCount++
		c.startLoad(func() { c.loadExtent(id, c.size, found) })
	}
	return found, false
}

func (d *diskReader) loadExtent(id extentID, chunkSize int, e *extent) {
	first := id.index * extentBlocks
	var err error
	e.data, err = d.readRange(id.key, first, min(extentBlocks, chunk.CountBlocks(chunkSize)-first), nil)
	remove := func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		if current, _ := d.extents.Peek(id); current == e {
			d.extents.Remove(id)
		}
	}
	if err != nil {
		defer remove() // The replica may be rewritten at any moment.
	} else if d.isStalling() {
		d.timeRead(func() { e.hashes, _ = d.store.ReadHashes(id.key) }) // A request for them meets the error.
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.loadCount--
	e.expiry = time.AfterFunc(extentTTL, remove)
	close(e.loaded)
}

// isStalling reports whether a read has just outlasted diskReadTimeout.
func (d *diskReader) isStalling() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.isStallingLocked()
}

func (d *diskReader) isStallingLocked() bool {
	return d.getDelayLocked() >= diskReadTimeout || time.Since(d.stalledAt) < extentTTL/2
}
