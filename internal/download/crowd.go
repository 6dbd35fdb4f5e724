package download

import (
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
)

// This file has the rules for a stream that shares its sources with a crowd. journal/hot-keys.md has
// what each gains.
const (
	// A fetch is crowded if its chunk is hot and has minCrowdCacheCount always-on caches.
	minCrowdCacheCount = 6
	// Sources that answer within promptDelay have the same priority.
	promptDelay = 100 * time.Millisecond
	// maxUsedRateRatio is above 1 so that a cache's estimated rate can grow.
	maxUsedRateRatio = 1.5
	// A fetch with minExploringBlocks to go asks another cache every explorationInterval, while the
	// downlink is below exploringRatio of its capacity.
	explorationInterval = 500 * time.Millisecond
	minExploringBlocks  = 32
	exploringRatio      = 0.8
)

func (f *fetch) isCrowded() bool {
	if !f.isHot || f.isCopy || f.assembly == nil || f.assembly.size < minCriticalSize {
		return false
	}
	cacheCount := 0
	for _, s := range f.sources {
		if s.isCache && s.contact.AlwaysOn {
			cacheCount++
		}
	}
	return cacheCount >= minCrowdCacheCount
}

// reviewCrowding marks s as crowded while at least half of its fetches are.
func (s *stream) reviewCrowding() {
	crowdedCount := 0
	for _, f := range s.fetches {
		if f.isCrowded() {
			crowdedCount++
		}
	}
	s.isCrowded = 2*crowdedCount >= len(s.fetches)
}

// computePriority ranks a request that would take delay, while blockCount blocks of f are unrequested.
// It is the seconds that the holders need for those, except in the last batch of a crowded stream. All
// readers would there turn to the same congested chunks and leave the caches of the others idle, so
// the chunks advance together, and those with a prompt source go first.
func (f *fetch) computePriority(blockCount int, delay time.Duration) float64 {
	if !f.stream.isCrowded || f.request.Batch == 0 || f.isLagging {
		return f.estimateRemainingTime(blockCount)
	}
	unrequestedRatio := float64(blockCount) / float64(chunk.CountBlocks(f.assembly.size))
	return unrequestedRatio * float64(promptDelay) / float64(max(delay, promptDelay))
}

// getMinLatency bounds the part of the downlink's budget that a cache of a crowd uses to
// maxUsedRateRatio times its rate. Requests that wait in its queue would otherwise take the budget
// from the caches that have none.
func (p *peer) getMinLatency() time.Duration {
	if !p.isCrowded {
		return 0
	}
	return time.Duration(float64(p.outstandingBytes) / (maxUsedRateRatio * p.getRate()) * float64(time.Second))
}

// exploreCaches asks one more cache for a fetch that has enough sources but cannot fill the downlink.
// The first readers of a crowd would otherwise stay with the first copies, which everybody knows.
func (f *fetch) exploreCaches(now time.Time) {
	d := f.downloader
	if !f.stream.isCrowded || d.dialDelay > 0 || min(now.Sub(f.exploredAt), now.Sub(f.trace.Start)) <= explorationInterval {
		return
	}
	// Slow sources lower the estimate of the capacity too.
	hasRoom := d.downlink.previousRate < exploringRatio*max(d.downlink.capacity, initialCapacity)
	if hasRoom && f.assembly.getMissing().count() >= minExploringBlocks {
		f.exploredAt = now
		f.probeListed(now, 1)
	}
}
