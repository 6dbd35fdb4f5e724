package checker

import (
	"math"
	"slices"

	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

// clockMargin covers the difference between the clocks of two machines, and the time that a fault
// takes to be lifted.
const clockMargin = 0.1

var never = trace.Seconds(math.Inf(1))

// FaultSpan is a fault with its records of all machines merged.
type FaultSpan struct {
	Kind  trace.FaultKind
	Begin trace.Seconds
	// Finish is infinite for a fault that never ended.
	Finish trace.Seconds
	Nodes  map[int]bool
}

// MergeFaults returns the faults of h in order of their first record.
func MergeFaults(h *history.History) []*FaultSpan {
	var spans []*FaultSpan
	spansByID := map[int]*FaultSpan{}
	for _, record := range h.Faults {
		span := spansByID[record.ID]
		if span == nil {
			span = &FaultSpan{Kind: record.Kind, Begin: record.Time, Finish: never, Nodes: map[int]bool{}}
			spansByID[record.ID], spans = span, append(spans, span)
		}
		span.Begin = min(span.Begin, record.Time)
		if record.Phase == history.Finish && (span.Finish == never || record.Time > span.Finish) {
			span.Finish = record.Time
		}
		for _, node := range record.Nodes {
			span.Nodes[node] = true
		}
	}
	return spans
}

// interval is the duration of an operation or a disconnection.
type interval struct{ start, end trace.Seconds }

func (i interval) overlaps(begin, finish trace.Seconds) bool {
	return begin <= i.end+clockMargin && finish >= i.start-clockMargin
}

func (i interval) isWithin(outer interval) bool { return outer.start <= i.start && i.end <= outer.end }

// faultIndex answers what the faults did to a node.
type faultIndex struct {
	byNode map[int][]*FaultSpan
	// storageNodes and isRecorded hold the storage nodes whose machine has a history. Nothing is known of the others.
	storageNodes []int
	isRecorded   map[int]bool
}

func newFaultIndex(h *history.History) faultIndex {
	index := faultIndex{byNode: map[int][]*FaultSpan{}, isRecorded: map[int]bool{}}
	for _, span := range MergeFaults(h) {
		for node := range span.Nodes {
			index.byNode[node] = append(index.byNode[node], span)
		}
	}
	for _, run := range h.Runs {
		index.storageNodes = append(index.storageNodes, run.StorageNodes...)
		for _, node := range run.StorageNodes {
			index.isRecorded[node] = true
		}
	}
	return index
}

// mayHaveLost reports whether a fault may have taken from signer, by the given time, a chunk that
// it stored during upload. A loss of power is no excuse: a receipt promises a synced chunk.
func (x faultIndex) mayHaveLost(signer int, upload interval, by trace.Seconds) bool {
	exposure := interval{upload.start, by}
	for _, span := range x.byNode[signer] {
		switch span.Kind {
		case trace.Destroy, trace.Corrupt:
			if exposure.overlaps(span.Begin, span.Begin) {
				return true
			}
		case trace.Restore:
			if upload.overlaps(span.Begin, span.Finish) && exposure.overlaps(span.Finish, span.Finish) {
				return true
			}
		default:
		}
	}
	return !x.isRecorded[signer]
}

// listDisconnections returns the intervals in which node was down, or cut off from peer. A restart is an instant.
func (x faultIndex) listDisconnections(node, peer int) (disconnections []interval) {
	for _, span := range x.byNode[node] {
		whole, begin, finish := interval{span.Begin, span.Finish}, interval{span.Begin, span.Begin}, interval{span.Finish, span.Finish}
		switch span.Kind {
		case trace.Partition:
			if !span.Nodes[peer] {
				disconnections = append(disconnections, whole)
			}
		case trace.Version, trace.Clock, trace.Address, trace.Rebind:
			disconnections = append(disconnections, begin, finish)
		case trace.Restore:
			disconnections = append(disconnections, finish)
		case trace.Drain:
			// A node stops only after it has drained, and then other nodes keep its promise.
		default:
			if span.Kind.EndsProcess() || span.Kind == trace.Pause || span.Kind == trace.Outage {
				disconnections = append(disconnections, whole)
			}
		}
	}
	return disconnections
}

// listPathFailures returns the intervals of operation in which its client could not reach node, widened by clockMargin.
func (x faultIndex) listPathFailures(node int, operation *history.Operation) (failures []interval) {
	client, during := operation.Client.Node, getInterval(operation)
	for _, i := range slices.Concat(x.listDisconnections(node, client), x.listDisconnections(client, node)) {
		if during.overlaps(i.start, i.end) {
			failures = append(failures, interval{i.start - clockMargin, i.end + clockMargin})
		}
	}
	return failures
}

// countMostUnreachable returns the largest number of nodes that the client of operation could not reach at one moment.
func (x faultIndex) countMostUnreachable(nodes []int, operation *history.Operation) (maxCount int) {
	var failuresByNode [][]interval
	moments := map[trace.Seconds]bool{}
	for _, node := range nodes {
		if failures := x.listPathFailures(node, operation); len(failures) > 0 {
			failuresByNode = append(failuresByNode, failures)
			for _, failure := range failures {
				moments[max(failure.start, operation.Start)] = true
			}
		}
	}
	for moment := range moments {
		count := 0
		for _, failures := range failuresByNode {
			if slices.ContainsFunc(failures, interval{moment, moment}.isWithin) {
				count++
			}
		}
		maxCount = max(maxCount, count)
	}
	return maxCount
}

// hasReachableNode reports whether, at every moment of operation, its client could reach one of nodes.
func (x faultIndex) hasReachableNode(nodes []int, operation *history.Operation) bool {
	isAlwaysReachable := func(node int) bool { return len(x.listPathFailures(node, operation)) == 0 }
	return slices.ContainsFunc(nodes, isAlwaysReachable) || x.countMostUnreachable(nodes, operation) < len(nodes)
}
