package voter

import (
	"context"
	"sync/atomic"

	"github.com/lumen-archive/lumen/internal/chunk"
)

// FindMarkOrDenial is FindMark that also reports whether any voter that has caught up has denied the mark.
// With an error, that is no proof: the voter may have missed the write.
func (s *Service) FindMarkOrDenial(ctx context.Context, key chunk.Key) (isMarked, hasDenial bool, err error) {
	var isDenied atomic.Bool
	isMarked, err = runTask(ctx, s, func(t *task) (bool, error) {
		return s.getClientShard(key).findMark(t, getPosition(key), func(r *round) bool {
			if r.list.IsComplete && r.countAnswers(isMerged) > 0 {
				isDenied.Store(true)
			}
			return r.canDeny()
		})
	})
	return isMarked, isDenied.Load(), err
}
