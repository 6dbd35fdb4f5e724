package transport

import (
	"sync"
	"sync/atomic"
)

// passQueue runs the passes of the socket's reads in order. A receiver that has run its own pass also runs those that are
// ready behind it, because waking their receivers first would leave the serial part idle for as long as a pass takes.
type passQueue struct {
	// waitingCount is the number of inputs whose pass has not begun. It falls only under the endpoint's mutex.
	waitingCount atomic.Int32

	mutex     sync.Mutex
	inputs    deque[*input]
	isRunning bool
}

// queuedInput is the state of an input in the passQueue.
type queuedInput struct {
	isQueued bool
	// isReady is guarded by the queue's mutex.
	isReady bool
	// hasRun receives true when another receiver has run the input's pass, or false if its own receiver has to.
	hasRun chan bool
	// unsent is the output of that pass.
	unsent *output
}

// add fixes the position of in. Its receiver has to call runQueuedPass.
func (q *passQueue) add(in *input) {
	q.waitingCount.Add(1)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	in.isQueued, in.isReady = true, false
	q.inputs.pushBack(in)
}

// tryStart marks in as ready, and reports whether its receiver runs it. Otherwise it has to wait for in.hasRun.
func (q *passQueue) tryStart(in *input) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	in.isReady = true
	if q.isRunning || q.inputs.getFront() != in {
		return false
	}
	q.isRunning = true
	return true
}

// advance removes the input that has run, and returns the next. If that is not ready, it returns nil and ends the caller's turn.
func (q *passQueue) advance() *input {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.inputs.popFront()
	q.isRunning = q.inputs.length > 0 && q.inputs.getFront().isReady
	if !q.isRunning {
		return nil
	}
	return q.inputs.getFront()
}

// runQueuedPass returns when the pass of in has run, and its output has been sent.
func (e *Endpoint) runQueuedPass(in *input) {
	q := &e.receivers.passes
	if !q.tryStart(in) && <-in.hasRun {
		e.outputQueue.send(in.unsent)
		return
	}
	unsent, _ := e.runExclusivePass(in)
	next := q.advance()
	if next == nil {
		e.outputQueue.send(unsent)
		return
	}
	go e.outputQueue.send(unsent)
	// The segments of in wait meanwhile, so the turn is limited.
	for count := 0; next != nil && count < maxWorkerCount; count++ {
		current := next
		current.unsent, _ = e.runExclusivePass(current)
		next = q.advance()
		current.hasRun <- true
	}
	if next != nil {
		next.hasRun <- false
	}
}
