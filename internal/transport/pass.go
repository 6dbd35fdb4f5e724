package transport

import "github.com/lumen-archive/lumen/internal/udp"

// event is a deferred callback: function if set, else OnSegment if segment is set, else
// OnProgress. The last two are frequent, so they avoid a closure.
type event struct {
	function func()
	exchange *Exchange
	offset   int
	segment  []byte
}

func (e *Endpoint) queueCallback(function func()) {
	if function != nil {
		e.events = append(e.events, event{function: function})
	}
}

// runPass processes trains and everything else that is due, and reports whether the endpoint is
// closed. Callbacks precede sending, so that a prompt reply shares a datagram with the ACK or the
// handshake response.
func (e *Endpoint) runPass(trains []udp.Train) (isClosed bool) {
	e.passMutex.Lock()
	defer e.passMutex.Unlock()
	e.lock()
	defer e.mutex.Unlock()
	e.isInPass, e.passStartedAt = true, e.now
	readAt, dueAt := e.now, e.timerDeadline
	if len(trains) > 0 && !trains[0].ReceivedAt.IsZero() {
		dueAt = min(dueAt, trains[0].ReceivedAt.Sub(e.epoch))
	}
	e.lateness.addSample(readAt, readAt-dueAt)
	for _, train := range trains {
		// Delay measurements would otherwise take a late wakeup of this process for a queue.
		receivedAt := readAt
		if !train.ReceivedAt.IsZero() {
			receivedAt = min(train.ReceivedAt.Sub(e.epoch), readAt)
		}
		e.receiveTrain(train, receivedAt)
	}
	for round := 0; ; round++ {
		e.runTimers()
		if len(e.events) > 0 {
			e.runEvents()
			e.startDials()
		}
		e.sendPackets()
		// Short of CPU, callbacks can cause further ones without end, and input would never be read.
		if len(e.events) == 0 || round > 0 && e.now-readAt > minLateness && !e.isClosed {
			break
		}
	}
	e.isInPass = false
	if !e.isClosed {
		e.armTimer()
	}
	return e.isClosed
}

func (e *Endpoint) runEvents() {
	events := e.events
	e.events = e.spareEvents
	e.runUnlocked(func() {
		for _, event := range events {
			switch x := event.exchange; {
			case event.function != nil:
				event.function()
			case event.segment != nil:
				x.call.OnSegment(event.offset, event.segment)
				releaseSegment(event.segment)
			default:
				x.isProgressQueued = false
				x.call.OnProgress(x.progress)
			}
		}
	})
	clear(events)
	e.spareEvents = events[:0]
}
