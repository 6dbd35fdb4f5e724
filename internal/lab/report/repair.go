package report

import "github.com/lumen-archive/lumen/internal/lab/history"

// Repair covers the replicas that repair has created. Its times count from the start of the workload.
type Repair struct {
	Bytes Number `json:"bytes"`
	// P50At and P99At are when 50% and 99% of Bytes had been created.
	P50At Number `json:"p50_at"`
	P99At Number `json:"p99_at"`
}

func (b *builder) addRepair() {
	points := b.buildTimeline(history.RepairedBytes, sum, func(s *history.Sample) float64 { return float64(s.Counters[history.RepairedBytes]) }).points
	var repair Repair
	for _, sampled := range points {
		repair.Bytes += Number(sampled.y)
	}
	var createdBytes Number
	for _, sampled := range points {
		if createdBytes < 0.5*repair.Bytes {
			repair.P50At = Number(sampled.x)
		}
		if createdBytes < 0.99*repair.Bytes {
			repair.P99At = Number(sampled.x)
		}
		createdBytes += Number(sampled.y)
	}
	if repair.Bytes > 0 {
		b.Repair = &repair
	}
}
