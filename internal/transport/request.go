package transport

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/chunkbuffer"
)

const (
	// maxOpenRequests bounds a session's requests that are unanswered or whose response is in flight.
	maxOpenRequests = 1024
	// maxUnclaimedBytes bounds the memory of partly received requests over all sessions. Each is
	// charged unclaimedRequestSize, the most that a peer can send without a grant.
	maxUnclaimedBytes    = 64 << 20
	unclaimedRequestSize = MaxHeaderSize + SegmentSize
	requestRetryAfter    = 100 * time.Millisecond
)

var errAlreadyResponded = errors.New("the request already has a response")

// Request is a received request whose header is complete.
type Request struct {
	Type     MessageType
	Header   []byte
	BodySize int
	Session  Session

	session     *session
	id          int
	message     incomingMessage
	isUnclaimed bool
	openOnce    sync.Once
	// subscribers are the calls whose Message.Source is this request, while it is receiving.
	subscribers []*Exchange
	// bodyDone, created by OpenBody, is closed when the body is complete or will never be.
	bodyDone chan struct{}
	response *outgoingMessage
	release  func()
	// cause is set when the request has ended.
	cause      error
	ctx        context.Context
	cancel     context.CancelCauseFunc
	isObserved bool
	// reportOutcome is guarded by the endpoint's passMutex.
	reportOutcome func(Outcome)
}

// Context ends when the caller cancels, the session dies or the response has been delivered.
func (r *Request) Context() context.Context {
	e := r.session.endpoint
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if r.ctx == nil {
		if r.ctx, r.cancel = context.WithCancelCause(context.Background()); r.cause != nil {
			r.cancel(r.cause)
		}
	}
	return r.ctx
}

// OpenBody lets the peer send a body above SegmentSize, so rejecting a request on its header is
// cheap. It returns the body's buffer, or nil if the request has ended. Until ReadBody succeeds, the
// buffer may only be used with Message.Source. Once the request has its body or a response, the
// caller may recycle the buffer with chunkbuffer.Release.
func (r *Request) OpenBody() []byte {
	r.openOnce.Do(r.allocateBody)
	return r.message.body
}

func (r *Request) allocateBody() {
	e, m := r.session.endpoint, &r.message
	var body []byte
	if body = chunkbuffer.Acquire(r.BodySize); body == nil && r.BodySize > SegmentSize {
		body = make([]byte, r.BodySize)
	}
	e.lock()
	defer e.unlock()
	r.bodyDone = make(chan struct{})
	if r.isReceiving() && body != nil {
		m.setBody(body)
		r.setUnclaimed(false)
		e.grantBody(r)
	}
	r.signalBody()
}

// ReadBody calls OpenBody and waits for the body. It must not be called from a callback.
func (r *Request) ReadBody(ctx context.Context) ([]byte, error) {
	e, m := r.session.endpoint, &r.message
	r.OpenBody()
	select {
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	case <-r.bodyDone:
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if m.isComplete() {
		return m.body, nil
	}
	return nil, r.getStateError()
}

// Respond queues the response. After ErrUnadvertised or ErrTooLarge it may be called again.
func (r *Request) Respond(message Message) error {
	message.copyHeader()
	repairRows := r.session.encodeRepair(&message)
	e := r.session.endpoint
	e.lock()
	defer e.unlock()
	err := r.getStateError()
	if err == nil {
		err = checkMessage(&message)
	}
	if err == nil {
		r.response, err = r.session.sendMessage(&message, r.id, true)
	}
	if err != nil {
		e.queueCallback(message.Release)
		return err
	}
	r.response.queueRepair(repairRows)
	r.release = message.Release
	r.response.onAcknowledged = func() { r.finish(errAlreadyResponded) }
	r.stopReceiving(Answered)
	return nil
}

// Abort ends a request that has no response, without notice to the peer.
func (r *Request) Abort() {
	e := r.session.endpoint
	e.lock()
	defer e.unlock()
	if r.getStateError() == nil {
		r.finish(ErrCanceled)
		r.session.touch()
	}
}

func (r *Request) getStateError() error {
	if r.response != nil {
		return errAlreadyResponded
	}
	return r.cause
}

func (r *Request) isReceiving() bool { return r.getStateError() == nil && !r.message.isComplete() }

func (r *Request) signalBody() {
	if r.bodyDone == nil || r.isReceiving() {
		return
	}
	select {
	case <-r.bodyDone:
	default:
		close(r.bodyDone)
		r.releaseSubscribers()
	}
}

func (r *Request) setUnclaimed(isUnclaimed bool) {
	if r.isUnclaimed {
		r.session.endpoint.unclaimedBytes -= unclaimedRequestSize
	}
	if r.isUnclaimed = isUnclaimed; isUnclaimed {
		r.session.endpoint.unclaimedBytes += unclaimedRequestSize
	}
}

func (r *Request) stopReceiving(outcome Outcome) {
	r.setUnclaimed(false)
	r.message.releaseSegments()
	r.signalBody()
	if r.isObserved {
		r.isObserved = false
		r.session.endpoint.queueCallback(func() { r.reportOutcome(outcome) })
	}
}

func (r *Request) finish(cause error) {
	r.cause = cause
	delete(r.session.requests, r.id)
	r.response.stop()
	r.session.endpoint.queueCallback(r.release)
	r.stopReceiving(Aborted)
	if r.cancel != nil {
		r.cancel(cause)
	}
}

// openRequest returns the state of a new request, or nil if f is stale or there is no room.
func (s *session) openRequest(f *fragment) *Request {
	if s.seenRequests.add(f.exchangeID, f.exchangeID+1) == 0 {
		return nil
	}
	// A request that the handler sees at once, with no body on the way, needs no reservation.
	isWhole := f.isHeader && len(f.data) == f.envelope.headerSize && (f.envelope.bodySize == 0 || f.envelope.bodySize > SegmentSize)
	if len(s.requests) >= maxOpenRequests || !isWhole && s.endpoint.unclaimedBytes >= maxUnclaimedBytes {
		s.queueControlFrame(controlFrame{frameBusy, f.exchangeID, int(requestRetryAfter.Milliseconds())})
		return nil
	}
	r := &Request{session: s, id: f.exchangeID, message: incomingMessage{bodyLimit: SegmentSize}}
	if s.requests == nil {
		s.requests = make(map[int]*Request)
	}
	s.requests[r.id] = r
	r.setUnclaimed(true)
	return r
}

func (s *session) receiveRequestFragment(f *fragment) (err error) {
	e, r := s.endpoint, s.requests[f.exchangeID]
	if r == nil {
		r = s.openRequest(f)
	}
	if r == nil || !r.isReceiving() {
		e.stats.DuplicateBytes += int64(len(f.data))
		return nil
	}
	m := &r.message
	hadHeader := m.hasHeader
	if f.isHeader {
		err = m.addHeaderFragment(f, &e.stats)
	} else {
		err = m.addBodyFragment(f, &e.stats, nil)
		e.resumeGrants(r)
		r.notifySubscribers()
	}
	if err == nil && m.hasHeader && !hadHeader {
		err = r.dispatch()
	}
	if m.isComplete() {
		r.setUnclaimed(false)
		r.signalBody()
	}
	return err
}

// dispatch passes a request with a complete header to the handler.
func (r *Request) dispatch() error {
	s, m := r.session, &r.message
	config := &s.endpoint.config
	r.Type, r.Header, r.BodySize, r.Session = m.envelope.messageType, m.header, m.envelope.bodySize, s.getSnapshot()
	if s.accept != nil && config.Types.Has(r.Type) && !config.EarlyTypes.Has(r.Type) {
		return fmt.Errorf("%w: message type %d in an initiation is not replay-safe", ErrProtocol, r.Type)
	}
	if !s.endpoint.observeMessage(m) || config.Handler == nil {
		r.finish(ErrCanceled)
		return nil
	}
	if r.BodySize > SegmentSize {
		// Until the grant, the peer may send nothing more.
		m.bodyLimit = 0
		r.setUnclaimed(false)
	} else if r.BodySize > 0 {
		m.setBody(make([]byte, r.BodySize))
	}
	s.acks.hasNewRequest = r.BodySize == 0 && s.accept == nil
	r.isObserved = config.Observer != nil
	s.endpoint.queueCallback(func() {
		if config.Observer != nil {
			r.reportOutcome = config.Observer.ObserveRequest(r.Type, r.GetReceivedBytes)
		}
		config.Handler(r)
	})
	return nil
}
