package report

import (
	"strings"

	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

// replicaCount is the number of times that a saved byte has to cross the network.
const replicaCount = 5

// Uploads covers the uploads of the workload, continuous ones included.
type Uploads struct {
	Outcomes map[history.Outcome]int `json:"outcomes"`
	// SuccessRatio leaves out those that the end of the run cut short.
	SuccessRatio Number      `json:"success_ratio"`
	SavedBytes   trace.Bytes `json:"saved_bytes"`
	// UplinkRatio is the saved bytes over the uplinks of the continuous uploaders of version 2 and
	// later, in the measured interval.
	UplinkRatio          Number         `json:"uplink_ratio,omitzero"`
	UplinkRatioByVersion map[int]Number `json:"uplink_ratio_by_version,omitzero"`
	ErrorExample         string         `json:"error_example,omitzero"`
}

// Traffic covers the time from the end of the warm-up to the end of the run.
type Traffic struct {
	// SendRatio charges downloads with every byte sent but the bodies of uploads, repair and maintenance.
	SendRatio Number `json:"send_ratio,omitzero"`
	// SendRatioBound subtracts only five copies of the saved uploads, and so relies on no node's count.
	SendRatioBound Number `json:"send_ratio_bound,omitzero"`
	SendRatioAll   Number `json:"send_ratio_all,omitzero"`
	// GoodputRatio is file bytes over what the readers' downlinks could carry while they downloaded.
	GoodputRatio Number `json:"goodput_ratio,omitzero"`
	// DuplicateRatio is bytes received twice, by the transport or by hedging, over bytes delivered.
	DuplicateRatio Number           `json:"duplicate_ratio"`
	Counters       history.Counters `json:"counters"`
	Messages       history.Counters `json:"messages"`
	MessageBytes   history.Counters `json:"message_bytes"`
}

// Host describes the machines under the run, from the end of the warm-up.
type Host struct {
	CoreCount int    `json:"core_count"`
	CPURatio  Number `json:"cpu_ratio"`
	// BusiestCPURatio is that of the busiest machine.
	BusiestCPURatio Number `json:"busiest_cpu_ratio"`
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
}

func (b *builder) listUploads() []*history.Operation {
	return filter(b.history.Operations, func(o *history.Operation) bool { return o.Kind == trace.Upload && o.ID != 0 })
}

func sumSavedBytes(upload *history.Operation, from, to trace.Seconds) (total trace.Bytes) {
	for _, chunk := range upload.SavedChunks {
		if time := upload.Start + chunk.Time; time >= from && time < to {
			total += chunk.Size
		}
	}
	return total
}

func (b *builder) addUploads() {
	uploads := b.listUploads()
	if len(uploads) == 0 {
		return
	}
	outcomes := countOutcomes(uploads)
	b.Upload = &Uploads{
		Outcomes:     outcomes,
		SuccessRatio: divide(outcomes[history.Success], len(uploads)-outcomes[history.Unfinished]-outcomes[history.Interrupted]),
	}
	var saved, capacity [trace.MaxVersion + 1]float64
	isCounted, runTime := map[int]bool{}, trace.Seconds(0)
	for _, end := range b.history.Ends {
		runTime = max(runTime, end.Time)
	}
	for _, upload := range uploads {
		client := upload.Client
		b.Upload.SavedBytes += sumSavedBytes(upload, b.timing.WarmUp, runTime)
		if upload.Outcome != history.Success && upload.Outcome != history.Unfinished && upload.Error != "" {
			b.Upload.ErrorExample = upload.Error
		}
		if !upload.Background || client.Version < 1 || client.Version > trace.MaxVersion {
			continue
		}
		saved[client.Version] += float64(sumSavedBytes(upload, b.timing.WarmUp, b.timing.GetEnd()))
		if !isCounted[client.Node] {
			isCounted[client.Node] = true
			capacity[client.Version] += float64(client.Link.Uplink) / 8 * float64(b.timing.Measure)
		}
	}
	if len(isCounted) > 0 {
		b.Upload.UplinkRatio = divide(saved[2]+saved[3], capacity[2]+capacity[3])
		b.Upload.UplinkRatioByVersion = map[int]Number{1: divide(saved[1], capacity[1]), 2: divide(saved[2], capacity[2]), 3: divide(saved[3], capacity[3])}
	}
}

func (b *builder) listMeasuredSamples() []*history.Sample {
	return filter(b.history.Samples, func(sample *history.Sample) bool { return sample.Time > b.timing.WarmUp })
}

func (b *builder) addTraffic() {
	b.Counters, b.Messages, b.MessageBytes = history.Counters{}, history.Counters{}, history.Counters{}
	for _, sample := range b.listMeasuredSamples() {
		b.Counters.Add(sample.Counters, 1)
	}
	delete(b.Counters, history.CacheBytes)
	delete(b.Counters, history.CacheRecords)
	for name, count := range b.Counters {
		if typeName, ok := strings.CutPrefix(name, history.MessagePrefix); ok {
			b.Messages[typeName] = count
			delete(b.Counters, name)
		} else if typeName, ok := strings.CutPrefix(name, history.MessageBytesPrefix); ok {
			b.MessageBytes[typeName] = count
			delete(b.Counters, name)
		}
	}
	sent, delivered, replicated := b.Counters[history.SentBytes], b.Counters[history.DeliveredBytes], int64(0)
	if b.Upload != nil {
		replicated = replicaCount * int64(b.Upload.SavedBytes)
	}
	// Nodes of an older binary do not count their background bytes.
	b.SendRatio = divide(sent-max(b.Counters[history.BackgroundBytes], replicated), delivered)
	b.SendRatioBound, b.SendRatioAll = divide(sent-replicated, delivered), divide(sent, delivered+replicated)
	b.DuplicateRatio = divide(b.Counters[history.DuplicateBytes]+b.Counters[history.HedgedBytes], delivered)
	var fileBits, linkBits float64
	for _, download := range b.listMeasured(trace.Download) {
		linkBits += float64(download.Client.Link.Downlink) * float64(download.Elapsed)
		if download.Outcome == history.Success {
			fileBits += 8 * float64(download.Size)
		}
	}
	b.GoodputRatio = divide(fileBits, linkBits)
}

func (b *builder) addHost() {
	host, samples := &b.Host, b.listMeasuredSamples()
	var memory []trace.Bytes
	for _, end := range b.history.Ends {
		host.SetupTime, host.RunTime = max(host.SetupTime, end.SetupTime), max(host.RunTime, end.Time)
		memory = append(memory, end.NodeMemory...)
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
	megabytes := newDistribution(memory, func(size trace.Bytes) float64 { return float64(size) / 1e6 })
	host.NodeMemoryP50, host.NodeMemoryMax = megabytes.getPercentile(50), megabytes.getPercentile(100)
}
