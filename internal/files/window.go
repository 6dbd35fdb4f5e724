package files

import (
	"context"
	"sync"
)

// minTaskWeight is the least that a task counts toward a window, which bounds their number.
const minTaskWeight = 256 << 10

// Window runs one transfer's tasks concurrently, within its size and its share of the memory. The
// first error cancels ctx.
type Window struct {
	Context context.Context
	Cancel  context.CancelCauseFunc
	memory  *Memory
	tasks   sync.WaitGroup

	mutex         sync.Mutex
	taskEnded     sync.Cond
	size          int
	reservedBytes int
}

// NewWindow returns a window of size bytes. The caller must call Wait.
func NewWindow(ctx context.Context, memory *Memory, size int) *Window {
	w := &Window{memory: memory, size: size}
	w.Context, w.Cancel = context.WithCancelCause(ctx)
	w.taskEnded.L = &w.mutex
	return w
}

// SetSize applies from the end of the next task on.
func (w *Window) SetSize(size int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.size = size
}

// Start waits for capacity, calls begin on this goroutine, so that tasks begin in order, and runs the
// function that it returns on another. Tasks must end once ctx does.
func (w *Window) Start(weight int, begin func() (finish func() error)) error {
	weight = max(weight, minTaskWeight)
	w.acquire(weight)
	if w.Context.Err() != nil {
		w.release(weight)
		return context.Cause(w.Context)
	}
	finish := begin()
	w.tasks.Go(func() {
		defer w.release(weight)
		if err := finish(); err != nil {
			w.Cancel(err)
		}
	})
	return nil
}

func (w *Window) acquire(weight int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for w.reservedBytes > 0 && (w.reservedBytes+weight > w.size || !w.memory.hasCapacity(w.reservedBytes, weight)) {
		w.taskEnded.Wait()
	}
	if w.reservedBytes == 0 {
		w.memory.addWindows(1)
	}
	w.reservedBytes += weight
	w.memory.reserve(weight)
}

func (w *Window) release(weight int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.memory.reserve(-weight)
	w.reservedBytes -= weight
	if w.reservedBytes == 0 {
		w.memory.addWindows(-1)
	}
	w.taskEnded.Broadcast()
}

// Wait cancels the tasks if producerErr is not nil, waits for them and returns the first error.
func (w *Window) Wait(producerErr error) error {
	if producerErr != nil {
		w.Cancel(producerErr)
	}
	w.tasks.Wait()
	defer w.Cancel(nil)
	return context.Cause(w.Context)
}
