package voter

import (
	"context"
	"slices"
	"sync"

	"github.com/lumen-archive/lumen/internal/wire"
)

// ListVoters returns the active voters of each shard whose list arrives within ctx, whether they are reachable or
// not. A node occurs once for each of its seats.
func (s *Service) ListVoters(ctx context.Context) []wire.Contact {
	votersByShard := make([][]wire.Contact, ShardCount)
	var tasks sync.WaitGroup
	for index := range votersByShard {
		tasks.Go(func() {
			votersByShard[index], _ = runTask(ctx, s, func(t *task) (voters []wire.Contact, err error) {
				shard := s.client.shards[index]
				err = shard.waitForList(t)
				for _, voter := range shard.list.Seats {
					if voter.isActive() {
						voters = append(voters, wire.Contact{Key: voter.Key, ID: voter.Key.ID(), Address: voter.Address})
					}
				}
				return voters, err
			})
		})
	}
	tasks.Wait()
	return slices.Concat(votersByShard...)
}
