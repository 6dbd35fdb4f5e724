package report

import (
	"slices"

	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

// SelectInterval makes [from, to) the measured interval of h, so that one costly run can have several
// phases. Promises are still checked over the whole run.
func SelectInterval(h *history.History, from, to trace.Seconds) {
	for _, run := range h.Runs {
		run.Header.Timing.WarmUp, run.Header.Timing.Measure = from, to-from
	}
	for _, operation := range h.Operations {
		if operation.Kind == trace.Download || operation.Kind == trace.Lookup {
			operation.Background = operation.Start < from || operation.Start >= to
		}
	}
	h.Samples = slices.DeleteFunc(h.Samples, func(sample *history.Sample) bool { return sample.Time > to })
	for _, end := range h.Ends {
		end.Time = min(end.Time, to)
	}
}

// ExcludeDownloads stops measuring the downloads that match, and returns their number.
func ExcludeDownloads(h *history.History, isExcluded func(*history.Operation) bool) (count int) {
	for _, operation := range h.Operations {
		if operation.Kind == trace.Download && !operation.Background && isExcluded(operation) {
			operation.Background = true
			count++
		}
	}
	return count
}
