package report

import (
	"maps"
	"slices"

	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

// streamOnset is the start of a stream that its percentiles leave out, in milliseconds.
const streamOnset = 5000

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
	unansweredCount := 0
	for _, operation := range streams {
		stream := operation.Stream
		if stream == nil { // Its worker never reported, which must not go unnoticed.
			stream = &history.Stream{
				StartMilliseconds: []int32{streamOnset}, LatencyMilliseconds: []int32{-1},
				Outcomes: map[history.Outcome]int{operation.Outcome: 1},
			}
		}
		unansweredCount += stream.UnansweredCount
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
	summary.AnsweredRatio = divide(summary.Count-unansweredCount, summary.Count)
	b.addCurve(latencyChart, label, steady)
	return summary
}
