package runner

import (
	"maps"
	"slices"

	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/trace"
	"github.com/lumen-archive/lumen/internal/lab/worker"
)

// lostResultMargin is how long after its timeout a fetch whose worker has not reported counts as failed.
const lostResultMargin = 10

// linkReuseDelay lets the worker of a transient client close it, and its peers stop sending to it.
const linkReuseDelay = 10

func (r *runner) scheduleOperations() {
	for _, operation := range r.trace.Operations {
		if _, isDone := r.completions[completionKey(operation.ID)]; isDone || !r.isLocal(operation.Node) {
			continue
		}
		if !operation.Background {
			r.pendingCount++
		}
		r.awaitTrigger(operation.Trigger, func(at trace.Seconds, previous completion) { r.startOperation(operation, at, previous) })
	}
}

func (r *runner) describeOperation(operation trace.Operation, at trace.Seconds) *history.Operation {
	node, file := r.nodes[operation.Node], r.trace.Files[operation.File]
	record := &history.Operation{
		ID: operation.ID, Kind: operation.Kind, Label: operation.Label, Background: operation.Background,
		File: file.ID, Size: file.Size, Start: at,
		Client: history.Client{Node: node.ID, Version: node.Version, NAT: node.NAT.Type, IsNew: node.Role == trace.RoleTransient},
	}
	if operation.Kind == trace.Download || operation.Kind == trace.Upload {
		record.Client.Link = node.Link
	}
	if operation.Kind != trace.Upload {
		record.Ideal = trace.ToSeconds(r.topology.ComputeIdeal(node.Node, file.Size).Duration())
	}
	return record
}

func (r *runner) startOperation(operation trace.Operation, at trace.Seconds, previous completion) {
	if operation.Kind == trace.Download && r.nodes[operation.Node].downloadCount > 0 {
		operation.Node = r.findSpareReader(operation)
	}
	node, record := r.nodes[operation.Node], r.describeOperation(operation, at)
	if operation.Kind == trace.Download {
		record.SharedLink, node.fetchedFiles[operation.File] = node.downloadCount > 0, true
		node.downloadCount++
	}
	r.openOperations[operation.ID] = record
	followsWrite := operation.After != 0 && slices.Contains([]trace.OperationKind{trace.Upload, trace.Publish}, r.trace.Operations[operation.After-1].Kind)
	switch {
	case at < r.resumeTime:
		r.abandonOperation(operation.ID, history.Interrupted, "")
	case operation.Kind != trace.Upload && followsWrite && !previous.IsSuccess:
		r.abandonOperation(operation.ID, history.Skipped, "")
	default:
		r.sendJob(node, operation, record)
	}
}

// findSpareReader returns an idle spare that lacks the file. Under a backlog there is none, and a new
// reader then starts on the link of a transient client that has ended. The last resort is the
// operation's own reader.
func (r *runner) findSpareReader(operation trace.Operation) int {
	for _, isUsable := range []func(*localNode) bool{
		func(node *localNode) bool {
			return node.Role == trace.RoleSpare && node.downloadCount == 0 && !node.fetchedFiles[operation.File]
		},
		func(node *localNode) bool {
			return node.exitTime > 0 && !node.isLaunched && r.getTime() > node.exitTime+linkReuseDelay
		},
	} {
		if index := slices.IndexFunc(r.nodeList, isUsable); index >= 0 {
			return r.nodeList[index].ID
		}
	}
	return operation.Node
}

func (r *runner) sendJob(node *localNode, operation trace.Operation, record *history.Operation) {
	job := &worker.Job{Operation: operation, File: r.trace.Files[operation.File], Scheduled: r.toWallTime(record.Start)}
	if operation.Kind != trace.Upload {
		job.Downlink = record.Client.Link.Downlink
		job.CID, job.Timeout = new(r.cids[operation.File]), trace.ComputeTimeout(record.Ideal)
		r.schedule(record.Start+operation.Duration+job.Timeout+lostResultMargin, func() {
			r.abandonOperation(operation.ID, history.Timeout, "the worker reported no result")
		})
	}
	if node.Role == trace.RoleTransient {
		node.isLaunched, job.Transient = true, new(r.computeState(node).spec)
	}
	r.sendToClient(node.ID, worker.Command{Job: job})
}

// abandonOperation ends an operation without a result from its worker, unless it has ended.
func (r *runner) abandonOperation(id int, outcome history.Outcome, reason string) {
	if record := r.openOperations[id]; record != nil {
		r.finishOperation(record, history.Result{Outcome: outcome, Error: reason, Elapsed: r.getTime() - record.Start})
	}
}

func (r *runner) failOperationsOfExitedWorkers() {
	for id, record := range r.openOperations {
		if r.clientProcesses[r.layout.processes[record.Client.Node]].hasExited() {
			r.abandonOperation(id, history.Failure, "its worker has exited")
		}
	}
}

func (r *runner) handleResult(result *worker.Result) {
	if result.Operation == 0 {
		r.finishPreload(result)
	} else if record := r.openOperations[result.Operation]; record != nil {
		r.finishOperation(record, result.Result)
	}
}

func (r *runner) finishOperation(record *history.Operation, result history.Result) {
	record.Result = result
	delete(r.openOperations, record.ID)
	node := r.nodes[record.Client.Node]
	if node.Role == trace.RoleTransient {
		node.isLaunched = false
		node.exitTime = r.getTime()
	}
	if record.Kind == trace.Download {
		node.downloadCount--
	}
	if !record.Background {
		r.pendingCount--
	}
	r.record(history.Record{Operation: record})
	r.complete(r.buildCompletion(record))
}

// finishOpenOperations records every measured operation that has no result, started or not.
func (r *runner) finishOpenOperations() {
	for _, id := range slices.Sorted(maps.Keys(r.openOperations)) {
		r.abandonOperation(id, history.Unfinished, "")
	}
	for _, operation := range r.trace.Operations {
		if _, isDone := r.completions[completionKey(operation.ID)]; !isDone && !operation.Background && r.isLocal(operation.Node) {
			record := r.describeOperation(operation, r.getTime())
			record.Outcome, record.Error = history.Unfinished, "it never started"
			r.record(history.Record{Operation: record})
		}
	}
}
