package runner

import (
	"slices"

	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

func isSetupFault(fault trace.Fault) bool { return fault.At < 0 && fault.After == 0 }

func (r *runner) scheduleFaults(isIncluded func(trace.Fault) bool) {
	for index := range r.trace.Faults {
		fault := &r.trace.Faults[index]
		switch {
		case !isIncluded(*fault), len(fault.Signers) == 0 && !slices.ContainsFunc(fault.Nodes, r.isLocal):
		case !r.isWorkloadRunning:
			r.beginFault(fault, fault.Nodes, 0)
		default:
			r.awaitTrigger(fault.Trigger, func(at trace.Seconds, _ completion) { r.selectNodes(fault, at) })
		}
	}
}

func (r *runner) selectNodes(fault *trace.Fault, at trace.Seconds) {
	if len(fault.Signers) == 0 {
		r.beginFault(fault, fault.Nodes, at)
		return
	}
	key := getPreloadKey(fault.File)
	if !r.trace.Files[fault.File].Preloaded {
		index := slices.IndexFunc(r.trace.Operations, func(operation trace.Operation) bool {
			return operation.Kind == trace.Upload && operation.File == fault.File
		})
		key = completionKey(index + 1) // The trace was validated to have one.
	}
	r.awaitCompletion(key, func(upload completion) {
		nodes := slices.Clone(fault.Nodes)
		for _, rank := range fault.Signers {
			if rank < len(upload.Signers) {
				nodes = append(nodes, upload.Signers[rank])
			}
		}
		r.beginFault(fault, nodes, at)
	})
}

// beginFault applies fault to those of nodes that are on this machine, and schedules its end.
func (r *runner) beginFault(fault *trace.Fault, nodes []int, at trace.Seconds) {
	active := &activeFault{Fault: fault}
	for _, node := range nodes {
		if r.isLocal(node) {
			active.localNodes = append(active.localNodes, node)
		}
	}
	if fault.Kind == trace.Partition {
		for _, node := range slices.Concat(nodes, fault.Bridges) {
			active.side = append(active.side, r.layout.getAddress(node, false), r.layout.getAddress(node, true))
		}
	}
	if len(active.localNodes) == 0 {
		return
	}
	r.advanceFault(active, history.Begin, at)
	scheduleEnd := func() {
		if fault.Until != 0 {
			r.awaitCompletion(completionKey(fault.Until), func(completion) { r.advanceFault(active, history.Finish, r.getTime()) })
		} else if end := max(at, 0) + fault.Duration; fault.Duration > 0 {
			r.schedule(end, func() { r.advanceFault(active, history.Finish, end) })
		}
	}
	if r.isWorkloadRunning {
		scheduleEnd()
	} else {
		r.atWorkloadStart = append(r.atWorkloadStart, scheduleEnd)
	}
}

// advanceFault begins or finishes a fault. A step that was due before this process resumed the run
// changes only the nodes' states: its effect on their disks has either happened, or been missed.
func (r *runner) advanceFault(active *activeFault, phase history.FaultPhase, at trace.Seconds) {
	if r.isStopping {
		return
	}
	cause := transition{fault: active.Fault, isFinished: phase == history.Finish}
	record := &history.Fault{ID: active.ID, Kind: active.Kind, Phase: phase, Time: r.getTime(), Nodes: active.localNodes}
	if r.resumeTime > 0 && at < r.resumeTime {
		cause, record.Time = transition{}, at
	}
	r.record(history.Record{Fault: record})
	for _, id := range active.localNodes {
		node := r.nodes[id]
		if phase == history.Finish {
			node.faults = slices.DeleteFunc(node.faults, func(other *activeFault) bool { return other == active })
			node.isDrained = node.isDrained && active.Kind != trace.Drain
		} else {
			node.faults = append(node.faults, active)
			if active.Kind == trace.Rebind {
				node.rebindCount++
			}
		}
		r.updateNode(node, cause)
	}
}
