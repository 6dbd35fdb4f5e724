package transport

// event is a deferred callback: function if set, else OnSegments or OnProgress. The last two are frequent,
// so they avoid a closure.
type event struct {
	function    func()
	exchange    *Exchange
	hasSegments bool
}

func (e *Endpoint) queueCallback(function func()) {
	if function != nil {
		e.events = append(e.events, event{function: function})
	}
}

// runPass processes in and everything else that is due, and reports whether the endpoint is closed.
func (e *Endpoint) runPass(in *input) (isClosed bool) {
	unsent, isClosed := e.runExclusivePass(in)
	e.outputQueue.send(unsent)
	return isClosed
}

// runExclusivePass is runPass up to the result of takeOutput. Callbacks precede sending, so that a prompt
// reply shares a datagram with the ACK or the handshake response.
func (e *Endpoint) runExclusivePass(in *input) (unsent *output, isClosed bool) {
	e.passMutex.Lock()
	defer e.passMutex.Unlock()
	e.lock()
	defer e.mutex.Unlock()
	e.isInPass, e.passStartedAt = true, e.now
	if in.isQueued {
		e.receivers.passes.waitingCount.Add(-1)
	}
	readAt, dueAt := e.now, e.timerDeadline
	if len(in.arrivals) > 0 && !in.arrivals[0].receivedAt.IsZero() {
		dueAt = min(dueAt, in.arrivals[0].receivedAt.Sub(e.epoch))
	}
	e.lateness.addSample(readAt, readAt-dueAt)
	for index := 0; index < len(in.arrivals) && !e.isClosed; index++ {
		// Delay measurements would otherwise take a late wakeup of this process for a queue.
		a, receivedAt := &in.arrivals[index], readAt
		if !a.receivedAt.IsZero() {
			receivedAt = min(a.receivedAt.Sub(e.epoch), readAt)
		}
		e.receiveArrival(a, receivedAt)
	}
	if in.keyExchange != nil {
		e.finishKeyExchange(in.keyExchange)
	}
	for round := 0; ; round++ {
		e.runTimers()
		if len(e.events) > 0 {
			e.runEvents(in)
			e.startDials()
		}
		e.sendPackets()
		// Short of CPU, callbacks can cause further ones without end, and input would never be read.
		if len(e.events) == 0 || round > 0 && e.now-readAt > minLateness && !e.isClosed {
			break
		}
		e.flushOutput()
	}
	e.isInPass = false
	unsent = e.takeOutput()
	if !e.isClosed {
		e.armTimer()
	}
	return unsent, e.isClosed
}

func (e *Endpoint) runEvents(in *input) {
	events := e.events
	e.events = e.spareEvents
	e.runUnlocked(func() {
		for _, event := range events {
			switch x := event.exchange; {
			case event.hasSegments:
				x.runSegmentEvent(in)
			case event.function != nil:
				event.function()
			default:
				x.isProgressQueued = false
				x.call.OnProgress(x.progress)
			}
		}
	})
	clear(events)
	e.spareEvents = events[:0]
}
