package transport

import (
	"sync"

	"github.com/lumen-archive/lumen/internal/udp"
)

// maxQueuedOutputs is about a millisecond of sending. It covers the wakeup of a thread.
const maxQueuedOutputs = 12

// outputQueue lets several goroutines seal outputs at once, outside the endpoint's mutex, and writes them in
// the order of their packet numbers. No goroutine waits for an earlier output: whoever seals the oldest writes
// the others that are ready.
type outputQueue struct {
	conn udp.Conn

	mutex sync.Mutex
	// hasShrunk signals that an output has been written.
	hasShrunk sync.Cond
	outputs   deque[*output]
	isWriting bool
}

func newOutputQueue(conn udp.Conn) *outputQueue {
	q := &outputQueue{conn: conn}
	q.hasShrunk.L = &q.mutex
	return q
}

// add fixes the position of o. It waits while the queue is full, so send must follow without the endpoint's mutex being needed.
func (q *outputQueue) add(o *output) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.outputs.length >= maxQueuedOutputs {
		q.hasShrunk.Wait()
	}
	q.outputs.pushBack(o)
}

// send seals o, and writes it unless an earlier output is unfinished. It does nothing if o is nil.
func (q *outputQueue) send(o *output) {
	if o == nil {
		return
	}
	o.sealDatagrams()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	o.isSealed = true
	if q.isWriting || !q.isFrontSealed() {
		return
	}
	q.isWriting = true
	q.writeFront()
	// The caller may be the one that reads the socket, which other senders must not keep busy.
	if q.isWriting = q.isFrontSealed(); q.isWriting {
		go q.writeSealedOutputs()
	}
}

func (q *outputQueue) writeSealedOutputs() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.isFrontSealed() {
		q.writeFront()
	}
	q.isWriting = false
}

func (q *outputQueue) isFrontSealed() bool {
	return q.outputs.length > 0 && q.outputs.getFront().isSealed
}

// writeFront releases mutex during the write.
func (q *outputQueue) writeFront() {
	o := q.outputs.getFront()
	q.mutex.Unlock()
	o.writeAndRelease(q.conn)
	q.mutex.Lock()
	q.outputs.popFront()
	q.hasShrunk.Broadcast()
}

// waitUntilEmpty returns at once if q is nil.
func (q *outputQueue) waitUntilEmpty() {
	if q == nil {
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.outputs.length > 0 {
		q.hasShrunk.Wait()
	}
}
