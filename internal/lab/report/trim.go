package report

import (
	"slices"
	"strings"

	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

// TrimHistory shrinks one machine's history, so that the result files of hundreds of machines stay small.
func TrimHistory(h *history.History) {
	trimDetails(h)
	coarsenSamples(h.Samples)
}

// trimDetails keeps the details of the slowest 5% of the measured downloads, or at least of three, and of every tenth one.
func trimDetails(h *history.History) {
	const slowestDivisor, minSlowCount, sampleDivisor = 20, 3, 10
	// Those that the end of the run cut off would displace the slow ones.
	downloads := filter(h.Operations, func(o *history.Operation) bool {
		return o.Kind == trace.Download && !o.Background && o.Outcome != history.Unfinished
	})
	isSlow := map[int]bool{}
	for _, download := range sortBySlowdown(downloads)[:min(max(len(downloads)/slowestDivisor, minSlowCount), len(downloads))] {
		isSlow[download.ID] = true
	}
	for _, operation := range h.Operations {
		isSampled := operation.Kind == trace.Download && !operation.Background && operation.ID%sampleDivisor == 0
		if !isSlow[operation.ID] && !isSampled {
			operation.Detail = nil
		}
	}
}

// coarsenSamples moves the round trips and the counters of message types into every fifth sample.
func coarsenSamples(samples []*history.Sample) {
	const groupSize = 5
	for group := range slices.Chunk(samples, groupSize) {
		middle := group[len(group)/2]
		for _, sample := range group {
			if sample == middle {
				continue
			}
			middle.RoundTrips.Merge(sample.RoundTrips)
			sample.RoundTrips = nil
			for name, amount := range sample.Counters {
				if strings.HasPrefix(name, history.MessagePrefix) || strings.HasPrefix(name, history.MessageBytesPrefix) {
					middle.Counters[name] += amount
					delete(sample.Counters, name)
				}
			}
		}
	}
}
