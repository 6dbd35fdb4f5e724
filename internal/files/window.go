package files

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

const (
	// windowSize bounds the memory of one transfer's chunks in flight.
	windowSize = 64 << 20
	// minChunkWeight is the least that a chunk counts toward windowSize, which allows 256 chunks.
	minChunkWeight = windowSize / 256
)

// window runs tasks concurrently while their weights total at most windowSize. The first error
// cancels ctx.
type window struct {
	ctx      context.Context
	cancel   context.CancelCauseFunc
	capacity *semaphore.Weighted
	tasks    sync.WaitGroup
}

func newWindow(ctx context.Context) *window {
	ctx, cancel := context.WithCancelCause(ctx)
	return &window{ctx: ctx, cancel: cancel, capacity: semaphore.NewWeighted(windowSize)}
}

// start waits for capacity, calls begin on this goroutine, so that tasks begin in order, and runs the
// function that it returns on another.
func (w *window) start(weight int, begin func() (finish func() error)) error {
	reserved := int64(min(max(weight, minChunkWeight), windowSize))
	if w.capacity.Acquire(w.ctx, reserved) != nil {
		return context.Cause(w.ctx)
	}
	finish := begin()
	w.tasks.Go(func() {
		defer w.capacity.Release(reserved)
		if err := finish(); err != nil {
			w.cancel(err)
		}
	})
	return nil
}

// wait cancels the tasks if producerErr is not nil, waits for them and returns the first error.
func (w *window) wait(producerErr error) error {
	if producerErr != nil {
		w.cancel(producerErr)
	}
	w.tasks.Wait()
	defer w.cancel(nil)
	return context.Cause(w.ctx)
}
