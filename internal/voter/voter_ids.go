package voter

import (
	"context"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
)

// ListVoterIDs returns the active voters of key, whether they are reachable or not.
func (s *Service) ListVoterIDs(ctx context.Context, key chunk.Key) ([]identity.NodeID, error) {
	return runTask(ctx, s, func(t *task) (ids []identity.NodeID, err error) {
		shard := s.getClientShard(key)
		err = shard.waitForList(t)
		for _, voter := range shard.list.Seats {
			if voter.isActive() {
				ids = append(ids, voter.Key.ID())
			}
		}
		return ids, err
	})
}
