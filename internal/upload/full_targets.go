package upload

import (
	"context"
	"errors"
	"sync"

	"github.com/lumen-archive/lumen/internal/chunkfile"
	"github.com/lumen-archive/lumen/internal/wire"
)

var errNoSpace = errors.New("too little free space")

// minFullRefusalCount refusals show what a lookup that is old, or has asked few nodes, does not.
const minFullRefusalCount = 3

// expectsFullTargets reports whether most nodes near the key seem to lack space for a chunk of the largest size.
func (w *write) expectsFullTargets() bool {
	fullCount := 0
	for _, contact := range w.neighborhood.Closest {
		if w.neighborhood.Full[contact.ID] {
			fullCount++
		}
	}
	return w.fullCount >= minFullRefusalCount || 2*fullCount > len(w.neighborhood.Closest)
}

// excludeFullTargets asks all targets for their free space at once, if most will lack it. A STORE finds
// that out for one target at a time, and a relay takes much of the body before its target refuses.
func (r *round) excludeFullTargets(ctx context.Context) {
	if r.hasQueriedSpace || r.job.Size < minForwardSize || !r.expectsFullTargets() {
		return
	}
	r.hasQueriedSpace = true
	r.targets = r.listTargetsWithSpace(ctx, r.targets)
}

// listTargetsWithSpace includes those that do not answer.
func (w *write) listTargetsWithSpace(ctx context.Context, targets []wire.Contact) (remaining []wire.Contact) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	isFull := make([]bool, len(targets))
	var queries sync.WaitGroup
	for index, target := range targets {
		queries.Go(func() {
			var holding wire.Holding
			err := w.uploader.endpoint.Call(ctx, target, &wire.Repair{Query: &w.job.Key}, &holding)
			isFull[index] = err == nil && !holding.HasReplica && holding.GetFreeBytes(w.stage.Priority) < uint64(chunkfile.GetFootprint(w.job.Size))
		})
	}
	queries.Wait()
	for index, target := range targets {
		if isFull[index] {
			w.recordFailure(target, wire.NewReject(wire.ReasonFull, errNoSpace))
		} else {
			remaining = append(remaining, target)
		}
	}
	return remaining
}
