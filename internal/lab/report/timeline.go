package report

import (
	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

const (
	// periodCount equal periods of at least minPeriod seconds make the timeline.
	periodCount = 30
	minPeriod   = 10
	// driftPartCount divides the measured interval for the drift, which compares the last part with the
	// second. In the first, caches and session tables still fill.
	driftPartCount = 6
)

// Period has the figures of the downloads that started in a part of the measured interval, and the means
// of a running storage node in it.
type Period struct {
	From    trace.Seconds     `json:"from"`
	To      trace.Seconds     `json:"to"`
	Figures map[string]Number `json:"figures"`
}

func (b *builder) addTimeline() {
	if b.timing.Measure < periodCount*minPeriod {
		return
	}
	for index := range periodCount {
		b.Timeline = append(b.Timeline, b.summarizePeriod(index, periodCount))
	}
	early := b.summarizePeriod(1, driftPartCount)
	b.Drift = map[string]Number{}
	for name, late := range b.summarizePeriod(driftPartCount-1, driftPartCount).Figures {
		// Without a finite reference there is no ratio, and so a goal for it is missed.
		if reference := early.Figures[name]; reference > 0 && float64(reference) < infinity {
			b.Drift[name] = late / reference
		}
	}
}

// summarizePeriod covers one of count equal parts of the measured interval.
func (b *builder) summarizePeriod(index, count int) Period {
	length := b.timing.Measure / trace.Seconds(count)
	from := b.timing.WarmUp + trace.Seconds(index)*length
	isInPeriod := func(time trace.Seconds) bool { return time >= from && time < from+length }

	samples := filter(b.history.Samples, func(sample *history.Sample) bool { return isInPeriod(sample.Time) })
	sums := history.Counters{}
	for _, sample := range samples {
		sums.Add(sample.Counters, 1)
	}
	getNodeMean := func(name string) Number { return divide(sums[name], sums[history.StorageSamples]) }

	downloads := filter(b.listMeasured(trace.Download), func(o *history.Operation) bool { return isInPeriod(o.Start) })
	readBacks := filter(b.history.Operations, func(o *history.Operation) bool { return o.Label == trace.LabelReadBack && isInPeriod(o.Start) })
	figures := map[string]Number{
		"send_ratio":          divide(sums[history.SentBytes]-sums[history.BackgroundBytes], sums[history.DeliveredBytes]),
		"requests_per_second": getNodeMean(history.Requests),
		"memory_mb":           getNodeMean(history.MemoryBytes) / 1e6,
		"heap_mb":             getNodeMean(history.HeapBytes) / 1e6,
		"cache_mb":            getNodeMean(history.CacheBytes) / 1e6,
		"goroutines":          getNodeMean(history.Goroutines),
		"sessions":            getNodeMean(history.Sessions),
		"records":             getNodeMean(history.Records),
		"full_percent":        100 * getNodeMean(history.FullNodes),
		"running_percent":     100 * divide(float64(sums[history.StorageSamples]), float64(b.NodeCount)*float64(length)),
		"host_cpu_percent":    100 * summarizeSpread(samples, func(sample *history.Sample) float64 { return sample.CPURatio }).Mean,
	}
	if len(downloads) > 0 {
		slowdowns := summarizeSlowdowns(downloads)
		figures["slowdown_p50"] = slowdowns.P50
		figures["slowdown_p99"] = slowdowns.P99
		figures["requests_per_chunk"] = computeRequestsPerChunk(downloads)
	}
	if requestCount := computeRequestsPerChunk(readBacks); requestCount > 0 {
		figures["read_back_requests_per_chunk"] = requestCount
	}
	return Period{From: from, To: from + length, Figures: figures}
}

func computeRequestsPerChunk(downloads []*history.Operation) Number {
	var requestCount, chunkCount int
	for _, download := range downloads {
		requestCount += download.RequestCount
		chunkCount += download.ChunkCount
	}
	return divide(requestCount, chunkCount)
}

func (r *Report) buildTimelineCharts() []chart {
	if len(r.Timeline) == 0 {
		return nil
	}
	drawFigures := func(title string, names ...string) chart {
		curves := make([]curve, len(names))
		for index, name := range names {
			curves[index].name = name
			for _, period := range r.Timeline {
				if value, isMeasured := period.Figures[name]; isMeasured {
					curves[index].points = append(curves[index].points, point{float64(period.To-r.Timeline[0].From) / 60, float64(value)})
				}
			}
		}
		return drawChart(title, "minutes", filter(curves, func(c curve) bool { return len(c.points) > 0 }), false)
	}
	return []chart{
		drawFigures("Slowdown and send ratio", "slowdown_p50", "slowdown_p99", "send_ratio"),
		drawFigures("Requests per chunk", "requests_per_chunk", "read_back_requests_per_chunk"),
		drawFigures("Memory of a node", "memory_mb", "heap_mb", "cache_mb"),
		drawFigures("Activity of a node", "goroutines", "sessions", "requests_per_second"),
		drawFigures("Provider records of a node", "records"),
		drawFigures("Nodes and hosts", "full_percent", "running_percent", "host_cpu_percent"),
	}
}
