package repair

import (
	"context"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/rpc"
)

const (
	// maxMarkWrites bounds the writes that wait for voters, and maxUnmarkedKeys those that wait for a retry.
	maxMarkWrites, maxUnmarkedKeys = 1024, 1 << 15
	markRetryInterval              = time.Minute
)

// markWriter writes the marks of repaired chunks in the background, because a repair must not wait for voters.
type markWriter struct {
	// writeMark returns an error only if a retry can succeed.
	writeMark    func(context.Context, chunk.Key) error
	writes       errgroup.Group
	unmarkedKeys *lru.Cache[chunk.Key, struct{}]
}

func newMarkWriter(writeMark func(context.Context, chunk.Key) error) *markWriter {
	w := &markWriter{writeMark: writeMark}
	w.writes.SetLimit(maxMarkWrites)
	w.unmarkedKeys, _ = lru.New[chunk.Key, struct{}](maxUnmarkedKeys) // Only a size below 1 is an error.
	return w
}

func (w *markWriter) startWrite(ctx context.Context, key chunk.Key) {
	isStarted := w.writes.TryGo(func() error {
		w.attemptWrite(ctx, key)
		return nil
	})
	if !isStarted {
		w.unmarkedKeys.Add(key, struct{}{})
	}
}

func (w *markWriter) attemptWrite(ctx context.Context, key chunk.Key) (isDone bool) {
	if w.writeMark(ctx, key) == nil {
		return true
	}
	w.unmarkedKeys.Add(key, struct{}{})
	return false
}

// runRetries pauses after each failure, so an outage of the voters costs one write in markRetryInterval.
func (w *markWriter) runRetries(ctx context.Context) {
	for ctx.Err() == nil {
		if key, _, isFound := w.unmarkedKeys.RemoveOldest(); !isFound || !w.attemptWrite(ctx, key) {
			rpc.Sleep(ctx, markRetryInterval)
		}
	}
}

// markStoredChunk skips a chunk that is no longer readable.
func (s *Service) markStoredChunk(ctx context.Context, key chunk.Key) error {
	if authorization, err := s.Store.ReadAuthorization(key); err == nil {
		return s.MarkSaved(ctx, key, authorization)
	}
	return nil
}
