package runner

import (
	"runtime"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

// openHistory starts the history, or takes over that of an earlier process of this machine. The
// trace and the history together determine what is left to do.
func (r *runner) openHistory() (err error) {
	if r.log, r.history, err = history.OpenLog(r.directory.getPath("history.jsonl")); err != nil {
		return err
	}
	if len(r.history.Runs) == 0 {
		run := &history.Run{
			Format: history.Format, Header: r.trace.Header, Machine: r.machine, MachineCount: r.layout.machineCount,
			StartTime: r.startTime, CoreCount: runtime.NumCPU(), StorageNodes: getIDs(r.listNodes(trace.RoleStorage)),
			Clients: getIDs(r.listNodes(trace.RoleClient, trace.RoleSpare, trace.RoleTransient)),
		}
		for _, node := range r.trace.Nodes {
			if node.Bootstrap {
				run.Bootstrap = append(run.Bootstrap, node.ID)
			}
		}
		r.record(history.Record{Run: run})
	}
	for _, operation := range r.history.Operations {
		r.complete(r.buildCompletion(operation))
	}
	if r.options.Cluster == nil || time.Now().Before(r.zeroTime) {
		return nil
	}
	r.isWorkloadRunning = true
	lastSeen := history.SetupTime
	if samples := r.history.Samples; len(samples) > 0 {
		lastSeen = samples[len(samples)-1].Time
	}
	r.outage = r.recordMachineFault(trace.PowerLoss, lastSeen)
	r.printProgress("resuming at %.1f s; the history ends at %.1f s", r.getTime(), lastSeen)
	return nil
}

func getIDs(nodes []*localNode) []int {
	ids := make([]int, len(nodes))
	for index, node := range nodes {
		ids[index] = node.ID
	}
	return ids
}

// recordMachineFault records the beginning of a fault that hit this whole machine from outside.
func (r *runner) recordMachineFault(kind trace.FaultKind, begin trace.Seconds) history.Fault {
	id := -(len(r.history.Faults)*r.layout.machineCount + r.machine + 1)
	fault := history.Fault{ID: id, Kind: kind, Phase: history.Begin, Time: begin, Nodes: getIDs(r.nodeList)}
	r.record(history.Record{Fault: new(fault)})
	return fault
}

func (r *runner) finishMachineFault(fault history.Fault) {
	fault.Phase, fault.Time, fault.Nodes = history.Finish, r.getTime(), nil
	r.record(history.Record{Fault: &fault})
}
