// Package runner executes one machine's share of a trace: it starts the workers, issues operations
// and faults on time, and records the history.
package runner

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/pathprobe"
	"github.com/lumen-archive/lumen/internal/lab/trace"
	"github.com/lumen-archive/lumen/internal/manifest"
)

const messageQueueSize = 1 << 14

// runner's fields belong to the goroutine of Run.
type runner struct {
	trace     *trace.Trace
	options   Options
	layout    layout
	topology  trace.Topology
	machine   int
	directory *runDirectory
	launcher  *launcher
	exchange  *exchange         // nil on one machine
	prober    *pathprobe.Prober // nil on one machine
	log       *history.Log
	history   *history.History

	nodes           map[int]*localNode
	nodeList        []*localNode // in order of ID
	clientProcesses map[int]*process
	cids            map[int]manifest.CID
	hasPowerLoss    bool
	messages        chan message
	timers          timerQueue
	sampler         sampler
	// activity sums the samples since the latest line of progress.
	activity activity

	// startTime identifies the run, and zeroTime is time 0 of the workload.
	startTime, zeroTime           time.Time
	isWorkloadRunning, isStopping bool
	// atWorkloadStart holds what cannot be scheduled until zeroTime is known.
	atWorkloadStart []func()
	// resumeTime is when this process took over a workload in progress, after outage; otherwise 0.
	resumeTime trace.Seconds
	outage     history.Fault

	// completions are the known ends of operations, and waiters what depends on the others.
	completions map[completionKey]completion
	waiters     map[completionKey][]func(completion)
	// openOperations have been sent to a worker. pendingCount counts the measured operations of
	// this machine, and pendingPreloads its preloaded files, that have no result yet.
	openOperations                map[int]*history.Operation
	pendingCount, pendingPreloads int
}

// Run executes t and returns this machine's history. It leaves no process behind. If ctx ends during
// the workload, it returns both the history so far and an error.
func Run(ctx context.Context, t *trace.Trace, options Options) (h *history.History, err error) {
	r, err := newRunner(t, options)
	if err != nil {
		return nil, err
	}
	if r.directory, err = createRunDirectory(t.Header, options); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.directory.release(err == nil)) }()
	if err := r.openHistory(); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.log.Close()) }()
	if err := r.openNetwork(); err != nil {
		return nil, err
	}
	defer r.exchange.close()
	if options.Cluster != nil {
		if err := r.startProber(); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, r.prober.Close()) }()
	}

	err = r.runPhases(ctx)
	end := &history.End{Time: r.getTime(), SetupTime: trace.ToSeconds(r.zeroTime.Sub(r.startTime))}
	r.stopWorkers()
	if err != nil && (ctx.Err() == nil || !r.isWorkloadRunning) {
		return nil, err
	}
	end.Nodes = r.listSummaries()
	r.finishOpenOperations()
	r.recordSample()
	r.history.Add(history.Record{End: end})
	return r.history, err
}

func newRunner(t *trace.Trace, options Options) (*runner, error) {
	r := &runner{
		trace: t, options: options, topology: trace.NewTopology(t.Header.RegionDelays, t.Nodes), startTime: time.Now(),
		nodes: map[int]*localNode{}, clientProcesses: map[int]*process{}, messages: make(chan message, messageQueueSize),
		completions: map[completionKey]completion{}, waiters: map[completionKey][]func(completion){},
		openOperations: map[int]*history.Operation{}, sampler: newSampler(), activity: newActivity(),
	}
	machineCount := 1
	if cluster := options.Cluster; cluster != nil {
		machineCount, r.machine = len(cluster.Addresses), cluster.Machine
		r.startTime, r.zeroTime = cluster.StartTime, cluster.StartTime.Add(cluster.SetupTime)
		if r.machine < 0 || r.machine >= machineCount {
			return nil, fmt.Errorf("machine index %d is not in a list of %d hosts", r.machine, machineCount)
		}
	}
	for _, fault := range t.Faults {
		r.hasPowerLoss = r.hasPowerLoss || fault.Kind == trace.PowerLoss
		if !canPause && (fault.Kind == trace.Pause || fault.Kind == trace.CPULimit) {
			return nil, fmt.Errorf("fault %d is of kind %s, which needs a Unix system", fault.ID, fault.Kind)
		}
	}
	var err error
	if r.layout, err = newLayout(t, machineCount); err != nil {
		return nil, err
	}
	for _, node := range t.Nodes {
		if r.isLocal(node.ID) {
			local := &localNode{Node: node, fetchedFiles: map[int]bool{}}
			if t.Header.Density.PrefixBits > 0 && t.Header.IsDenseNode(node.ID) {
				local.summary = history.NodeSummary{IsDense: true, Counters: history.Counters{}}
			}
			r.nodes[node.ID], r.nodeList = local, append(r.nodeList, local)
		}
	}
	return r, nil
}

func (r *runner) isLocal(node int) bool { return r.layout.getMachine(node) == r.machine }

func (r *runner) listNodes(roles ...trace.Role) []*localNode {
	return slices.DeleteFunc(slices.Clone(r.nodeList), func(node *localNode) bool { return !slices.Contains(roles, node.Role) })
}

func (r *runner) getRunID() uint32 {
	digest := sha256.Sum256(fmt.Appendf(nil, "%s/%d/%d", r.trace.Header.Name, r.trace.Header.Seed, r.startTime.UnixNano()))
	return binary.BigEndian.Uint32(digest[:])
}

func (r *runner) record(record history.Record) {
	r.history.Add(record)
	r.log.Append(record)
}

// getTime returns the time of the workload. That of a cluster begins at zeroTime, even if this machine's setup is late.
func (r *runner) getTime() trace.Seconds {
	if !r.isWorkloadRunning && (r.options.Cluster == nil || time.Now().Before(r.zeroTime)) {
		return history.SetupTime
	}
	return trace.ToSeconds(time.Since(r.zeroTime))
}

// runUntil handles events and timers until isDone, which it calls after each.
func (r *runner) runUntil(ctx context.Context, isDone func() bool) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for !isDone() {
		timer.Reset(r.timers.getDelay())
		select {
		case received := <-r.messages:
			r.handleMessage(received)
		case received := <-r.exchange.getDatagrams():
			r.handleDatagram(received)
		case <-timer.C:
			r.timers.runDue()
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// runUntilTime also returns once isDone, if that is earlier.
func (r *runner) runUntilTime(ctx context.Context, deadline time.Time, isDone func() bool) error {
	hasExpired := false
	r.timers.add(deadline, func() { hasExpired = true })
	return r.runUntil(ctx, func() bool { return hasExpired || isDone != nil && isDone() })
}

func (r *runner) handleMessage(received message) {
	switch event := received.event; {
	case event.Sample != nil:
		r.sampler.addSample(received.node, event.Sample)
		r.activity.addSample(event.Sample)
		r.summarizeSample(received.node, event.Sample)
	case event.Result != nil:
		r.handleResult(event.Result)
	case event.Joined != nil && r.nodes[*event.Joined] != nil:
		node := r.nodes[*event.Joined]
		if node.hasJoined = true; r.isWorkloadRunning {
			node.summary.Starts = append(node.summary.Starts, history.NodeStart{StartDelay: event.StartDelay, JoinDelay: event.JoinDelay})
		}
	case event.Drained && r.nodes[received.node] != nil:
		r.nodes[received.node].isDrained = true
		r.sampler.counters[history.DrainedNodes]++
		r.updateNode(r.nodes[received.node], transition{})
	case event.Incident != nil:
		r.recordIncident(*event.Incident)
	}
}

func (r *runner) recordIncident(incident history.Incident) {
	incident.Time = r.getTime()
	r.record(history.Record{Incident: &incident})
	if incident.Kind == history.NodeError || incident.Kind == history.SetupError {
		r.printProgress("%s: %s", incident.Kind, incident.Detail)
	}
}
