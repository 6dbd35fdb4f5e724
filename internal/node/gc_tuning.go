package node

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/lumen-archive/lumen/internal/rpc"
)

const (
	gcTuningInterval = 2 * time.Second
	// The heap's headroom is what the process allocates in gcHeadroomIntervalCount intervals, so that a
	// busy node keeps the runtime's setting.
	gcHeadroomIntervalCount = 5
	minGCHeadroom           = 2 << 20
	// A collection costs only as much as the memory with pointers, and the indexes of a large node have none. So its heap
	// exceeds largeHeapBytes by at most largeHeapHeadroom, or by twice that memory.
	largeHeapBytes, largeHeapHeadroom = 256 << 20, 32 << 20
	// growingHeapInterval replaces gcTuningInterval while the heap can grow quickly, as when a large node loads its indexes.
	growingHeapInterval = 100 * time.Millisecond
	// releaseInterval is how often a large idle heap returns its free pages.
	releaseInterval = time.Minute
)

// TuneGarbageCollector lowers GOGC while the process allocates little, until ctx ends. The runtime alone keeps
// twice the live heap, which in an idle node is mostly tables that never become garbage. It affects the whole
// process, so only a program that is one storage node calls it.
func TuneGarbageCollector(ctx context.Context) {
	maxPercent := debug.SetGCPercent(100)
	debug.SetGCPercent(maxPercent)
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	previousPercent, previousBytes := maxPercent, uint64(0)
	var releasedAt time.Time
	for interval := gcTuningInterval; rpc.Sleep(ctx, interval); {
		metrics.Read(samples)
		allocatedBytes := samples[0].Value.Uint64()
		heap := heapUsage{
			intervalBytes: (allocatedBytes - previousBytes) * uint64(gcTuningInterval/interval),
			liveBytes:     samples[1].Value.Uint64(), scannableBytes: samples[2].Value.Uint64(),
		}
		percent := computeGCPercent(heap, maxPercent)
		if percent != previousPercent {
			debug.SetGCPercent(percent)
		}
		previousPercent = percent
		previousBytes = allocatedBytes
		interval = gcTuningInterval
		if heap.liveBytes > largeHeapBytes/8 && heap.intervalBytes > largeHeapHeadroom {
			interval = growingHeapInterval
		}
		// The runtime keeps a tenth of the heap's size in free pages.
		if isIdle := heap.intervalBytes < minGCHeadroom; isIdle && heap.liveBytes > largeHeapBytes && time.Since(releasedAt) > releaseInterval {
			debug.FreeOSMemory()
			releasedAt = time.Now()
		}
	}
}

type heapUsage struct {
	// intervalBytes is what the process allocates in gcTuningInterval.
	intervalBytes, liveBytes, scannableBytes uint64
}

func computeGCPercent(heap heapUsage, maxPercent int) int {
	maxHeadroom := max(largeHeapBytes-min(heap.liveBytes, largeHeapBytes), largeHeapHeadroom, 2*heap.scannableBytes)
	headroom := min(max(gcHeadroomIntervalCount*heap.intervalBytes, minGCHeadroom), maxHeadroom)
	return min(1+int(100*headroom/max(heap.liveBytes, minGCHeadroom)), maxPercent)
}
