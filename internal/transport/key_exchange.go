package transport

import (
	"bytes"
	"time"
)

// maxPendingKeyExchanges is a wait of about 50 ms for one fast core, which is well below an initiator's first timeout.
const maxPendingKeyExchanges = 256

// keyExchange is an admitted initiation, and then the result of answering it.
type keyExchange struct {
	// isRedial is set if refusalLog has admitted the caller.
	isRedial   bool
	initiation initiationID
	header     handshakeHeader
	id         sessionID
	message    []byte

	result   acceptedHandshake
	err      error
	duration time.Duration
}

// keyExchangeQueue keeps key exchanges off the goroutine that reads the socket, where each would delay
// dozens of trains. Its workers exist only while it has work, and leave one core to the rest of the process.
type keyExchangeQueue struct {
	waiting deque[*keyExchange]
	// pending has the initiations from their admission to their session, so that a retransmission starts no second exchange.
	pending     map[initiationID]bool
	workerCount int
}

// startKeyExchange runs x at once if the endpoint has one worker. It must be called in a pass.
func (e *Endpoint) startKeyExchange(x *keyExchange) {
	if e.workerCount == 1 {
		e.runUnlocked(func() { e.computeKeyExchange(x) })
		e.finishKeyExchange(x)
		return
	}
	q := &e.keyExchanges
	if q.pending == nil {
		q.pending = make(map[initiationID]bool)
	}
	q.pending[x.initiation] = true
	x.message = bytes.Clone(x.message)
	q.waiting.pushBack(x)
	if q.workerCount < e.workerCount-1 {
		q.workerCount++
		e.goroutines.Go(e.runKeyExchanges)
	}
}

func (e *Endpoint) runKeyExchanges() {
	in := new(input)
	for in.keyExchange = e.takeKeyExchange(); in.keyExchange != nil; in.keyExchange = e.takeKeyExchange() {
		e.computeKeyExchange(in.keyExchange)
		e.runPass(in)
	}
}

// takeKeyExchange returns nil if the worker has to end.
func (e *Endpoint) takeKeyExchange() *keyExchange {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	q := &e.keyExchanges
	if q.waiting.length == 0 || e.isClosed {
		q.workerCount--
		return nil
	}
	return q.waiting.popFront()
}

// computeKeyExchange runs without mutex.
func (e *Endpoint) computeKeyExchange(x *keyExchange) {
	startTime := time.Now()
	x.result, x.err = e.answerInitiation(x.id, x.message)
	x.duration = time.Since(startTime)
}
