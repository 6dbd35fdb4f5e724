package control

import (
	"context"
	"slices"
	"sync"
)

const (
	// sharedMemory is divided equally among callers. One caller alone can fill a download's window.
	sharedMemory = 128 << 20
	// maxMemory bounds the buffers of all calls. The excess admits a new caller while the others
	// still hold their earlier shares.
	maxMemory = sharedMemory + 32<<20
	// The first call of a stream waits for no read-ahead, which can be slow or for lost chunks. It may fill
	// the memory up to maxFirstCallMemory, or up to maxSmallCallMemory if it has minCallWeight.
	maxFirstCallMemory = maxMemory + 48<<20
	maxSmallCallMemory = maxFirstCallMemory + 32<<20
	// saveReserve is for the first calls outside streams, such as saves, whatever the streams hold.
	saveReserve = 16 << 20
)

// admission bounds the memory that calls take in the node, whatever the number of callers. The zero
// value is ready to use.
type admission struct {
	mutex     sync.Mutex
	usedBytes int
	// saveBytes is the part of usedBytes outside streams.
	saveBytes int
	callers   map[uint64]*callerUsage
	waiters   []*waiter // In order of arrival.
}

type callerUsage struct {
	usedBytes int
	// callCount includes the calls that wait.
	callCount int
	// admittedCounts has the streams with admitted calls.
	admittedCounts map[uint64]int
}

type waiter struct {
	caller *callerUsage
	// streamID is 0 for a call that is no fetch of a stream.
	streamID uint64
	size     int
	admitted chan struct{}
}

func (w *waiter) getSaveSize() int {
	if w.streamID != 0 {
		return 0
	}
	return w.size
}

func (w *waiter) getFirstCallLimit() int {
	switch {
	case w.streamID == 0:
		return maxMemory
	case w.size <= minCallWeight:
		return maxSmallCallMemory
	}
	return maxFirstCallMemory
}

// acquire waits until the caller may use size more bytes.
func (a *admission) acquire(ctx context.Context, callerID, streamID uint64, size int) (release func(), err error) {
	w := a.enqueue(callerID, streamID, size)
	release = func() { a.remove(callerID, w) }
	select {
	case <-w.admitted:
		return release, nil
	case <-ctx.Done():
		release()
		return nil, context.Cause(ctx)
	}
}

func (a *admission) enqueue(callerID, streamID uint64, size int) *waiter {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.callers == nil {
		a.callers = make(map[uint64]*callerUsage)
	}
	if a.callers[callerID] == nil {
		a.callers[callerID] = &callerUsage{admittedCounts: make(map[uint64]int)}
	}
	w := &waiter{caller: a.callers[callerID], streamID: streamID, size: size, admitted: make(chan struct{})}
	w.caller.callCount++
	a.waiters = append(a.waiters, w)
	a.admitWaitersLocked()
	return w
}

func (a *admission) remove(callerID uint64, w *waiter) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if index := slices.Index(a.waiters, w); index >= 0 {
		a.waiters = slices.Delete(a.waiters, index, index+1)
	} else {
		a.usedBytes -= w.size
		a.saveBytes -= w.getSaveSize()
		w.caller.usedBytes -= w.size
		if w.caller.admittedCounts[w.streamID]--; w.caller.admittedCounts[w.streamID] == 0 {
			delete(w.caller.admittedCounts, w.streamID)
		}
	}
	w.caller.callCount--
	if w.caller.callCount == 0 {
		delete(a.callers, callerID)
	}
	a.admitWaitersLocked()
}

func (a *admission) hasWaiters() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return len(a.waiters) > 0
}

// admitWaitersLocked admits the first call of each stream, and then the further calls of callers that are
// within their share. A call that does not fit stops those after it with the same limit or a lower one, so
// that small calls cannot starve a large one.
func (a *admission) admitWaitersLocked() {
	exhaustedLimit := 0
	admitIfWithin := func(w *waiter, limit int) bool {
		if limit <= exhaustedLimit || a.usedBytes+w.size > limit {
			exhaustedLimit = max(exhaustedLimit, limit)
			return false
		}
		a.admitLocked(w)
		return true
	}
	hasReserve := true
	a.removeWaitersLocked(func(w *waiter) bool {
		if w.caller.admittedCounts[w.streamID] > 0 {
			return false
		}
		if w.streamID == 0 {
			if hasReserve = hasReserve && a.saveBytes+w.size <= saveReserve; hasReserve {
				a.admitLocked(w)
				return true
			}
		}
		return admitIfWithin(w, w.getFirstCallLimit())
	})
	a.removeWaitersLocked(func(w *waiter) bool {
		return w.caller.usedBytes+w.size <= sharedMemory/len(a.callers) && admitIfWithin(w, maxMemory)
	})
}

func (a *admission) admitLocked(w *waiter) {
	a.usedBytes += w.size
	a.saveBytes += w.getSaveSize()
	w.caller.usedBytes += w.size
	w.caller.admittedCounts[w.streamID]++
	close(w.admitted)
}

// removeWaitersLocked calls isAdmitted once for each waiter, in order of arrival.
func (a *admission) removeWaitersLocked(isAdmitted func(*waiter) bool) {
	remaining := a.waiters[:0]
	for _, w := range a.waiters {
		if !isAdmitted(w) {
			remaining = append(remaining, w)
		}
	}
	clear(a.waiters[len(remaining):])
	a.waiters = remaining
}
