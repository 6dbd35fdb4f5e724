package main

import (
	"math"
	"slices"

	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

type report struct {
	Settings          settings `json:"settings"`
	ServerCount       int      `json:"server_count"`
	MeanTableSize     int      `json:"mean_table_size"`
	DownloadSlowdown  summary  `json:"download_slowdown"`
	NewReaderShare    float64  `json:"download_new_reader_share"`
	LookupMs          summary  `json:"lookup_ms"`
	NewReaderLookupMs summary  `json:"new_reader_lookup_ms"`
	// SendRatio divides by the bytes of completed operations only.
	SendRatio     float64 `json:"send_ratio"`
	LatenessP99Ms float64 `json:"lateness_p99_ms"`
	ExternalDrops int64   `json:"drops_outside_links"`
}

// summary holds nearest-rank percentiles. One that falls on a failure is null.
type summary struct {
	Count        int      `json:"count"`
	FailureCount int      `json:"failure_count"`
	P50          *float64 `json:"p50"`
	P90          *float64 `json:"p90"`
	P99          *float64 `json:"p99"`
}

func summarizeValues(values []float64) summary {
	slices.Sort(values)
	successCount, _ := slices.BinarySearch(values, math.Inf(1))
	getPercentile := func(ratio float64) *float64 {
		if rank := int(math.Ceil(ratio * float64(len(values)))); rank > 0 && rank <= successCount {
			return new(math.Round(values[rank-1]*100) / 100)
		}
		return nil
	}
	return summary{len(values), len(values) - successCount, getPercentile(0.5), getPercentile(0.9), getPercentile(0.99)}
}

type counters struct {
	sentBytes, drops int64
	lateness         netem.Histogram
}

func (c *cluster) readCounters() (total counters) {
	for _, shard := range c.shards {
		stats := shard.GetStats()
		total.sentBytes += stats.SentBytes
		total.drops += stats.UnderlayDrops + stats.OverflowPackets + stats.StalePackets
		total.lateness.Merge(stats.Lateness)
	}
	return total
}

func (r *replay) buildReport(setup counters) *report {
	end := r.readCounters()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var slowdowns, lookups, newReaderLookups []float64
	var newReaderDownloads, tableEntries int
	for _, s := range r.samples {
		switch {
		case s.kind == trace.Download:
			slowdowns = append(slowdowns, s.elapsed/s.ideal)
			if s.isNewReader {
				newReaderDownloads++
			}
		case s.isNewReader:
			newReaderLookups = append(newReaderLookups, 1000*s.elapsed)
		default:
			lookups = append(lookups, 1000*s.elapsed)
		}
	}
	for _, n := range r.servers {
		tableEntries += n.dht.RoutingTable().Size()
	}
	return &report{
		Settings: r.config, ServerCount: len(r.servers), MeanTableSize: tableEntries / len(r.servers),
		DownloadSlowdown: summarizeValues(slowdowns), NewReaderShare: float64(newReaderDownloads) / float64(max(len(slowdowns), 1)),
		LookupMs: summarizeValues(lookups), NewReaderLookupMs: summarizeValues(newReaderLookups),
		SendRatio:     float64(end.sentBytes-setup.sentBytes) / float64(max(r.deliveredBytes, 1)),
		LatenessP99Ms: end.lateness.Subtract(setup.lateness).GetPercentile(0.99).Seconds() * 1000,
		ExternalDrops: end.drops - setup.drops,
	}
}
