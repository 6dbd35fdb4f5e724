package files

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/lumen-archive/lumen/internal/manifest"
)

const (
	// maxSourceCount is the number of files and trees whose runs are tracked.
	maxSourceCount = 4096
	// Of one source, minRunCount to maxRunCount runs are tracked, and within that range as many as cover one in
	// runSparseness of its bytes. So random reads replace a run long before they extend it by chance.
	minRunCount, maxRunCount = 8, 64
	runSparseness            = 64
	// minRunLength is the number of adjacent files that count as a traversal, and minRangeRunLength that of ranges.
	minRunLength, minRangeRunLength = 8, 3
	// runIdleTimeout is how long a run that nobody extends keeps its prefetches.
	runIdleTimeout = 5 * time.Second
)

// interval is a half-open range of bytes.
type interval struct{ start, end int64 }

// run is a sequence of adjacent reads of one source: a file, or the concatenated files of a tree.
type run struct {
	interval
	readCount     int
	prefetchedEnd int64
	rate          readRate
	streamID      uint64
}

// sourceRead is a read that has ended.
type sourceRead struct {
	// source has no size if it is a tree.
	source manifest.Content
	interval
	waitTime time.Duration
}

// traversalDetector finds sequential access among independent reads, such as the requests of a
// mirroring tool. Reads may arrive out of order and be mixed with those of other callers.
type traversalDetector struct {
	memory *Memory

	mutex sync.Mutex
	runs  *simplelru.LRU[manifest.Content, *[]run] // Least recently extended first.
}

func newTraversalDetector(memory *Memory) *traversalDetector {
	runs, _ := simplelru.NewLRU[manifest.Content, *[]run](maxSourceCount, nil) // The size is positive.
	return &traversalDetector{memory: memory, runs: runs}
}

// recordRead returns the bytes to prefetch after read, and the stream of its run. Each byte is returned once for a run.
func (d *traversalDetector) recordRead(read sourceRead) (prefetch interval, streamID uint64, isDue bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	extended, length, minLength := d.extendRunLocked(read), read.end-read.start, minRunLength
	if read.source.Size > 0 {
		minLength = minRangeRunLength
	}
	if isBackward := read.start == extended.start; isBackward || extended.readCount < minLength {
		return interval{}, 0, false
	}
	d.memory.recordRead(extended.rate.recordedAt, length, 0)
	readAhead := min(extended.rate.computeDemand(d.memory.getLatency(), 0, 0), d.memory.computePrefetchAllowance(&extended.rate))
	if extended.prefetchedEnd-extended.end >= readAhead*3/4 {
		return interval{}, 0, false
	}
	prefetch = interval{start: max(extended.prefetchedEnd, extended.end), end: extended.end + readAhead}
	extended.prefetchedEnd = prefetch.end
	return prefetch, extended.streamID, true
}

// extendRunLocked merges read with the runs that are adjacent to it, and returns the result.
func (d *traversalDetector) extendRunLocked(read sourceRead) *run {
	runs, isKnown := d.runs.Get(read.source)
	if !isKnown {
		runs = new([]run)
		d.runs.Add(read.source, runs)
	}
	now, length := time.Now(), read.end-read.start
	merged := run{interval: read.interval, readCount: 1, rate: readRate{recordedAt: now.Add(-read.waitTime)}, streamID: GenerateStreamID()}
	for index := len(*runs) - 1; index >= 0; index-- {
		if other := &(*runs)[index]; other.end == merged.start || other.start == merged.end {
			merged.absorb(other)
			*runs = slices.Delete(*runs, index, index+1)
		}
	}
	merged.rate.record(now, length, read.waitTime)
	merged.rate.totalBytes = merged.end - merged.start
	runLimit := int64(maxRunCount)
	if read.source.Size > 0 {
		runLimit = min(max(read.source.Size/length/runSparseness, minRunCount), maxRunCount)
	}
	*runs = append(slices.Delete(*runs, 0, max(len(*runs)+1-int(runLimit), 0)), merged)
	return &(*runs)[len(*runs)-1]
}

// cancelWhenIdle calls cancel once no active run contains read, unless ctx ends first. It forgets an idle run, so
// that a traversal that resumes prefetches the canceled bytes again.
func (d *traversalDetector) cancelWhenIdle(ctx context.Context, read sourceRead, cancel func()) {
	if ctx.Err() != nil {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if runs, isKnown := d.runs.Peek(read.source); isKnown {
		containsRead := func(r run) bool { return r.start <= read.start && read.end <= r.end }
		for _, r := range slices.Backward(*runs) {
			if remaining := runIdleTimeout - time.Since(r.rate.recordedAt); remaining > 0 && containsRead(r) {
				time.AfterFunc(remaining, func() { d.cancelWhenIdle(ctx, read, cancel) })
				return
			}
		}
		*runs = slices.DeleteFunc(*runs, containsRead)
	}
	cancel()
}

// absorb adds an adjacent run. The longer one provides the rate.
func (r *run) absorb(other *run) {
	if other.readCount >= r.readCount {
		r.rate = other.rate
		r.streamID = other.streamID
	}
	r.interval = interval{start: min(r.start, other.start), end: max(r.end, other.end)}
	r.readCount += other.readCount
	r.prefetchedEnd = max(r.prefetchedEnd, other.prefetchedEnd)
}
