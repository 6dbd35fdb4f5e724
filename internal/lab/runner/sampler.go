package runner

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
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

// sampler sums the workers' samples of one interval.
type sampler struct {
	start    time.Time
	cpu      cpuTimes
	counters history.Counters
	lateness netem.Histogram
	loads    map[int]history.NodeLoad
}

func newSampler() sampler {
	return sampler{start: time.Now(), cpu: readCPUTimes(), counters: history.Counters{}, loads: map[int]history.NodeLoad{}}
}

func (s *sampler) addSample(node int, sample *worker.Sample) {
	s.counters.Add(sample.Counters, 1)
	s.lateness.Merge(sample.Lateness)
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
		summary.SentBytes += sample.Counters[history.SentBytes]
		summary.ReceivedBytes += sample.Counters[history.StorageReceivedBytes]
	}
}

func (r *runner) listSummaries() (summaries []history.NodeSummary) {
	for _, node := range r.nodeList {
		if node.summary.SampleCount > 0 {
			summaries = append(summaries, node.summary)
		}
	}
	return summaries
}

func (r *runner) recordSample() {
	previous := r.sampler
	r.sampler = newSampler()
	if gap := time.Since(previous.start); gap > pauseThreshold && r.options.Cluster != nil && !r.isStopping {
		r.finishMachineFault(r.recordMachineFault(trace.Pause, r.getTime()-trace.ToSeconds(gap)))
	}
	loads := slices.SortedFunc(maps.Values(previous.loads), func(a, b history.NodeLoad) int { return cmp.Compare(b.Requests, a.Requests) })
	sample := &history.Sample{
		Time: r.getTime(), Machine: r.machine, Counters: previous.counters,
		LatenessP99:  trace.ToSeconds(previous.lateness.GetPercentile(0.99)),
		BusiestNodes: loads[:min(len(loads), max(busiestNodeCount/r.layout.machineCount, 1))],
	}
	if coreCount := r.sampler.cpu.coreCount; coreCount > 0 && !r.options.IsVirtual {
		idleRatio := (r.sampler.cpu.idle - previous.cpu.idle).Seconds() / r.sampler.start.Sub(previous.start).Seconds() / float64(coreCount)
		sample.CPURatio = min(max(1-idleRatio, 0), 1)
	}
	r.record(history.Record{Sample: sample})
}

// printActivity describes the latest progressInterval.
func (r *runner) printActivity() {
	state := fmt.Sprintf("setup, %d files to preload", r.pendingPreloads)
	if r.isWorkloadRunning {
		outcomes := map[history.Outcome]int{}
		for _, operation := range r.history.Operations {
			if operation.ID != 0 {
				outcomes[operation.Outcome]++
			}
		}
		state = fmt.Sprintf("t=%.0f, %d open, %s", r.getTime(), len(r.openOperations), strings.TrimPrefix(fmt.Sprint(outcomes), "map"))
	}
	getRate := func(name string) float64 { return float64(r.activity[name]) / progressInterval.Seconds() }
	r.printProgress("%.0f Mbit/s, %.0f requests/s, %.0f host drops/s, cores: %.1f storage + %.1f clients; %s", getRate(history.SentBytes)*8/1e6,
		getRate(history.Requests), getRate(history.HostDrops), getRate(history.StorageCPU)/1e6, getRate(history.ClientCPU)/1e6, state)
	clear(r.activity)
}

// cpuTimes has the idle time of all cores, which the kernel measures. It only samples busy time at
// its own ticks, and so misses most of the work that the emulator's aligned alarms start.
type cpuTimes struct {
	idle      time.Duration
	coreCount int
}

// readCPUTimes returns zeros on systems without /proc.
func readCPUTimes() (times cpuTimes) {
	// A core's columns, after its label, are user, nice, system, idle and iowait, in USER_HZ.
	const idleColumn, ioWaitColumn, unit = 4, 5, 10 * time.Millisecond
	text, _ := os.ReadFile("/proc/stat")
	for line := range strings.Lines(string(text)) {
		if !strings.HasPrefix(line, "cpu") || strings.HasPrefix(line, "cpu ") {
			continue
		}
		if fields := strings.Fields(line); len(fields) > ioWaitColumn {
			idle, _ := strconv.ParseInt(fields[idleColumn], 10, 64)
			ioWait, _ := strconv.ParseInt(fields[ioWaitColumn], 10, 64)
			times.idle += time.Duration(idle+ioWait) * unit
			times.coreCount++
		}
	}
	return times
}

// readAnonymousMemory returns 0 on systems without /proc.
func readAnonymousMemory(pid int) trace.Bytes {
	fields := readProcFields(fmt.Sprintf("/proc/%d/status", pid), "RssAnon:")
	if len(fields) == 0 {
		return 0
	}
	kibibytes, _ := strconv.ParseInt(fields[0], 10, 64)
	return trace.Bytes(kibibytes << 10)
}

// readProcFields returns the fields after label, on the first line that starts with it.
func readProcFields(path, label string) []string {
	text, _ := os.ReadFile(path)
	for line := range strings.Lines(string(text)) {
		if rest, ok := strings.CutPrefix(line, label); ok {
			return strings.Fields(rest)
		}
	}
	return nil
}
