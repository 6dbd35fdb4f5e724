package upload

import (
	"context"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

// spillRecords sends the records outward, until one node has accepted for each of the 20 closest that is
// full, or the network is exhausted.
func (a *announcement) spillRecords(ctx context.Context, neighborhood lookup.Neighborhood) {
	if len(a.full) == 0 || a.uploader.controls.DisableSpillover {
		return
	}
	goal := min(max(len(a.recorded)+len(a.full), a.requiredCount), routing.NeighborhoodSize)
	asked := make(map[identity.NodeID]bool)
	offerRecords := func(farther []wire.Contact) {
		for len(farther) > 0 && len(a.recorded) < goal {
			var targets []wire.Contact
			for ; len(farther) > 0 && len(a.recorded)+len(targets) < goal; farther = farther[1:] {
				if id := farther[0].ID; !a.recorded[id] && !asked[id] && farther[0].Address.IsValid() {
					asked[id] = true
					targets = append(targets, farther[0])
				}
			}
			a.collectAnswers(ctx, a.sendRequests(targets), announceRoundTimeout/3, func() bool { return false })
		}
	}
	// A few more nodes usually suffice.
	if a.isFindable() && len(neighborhood.Closest) >= routing.NeighborhoodSize {
		offerRecords(a.uploader.listFarther(ctx, a.request.Key, neighborhood.Closest))
	}
	for width := routing.NeighborhoodSize; len(a.recorded) < goal && a.uploader.canWiden(neighborhood, width); {
		width *= 2
		var err error
		if neighborhood, err = a.uploader.findClosest(ctx, a.request.Key, width, false); err != nil {
			return
		}
		offerRecords(neighborhood.Closest[min(len(neighborhood.Closest), routing.NeighborhoodSize):])
	}
}
