package report

import (
	"cmp"
	"fmt"

	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

// recoveryTime separates the end of a surge's backlog from the group after_surge.
const recoveryTime = 60

// Slowdowns summarizes a group of downloads.
type Slowdowns struct {
	Count        int    `json:"count"`
	SuccessRatio Number `json:"success_ratio"`
	Mean         Number `json:"slowdown_mean"`
	P50          Number `json:"slowdown_p50"`
	P90          Number `json:"slowdown_p90"`
	P99          Number `json:"slowdown_p99"`
	Max          Number `json:"slowdown_max"`
}

// Downloads covers all measured downloads.
type Downloads struct {
	Slowdowns
	Outcomes map[history.Outcome]int `json:"outcomes"`
	// SecondsP50 and SecondsP99 are absolute times.
	SecondsP50 Number `json:"seconds_p50"`
	SecondsP99 Number `json:"seconds_p99"`
	// OfferedConcurrency is the mean number in progress if every slowdown were 1.
	OfferedConcurrency Number `json:"offered_concurrency"`
	// BacklogEnd is when the last download of a surge ended.
	BacklogEnd trace.Seconds `json:"backlog_end,omitzero"`
	// PromisedCount had to succeed, by the promise of availability. The others prove nothing about it.
	PromisedCount int `json:"promised_count"`
	// Available downloads had a live signer of every chunk throughout.
	Available   Slowdowns `json:"available"`
	Unavailable Slowdowns `json:"unavailable"`
	// InProgressAtStart began in the warm-up and ended after it. They are in no other figure.
	InProgressAtStart   Slowdowns            `json:"in_progress_at_start"`
	SlowestLookup       Latencies            `json:"slowest_lookup"`
	SlowestHolderSearch Latencies            `json:"slowest_holder_search"`
	Phases              Phases               `json:"phases"`
	Groups              map[string]Slowdowns `json:"groups"`
	// Typical and Slowest explain the middle half and the slowest 1%.
	Typical Explanation `json:"typical"`
	Slowest Explanation `json:"slowest"`
}

func summarizeSlowdowns(downloads []*history.Operation) Slowdowns {
	d := newDistribution(downloads, measureSlowdown)
	return Slowdowns{
		Count: len(d), SuccessRatio: d.getSuccessRatio(), Mean: d.getMean(),
		P50: d.getPercentile(50), P90: d.getPercentile(90), P99: d.getPercentile(99), Max: d.getPercentile(100),
	}
}

func (b *builder) addDownloads() {
	downloads := b.listMeasured(trace.Download)
	if len(downloads) == 0 {
		return
	}
	times := newDistribution(downloads, measureLatency)
	b.Download = &Downloads{
		Slowdowns: summarizeSlowdowns(downloads), Outcomes: countOutcomes(downloads),
		SecondsP50: times.getPercentile(50) / 1000, SecondsP99: times.getPercentile(99) / 1000,
		PromisedCount: len(filter(downloads, b.checker.IsPromised)),
		Available:     summarizeSlowdowns(filter(downloads, b.checker.IsAvailable)),
		Unavailable:   summarizeSlowdowns(filter(downloads, func(o *history.Operation) bool { return !b.checker.IsAvailable(o) })),
		InProgressAtStart: summarizeSlowdowns(filter(b.history.Operations, func(o *history.Operation) bool {
			return o.Kind == trace.Download && o.Background && o.Start < b.timing.WarmUp && o.GetEnd() > b.timing.WarmUp &&
				o.Outcome != history.Unfinished && o.Outcome != history.Interrupted
		})),
		SlowestLookup:       summarizeLatencies(measureSuccessful(downloads, func(o *history.Operation) trace.Seconds { return o.SlowestLookup })),
		SlowestHolderSearch: summarizeLatencies(measureSuccessful(downloads, func(o *history.Operation) trace.Seconds { return o.SlowestHolderSearch })),
		Phases:              summarizePhases(downloads),
		Groups:              map[string]Slowdowns{},
	}
	b.Download.Typical, b.Download.Slowest = explainDownloads(downloads)

	for _, download := range downloads {
		if download.Label == trace.LabelSurge {
			b.Download.BacklogEnd = max(b.Download.BacklogEnd, download.GetEnd())
		}
	}
	firstStarts, groups := b.findFirstStarts(), map[string][]*history.Operation{}
	for _, download := range downloads {
		b.Download.OfferedConcurrency += divide(download.Ideal, b.timing.Measure)
		names := append(describeClient(download.Client), describeSize(download.Size), "downlink_"+download.Client.Link.Downlink.FormatKey())
		if download.LastKeyPart > 0 {
			names = append(names, fmt.Sprintf("last_chunk_in_key_part_%d", download.LastKeyPart))
		}
		if b.Download.BacklogEnd > 0 && download.Start >= b.Download.BacklogEnd+recoveryTime {
			names = append(names, "after_surge")
		}
		if download.Start == firstStarts[download.File] {
			names = append(names, "first_access")
		}
		if download.Label != "" {
			names = append(names, download.Label)
		}
		for _, name := range names {
			groups[name] = append(groups[name], download)
		}
	}
	for name, group := range groups {
		b.Download.Groups[name] = summarizeSlowdowns(group)
	}
	b.addCurve(slowdownChart, "all", newDistribution(downloads, measureSlowdown))
	for _, name := range []string{"new_reader", "version_1", "version_3", "nat_strict"} {
		b.addCurve(slowdownChart, name, newDistribution(groups[name], measureSlowdown))
	}
}

// findFirstStarts returns the time of each file's first download, warm-up included.
func (b *builder) findFirstStarts() map[int]trace.Seconds {
	firstStarts := map[int]trace.Seconds{}
	for _, operation := range b.history.Operations {
		if first, ok := firstStarts[operation.File]; operation.Kind == trace.Download && (!ok || operation.Start < first) {
			firstStarts[operation.File] = operation.Start
		}
	}
	return firstStarts
}

func describeClient(client history.Client) []string {
	state := "running_reader"
	if client.IsNew {
		state = "new_reader"
	}
	return []string{state, fmt.Sprintf("version_%d", client.Version), "nat_" + cmp.Or(client.NAT, "none")}
}

func describeSize(size trace.Bytes) string {
	lower := 0
	for _, upper := range []int{20, 50, 100, 300} {
		if size < trace.Bytes(upper)*1e6 {
			return fmt.Sprintf("size_%03d_to_%03d_mb", lower, upper)
		}
		lower = upper
	}
	return fmt.Sprintf("size_%03d_mb_or_more", lower)
}
