package report

import "github.com/lumen-archive/lumen/internal/lab/history"

// Caches covers the cached chunks and the cache records of all storage nodes.
type Caches struct {
	Bytes   Gauge `json:"bytes"`
	Records Gauge `json:"records"`
}

// Gauge summarizes an amount that rises and falls.
type Gauge struct {
	Peak  Number `json:"peak"`
	Final Number `json:"final"`
}

func (b *builder) addCaches() {
	b.Caches = Caches{Bytes: b.summarizeGauge(history.CacheBytes), Records: b.summarizeGauge(history.CacheRecords)}
}

func (b *builder) summarizeGauge(name string) (gauge Gauge) {
	for _, sampled := range b.buildTimeline(name, sum, func(s *history.Sample) float64 { return float64(s.Counters[name]) }).points {
		gauge = Gauge{Peak: max(gauge.Peak, Number(sampled.y)), Final: Number(sampled.y)}
	}
	return gauge
}
