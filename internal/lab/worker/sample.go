package worker

import (
	"maps"
	"runtime"
	"runtime/metrics"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/node"
)

// sendSamples sleeps instead of using a ticker, so that a paused process counts its pause as one
// interval.
func (w *worker) sendSamples() {
	for w.ctx.Err() == nil {
		time.Sleep(history.SampleInterval)
		w.sendSample(history.SampleInterval)
	}
}

func (w *worker) sendSample(elapsed time.Duration) {
	for _, m := range w.listMembers() {
		w.sendIncidents(m, elapsed)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	totals, links := maps.Clone(w.retired), w.links.GetStats()
	sample := &Sample{Lateness: links.Lateness.Subtract(w.reportedLateness)}
	gauges := history.Counters{}
	for _, m := range w.members {
		status := m.node.GetStatus()
		totals.Add(m.buildCounters(status), 1)
		gauges[history.NodeSamples]++
		if status.Load.IsCPUBound {
			gauges[history.ThrottledSamples]++
		}
		if m.disk != nil {
			sample.UplinkEstimate = status.Load.UplinkRate
			sample.Contents = history.NodeContents{
				Peers: status.PeerCount, Chunks: status.ChunkCount, Records: status.ProviderRecordCount,
				UsedBytes: status.UsedBytes, QuotaBytes: status.Quota,
			}
			totals[history.DiskBusy] = m.disk.GetBusyTime().Microseconds()
			totals[history.StorageReceivedBytes] = m.host.GetStats().ReceivedBytes
			gauges.Add(buildStorageGauges(status), 1)
		}
	}
	totals[history.SentBytes], totals[history.SentPackets] = links.SentBytes, links.SentPackets
	totals[history.HostDrops] = links.UnderlayDrops + links.OverflowPackets
	totals[history.DeliveredBytes], totals[history.HedgedBytes] = w.deliveredBytes.Load(), w.hedgedBytes.Load()
	switch {
	case w.shared != nil: // The process's CPU time is that of all workers.
	case w.hasStorageNode:
		totals[history.StorageCPU] = readCPUTime().Microseconds()
		gauges.Add(readRuntimeGauges(), 1)
	default:
		totals[history.ClientCPU] = readCPUTime().Microseconds()
	}
	sample.Counters = maps.Clone(totals)
	sample.Counters.Add(w.reported, -1)
	sample.Counters.Add(gauges, 1)
	w.reported, w.reportedLateness = totals, links.Lateness
	w.send(Event{Sample: sample})
}

func buildStorageGauges(status node.Status) history.Counters {
	gauges := history.Counters{
		history.StorageSamples: 1,
		history.CacheBytes:     status.CacheBytes,
		history.CacheRecords:   int64(status.CacheRecordCount),
		history.Sessions:       int64(status.Transport.Sessions),
		history.Records:        int64(status.ProviderRecordCount),
	}
	if !status.AcceptsChunks {
		gauges[history.FullNodes] = 1
	}
	return gauges
}

func readRuntimeGauges() history.Counters {
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(heap)
	return history.Counters{history.HeapBytes: int64(heap[0].Value.Uint64()), history.Goroutines: int64(runtime.NumGoroutine())}
}

func (w *worker) sendIncidents(m *member, elapsed time.Duration) {
	for _, incident := range m.observer.takeIncidents(elapsed) {
		incident.Node = m.spec.ID
		w.send(Event{Incident: &incident})
	}
}

func (m *member) buildCounters(status node.Status) history.Counters {
	counters := history.Counters{
		history.Rejections:         status.RejectionCount + status.Transport.BusyRejections,
		history.RepairedBytes:      status.Repair.CreatedBytes,
		history.Handshakes:         status.Transport.Handshakes,
		history.Initiations:        status.Transport.SentInitiations,
		history.BackgroundBytes:    status.Transport.BackgroundBytes + status.RepairReplyBytes,
		history.RetransmittedBytes: status.Transport.RetransmittedBytes,
		history.DuplicateBytes:     status.Transport.DuplicateBytes,
	}
	m.observer.addCounters(counters)
	return counters
}
