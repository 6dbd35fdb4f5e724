package runner

import (
	"cmp"
	"slices"

	"github.com/lumen-archive/lumen/internal/lab/history"
	"github.com/lumen-archive/lumen/internal/lab/trace"
)

// completionKey is the ID of an operation or, if negative, names the upload of a preloaded file.
type completionKey int

func getPreloadKey(file int) completionKey { return completionKey(-file - 1) }

// completion is what other operations and faults need to know about the end of an operation.
type completion struct {
	Key       completionKey `json:"key"`
	Time      trace.Seconds `json:"time"`
	IsSuccess bool          `json:"is_success"`
	// Signers are those of an upload's first acknowledged chunk, in the order of Fault.Signers.
	Signers []int `json:"signers,omitzero"`
}

func (r *runner) buildCompletion(operation *history.Operation) completion {
	result := completion{
		Key:  cmp.Or(completionKey(operation.ID), getPreloadKey(operation.File)),
		Time: operation.GetEnd(), IsSuccess: operation.Outcome == history.Success,
	}
	if result.IsSuccess && len(operation.SavedChunks) > 0 {
		getGroup := func(node int) int { return -min(len(r.trace.Nodes[node].NAT.Type), 1) }
		result.Signers = slices.Clone(operation.SavedChunks[0].Signers)
		slices.SortStableFunc(result.Signers, func(a, b int) int { return getGroup(a) - getGroup(b) })
	}
	return result
}

func (r *runner) complete(result completion) {
	r.completions[result.Key] = result
	waiters := r.waiters[result.Key]
	delete(r.waiters, result.Key)
	for _, waiter := range waiters {
		waiter(result)
	}
}

// awaitCompletion calls action once the operation has ended, on any machine.
func (r *runner) awaitCompletion(key completionKey, action func(completion)) {
	if result, ok := r.completions[key]; ok {
		action(result)
	} else {
		r.waiters[key] = append(r.waiters[key], action)
	}
}

// awaitTrigger calls action at the trigger's time, with that time and with the end of its operation.
func (r *runner) awaitTrigger(trigger trace.Trigger, action func(trace.Seconds, completion)) {
	if trigger.After == 0 {
		r.schedule(trigger.At, func() { action(trigger.At, completion{}) })
		return
	}
	// Waiting starts shortly before At, so that other machines are not polled any earlier.
	r.schedule(trigger.At-pollLead, func() {
		r.awaitCompletion(completionKey(trigger.After), func(previous completion) {
			at := max(trigger.At, previous.Time+trigger.Delay, r.getTime())
			r.schedule(at, func() { action(at, previous) })
		})
	})
}

// getOwner returns the machine that runs an operation.
func (r *runner) getOwner(key completionKey) int {
	if key < 0 {
		return r.getSeederMachine(int(-key - 1))
	}
	return r.layout.getMachine(r.trace.Operations[key-1].Node)
}
