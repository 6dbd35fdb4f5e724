package catalog

import (
	"context"
	"sync"
	"time"
)

const (
	// initialWindowSize lets the window grow although one page waits for a failed node.
	initialWindowSize = 2
	// targetPageTime exceeds the time of a page that the tables have not cached.
	targetPageTime = 2 * loadTimeout
)

// pageWindow limits the pages in transfer, so that they fit a slow downlink. Its size
// follows the number of pages that take targetPageTime together.
type pageWindow struct {
	freeSlots chan struct{}
	mutex     sync.Mutex // Guards size.
	size      int
}

func newPageWindow() *pageWindow {
	w := &pageWindow{freeSlots: make(chan struct{}, stripeCount), size: initialWindowSize}
	for range w.size {
		w.freeSlots <- struct{}{}
	}
	return w
}

// acquireSlot returns a function that takes the page's IdleTime, which is no measure of the downlink.
func (w *pageWindow) acquireSlot(ctx context.Context) (releaseSlot func(idleTime time.Duration), err error) {
	select {
	case <-w.freeSlots:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	startTime, startSize := time.Now(), w.size
	return func(idleTime time.Duration) {
		targetSize := time.Duration(startSize) * targetPageTime / max(time.Since(startTime)-idleTime, 1)
		w.releaseSlot(int(min(max(targetSize, 1), stripeCount)))
	}, nil
}

// releaseSlot can shrink the window only by the slot that it releases.
func (w *pageWindow) releaseSlot(targetSize int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.size--
	for w.size < targetSize {
		w.size++
		w.freeSlots <- struct{}{}
	}
}
