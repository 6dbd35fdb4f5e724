package records

import (
	"time"

	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

// legacyLeaveDuration exceeds the interval at which a legacy node probes its neighbors.
const legacyLeaveDuration = 20 * time.Second

// supportsLegacyLeave reports whether the sender of message is to count this node as a neighbor. A legacy
// node leaves only once its neighbors have answered. In a small network its legacy neighbors also have to
// evict it, which they do only with a quorum of neighbors.
func (s *Service) supportsLegacyLeave(message *wire.Neighbor) bool {
	if message.Version == 0 || message.Status == nil || message.Status.Format != 0 {
		return false
	}
	if message.Status.Leaving {
		s.legacyLeaveTime.Store(new(time.Now()))
		return true
	}
	leaveTime := s.legacyLeaveTime.Load()
	return leaveTime != nil && time.Since(*leaveTime) < legacyLeaveDuration && s.Endpoint.Table.CountLive() <= routing.NeighborhoodSize
}
