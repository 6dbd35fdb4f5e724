package voter

import (
	"context"
	"errors"
	"fmt"

	"github.com/lumen-archive/lumen/internal/chunk"
)

// FindDerivedMark is FindMark for a key that names no chunk. A release without voters has no such
// keys, so the list of an upgrade, which lacks that release's marks, can deny them.
func (s *Service) FindDerivedMark(ctx context.Context, key chunk.Key) (isMarked bool, err error) {
	isMarked, err = runTask(ctx, s, func(t *task) (bool, error) {
		return s.getClientShard(key).queryMark(t, getPosition(key), func(l *list) bool { return l.IsComplete || l.Epoch == upgradeEpoch })
	})
	if errors.Is(err, errNoReadQuorum) {
		err = fmt.Errorf("%w; if the others are permanently gone, %s", err, repairAdvice)
	}
	return isMarked, err
}
