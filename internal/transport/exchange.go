package transport

import (
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
)

// Exchange is a call in progress.
type Exchange struct {
	endpoint *Endpoint
	peer     Peer
	call     Call

	// attachedAt is when the call was given to its present session.
	attachedAt instant
	// session is nil once the call has finished.
	session *session
	id      int
	// request is nil while the call waits for the handshake.
	request    *outgoingMessage
	response   incomingMessage
	hasRetried bool
	// isIgnoring is set when the response has a type that this endpoint cannot decode.
	isIgnoring bool
	// bodySession has carried the response's body. Unlike session, it outlasts the call.
	bodySession *session

	// Guarded by the endpoint's passMutex.
	progress         int
	isProgressQueued bool
	segments         []Segment

	// deferredBatchCount is the OnSegments calls that receivers still have to make. runOnDone waits for them.
	deferredBatchCount atomic.Int32
	runOnDone          func()
}

// Start sends a request to peer. Every failure is reported through call.OnDone.
func (e *Endpoint) Start(peer Peer, call Call) *Exchange {
	x := &Exchange{endpoint: e, peer: peer, call: call}
	x.call.Message.copyHeader()
	e.lock()
	defer e.unlock()
	if err := checkMessage(&call.Message); err != nil {
		x.finish(Response{}, err)
	} else if err := x.subscribeToSource(); err != nil {
		x.finish(Response{}, err)
	} else {
		x.connect()
	}
	return x
}

// Cancel tells the peer to stop, and fails the call with ErrCanceled unless it has finished.
// Callbacks that are already queued still run.
func (x *Exchange) Cancel() {
	x.endpoint.lock()
	defer x.endpoint.unlock()
	x.abort(ErrCanceled)
}

// GetAcknowledgedBytes returns how much of the request body the peer has acknowledged.
func (x *Exchange) GetAcknowledgedBytes() int {
	x.endpoint.mutex.Lock()
	defer x.endpoint.mutex.Unlock()
	if x.request == nil {
		return 0
	}
	return x.request.body.ackedCount
}

// TakePacketCounts returns how many packets were due on the session of the response's body, and its part
// of Stats.MissedPackets, since any of that session's exchanges last took them.
func (x *Exchange) TakePacketCounts() (packetCount, missedCount int64) {
	x.endpoint.mutex.Lock()
	defer x.endpoint.mutex.Unlock()
	if x.bodySession == nil {
		return 0, 0
	}
	return x.bodySession.acks.takeCounts()
}

func (x *Exchange) connect() {
	if x.endpoint.isClosed {
		x.finish(Response{}, ErrClosed)
	} else if s, err := x.endpoint.getSessionForCall(x.peer); err != nil {
		x.finish(Response{}, err)
	} else {
		x.attach(s)
	}
}

func (x *Exchange) isEarly() bool {
	config := &x.endpoint.config
	return (config.EarlyTypes & config.BaseTypes).Has(x.call.Message.Type)
}

func (x *Exchange) attach(s *session) {
	x.attachedAt = s.endpoint.now
	x.session, x.id, x.request = s, s.nextExchangeID, nil
	x.response = incomingMessage{bodyLimit: MaxBodySize}
	if x.call.AcceptsRepair {
		x.response.decoder = new(repairDecoder)
	}
	s.nextExchangeID++
	if s.calls == nil {
		s.calls = make(map[int]*Exchange)
	}
	s.calls[x.id] = x
	s.touch()
	if s.dial == nil || x.isEarly() {
		x.sendRequest()
	}
}

func (x *Exchange) sendRequest() {
	s := x.session
	if x.call.CheckPeer != nil && !x.isEarly() {
		if err := x.call.CheckPeer(s.value); err != nil {
			x.abort(err)
			return
		}
	}
	var err error
	if x.request, err = s.sendMessage(&x.call.Message, x.id, false); err != nil {
		x.abort(err)
		return
	}
	// A lost range request would idle its share of the downlink for a probe timeout.
	s.acks.sendTwice = s.acks.sendTwice || x.call.OnSegments != nil && s.endpoint.uplink.isLossy() && !x.call.Message.IsCrowded
}

func (x *Exchange) detach() {
	if s := x.session; s != nil {
		delete(s.calls, x.id)
		s.touch()
		x.request.stop()
		x.response.releaseSegments()
		x.session = nil
	}
}

// listCalls returns the session's calls in the order in which they started.
func (s *session) listCalls() []*Exchange {
	return slices.SortedFunc(maps.Values(s.calls), func(a, b *Exchange) int { return a.id - b.id })
}

// canRetry reports whether the call can move to a new session without the caller noticing.
func (x *Exchange) canRetry() bool {
	return x.endpoint.config.EarlyTypes.Has(x.call.Message.Type) && !x.hasRetried && !x.response.hasHeader && x.response.receivedCount == 0
}

func (x *Exchange) retry() {
	// The reset came from the session's address, so the peer is still there.
	x.peer.Address, x.hasRetried = x.session.getPeerAddress(), true
	x.detach()
	x.connect()
}

// abort fails an unfinished call. The CANCEL is sent even if the request was not, because it
// closes the gap in the exchange IDs that the peer has seen.
func (x *Exchange) abort(cause error) {
	if x.session != nil {
		x.session.queueControlFrame(controlFrame{frameType: frameCancel, id: x.id})
		x.finish(Response{}, cause)
	}
}

func (x *Exchange) finish(response Response, err error) {
	if err == nil && x.endpoint.now-x.attachedAt <= maxFastHandshake {
		x.endpoint.dialer.backoff.recordAnswer(x.endpoint.now)
	}
	x.detach()
	x.endpoint.queueCallback(x.call.Message.Release)
	x.call.Message, x.response = Message{}, incomingMessage{}
	if onDone := x.call.OnDone; onDone != nil {
		x.runOnDone = func() { onDone(response, err) }
		x.endpoint.queueCallback(x.releaseOnDone)
	}
}

func (x *Exchange) buildResponse() Response {
	m := &x.response
	return Response{Type: m.envelope.messageType, Header: m.header, Body: m.body, BodySize: m.envelope.bodySize, Session: x.session.getSnapshot()}
}

func (s *session) receiveResponseFragment(f *fragment) error {
	e, x := s.endpoint, s.calls[f.exchangeID]
	e.DownloadCap.chargeResponse(f)
	if x == nil || x.isIgnoring {
		e.stats.DuplicateBytes += int64(len(f.data))
		return nil
	}
	if size := max(f.envelope.bodySize, f.getBodyEnd()); size > x.call.MaxResponseBody {
		x.abort(fmt.Errorf("%w: response body of at least %d bytes, MaxResponseBody is %d", ErrTooLarge, size, x.call.MaxResponseBody))
		return nil
	}
	err := x.receiveFragment(f)
	if err == nil && x.response.decoder != nil && !x.response.isComplete() {
		err = x.applyRepair(f)
	}
	if err == nil && !x.isIgnoring && x.response.isComplete() {
		x.finish(x.buildResponse(), nil)
	}
	return err
}

func (x *Exchange) receiveFragment(f *fragment) error {
	switch {
	case f.isHeader:
		return x.receiveHeaderFragment(f)
	case f.isRepair:
		return x.response.addEnvelope(f)
	default:
		return x.receiveBodyFragment(f)
	}
}

func (x *Exchange) receiveHeaderFragment(f *fragment) error {
	e, m := x.endpoint, &x.response
	hadHeader := m.hasHeader
	if err := m.addHeaderFragment(f, &e.stats); err != nil || hadHeader || !m.hasHeader {
		return err
	}
	// The peer reads no more of the request once it has responded.
	x.request.stop()
	if x.isIgnoring = !e.observeMessage(m); x.isIgnoring {
		return nil
	}
	if onHeader := x.call.OnHeader; onHeader != nil {
		response := x.buildResponse()
		e.queueCallback(func() { onHeader(response) })
	}
	if x.call.OnSegments != nil {
		x.queueCompleteSegments(0, m.envelope.bodySize)
	} else if m.envelope.bodySize > 0 {
		m.setBody(make([]byte, m.envelope.bodySize))
	}
	return nil
}

func (x *Exchange) receiveBodyFragment(f *fragment) error {
	e, m := x.endpoint, &x.response
	isDelivering := m.hasHeader && x.call.OnSegments != nil
	var onWholeSegment func(offset int, segment []byte)
	if isDelivering {
		onWholeSegment = x.queueBorrowedSegment
	}
	if err := m.addBodyFragment(f, &e.stats, onWholeSegment); err != nil {
		return err
	}
	x.bodySession = x.session
	if x.call.OnProgress != nil && m.receivedCount > x.progress {
		if x.progress = m.receivedCount; !x.isProgressQueued {
			x.isProgressQueued = true
			e.events = append(e.events, event{exchange: x})
		}
	}
	if isDelivering {
		x.queueCompleteSegments(f.offset, f.getBodyEnd())
	}
	return nil
}
