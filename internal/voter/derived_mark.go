package voter

import (
	"context"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/wire"
)

// A derived mark is that of a key that names no chunk. Every resolution of a name needs the denial of
// one, so they have a larger write quorum than other marks, and a smaller read quorum.
//
// Invariant: at most getMaxLackingCount voters are open, have merged with their seat, have intact disks,
// and lack a completed write. No change of the list adds one, because a voter merges all completed
// writes for each new seat, and a compaction copies them to all voters.

// getDenialCount returns the number of denials that rule out a derived mark, however long the list is.
func (m *machine) getDenialCount() int { return max(m.quorumSize, m.seatCount/2) }

func isDerivedMerged(answer *wire.ShardAnswer) bool { return answer.IsMerged || answer.IsDerivedMerged }

func isOpenAndDerivedMerged(answer *wire.ShardAnswer) bool {
	return answer.IsOpen && isDerivedMerged(answer)
}

// hasDerivedWriteQuorum refuses a list that one of upgradeEpoch may replace without copying its marks.
func (r *round) hasDerivedWriteQuorum() bool {
	return r.list.Epoch != earlyUpgradeEpoch && r.hasWriteQuorum() && r.countUnresponsive(seatLeft) < r.replica.getDenialCount() && r.isWide()
}

// isWide reports whether as many voters have answered as a denial needs.
func (r *round) isWide() bool {
	return r.countUnresponsive(seatActive) < r.replica.quorumSize || r.countAnswers(isOpenAndDerivedMerged) >= r.replica.getDenialCount()
}

// getMaxLackingCount returns the bound of the invariant. The replica has the marks of the voters that answered.
func (r *round) getMaxLackingCount() int {
	voterCount, quorumSize, denialCount := len(r.targets), r.replica.quorumSize, r.replica.getDenialCount()
	count := max(0, min(denialCount-1, voterCount-quorumSize))
	if r.replica.hasFlag(flagNarrowWriter) {
		return count
	}
	return min(count, max(quorumSize-1, voterCount-denialCount))
}

// hasDerivedMergeQuorum reports whether the voters that answered have every derived mark, even if
// quorumSize - 1 of those that have restarted have old disks.
func (r *round) hasDerivedMergeQuorum() bool {
	r = r.selectAnswers(storesStatements)
	restartedCount := r.countAnswers(func(answer *wire.ShardAnswer) bool { return answer.IsOpen && answer.WasDerivedMerged })
	intactCount := r.countAnswers(isOpenAndDerivedMerged) + max(0, restartedCount-(r.replica.quorumSize-1))
	return intactCount > r.getMaxLackingCount()
}

func (r *round) hasDerivedReadQuorum() bool {
	return r.list.hasDerivedMarks() && r.intersectsDerivedWrites()
}

// intersectsDerivedWrites does not count the voters that have left, if quorumSize others know of that: too
// few then remain for a wide write with an earlier list.
func (r *round) intersectsDerivedWrites() bool {
	quorumSize, denialCount := r.replica.quorumSize, r.countAnswers(isOpenAndDerivedMerged)
	remainingCount := len(r.list.listNodes(func(s seat) bool { return s.State < seatLeft }))
	return denialCount >= min(r.replica.getDenialCount(), max(quorumSize, remainingCount-quorumSize+1)) ||
		len(r.targets) >= quorumSize && r.countAnswers(isDerivedMerged) > len(r.targets)-quorumSize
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
	if err := s.verifyMark(keys[0]); err != nil {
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
