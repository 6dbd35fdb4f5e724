package files

import (
	"slices"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/manifest"
)

const (
	// maxRunCount is the number of runs that are tracked. Random reads replace a run long before
	// they extend it by chance.
	maxRunCount = 64
	// minRunLength is the number of adjacent reads that count as a traversal.
	minRunLength = 8
	// prefetchFactor is the read-ahead of a traversal as a multiple of the bytes that it has read.
	prefetchFactor = 8
	// runIdleTimeout is how long a run that nobody extends keeps its prefetches.
	runIdleTimeout = 5 * time.Second
)

// interval is a half-open range of bytes.
type interval struct{ start, end int64 }

// run is a sequence of adjacent reads of one source: a file, or the concatenated files of a tree.
type run struct {
	source manifest.Content
	interval
	readCount     int
	prefetchedEnd int64
	extendedAt    time.Time
}

// traversalDetector finds sequential access among independent reads, such as the requests of a
// mirroring tool. Reads may arrive out of order and be mixed with those of other callers.
type traversalDetector struct {
	mutex sync.Mutex
	runs  []*run // Least recently extended first.
}

// recordRead returns the bytes to prefetch after read, which are at most maxReadAhead ahead of its
// run. Each byte is returned once for a run.
func (d *traversalDetector) recordRead(source manifest.Content, read interval, maxReadAhead int64) (prefetch interval, isDue bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	merged := &run{source: source, interval: read, readCount: 1, extendedAt: time.Now()}
	d.runs = slices.DeleteFunc(d.runs, merged.mergeIfAdjacent)
	if len(d.runs) == maxRunCount {
		d.runs = slices.Delete(d.runs, 0, 1)
	}
	d.runs = append(d.runs, merged)

	readAhead := min(prefetchFactor*(merged.end-merged.start), maxReadAhead)
	if merged.readCount < minRunLength || merged.prefetchedEnd-merged.end > readAhead*3/4 {
		return interval{}, false
	}
	prefetch = interval{start: max(merged.prefetchedEnd, merged.end), end: merged.end + readAhead}
	merged.prefetchedEnd = prefetch.end
	return prefetch, true
}

// cancelWhenIdle calls cancel once no active run of source contains read. It forgets an idle run, so
// that a traversal that resumes prefetches the canceled bytes again.
func (d *traversalDetector) cancelWhenIdle(source manifest.Content, read interval, cancel func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	containsRead := func(r *run) bool { return r.source == source && r.start <= read.start && read.end <= r.end }
	for _, r := range slices.Backward(d.runs) {
		if remaining := runIdleTimeout - time.Since(r.extendedAt); remaining > 0 && containsRead(r) {
			time.AfterFunc(remaining, func() { d.cancelWhenIdle(source, read, cancel) })
			return
		}
	}
	d.runs = slices.DeleteFunc(d.runs, containsRead)
	cancel()
}

func (r *run) mergeIfAdjacent(other *run) bool {
	if (other.end != r.start && other.start != r.end) || other.source != r.source {
		return false
	}
	r.interval = interval{start: min(r.start, other.start), end: max(r.end, other.end)}
	r.readCount += other.readCount
	r.prefetchedEnd = max(r.prefetchedEnd, other.prefetchedEnd)
	return true
}
