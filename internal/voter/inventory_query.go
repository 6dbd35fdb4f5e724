package voter

import (
	"context"
	"time"

	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

// inventoryStallTimeout is how long an inventory may make no progress before the call is rejected.
const inventoryStallTimeout = 8 * time.Second

// InventoryQuery selects the first Limit positions from Start on.
type InventoryQuery struct {
	Start uint64
	Limit int
	// RecoveredShards and OmitsUnauthorized are those of wire.VoterCall.
	RecoveredShards   uint16
	OmitsUnauthorized bool
	// OnProgress has to be called after each read of the disk.
	OnProgress func()
}

// IsRecovered reports whether the repair has all marks of names in the shard of markPosition.
func (q InventoryQuery) IsRecovered(markPosition uint64) bool {
	return q.RecoveredShards>>position(markPosition).getShardIndex()&1 != 0
}

// answerInventory calls reject if the disk stalls, or before the caller's timeout. It returns once the read ends.
func (s *Service) answerInventory(request *rpc.Request, header *wire.VoterCall, reject func()) ([]uint64, error) {
	ctx, cancel := context.WithTimeout(request.Context(), pageTimeout/2)
	defer cancel()
	deadline := time.Now().Add(pageTimeout - inventoryStallTimeout)
	rejection := time.AfterFunc(inventoryStallTimeout, reject)
	defer rejection.Stop()
	return s.config.Storage.ListPositions(ctx, InventoryQuery{
		Start: *header.InventoryStart, Limit: inventoryPageLength, RecoveredShards: header.RecoveredShards, OmitsUnauthorized: header.OmitsUnauthorized,
		OnProgress: func() { rejection.Reset(min(inventoryStallTimeout, time.Until(deadline))) },
	})
}
