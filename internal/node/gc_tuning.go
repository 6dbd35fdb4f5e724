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
)

// TuneGarbageCollector lowers GOGC while the process allocates little, until ctx ends. The runtime alone keeps
// twice the live heap, which in an idle node is mostly tables that never become garbage. It affects the whole
// process, so only a program that is one storage node calls it.
func TuneGarbageCollector(ctx context.Context) {
	maxPercent := debug.SetGCPercent(100)
	debug.SetGCPercent(maxPercent)
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	previousPercent, previousBytes := maxPercent, uint64(0)
	for rpc.Sleep(ctx, gcTuningInterval) {
		metrics.Read(samples)
		allocatedBytes := samples[0].Value.Uint64()
		percent := computeGCPercent(allocatedBytes-previousBytes, samples[1].Value.Uint64(), maxPercent)
		if percent != previousPercent {
			debug.SetGCPercent(percent)
		}
		previousPercent = percent
		previousBytes = allocatedBytes
	}
}

func computeGCPercent(intervalBytes, liveBytes uint64, maxPercent int) int {
	headroom := max(gcHeadroomIntervalCount*intervalBytes, minGCHeadroom)
	return min(1+int(100*headroom/max(liveBytes, minGCHeadroom)), maxPercent)
}
