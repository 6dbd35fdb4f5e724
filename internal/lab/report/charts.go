package report

import (
	"maps"
	"math"
	"slices"

	"github.com/lumen-archive/lumen/internal/lab/checker"
	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

// Titles of the charts that show distributions.
const (
	slowdownChart = "Download slowdown"
	latencyChart  = "Lookup latency"
)

const (
	curvePointCount = 200
	// maxNines is the top of a distribution's axis: 99.9%.
	maxNines = 3
)

type point struct{ x, y float64 }

type curve struct {
	chart, name string
	points      []point
}

// addCurve adds a cumulative distribution, on an axis of nines that gives the tail most of the space.
func (b *builder) addCurve(chart, name string, d distribution) {
	added := curve{chart: chart, name: name}
	for step := 0; step <= curvePointCount && len(d) > 0; step++ {
		nines := maxNines * float64(step) / curvePointCount
		share := 1 - math.Pow(10, -nines)
		value := float64(d.getPercentile(100 * share))
		if value == infinity || share > 1-1/float64(len(d)+1) {
			break
		}
		added.points = append(added.points, point{value, nines})
	}
	if len(added.points) > 0 {
		b.curves = append(b.curves, added)
	}
}

func (r *Report) buildCharts() []chart {
	charts := r.buildTimelineCharts()
	for _, config := range [][2]string{{slowdownChart, "slowdown"}, {latencyChart, "ms"}} {
		if curves := filter(r.curves, func(c curve) bool { return c.chart == config[0] }); len(curves) > 0 {
			charts = append(charts, drawChart(config[0]+": cumulative distribution", config[1], curves, true))
		}
	}
	throughput := []curve{
		r.buildTimeline("sent", sum, func(s *history.Sample) float64 { return float64(s.Counters[history.SentBytes]) * 8 / 1e6 }),
		r.buildTimeline("delivered", sum, func(s *history.Sample) float64 { return float64(s.Counters[history.DeliveredBytes]) * 8 / 1e6 }),
	}
	getRequests := func(load history.NodeLoad) float64 { return float64(load.Requests) }
	getSendRate := func(load history.NodeLoad) float64 { return float64(load.SentBytes) * 8 / 1e6 }
	cpu := r.buildTimeline("busiest machine", math.Max, func(s *history.Sample) float64 { return 100 * s.CPURatio })
	charts = append(charts, drawChart("Throughput, Mbit/s", "s", throughput, false))
	if faults := r.buildFaultTimelines(); len(faults) > 0 {
		charts = append(charts, drawChart("Nodes under each kind of fault", "s", faults, false))
	}
	return append(charts,
		drawChart("Requests per second at the busiest storage nodes", "s", r.buildLoadTimelines(getRequests), false),
		drawChart("Mbit/s sent by the same nodes", "s", r.buildLoadTimelines(getSendRate), false),
		drawChart("Host CPU, %", "s", []curve{cpu}, false))
}

func sum(a, b float64) float64 { return a + b }

// buildTimeline combines the machines' samples of each second. It leaves out the last second of
// the run, which holds the workers' final samples too.
func (r *Report) buildTimeline(name string, combine func(a, b float64) float64, measure func(*history.Sample) float64) curve {
	values := map[float64]float64{}
	for _, sample := range r.history.Samples {
		if sample.Time < r.Host.RunTime {
			second := math.Round(float64(sample.Time))
			values[second] = combine(values[second], measure(sample))
		}
	}
	timeline := curve{name: name}
	for _, second := range slices.Sorted(maps.Keys(values)) {
		timeline.points = append(timeline.points, point{second, values[second]})
	}
	return timeline
}

func (r *Report) buildLoadTimelines(measure func(history.NodeLoad) float64) []curve {
	busiest := r.buildTimeline("most requests", math.Max, func(s *history.Sample) float64 {
		if len(s.BusiestNodes) == 0 {
			return 0
		}
		return measure(s.BusiestNodes[0])
	})
	mean := r.buildTimeline("mean of the busiest", sum, func(s *history.Sample) (total float64) {
		for _, load := range s.BusiestNodes {
			total += measure(load) / float64(len(s.BusiestNodes)*len(r.history.Runs))
		}
		return total
	})
	return []curve{busiest, mean}
}

func (r *Report) buildFaultTimelines() []curve {
	isStorage := map[int]bool{}
	for _, run := range r.history.Runs {
		for _, node := range run.StorageNodes {
			isStorage[node] = true
		}
	}
	timelines := map[trace.FaultKind][]point{}
	for _, span := range checker.MergeFaults(r.history) {
		if timelines[span.Kind] == nil {
			for second := range int(r.Host.RunTime) + 1 {
				timelines[span.Kind] = append(timelines[span.Kind], point{x: float64(second)})
			}
		}
		count := len(filter(slices.Collect(maps.Keys(span.Nodes)), func(node int) bool { return isStorage[node] }))
		for second := range timelines[span.Kind] {
			if now := trace.Seconds(second); span.Begin < now+1 && span.Finish > now {
				timelines[span.Kind][second].y += float64(count)
			}
		}
	}
	var curves []curve
	for _, kind := range slices.Sorted(maps.Keys(timelines)) {
		curves = append(curves, curve{name: string(kind), points: timelines[kind]})
	}
	return curves
}
