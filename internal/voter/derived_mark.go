package voter

import (
	"context"
	"fmt"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/wire"
)

// FindDerivedMark is FindMark for a key that names no chunk. A release without voters has no such
// keys, so the list of an upgrade, which lacks that release's marks, can deny them.
func (s *Service) FindDerivedMark(ctx context.Context, key chunk.Key) (isMarked bool, err error) {
	c := s.getClientShard(key)
	return runTask(ctx, s, func(t *task) (isMarked bool, err error) {
		err = c.retry(t, func() error {
			read := &round{request: wire.ShardRequest{Query: new(uint64(getPosition(key)))}, hasQuorum: func(r *round) bool {
				isComplete := r.list.IsComplete || r.list.Epoch == upgradeEpoch
				return r.countAnswers(hasMark) > 0 || isComplete && r.hasReadQuorum()
			}}
			if !c.runRound(t, read) {
				return fmt.Errorf("%d of the %d voters of shard %d answered; if the others are permanently gone, %s",
					read.countAnswers(isMerged), len(read.targets), c.index, repairAdvice)
			}
			isMarked = read.countAnswers(hasMark) > 0
			return nil
		})
		return isMarked, err
	})
}
