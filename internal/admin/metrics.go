package admin

import (
	"net/http"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/lumen-archive/lumen"
)

func newMetricsHandler(config Config) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(nodeCollector{config}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	// Compression would cost more memory than the rest of the handler, and gains nothing on loopback.
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{DisableCompression: true})
}

// nodeCollector derives every metric from one snapshot per scrape, so the node has no metrics code.
type nodeCollector struct{ config Config }

// Describe sends nothing, which makes the collector unchecked: its set of metrics varies.
func (nodeCollector) Describe(chan<- *prometheus.Desc) {}

func (c nodeCollector) Collect(metrics chan<- prometheus.Metric) {
	add := func(kind prometheus.ValueType, name, help string, value int64, labels prometheus.Labels) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("lumen_"+name, help, nil, labels), kind, float64(value))
	}
	addGauge := func(name, help string, value int64) { add(prometheus.GaugeValue, name, help, value, nil) }
	addCounter := func(name, help string, value int64) { add(prometheus.CounterValue, name+"_total", help, value, nil) }
	addFlag := func(name, help string, isSet bool) {
		var value int64
		if isSet {
			value = 1
		}
		addGauge(name, help, value)
	}

	s := c.config.GetStatus()
	add(prometheus.GaugeValue, "node_info", "Always 1; the labels identify the node.", 1,
		prometheus.Labels{"id": s.ID, "version": c.config.Version, "protocol_version": strconv.Itoa(s.ProtocolVersion)})
	addFlag("joined", "1 if the node is in contact with the network.", s.Joined)
	addFlag("caught_up", "1 if the node has the provider records that it is responsible for.", s.CaughtUp)
	addFlag("directly_reachable", "1 if peers reach the node without a relay.", s.IsDirectlyReachable())
	addFlag("storage_available", "0 while the disk is missing, unreadable or hung.", s.StorageError == "")
	addFlag("accepting_chunks", "1 if the node would store another chunk.", s.AcceptsChunks)
	addFlag("drained", "1 if the node has handed off all its chunks, and takes none.", s.Drained)
	isCriticalByCode := map[string]bool{}
	for _, problem := range s.Problems.List() {
		isCriticalByCode[problem.Code] = problem.Critical
	}
	for code, isCritical := range isCriticalByCode {
		add(prometheus.GaugeValue, "problem", "1 for each present fault.", 1, prometheus.Labels{"code": code, "critical": strconv.FormatBool(isCritical)})
	}
	addGauge("relays", "Peers that carry requests to this node.", int64(s.RelayCount))
	addGauge("sessions", "Encrypted sessions with peers.", int64(s.SessionCount))
	peerCounts := map[int]int{}
	for version, count := range c.config.CountPeerVersions() {
		peerCounts[min(version, lumen.LatestProtocolVersion+1)] += count // Peers choose it, so it is bounded.
	}
	for version := 1; version <= lumen.LatestProtocolVersion+1; version++ {
		label := strconv.Itoa(version)
		if version > lumen.LatestProtocolVersion {
			label = "newer"
		}
		add(prometheus.GaugeValue, "peers", "Live peers in the routing table.", int64(peerCounts[version]), prometheus.Labels{"protocol_version": label})
	}

	addGauge("stored_chunks", "Replicas on this node.", int64(s.ChunkCount))
	addGauge("stored_bytes", "Disk space of replicas.", s.UsedBytes)
	addGauge("cache_bytes", "Memory of cached chunks.", s.CacheBytes)
	addGauge("quota_bytes", "Limit on the disk space of replicas.", s.Quota)
	addGauge("disk_free_bytes", "Free space of the file system that has the chunks.", s.DiskFreeBytes)
	addGauge("damaged_chunks", "Replicas that wait to be rewritten.", int64(s.DamagedChunkCount))
	addGauge("provider_records", "Provider records kept for other nodes.", int64(s.ProviderRecordCount))
	addGauge("repair_queued_chunks", "Chunks for which this node still has to make replicas.", int64(s.RepairQueueLength))
	addGauge("repair_queued_bytes", "Size of the replicas that this node still has to make.", s.RepairQueueBytes)
	addGauge("repair_remaining_seconds", "Estimated time until the repair queue is empty.", s.RepairRemainingSeconds)
	addCounter("repaired_bytes", "Bytes of the replicas made for repair.", s.RepairedBytes)
	addGauge("rebuild_queued_chunks", "Chunks without a live replica that this node's parity lists name.", int64(s.RebuildQueueLength))
	addCounter("rebuilt_chunks", "Chunks that this node has rebuilt from parity.", s.RebuiltChunkCount)
	addCounter("scrubbed_chunks", "Replicas verified in the background.", s.ScrubbedChunkCount)
	addCounter("corrupt_chunks", "Replicas found damaged or deleted.", s.CorruptChunkCount)

	addGauge("month_traffic_bytes", "IP bytes sent and received in the month of the traffic budget.", s.Traffic.MonthBytes)
	addGauge("traffic_budget_bytes", "The monthly traffic budget, or 0.", s.Traffic.MonthlyBudget)
	addCounter("requests", "Requests received from peers.", s.RequestCount)
	addCounter("rejected_requests", "Requests answered with a rejection.", s.RejectionCount)
	for cause, count := range c.config.CountTimeouts() {
		add(prometheus.CounterValue, "fetch_timeouts_total", "Chunk fetches of this node that timed out.", count, prometheus.Labels{"cause": cause})
	}
	addCounter("served_bytes", "Chunk bytes served to readers.", s.ServedBytes)
	addCounter("sent_bytes", "IP bytes sent.", s.SentBytes)
	addCounter("received_bytes", "IP bytes received.", s.ReceivedBytes)
	addCounter("retransmitted_bytes", "Message bytes sent again.", s.RetransmittedBytes)

	for kind, count := range map[string]int{"webrtc": s.Carriers.DataChannelCount, "websocket": s.Carriers.WebSocketCount} {
		add(prometheus.GaugeValue, "carriers", "Open carriers of browsers and of hosts without UDP.", int64(count), prometheus.Labels{"kind": kind})
	}
	addFlag("tcp_reachable", "1 if the node advertises a TCP port for carriers.", s.Carriers.TCPAddress != "")
	addCounter("accepted_carriers", "Carriers that have opened.", s.Carriers.AcceptedCount)
	addCounter("refused_carriers", "Carriers that a limit has refused or ended.", s.Carriers.RefusedCount)
	addCounter("carrier_sent_bytes", "Datagram bytes sent over carriers.", s.Carriers.SentBytes)
	addCounter("carrier_received_bytes", "Datagram bytes received over carriers.", s.Carriers.ReceivedBytes)
	addCounter("carrier_dropped_datagrams", "Datagrams that did not fit the send queue of a TCP carrier.", s.Carriers.DropCount)
}
