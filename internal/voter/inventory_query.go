package voter

import (
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/wire"
)

// inventoryTimeout is how long the read of a page may take before the call is rejected.
const inventoryTimeout = 8 * time.Second

// InventoryQuery selects the first Limit positions from Start on.
type InventoryQuery struct {
	Start uint64
	Limit int
	// OmitsUnauthorized is that of wire.VoterCall.
	OmitsUnauthorized bool
}

// answerInventory calls reject if the disk stalls. It returns once the read ends.
func (s *Service) answerInventory(header *wire.VoterCall, reject func()) ([]uint64, error) {
	rejection := time.AfterFunc(inventoryTimeout, reject)
	defer rejection.Stop()
	positions, err := s.config.Storage.ListPositions(InventoryQuery{Start: *header.InventoryStart, Limit: inventoryPageLength, OmitsUnauthorized: header.OmitsUnauthorized})
	if last := header.InventoryLast; last != nil {
		positions = slices.DeleteFunc(positions, func(position uint64) bool { return position > *last })
	}
	return positions, err
}
