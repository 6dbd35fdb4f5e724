package voter

import (
	"context"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/wire"
)

// A derived mark is that of a key that names no chunk. Every resolution of a name needs the denial of
// one, so they have a larger write quorum than other marks, and a smaller read quorum.
//
// Invariant: fewer than getDenialCount voters are open and merged, and lack a completed write. No change
// of the list adds one, because a voter merges all completed writes after each start, and for each new seat.

// getDenialCount returns the number of denials that rule out a derived mark, however long the list is.
func (m *machine) getDenialCount() int { return max(m.quorumSize, m.seatCount/2) }

// hasDerivedWriteQuorum refuses a list that one of upgradeEpoch may replace without copying its marks.
func (r *round) hasDerivedWriteQuorum() bool {
	return r.list.Epoch != earlyUpgradeEpoch && r.hasWriteQuorum() && r.countUnresponsive(seatLeft) < r.replica.getDenialCount()
}

// hasDerivedReadQuorum accepts the list of an upgrade, which lacks only the marks of a release that derived none.
func (r *round) hasDerivedReadQuorum() bool {
	if !r.list.IsComplete && r.list.Epoch != upgradeEpoch {
		return false
	}
	denialCount := r.countAnswers(func(answer *wire.ShardAnswer) bool { return isOpen(answer) && isMerged(answer) })
	return denialCount >= r.replica.getDenialCount() || r.intersectsWrites() && len(r.targets) >= r.replica.quorumSize
}

func (c *clientShard) writeDerivedMarks(t *task, keys []wire.SavedKey) error {
	return c.retry(t, func() error {
		first := &round{request: wire.ShardRequest{Saved: keys}, hasQuorum: (*round).hasDerivedWriteQuorum}
		if c.write(t, first) {
			return nil
		}
		return first.createQuorumError("confirmed", isOpen)
	})
}

// WriteDerivedMarks returns once neither FindDerivedMark nor FindMark can deny any of keys, which are
// up to 64 keys of one shard.
func (s *Service) WriteDerivedMarks(ctx context.Context, keys []wire.SavedKey) error {
	if len(keys) == 0 {
		return nil
	}
	if err := s.config.Authorizer.Verify(keys[0].Key, keys[0].Authorization); err != nil {
		return err
	}
	return s.runTask(ctx, func(t *task) error { return s.getClientShard(keys[0].Key).writeDerivedMarks(t, keys) })
}

// FindDerivedMark returns false, without an error, only if no WriteDerivedMarks of key had completed when it was called.
func (s *Service) FindDerivedMark(ctx context.Context, key chunk.Key) (isMarked bool, err error) {
	return runTask(ctx, s, func(t *task) (bool, error) {
		return s.getClientShard(key).findMark(t, getPosition(key), (*round).hasDerivedReadQuorum)
	})
}
