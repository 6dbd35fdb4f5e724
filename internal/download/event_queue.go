package download

import (
	"slices"
	"sync"
)

const (
	// maxPendingEvents covers the burst of a gateway's streams that get their turns together.
	maxPendingEvents = 1024
	// maxRunCount is how many events a goroutine runs for others before it leaves the rest to a new one.
	maxRunCount = 32
)

// eventQueue is a mutex whose holder also runs the events that others have posted meanwhile, in order. Waiting for
// a mutex costs a thread's sleep and wakeup, which take longer than an event (journal/several-cores.md).
// The zero value is ready to use.
type eventQueue struct {
	// runMutex guards the state that the events use.
	runMutex sync.Mutex

	pendingMutex sync.Mutex
	pending      []func()
}

// Lock returns once every event that was posted before has run.
func (q *eventQueue) Lock() {
	q.runMutex.Lock()
	q.runPending(q.countPending())
}

// Unlock ends the hold of Lock.
func (q *eventQueue) Unlock() {
	q.runMutex.Unlock()
	if q.countPending() > 0 {
		go q.tryRun()
	}
}

// post runs event under the lock, now or after its holder's work. It waits only while the queue is full.
func (q *eventQueue) post(event func()) {
	if q.tryAppend(event) {
		q.tryRun()
		return
	}
	q.Lock()
	defer q.Unlock()
	event()
}

func (q *eventQueue) tryAppend(event func()) bool {
	q.pendingMutex.Lock()
	defer q.pendingMutex.Unlock()
	if len(q.pending) == maxPendingEvents {
		return false
	}
	q.pending = append(q.pending, event)
	return true
}

func (q *eventQueue) countPending() int {
	q.pendingMutex.Lock()
	defer q.pendingMutex.Unlock()
	return len(q.pending)
}

// takeOldest returns nil if no event is pending.
func (q *eventQueue) takeOldest() (event func()) {
	q.pendingMutex.Lock()
	defer q.pendingMutex.Unlock()
	if len(q.pending) == 0 {
		return nil
	}
	event = q.pending[0]
	q.pending = slices.Delete(q.pending, 0, 1)
	return event
}

// tryRun loses no event if the lock is taken, because its holder looks for some after releasing it.
func (q *eventQueue) tryRun() {
	if q.runMutex.TryLock() {
		defer q.Unlock()
		q.runPending(maxRunCount)
	}
}

func (q *eventQueue) runPending(maxCount int) {
	for range maxCount {
		event := q.takeOldest()
		if event == nil {
			return
		}
		event()
	}
}
