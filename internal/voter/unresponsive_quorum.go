package voter

import (
	"context"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/rpc"
)

// CountUnresponsiveQuorum returns how many voters of key's shard do not answer and have not left, or 0 if
// those are too few to accept a write without the others. Answers are reported as progress to ctx.
func (s *Service) CountUnresponsiveQuorum(ctx context.Context, key chunk.Key) (int, error) {
	return runTask(ctx, s, func(t *task) (unresponsiveCount int, err error) {
		shard := s.getClientShard(key)
		countUnresponsive := func(r *round) int { return r.countUnresponsive(seatExpired) }
		maxAnswerCount := 0 // Of all attempts, so that repeated answers are no progress.
		hasQuorum := func(r *round) bool {
			if len(r.answers) > maxAnswerCount {
				maxAnswerCount = len(r.answers)
				rpc.ReportProgress(ctx)
			}
			return countUnresponsive(r) < shard.quorumSize
		}
		err = shard.retry(t, func() error {
			probe := &round{hasQuorum: hasQuorum}
			if shard.runRound(t, probe) {
				return nil
			}
			if probe.isObsolete() || shard.outdatedList != nil || len(probe.answers) == 0 {
				return probe.createQuorumError("answered for", hasAnswered)
			}
			unresponsiveCount = countUnresponsive(probe)
			return nil
		})
		return unresponsiveCount, err
	})
}
