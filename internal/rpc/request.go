package rpc

import (
	"context"
	"errors"
	"time"

	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// Request is a received request. Its handler must see to it that Reply or Send is called.
type Request struct {
	*transport.Request
	// Caller has the address that the request came from.
	Caller   wire.Contact
	endpoint *Endpoint
}

// Handle registers the handler of the message type M. It runs on the packet path and must not
// block: slow work goes in Request.Go.
func Handle[M any, P interface {
	*M
	wire.Message
}](e *Endpoint, handler func(*Request, P)) {
	e.handlers[P(new(M)).Type()] = func(request *Request) {
		message := P(new(M))
		if err := wire.Decode(request.Type, request.Header, message); err != nil {
			request.Reply(wire.NewReject(wire.ReasonInvalid, err))
			return
		}
		handler(request, message)
	}
}

// Reply answers with a message that has no body, and exports the contacts in it.
func (r *Request) Reply(message wire.Message) {
	switch message := message.(type) {
	case *wire.Peers:
		r.ExportContacts(message.Contacts)
		r.ExportContacts(message.Distant)
	case *wire.Reject:
		r.ExportContacts(message.Alternatives)
		r.ExportContacts(message.Closer)
	}
	r.Send(wire.Encode(message))
}

// Send answers with an encoded message. Afterwards the transport no longer writes to the request's body.
func (r *Request) Send(message transport.Message) {
	if message.Type == wire.TypeReject {
		r.endpoint.rejectionCount.Add(1)
	}
	// Any other error means that the caller is gone.
	if err := r.Respond(message); errors.Is(err, transport.ErrUnadvertised) || errors.Is(err, transport.ErrTooLarge) {
		if r.Respond(wire.Encode(wire.NewReject(wire.ReasonUnsupported, err))) != nil {
			r.Abort() // The caller has not advertised REJECT either.
		}
	}
}

// ReplyWithin answers with the result of work, or with a rejection if work takes longer than
// timeout, as it does on a stalled disk. work always runs to its end.
func (r *Request) ReplyWithin(timeout time.Duration, work func() wire.Message) {
	timer := time.AfterFunc(timeout, func() { r.Reply(wire.NewBusy(time.Second)) })
	if answer := work(); timer.Stop() {
		r.Reply(answer)
	}
}

// ReceiveBody is ReadBody that gives up once the body stops arriving, so that the caller gets a rejection.
func (r *Request) ReceiveBody(ctx context.Context) ([]byte, error) {
	const stallTimeout = 4 * time.Second
	for {
		receivedBytes := r.GetReceivedBytes()
		intervalCtx, cancel := context.WithTimeout(ctx, stallTimeout)
		body, err := r.ReadBody(intervalCtx)
		cancel()
		if err == nil || ctx.Err() != nil || r.GetReceivedBytes() == receivedBytes {
			return body, err
		}
	}
}

// Go runs work in a goroutine that Endpoint.Close waits for. The request's context ends first.
func (r *Request) Go(work func()) { r.endpoint.handling.Go(work) }

func (e *Endpoint) dispatch(received *transport.Request) {
	<-e.isServing
	e.requestCount.Add(1)
	request := &Request{Request: received, Caller: GetContact(received.Session), endpoint: e}
	if isRefusedAsOutdated(received) {
		request.Reply(wire.NewReject(wire.ReasonUnsupported, errOutdatedCaller))
	} else if handler := e.handlers[received.Type]; handler != nil {
		handler(request)
	} else {
		request.Reply(&wire.Reject{Reason: wire.ReasonUnsupported})
	}
	e.considerCaller(request)
}

// considerCaller offers the caller to the routing table. A first packet may be a replay or have a
// forged source, so its sender has to answer a ping first.
func (e *Endpoint) considerCaller(request *Request) {
	if request.Session.Validated {
		e.reportAlive(request.Session)
		return
	}
	caller := request.Caller
	if caller.Weight == 0 || !IsReachable(request.Session) || !e.Table.IsUseful(caller) {
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if _, isAdmitting := e.admitting[caller.ID]; isAdmitting || len(e.admitting) >= maxAdmissionPings {
		return
	}
	e.admitting[caller.ID] = struct{}{}
	e.StartCall(caller, &wire.Ping{}, func(transport.Response, error) {
		e.mu.Lock()
		defer e.mu.Unlock()
		delete(e.admitting, caller.ID)
	})
}
