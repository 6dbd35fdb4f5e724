package runner

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/lab/trace"
	"github.com/lumen-archive/lumen/internal/lab/worker"
)

const (
	// busiestNodeCount is shared by all machines, each of which reports at least one node.
	busiestNodeCount = 20
	// pauseThreshold is a gap between samples that means that the whole machine was frozen.
	pauseThreshold = 5 * time.Second
)

// activity sums the workers' samples and the results of probes.
type activity struct {
	counters             history.Counters
	lateness, roundTrips netem.Histogram
}

func newActivity() activity { return activity{counters: history.Counters{}} }

func (a *activity) addSample(sample *worker.Sample) {
	a.counters.Add(sample.Counters, 1)
	a.lateness.Merge(sample.Lateness)
}

// sampler covers one history.SampleInterval.
type sampler struct {
	activity
	start time.Time
	cpu   cpuTimes
	loads map[int]history.NodeLoad
}

func newSampler() sampler {
	return sampler{activity: newActivity(), start: time.Now(), cpu: readCPUTimes(), loads: map[int]history.NodeLoad{}}
}

func (s *sampler) addSample(node int, sample *worker.Sample) {
	s.activity.addSample(sample)
	if node != noNode {
		s.loads[node] = history.NodeLoad{
			Node: node, Requests: sample.Counters[history.Requests], SentBytes: sample.Counters[history.SentBytes], UplinkEstimate: sample.UplinkEstimate,
		}
	}
}

// summarizeSample adds a storage node's sample to its summary.
func (r *runner) summarizeSample(id int, sample *worker.Sample) {
	// In virtual time a paused node runs on without its link.
	if node := r.nodes[id]; node != nil && r.getTime() > r.trace.Header.Timing.WarmUp && !r.isStopping && !r.computeState(node).isPaused {
		summary := &node.summary
		summary.Node, summary.Contents = id, sample.Contents
		summary.SampleCount++
		summary.UplinkBytes += int64(float64(r.computeState(node).spec.Conditions.Link.Uplink) / 8 * history.SampleInterval.Seconds())
		summary.SentBytes += sample.Counters[history.SentBytes]
		summary.ReceivedBytes += sample.Counters[history.StorageReceivedBytes]
		summary.CPUTime += sample.Counters[history.StorageCPU]
		summary.DiskTime += sample.Counters[history.DiskBusy]
		if summary.IsDense {
			summary.Counters.Add(sample.Counters, 1)
		}
	}
}

func (r *runner) listSummaries() (summaries []history.NodeSummary) {
	for _, node := range r.nodeList {
		if node.summary.SampleCount > 0 {
			node.summary.Class = describeClass(node.Node)
			node.summary.KeyPart = history.GetKeyPart(trace.DeriveNodeKey(r.trace.Header.Seed, node.ID).Public().ID())
			node.summary.Memory = node.supervisor.memory
			summaries = append(summaries, node.summary)
		}
	}
	return summaries
}

func describeClass(node trace.Node) string {
	class := "home"
	if node.Rented || node.AlwaysOn {
		class = "rented"
	} else if node.NAT.Type != "" {
		class = "nat"
	}
	return class + "_" + node.Link.Uplink.FormatKey()
}

func (r *runner) recordSample() {
	r.collectProbes()
	previous := r.sampler
	r.sampler = newSampler()
	if gap := time.Since(previous.start); gap > pauseThreshold && r.options.Cluster != nil && !r.isStopping {
		r.finishMachineFault(r.recordMachineFault(trace.Pause, r.getTime()-trace.ToSeconds(gap)))
	}
	loads := slices.SortedFunc(maps.Values(previous.loads), func(a, b history.NodeLoad) int { return cmp.Compare(b.Requests, a.Requests) })
	sample := &history.Sample{
		Time: r.getTime(), Machine: r.machine, Counters: previous.counters, RoundTrips: previous.roundTrips,
		LatenessP99:  trace.ToSeconds(previous.lateness.GetPercentile(0.99)),
		BusiestNodes: loads[:min(len(loads), max(busiestNodeCount/r.layout.machineCount, 1))],
	}
	if coreCount := r.sampler.cpu.coreCount; coreCount > 0 && !r.options.IsVirtual {
		idleRatio := (r.sampler.cpu.idle - previous.cpu.idle).Seconds() / r.sampler.start.Sub(previous.start).Seconds() / float64(coreCount)
		sample.CPURatio = math.Round(100*min(max(1-idleRatio, 0), 1)) / 100
	}
	r.record(history.Record{Sample: sample})
}
