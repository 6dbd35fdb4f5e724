package report

import (
	"fmt"
	"maps"
	"slices"

	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

const (
	// absentDeadline is the time within which an absent key should be reported, in milliseconds.
	absentDeadline = 2000
	// streamOnset is the start of a stream that its percentiles leave out, in milliseconds.
	streamOnset = 5000
)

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

// Streams covers the streams of one label. Its percentiles leave out the first 5 s.
type Streams struct {
	Latencies
	Onset    Latencies               `json:"onset"`
	Outcomes map[history.Outcome]int `json:"outcomes"`
	// AnsweredRatio of the requests got data, a rejection or not-found.
	AnsweredRatio Number `json:"answered_ratio"`
}

// HotKey adds the other keys of the hot key's closest nodes.
type HotKey struct {
	*Streams
	Neighbor         Latencies `json:"neighbor"`
	NeighborBefore   Latencies `json:"neighbor_before"`
	NeighborP99Ratio Number    `json:"neighbor_p99_ratio"`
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

func (b *builder) addStreams() {
	groups := map[string][]*history.Operation{}
	for _, stream := range b.listMeasured(trace.Stream) {
		groups[stream.Label] = append(groups[stream.Label], stream)
	}
	for _, label := range slices.Sorted(maps.Keys(groups)) {
		summary := b.summarizeStreams(label, groups[label])
		if label != trace.LabelHotKey {
			if b.Streams == nil {
				b.Streams = map[string]*Streams{}
			}
			b.Streams[label] = summary
			continue
		}
		b.HotKey = &HotKey{
			Streams:        summary,
			Neighbor:       summarizeLatencies(newDistribution(b.listLookups(trace.LabelNeighbor), measureLatency)),
			NeighborBefore: summarizeLatencies(newDistribution(b.listLookups(trace.LabelNeighborBefore), measureLatency)),
		}
		b.HotKey.NeighborP99Ratio = Number(infinity)
		if before := b.HotKey.NeighborBefore.P99; before < Number(infinity) {
			b.HotKey.NeighborP99Ratio = divide(b.HotKey.Neighbor.P99, before)
		}
	}
}

func (b *builder) summarizeStreams(label string, streams []*history.Operation) *Streams {
	summary := &Streams{Outcomes: map[history.Outcome]int{}}
	var onset, steady distribution
	silentCount := 0
	for _, operation := range streams {
		stream := operation.Stream
		if stream == nil { // Its worker never reported, which must not go unnoticed.
			stream = &history.Stream{
				StartMilliseconds: []int32{streamOnset}, LatencyMilliseconds: []int32{-1},
				Outcomes: map[history.Outcome]int{operation.Outcome: 1},
			}
		}
		silentCount += stream.SilentCount
		for outcome, count := range stream.Outcomes {
			summary.Outcomes[outcome] += count
		}
		for index := range min(len(stream.StartMilliseconds), len(stream.LatencyMilliseconds)) {
			latency := float64(stream.LatencyMilliseconds[index])
			if latency < 0 {
				latency = infinity
			}
			if stream.StartMilliseconds[index] < streamOnset {
				onset = append(onset, latency)
			} else {
				steady = append(steady, latency)
			}
		}
	}
	slices.Sort(onset)
	slices.Sort(steady)
	summary.Latencies, summary.Onset = summarizeLatencies(steady), summarizeLatencies(onset)
	summary.Count = len(onset) + len(steady)
	summary.SuccessRatio = divide(summary.Outcomes[history.Success], summary.Count)
	summary.AnsweredRatio = divide(summary.Count-silentCount, summary.Count)
	b.addCurve(latencyChart, label, steady)
	return summary
}
