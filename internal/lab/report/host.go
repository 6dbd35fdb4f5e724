package report

import (
	"time"

	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

// Host describes the machines under the run, from the end of the warm-up.
type Host struct {
	CoreCount int    `json:"core_count"`
	CPURatio  Number `json:"cpu_ratio"`
	// BusiestCPURatio is that of the busiest machine.
	BusiestCPURatio Number `json:"busiest_cpu_ratio"`
	// ThrottledRatio is the share of their time in which nodes and clients were CPU-bound.
	ThrottledRatio Number `json:"throttled_ratio"`
	// StorageCores and ClientCores are the mean CPU use of the workers.
	StorageCores   Number `json:"storage_cores"`
	ClientCores    Number `json:"client_cores"`
	CPUPerPacket   Number `json:"cpu_us_per_packet"`
	DroppedPackets int64  `json:"dropped_packets"`
	// LatenessP99 is the median, over samples, of how late the emulator's slowest 1% of packets were.
	LatenessP99   Number        `json:"lateness_p99_ms"`
	NodeMemoryP50 Number        `json:"node_memory_p50_mb"`
	NodeMemoryMax Number        `json:"node_memory_max_mb"`
	SetupTime     trace.Seconds `json:"setup_seconds"`
	RunTime       trace.Seconds `json:"run_seconds"`
	Paths         Paths         `json:"paths,omitzero"`
}

func (b *builder) addHost() {
	host, samples := &b.Host, b.listMeasuredSamples()
	host.RunTime = b.history.GetEndTime()
	for _, end := range b.history.Ends {
		host.SetupTime = max(host.SetupTime, end.SetupTime)
	}
	cpuSums, sampleCounts := map[int]float64{}, map[int]float64{}
	for _, sample := range samples {
		cpuSums[sample.Machine] += sample.CPURatio
		sampleCounts[sample.Machine]++
	}
	for _, run := range b.history.Runs {
		ratio := divide(cpuSums[run.Machine], sampleCounts[run.Machine])
		host.CoreCount += run.CoreCount
		host.CPURatio += ratio / Number(len(b.history.Runs))
		host.BusiestCPURatio = max(host.BusiestCPURatio, ratio)
	}
	microseconds := (host.RunTime - b.timing.WarmUp).Duration().Microseconds()
	storageCPU, clientCPU := b.Counters[history.StorageCPU], b.Counters[history.ClientCPU]
	host.StorageCores, host.ClientCores = divide(storageCPU, microseconds), divide(clientCPU, microseconds)
	host.CPUPerPacket, host.DroppedPackets = divide(storageCPU+clientCPU, b.Counters[history.SentPackets]), b.Counters[history.HostDrops]
	host.LatenessP99 = newDistribution(samples, func(sample *history.Sample) float64 { return 1000 * float64(sample.LatenessP99) }).getPercentile(50)
	host.ThrottledRatio = divide(b.Counters[history.ThrottledSamples], b.Counters[history.NodeSamples])
	host.Paths = b.summarizePaths(samples)
	host.NodeMemoryP50, host.NodeMemoryMax = b.Node.Memory.P50, b.Node.Memory.Max
}

// Paths describes the real network between the machines, whose delay and loss add to the emulated ones.
type Paths struct {
	ProbeCount int64  `json:"probe_count"`
	LossRatio  Number `json:"loss_ratio"`
	// The percentiles are of the round trips of the answered probes.
	P50 Number `json:"p50_ms"`
	P90 Number `json:"p90_ms"`
	P99 Number `json:"p99_ms"`
}

func (b *builder) summarizePaths(samples []*history.Sample) Paths {
	var roundTrips netem.Histogram
	for _, sample := range samples {
		roundTrips.Merge(sample.RoundTrips)
	}
	getMilliseconds := func(ratio float64) Number { return divide(roundTrips.GetPercentile(ratio), time.Millisecond) }
	lostCount := b.Counters[history.LostProbes]
	count := b.Counters[history.AnsweredProbes] + lostCount
	return Paths{ProbeCount: count, LossRatio: divide(lostCount, count), P50: getMilliseconds(0.5), P90: getMilliseconds(0.9), P99: getMilliseconds(0.99)}
}
