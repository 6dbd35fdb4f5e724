package voter

import (
	"context"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/wire"
)

// A derived mark is that of a key that names no chunk, as earlier releases wrote them for names. They and
// the statements need a majority, and a voter catches up with both before it counts in one.

// getDenialCount returns the number of denials with which earlier releases rule out a derived mark, however long the list is.
func (m *machine) getDenialCount() int { return max(m.quorumSize, m.seatCount/2) }

func isDerivedMerged(answer *wire.ShardAnswer) bool {
	return answer.IsMerged && !answer.AwaitsDerivedMerge || answer.IsDerivedMerged
}

func isOpenAndDerivedMerged(answer *wire.ShardAnswer) bool {
	return answer.IsOpen && isDerivedMerged(answer)
}

// hasDerivedWriteQuorum leaves too few other voters for a denial to an earlier release. It refuses a list that
// one of upgradeEpoch may replace without copying its marks.
func (r *round) hasDerivedWriteQuorum() bool {
	missing := r.list.listNodes(func(s seat) bool { return s.isCounted() && r.answers[s.Key] == nil })
	return r.list.Epoch != earlyUpgradeEpoch && r.hasMajority() && len(missing) < r.replica.getDenialCount()
}

// getMaxLackingCount returns how many merged voters can lack a derived mark that an earlier release has written.
// The replica has the marks of the voters that answered.
func (r *round) getMaxLackingCount() int {
	voterCount, quorumSize, denialCount := len(r.list.listNodes(seat.isCounted)), r.replica.quorumSize, r.replica.getDenialCount()
	count := max(0, min(denialCount-1, voterCount-quorumSize))
	if r.replica.hasFlag(flagNarrowWriter) {
		return count
	}
	return min(count, max(quorumSize-1, voterCount-denialCount))
}

// hasDerivedMergeQuorum reports whether the voters that answered include one of every majority, even if
// quorumSize - 1 of those that have restarted have old disks.
func (r *round) hasDerivedMergeQuorum() bool {
	votes := r.selectAnswers(storesStatements).countVotes()
	intactCount := max(0, votes.restartedCount-(r.replica.quorumSize-1))
	return votes.yesCount+intactCount >= votes.noCount-intactCount && votes.yesCount+intactCount > r.getMaxLackingCount()
}

// hasDerivedReadQuorum also covers the narrow writes of earlier releases, which need not have reached a majority.
func (r *round) hasDerivedReadQuorum() bool {
	remainingCount := len(r.list.listNodes(func(s seat) bool { return s.isCounted() && s.State < seatLeft }))
	expectedCount := min(r.replica.getDenialCount(), remainingCount-r.replica.quorumSize+1)
	return r.list.hasDerivedMarks() && r.hasMajority() && r.countVotes().yesCount >= expectedCount
}

// FindDerivedMark returns false, without an error, only if no earlier release has completed a write of the mark of key.
// The import of names needs it.
func (s *Service) FindDerivedMark(ctx context.Context, key chunk.Key) (isMarked bool, err error) {
	return runTask(ctx, s, func(t *task) (bool, error) {
		return s.getClientShard(key).findMark(t, getPosition(key), (*round).hasDerivedReadQuorum)
	})
}
