package placement

import (
	"sync"

	"github.com/lumen-archive/lumen/internal/chunk"
)

const (
	// maxTrackedCount chunks make one generation of a DemandTracker. Two cover the last 120 GB that a node has
	// written or served, in 2 MB.
	maxTrackedCount = 14 << 10
	// maxPopularCount bounds the replicas that a slow node offers to fast ones in one pass.
	maxPopularCount = 16
)

type usage struct {
	// sequence orders the last uses of all chunks.
	sequence    uint64
	servedBytes int
}

// DemandTracker remembers which large replicas a node has used last. It is safe for concurrent use, and the zero value is empty.
type DemandTracker struct {
	mutex             sync.Mutex
	sequence          uint64
	current, previous map[chunk.Key]usage
	// popular has the chunks that have been served once over since TakePopular.
	popular map[chunk.Key]struct{}
}

// RecordUse records that a replica of size bytes has been written, or that servedBytes of it have been read.
func (d *DemandTracker) RecordUse(key chunk.Key, size, servedBytes int) {
	if size < MinLargeChunkSize {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	used := d.findLocked(key)
	d.sequence++
	used.sequence = d.sequence
	used.servedBytes += servedBytes
	if d.current == nil || len(d.current) >= maxTrackedCount {
		d.previous = d.current
		d.current = make(map[chunk.Key]usage)
	}
	// A reader can take all of a chunk from one holder, which does not make it popular.
	if used.servedBytes > size && len(d.popular) < maxPopularCount {
		if d.popular == nil {
			d.popular = make(map[chunk.Key]struct{})
		}
		d.popular[key] = struct{}{}
		used.servedBytes = 0
	}
	d.current[key] = used
}

func (d *DemandTracker) findLocked(key chunk.Key) usage {
	if used, isFound := d.current[key]; isFound {
		return used
	}
	return d.previous[key]
}

// GetLastUse returns a number that is higher for a chunk that was used later, and 0 for one that is not remembered.
func (d *DemandTracker) GetLastUse(key chunk.Key) uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.findLocked(key).sequence
}

// TakePopular returns the chunks of which this node has served more than their size, and starts counting them again.
func (d *DemandTracker) TakePopular() map[chunk.Key]struct{} {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	popular := d.popular
	d.popular = nil
	return popular
}
