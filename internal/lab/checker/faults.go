package checker

import (
	"math"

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

// interval is the time from an operation's start to its end.
type interval struct{ start, end trace.Seconds }

func (i interval) overlaps(begin, finish trace.Seconds) bool {
	return begin <= i.end+clockMargin && finish >= i.start-clockMargin
}

// faultIndex answers what the faults did to a node.
type faultIndex struct {
	byNode map[int][]*FaultSpan
	// isRecorded holds the storage nodes whose machine has a history. Nothing is known of the others.
	isRecorded map[int]bool
}

func newFaultIndex(h *history.History) faultIndex {
	index := faultIndex{byNode: map[int][]*FaultSpan{}, isRecorded: map[int]bool{}}
	for _, span := range MergeFaults(h) {
		for node := range span.Nodes {
			index.byNode[node] = append(index.byNode[node], span)
		}
	}
	for _, run := range h.Runs {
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

// isDisconnected reports whether node was down, or cut off from peer, at any time during fetch.
func (x faultIndex) isDisconnected(node, peer int, fetch interval) bool {
	for _, span := range x.byNode[node] {
		isInForce := fetch.overlaps(span.Begin, span.Finish)
		hasBegun, hasFinished := fetch.overlaps(span.Begin, span.Begin), fetch.overlaps(span.Finish, span.Finish)
		var isCutOff bool
		switch span.Kind {
		case trace.Partition:
			isCutOff = isInForce && !span.Nodes[peer]
		case trace.Version, trace.Clock, trace.Address, trace.Rebind:
			isCutOff = hasBegun || hasFinished
		case trace.Restore:
			isCutOff = hasFinished
		case trace.Drain:
			// A node stops only after it has drained, and then other nodes keep its promise.
		default:
			isCutOff = isInForce && (span.Kind.EndsProcess() || span.Kind == trace.Pause || span.Kind == trace.Outage)
		}
		if isCutOff {
			return true
		}
	}
	return false
}

func (x faultIndex) isOverloaded(node int, fetch interval) bool {
	for _, span := range x.byNode[node] {
		isOverload := span.Kind == trace.LinkChange || span.Kind == trace.DiskStall || span.Kind == trace.CPULimit
		if isOverload && fetch.overlaps(span.Begin, span.Finish) {
			return true
		}
	}
	return false
}
