package report

import (
	"fmt"
	"strings"

	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

// Spread summarizes one figure over many nodes or operations.
type Spread struct {
	Count int    `json:"count"`
	Mean  Number `json:"mean"`
	P50   Number `json:"p50"`
	P99   Number `json:"p99"`
	Max   Number `json:"max"`
}

func summarizeSpread[T any](items []T, measure func(T) float64) Spread {
	d := newDistribution(items, measure)
	return Spread{Count: len(d), Mean: d.getMean(), P50: d.getPercentile(50), P99: d.getPercentile(99), Max: d.getPercentile(100)}
}

// Nodes describes the storage nodes, from the end of the warm-up.
type Nodes struct {
	// SentRate and ReceivedRate are each node's IP traffic while it ran, in kB/s.
	SentRate     Spread `json:"sent_kb_per_s"`
	ReceivedRate Spread `json:"received_kb_per_s"`
	// UplinkUse is the used share of each uplink: by class, and for rented nodes by part of the key space.
	UplinkUse map[string]Spread `json:"uplink_use,omitzero"`
	// CPUUse is the share of one core, and DiskUse that of the time with a disk operation in progress.
	CPUUse  Spread `json:"cpu_use"`
	DiskUse Spread `json:"disk_use"`
	// QuotaUse is the used share of each node's space for chunks at the end, and FillRatio that of their sum.
	QuotaUse  Spread `json:"quota_use"`
	FillRatio Number `json:"fill_ratio"`
	// Memory is anonymous memory at the end, in MB.
	Memory Spread `json:"memory_mb"`
	Peers  Spread `json:"peers"`
	Chunks Spread `json:"chunks"`
	// Records leaves out the nodes with none, such as those behind NAT.
	Records Spread `json:"records"`
	// StartDelay and JoinDelay cover the starts during the workload.
	StartDelay Spread `json:"start_seconds"`
	JoinDelay  Spread `json:"join_seconds"`
}

// Dense covers the nodes and the keys in the range of a density that fills part of the key space.
type Dense struct {
	Node   Nodes    `json:"node"`
	Lookup *Lookups `json:"lookup"`
	Totals
}

func (b *builder) addNodes() {
	var nodes []history.NodeSummary
	for _, end := range b.history.Ends {
		nodes = append(nodes, end.Nodes...)
	}
	b.Node = summarizeNodes(nodes)
	if dense := filter(nodes, func(node history.NodeSummary) bool { return node.IsDense }); len(dense) > 0 {
		b.Dense = &Dense{
			Node: summarizeNodes(dense), Lookup: summarizeLookups(b.groupLookups(trace.LabelDense)),
			Totals: sumCounters(dense, func(node history.NodeSummary) history.Counters { return node.Counters }),
		}
	}
}

func summarizeNodes(nodes []history.NodeSummary) Nodes {
	type summary = history.NodeSummary
	var starts []history.NodeStart
	for _, node := range nodes {
		starts = append(starts, node.Starts...)
	}
	getRate := func(size int64, node summary) float64 {
		return float64(size) / 1000 / (float64(node.SampleCount) * history.SampleInterval.Seconds())
	}
	getTimeShare := func(microseconds int64, node summary) float64 {
		return float64(divide(microseconds, int64(node.SampleCount)*history.SampleInterval.Microseconds()))
	}
	owners := filter(nodes, func(node summary) bool { return node.Contents.Records > 0 })
	running := filter(nodes, func(node summary) bool { return node.Memory > 0 })
	result := Nodes{
		UplinkUse:    summarizeUplinkUse(nodes),
		CPUUse:       summarizeSpread(nodes, func(node summary) float64 { return getTimeShare(node.CPUTime, node) }),
		DiskUse:      summarizeSpread(nodes, func(node summary) float64 { return getTimeShare(node.DiskTime, node) }),
		QuotaUse:     summarizeSpread(nodes, func(node summary) float64 { return float64(divide(node.Contents.UsedBytes, node.Contents.QuotaBytes)) }),
		Memory:       summarizeSpread(running, func(node summary) float64 { return float64(node.Memory) / 1e6 }),
		SentRate:     summarizeSpread(nodes, func(node summary) float64 { return getRate(node.SentBytes, node) }),
		ReceivedRate: summarizeSpread(nodes, func(node summary) float64 { return getRate(node.ReceivedBytes, node) }),
		Peers:        summarizeSpread(nodes, func(node summary) float64 { return float64(node.Contents.Peers) }),
		Chunks:       summarizeSpread(nodes, func(node summary) float64 { return float64(node.Contents.Chunks) }),
		Records:      summarizeSpread(owners, func(node summary) float64 { return float64(node.Contents.Records) }),
		StartDelay:   summarizeSpread(starts, func(start history.NodeStart) float64 { return float64(start.StartDelay) }),
		JoinDelay:    summarizeSpread(starts, func(start history.NodeStart) float64 { return float64(start.JoinDelay) }),
	}
	// The means are over time, or a node that ran only while it caught up would dominate them.
	var total summary
	for _, node := range nodes {
		total.SampleCount += node.SampleCount
		total.SentBytes += node.SentBytes
		total.ReceivedBytes += node.ReceivedBytes
		total.Contents.UsedBytes += node.Contents.UsedBytes
		total.Contents.QuotaBytes += node.Contents.QuotaBytes
	}
	result.FillRatio = divide(total.Contents.UsedBytes, total.Contents.QuotaBytes)
	if total.SampleCount > 0 {
		result.SentRate.Mean, result.ReceivedRate.Mean = Number(getRate(total.SentBytes, total)), Number(getRate(total.ReceivedBytes, total))
	}
	return result
}

func summarizeUplinkUse(nodes []history.NodeSummary) map[string]Spread {
	groups := map[string][]history.NodeSummary{}
	for _, node := range filter(nodes, func(node history.NodeSummary) bool { return node.UplinkBytes > 0 }) {
		groups[node.Class] = append(groups[node.Class], node)
		if strings.HasPrefix(node.Class, "rented") {
			name := fmt.Sprintf("rented_in_key_part_%d", node.KeyPart)
			groups[name] = append(groups[name], node)
		}
	}
	spreads := map[string]Spread{}
	for name, group := range groups {
		spreads[name] = summarizeSpread(group, func(node history.NodeSummary) float64 { return float64(divide(node.SentBytes, node.UplinkBytes)) })
	}
	return spreads
}
