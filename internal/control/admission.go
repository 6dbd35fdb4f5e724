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
)

// admission bounds the memory that calls take in the node, whatever the number of callers. The zero
// value is ready to use.
type admission struct {
	mutex     sync.Mutex
	usedBytes int
	callers   map[uint64]*callerUsage
	waiters   []*waiter // In order of arrival.
}

type callerUsage struct {
	usedBytes int
	// callCount includes the calls that wait.
	callCount int
}

type waiter struct {
	caller   *callerUsage
	size     int
	admitted chan struct{}
}

// acquire waits until the caller may use size more bytes.
func (a *admission) acquire(ctx context.Context, callerID uint64, size int) (release func(), err error) {
	w := a.enqueue(callerID, size)
	release = func() { a.remove(callerID, w) }
	select {
	case <-w.admitted:
		return release, nil
	case <-ctx.Done():
		release()
		return nil, context.Cause(ctx)
	}
}

func (a *admission) enqueue(callerID uint64, size int) *waiter {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.callers == nil {
		a.callers = make(map[uint64]*callerUsage)
	}
	if a.callers[callerID] == nil {
		a.callers[callerID] = new(callerUsage)
	}
	w := &waiter{caller: a.callers[callerID], size: size, admitted: make(chan struct{})}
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
		w.caller.usedBytes -= w.size
	}
	w.caller.callCount--
	if w.caller.callCount == 0 {
		delete(a.callers, callerID)
	}
	a.admitWaitersLocked()
}

// admitWaitersLocked passes over callers that have their share. It stops at the first other call
// that does not fit, so that small calls cannot starve a large one.
func (a *admission) admitWaitersLocked() {
	for index := 0; index < len(a.waiters); {
		w := a.waiters[index]
		if w.caller.usedBytes > 0 && w.caller.usedBytes+w.size > sharedMemory/len(a.callers) {
			index++
			continue
		}
		if a.usedBytes+w.size > maxMemory {
			return
		}
		a.usedBytes += w.size
		w.caller.usedBytes += w.size
		a.waiters = slices.Delete(a.waiters, index, index+1)
		close(w.admitted)
	}
}
