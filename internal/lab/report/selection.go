package report

import (
	"fmt"
	"math"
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
	isLate := func(sample *history.Sample) bool { return sample.Time > to }
	h.UnmeasuredSamples = append(h.UnmeasuredSamples, filter(h.Samples, isLate)...)
	h.Samples = slices.DeleteFunc(h.Samples, isLate)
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

// AddCutOff records an outage of a machine's storage nodes and clients. Their own reads during it are no
// longer measured, and their timeouts and refusals count as interruptions, like those of a machine without power.
func AddCutOff(h *history.History, machine int, from, to trace.Seconds) error {
	index := slices.IndexFunc(h.Runs, func(run *history.Run) bool { return run.Machine == machine })
	if index < 0 {
		return fmt.Errorf("no result file is from machine %d", machine)
	}
	nodes := slices.Concat(h.Runs[index].StorageNodes, h.Runs[index].Clients)
	id := math.MinInt32 + len(h.Faults) // Below that of any recorded fault.
	h.Faults = append(h.Faults,
		&history.Fault{ID: id, Kind: trace.Outage, Phase: history.Begin, Time: from, Nodes: nodes},
		&history.Fault{ID: id, Kind: trace.Outage, Phase: history.Finish, Time: to})
	for _, o := range h.Operations {
		if o.Start >= to || o.GetEnd() <= from || !slices.Contains(h.Runs[index].Clients, o.Client.Node) {
			continue
		}
		o.Background = o.Background || o.Kind != trace.Upload
		if o.Outcome == history.Timeout || o.Outcome == history.Refused {
			o.Outcome = history.Interrupted
		}
	}
	return nil
}
