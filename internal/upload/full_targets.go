package upload

import (
	"context"
	"errors"
	"sync"

	"github.com/lumen-archive/lumen/internal/chunkfile"
	"github.com/lumen-archive/lumen/internal/wire"
)

var errNoSpace = errors.New("too little free space")

// isMostlyFull reports whether most of the closest nodes have no space for a chunk of the largest size.
func (w *write) isMostlyFull() bool {
	fullCount := 0
	for _, contact := range w.neighborhood.Closest {
		if w.neighborhood.Full[contact.ID] {
			fullCount++
		}
	}
	return 2*fullCount > len(w.neighborhood.Closest)
}

// excludeFullTargets asks all targets for their free space at once, if most will lack it. A STORE finds
// that out for one target at a time, and a relay takes much of the body before its target refuses.
func (w *write) excludeFullTargets(ctx context.Context, targets []wire.Contact) (remaining []wire.Contact) {
	if w.job.Size < minForwardSize || !w.isMostlyFull() {
		return targets
	}
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	isFull := make([]bool, len(targets))
	var queries sync.WaitGroup
	for index, target := range targets {
		queries.Go(func() {
			var holding wire.Holding
			err := w.uploader.endpoint.Call(ctx, target, &wire.Repair{Query: &w.job.Key}, &holding)
			isFull[index] = err == nil && !holding.HasReplica && holding.FreeBytes < uint64(chunkfile.GetFootprint(w.job.Size))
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
