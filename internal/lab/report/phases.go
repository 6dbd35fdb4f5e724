package report

import (
	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

// Phases has the times from a download's arrival to each of its history.Phases, and the time after the last.
type Phases struct {
	Manifest   Latencies `json:"manifest"`
	FirstBlock Latencies `json:"first_block"`
	MostBytes  Latencies `json:"most_bytes"`
	Remainder  Latencies `json:"remainder"`
}

func summarizePhases(downloads []*history.Operation) Phases {
	summarize := func(getTime func(*history.Operation) trace.Seconds) Latencies {
		return summarizeLatencies(measureSuccessful(downloads, getTime))
	}
	return Phases{
		Manifest:   summarize(func(o *history.Operation) trace.Seconds { return o.Phases.Manifest }),
		FirstBlock: summarize(func(o *history.Operation) trace.Seconds { return o.Phases.FirstBlock }),
		MostBytes:  summarize(func(o *history.Operation) trace.Seconds { return o.Phases.MostBytes }),
		Remainder:  summarize(func(o *history.Operation) trace.Seconds { return o.Elapsed - o.Phases.MostBytes }),
	}
}

// measureSuccessful returns milliseconds, and infinity for each failure.
func measureSuccessful(operations []*history.Operation, getTime func(*history.Operation) trace.Seconds) distribution {
	return newDistribution(operations, func(o *history.Operation) float64 { return ifSuccessful(o, 1000*float64(getTime(o))) })
}
