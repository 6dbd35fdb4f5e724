package report

import (
	"fmt"

	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

// absentDeadline is the time within which an absent key should be reported, in milliseconds.
const absentDeadline = 2000

// Latencies summarizes a group of requests.
type Latencies struct {
	Count        int    `json:"count"`
	SuccessRatio Number `json:"success_ratio"`
	P50          Number `json:"p50_ms"`
	P90          Number `json:"p90_ms"`
	P99          Number `json:"p99_ms"`
	Max          Number `json:"max_ms"`
}

func summarizeLatencies(d distribution) Latencies {
	return Latencies{
		Count: len(d), SuccessRatio: d.getSuccessRatio(),
		P50: d.getPercentile(50), P90: d.getPercentile(90), P99: d.getPercentile(99), Max: d.getPercentile(100),
	}
}

// Lookups covers running nodes of version 3, and its groups cover all readers.
type Lookups struct {
	Latencies
	Groups map[string]Latencies `json:"groups"`
	// RoundTrips and Requests cover the successful lookups of each group.
	RoundTrips map[string]Spread `json:"round_trips"`
	Requests   map[string]Spread `json:"requests"`
}

// Absent covers keys that were never stored. Only not-found counts as success.
type Absent struct {
	Latencies
	Within2sRatio Number `json:"within_2s_ratio"`
}

func (b *builder) listLookups(label string) []*history.Operation {
	return filter(b.listMeasured(trace.Lookup), func(o *history.Operation) bool { return o.Label == label })
}

// groupLookups groups the lookups of a label by their readers.
func (b *builder) groupLookups(label string) map[string][]*history.Operation {
	groups := map[string][]*history.Operation{}
	for _, lookup := range b.listLookups(label) {
		name := fmt.Sprintf("version_%d", lookup.Client.Version)
		if lookup.Client.IsNew {
			groups["new_reader"], name = append(groups["new_reader"], lookup), "new_reader_"+name
		}
		groups[name] = append(groups[name], lookup)
	}
	return groups
}

func summarizeLookups(groups map[string][]*history.Operation) *Lookups {
	summary := &Lookups{Groups: map[string]Latencies{}, RoundTrips: map[string]Spread{}, Requests: map[string]Spread{}}
	for name, group := range groups {
		summary.Groups[name] = summarizeLatencies(newDistribution(group, measureLatency))
		group = filter(group, func(o *history.Operation) bool { return o.Outcome == history.Success && o.RoundTripCount > 0 })
		summary.RoundTrips[name] = summarizeSpread(group, func(o *history.Operation) float64 { return float64(o.RoundTripCount) })
		summary.Requests[name] = summarizeSpread(group, func(o *history.Operation) float64 { return float64(o.RequestCount) })
	}
	summary.Latencies = summary.Groups["version_3"]
	return summary
}

func (b *builder) addLookups() {
	if groups := b.groupLookups(""); len(groups) > 0 {
		b.Lookup = summarizeLookups(groups)
		for _, name := range []string{"version_3", "version_2", "version_1", "new_reader"} {
			b.addCurve(latencyChart, name, newDistribution(groups[name], measureLatency))
		}
	}
	absent := newDistribution(b.listLookups(trace.LabelAbsent), func(o *history.Operation) float64 {
		if o.Outcome != history.NotFound {
			return infinity
		}
		return 1000 * float64(o.Elapsed)
	})
	if len(absent) > 0 {
		b.Absent = &Absent{Latencies: summarizeLatencies(absent), Within2sRatio: absent.getShareWithin(absentDeadline)}
		b.addCurve(latencyChart, "absent key", absent)
	}
}
