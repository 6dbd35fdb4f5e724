package files

import (
	"context"
	"sync"
)

// minTaskWeight is the least that a task counts toward a window, which bounds their number.
const minTaskWeight = 256 << 10

// window runs one transfer's tasks concurrently, within its size and its share of the memory. The
// first error cancels ctx.
type window struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	memory *Memory
	size   int
	tasks  sync.WaitGroup

	mutex         sync.Mutex
	taskEnded     sync.Cond
	reservedBytes int
}

func newWindow(ctx context.Context, memory *Memory, size int) *window {
	w := &window{memory: memory, size: size}
	w.ctx, w.cancel = context.WithCancelCause(ctx)
	w.taskEnded.L = &w.mutex
	return w
}

// start waits for capacity, calls begin on this goroutine, so that tasks begin in order, and runs the
// function that it returns on another. Tasks must end once ctx does.
func (w *window) start(weight int, begin func() (finish func() error)) error {
	weight = max(weight, minTaskWeight)
	w.acquire(weight)
	if w.ctx.Err() != nil {
		w.release(weight)
		return context.Cause(w.ctx)
	}
	finish := begin()
	w.tasks.Go(func() {
		defer w.release(weight)
		if err := finish(); err != nil {
			w.cancel(err)
		}
	})
	return nil
}

func (w *window) acquire(weight int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for w.reservedBytes > 0 && (w.reservedBytes+weight > w.size || !w.memory.hasCapacity(w.reservedBytes, weight)) {
		w.taskEnded.Wait()
	}
	if w.reservedBytes == 0 {
		w.memory.addTransfers(1)
	}
	w.reservedBytes += weight
	w.memory.reserve(weight)
}

func (w *window) release(weight int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.memory.reserve(-weight)
	w.reservedBytes -= weight
	if w.reservedBytes == 0 {
		w.memory.addTransfers(-1)
	}
	w.taskEnded.Broadcast()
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
