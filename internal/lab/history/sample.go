package history

import (
	"time"

	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

// SampleInterval is the period of samples.
const SampleInterval = time.Second

// Counters are named amounts. Workers of other commits may lack some names, or add others.
type Counters map[string]int64

// Names of counters. Bytes sent are IP bytes, counted by the link emulator.
const (
	SentBytes            = "sent_bytes"
	SentPackets          = "sent_packets"
	DeliveredBytes       = "delivered_bytes"
	StorageReceivedBytes = "storage_received_bytes"
	// Initiations are the datagrams sent to start handshakes, retransmissions included.
	Initiations = "initiations"
	// HostDrops are packets dropped outside the emulated links.
	HostDrops          = "host_drops"
	Requests           = "requests"
	Rejections         = "rejections"
	Handshakes         = "handshakes"
	RetransmittedBytes = "retransmitted_bytes"
	// BackgroundBytes are the IP bytes of the bodies of uploads, repair and maintenance, by the senders' count,
	// and the replies to the lookups and spot checks of repair, by the receivers'.
	BackgroundBytes = "background_bytes"
	// DuplicateBytes were received twice within one message, and HedgedBytes from two requests.
	DuplicateBytes = "duplicate_bytes"
	HedgedBytes    = "hedged_bytes"
	// AnsweredProbes and LostProbes crossed the real network between machines.
	AnsweredProbes = "answered_probes"
	LostProbes     = "lost_probes"
	// RepairedBytes is the size of the replicas that repair has created.
	RepairedBytes = "repaired_bytes"
	// DrainedNodes have handed off all their chunks.
	DrainedNodes = "drained_nodes"
	// StorageCPU and ClientCPU are the CPU time of workers, in microseconds.
	StorageCPU = "storage_cpu_us"
	ClientCPU  = "client_cpu_us"
	// DiskBusy is the time in which a storage node's disk had an operation in progress, in microseconds.
	DiskBusy = "disk_busy_us"
	// NodeSamples counts the samples of nodes and clients, and ThrottledSamples those in which one was CPU-bound.
	NodeSamples      = "node_samples"
	ThrottledSamples = "throttled_samples"
	// CacheBytes and CacheRecords are gauges: their values at the time of a sample, in storage nodes.
	CacheBytes   = "cache_bytes"
	CacheRecords = "cache_records"
	// StorageSamples counts the samples of storage nodes. GaugePrefix, followed by a name, sums their values
	// in those samples, so the quotient is the mean of a running node.
	StorageSamples = "storage_samples"
	GaugePrefix    = "gauge."
	// MemoryBytes is anonymous memory, and HeapBytes the live heap at the latest garbage collection.
	MemoryBytes = GaugePrefix + "memory_bytes"
	HeapBytes   = GaugePrefix + "heap_bytes"
	Goroutines  = GaugePrefix + "goroutines"
	Sessions    = GaugePrefix + "sessions"
	Records     = GaugePrefix + "records"
	// FullNodes would refuse a chunk of the largest size.
	FullNodes = GaugePrefix + "full_nodes"
	// MessagePrefix, followed by a type's name, counts received messages.
	MessagePrefix = "message."
	// MessageBytesPrefix does the same for their headers and bodies, without any packet overhead.
	MessageBytesPrefix = "message_bytes."
)

// Add adds factor times other, and removes the amounts that become 0.
func (c Counters) Add(other Counters, factor int64) {
	for name, amount := range other {
		if c[name] += factor * amount; c[name] == 0 {
			delete(c, name)
		}
	}
}

// Sample is one machine's activity in the SampleInterval up to Time.
type Sample struct {
	Time     trace.Seconds `json:"time"`
	Machine  int           `json:"machine"`
	Counters Counters      `json:"counters"`
	// CPURatio is the busy share of the usable cores, other programs included; 0 where unknown.
	CPURatio float64 `json:"cpu_ratio"`
	// LatenessP99 is how late the link emulator delivered packets.
	LatenessP99 trace.Seconds `json:"lateness_p99"`
	// RoundTrips are those of the answered probes.
	RoundTrips netem.Histogram `json:"round_trips,omitzero"`
	// BusiestNodes are the storage nodes that received the most requests.
	BusiestNodes []NodeLoad `json:"busiest_nodes,omitzero"`
}

// NodeLoad is one storage node's activity in a SampleInterval.
type NodeLoad struct {
	Node      int   `json:"node"`
	Requests  int64 `json:"requests"`
	SentBytes int64 `json:"sent_bytes"`
	// UplinkEstimate is what the node believes its uplink to carry, in bytes per second.
	UplinkEstimate int64 `json:"uplink_estimate"`
}
