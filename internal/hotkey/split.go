package hotkey

import (
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// Beyond the shared copies, no node sees the whole crowd. Each congested one splits its own load over
// new copies, so their number multiplies until each has about saturatingCallerCount callers.
const (
	splitInterval = time.Second
	maxSplitCount = 3
	// splitGain is the number of copies for each saturatingCallerCount callers beyond the first. It exceeds
	// 1 because a crowd grows during the second that a copy needs to take load.
	splitGain = 3
	// maxSpareCopyCount bounds how many copies the reports of spare uplink, which may be false, can replace.
	maxSpareCopyCount = 2
)

// computeSplitCount returns how many copies a congested node makes in a splitInterval. spareRate is
// what the caches that it lists have reported, in bytes per second.
func computeSplitCount(callerCount, spareRate int) int {
	count := splitGain*(float64(callerCount)/saturatingCallerCount-1) - min(float64(spareRate)/maxSpareRate, maxSpareCopyCount)
	return min(max(int(count+0.5), 0), maxSplitCount)
}

// chooseSplitTargets returns the nodes to offer copies of a large chunk that has copyCount.
func (s *Spreader) chooseSplitTargets(key chunk.Key, d *demand, copyCount int, load transport.Load, now time.Time) []wire.Contact {
	if copyCount < promptCopyCount || load.UplinkRate < fastUplinkRate || load.ReadDelay < crowdCongestedDelay {
		return nil
	}
	if now.Sub(d.splitAt) > splitInterval {
		d.splitCount = 0
	}
	count := computeSplitCount(d.countCallers(), s.Records.SumSpareRates(key)) - d.splitCount
	if count <= 0 {
		return nil
	}
	if d.splitCount == 0 {
		d.splitAt = now
	}
	d.splitCount += count
	return s.sampleAlwaysOnCandidates(key, d, count)
}
