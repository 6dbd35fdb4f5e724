// Package files stores and fetches whole files and directory trees on top of a node's chunk
// operations, in bounded memory.
package files

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/upload"
)

// Fetcher fetches verified chunks. The returned channel has capacity for its one result.
type Fetcher interface {
	StartFetch(context.Context, download.Request) <-chan download.Result
}

// Saver stores a chunk durably. It does not use the data after it returns without an error.
type Saver interface {
	SaveChunk(context.Context, []byte, *identity.Publisher) (upload.Result, error)
}

// EarlySaver is a Saver that can look up a manifest's holders while its children are being saved.
type EarlySaver interface {
	// SaveChunkWhenReady sends no data before waitUntilReady, which may be nil, has returned nil.
	SaveChunkWhenReady(ctx context.Context, data []byte, publisher *identity.Publisher, waitUntilReady func() error) (upload.Result, error)
}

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

// start waits for room, calls begin on this goroutine, so that tasks begin in order, and runs the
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
