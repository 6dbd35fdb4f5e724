package transport

import "slices"

// subscribeToSource registers the call with its Message.Source, if that body is still arriving.
func (x *Exchange) subscribeToSource() error {
	r := x.call.Message.Source
	if r == nil || r.message.isComplete() {
		return nil
	}
	if !r.isReceiving() {
		return ErrSourceAborted
	}
	r.subscribers = append(slices.DeleteFunc(r.subscribers, (*Exchange).isFinished), x)
	return nil
}

func (x *Exchange) isFinished() bool { return x.session == nil }

// notifySubscribers lets the subscribers send the segments that have arrived.
func (r *Request) notifySubscribers() {
	for _, x := range r.subscribers {
		if x.request != nil && !x.request.isStopped {
			x.request.body.updateAvailable()
		}
	}
}

// releaseSubscribers is called when r stops receiving. It aborts them if the body is incomplete.
func (r *Request) releaseSubscribers() {
	if !r.message.isComplete() {
		for _, x := range r.subscribers {
			x.abort(ErrSourceAborted)
		}
	}
	r.subscribers = nil
}

// getContiguousSize returns the size of the body up to its first incomplete segment. Whole segments
// keep the packets of a subscriber full.
func (m *incomingMessage) getContiguousSize() int {
	switch {
	case m.isComplete():
		return m.receivedCount
	case len(m.bodyReceived) == 0 || m.bodyReceived[0].start > 0:
		return 0
	}
	return m.bodyReceived[0].end / SegmentSize * SegmentSize
}
