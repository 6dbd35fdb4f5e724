package rpc

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// callTimeout ends a call without a body to a peer that stays alive and withholds its answer, which
// the transport would await forever. It exceeds the time that any handler takes.
const callTimeout = 20 * time.Second

// ErrWrongIdentity means that a call was answered under another key than its target's. An Ed25519 key
// and its negation share one X25519 key, so the handshake alone does not tell them apart.
var ErrWrongIdentity = errors.New("the peer answered under another identity")

func (e *Endpoint) deriveExchangeKey(key identity.PublicKey) ([32]byte, error) {
	if exchangeKey, isCached := e.exchangeKeys.Get(key); isCached {
		return exchangeKey, nil
	}
	exchangeKey, err := key.DeriveExchangeKey()
	if err == nil {
		e.exchangeKeys.Add(key, exchangeKey)
	}
	return exchangeKey, err
}

// FindSession returns the established session with the node that owns key.
func (e *Endpoint) FindSession(key identity.PublicKey) (transport.Session, bool) {
	exchangeKey, err := e.deriveExchangeKey(key)
	if err != nil {
		return transport.Session{}, false
	}
	if session, isFound := e.Transport.GetSession(exchangeKey); isFound && GetRecord(session).Key == key {
		return session, true
	}
	return transport.Session{}, false
}

// ExtendTimeout adds the present wait of a dial to timeout. A call that timed out in that queue would
// be repeated at its end, and never be sent.
func (e *Endpoint) ExtendTimeout(timeout time.Duration) time.Duration {
	return timeout + e.Transport.GetLoad().DialDelay
}

// IsShortOfNATEntries reports whether the node is behind NAT, and meets so many peers that it should
// save its router's entries.
func (e *Endpoint) IsShortOfNATEntries() bool {
	const minSessionCount = 256
	record, _ := e.Self.GetRecord()
	return !record.Address.IsValid() && e.Transport.GetStats().Sessions >= minSessionCount
}

// Start begins a call, through target.Via if that is set. The rules of transport.Call apply to
// its callbacks.
func (e *Endpoint) Start(target wire.Contact, call transport.Call) *transport.Exchange {
	e.Throttle.callCount.Add(1)
	if !outdatedPeerTypes.Has(call.Message.Type) {
		call.CheckPeer = refuseOutdatedPeer
	}
	nextHop := target
	if target.Via != nil {
		nextHop = *target.Via
		relayed := wire.Encode(&wire.Relay{Target: target.Key, InnerType: call.Message.Type, Header: call.Message.Header})
		call.Message.Type, call.Message.Header = relayed.Type, relayed.Header
	}
	var peer transport.Peer
	// A key that is not a curve point leaves peer empty, which fails the call with ErrNoSession.
	if exchangeKey, err := e.deriveExchangeKey(nextHop.Key); err == nil {
		peer = transport.Peer{Key: exchangeKey, Address: nextHop.Address, Carriers: e.GetCarrierTarget(nextHop).Carriers}
		// Initiations to absent nodes would otherwise be most of an idle node's traffic. Reads keep every retry.
		peer.IsPresumedDown = call.Message.Type != wire.TypeGet && call.Message.Type != wire.TypeRelay && e.Table.IsUnresponsiveAt(nextHop.ID, nextHop.Address)
	}
	startTime, onDone := time.Now(), call.OnDone
	startAddress := e.Self.getAddress()
	call.OnDone = func(response transport.Response, err error) {
		if err == nil && GetRecord(response.Session).Key != nextHop.Key {
			response, err = transport.Response{}, ErrWrongIdentity
		}
		if err == nil {
			e.reportAlive(response.Session)
			// A handshake repeats the record of its first attempt, and a node announces a new one only to
			// established sessions.
			if e.Self.getAddress() != startAddress {
				e.sendRecord(nextHop)
			}
		} else if errors.Is(err, transport.ErrUnresponsive) || errors.Is(err, ErrWrongIdentity) {
			// A timeout at an address that somebody else supplied says nothing about the entry.
			if known, _ := e.Table.Find(nextHop.ID); known.Address == nextHop.Address && known.LastSeenAt.Before(startTime.Add(time.Second)) {
				e.Table.ReportUnresponsive(nextHop.ID)
			}
		}
		onDone(response, err)
	}
	return e.Transport.Start(peer, call)
}

// StartCall is Start for a request and a response that have no body. It cancels the call after
// callTimeout.
func (e *Endpoint) StartCall(target wire.Contact, request wire.Message, onDone func(transport.Response, error)) {
	var exchange atomic.Pointer[transport.Exchange]
	timer := time.AfterFunc(e.ExtendTimeout(callTimeout), func() {
		if started := exchange.Load(); started != nil {
			started.Cancel()
		}
	})
	exchange.Store(e.Start(target, transport.Call{Message: wire.Encode(request), OnDone: func(response transport.Response, err error) {
		timer.Stop()
		onDone(response, err)
	}}))
}

// Exchange sends message and waits for the undecoded response.
func (e *Endpoint) Exchange(ctx context.Context, target wire.Contact, message transport.Message, maxResponseBody int) (transport.Response, error) {
	var response transport.Response
	done := make(chan error, 1)
	onProgress, _ := ctx.Value(bodyHandlerKey{}).(func(int))
	exchange := e.Start(target, transport.Call{
		Message: message, MaxResponseBody: maxResponseBody, OnProgress: onProgress,
		OnDone: func(received transport.Response, err error) {
			response = received
			done <- err
		},
	})
	defer context.AfterFunc(ctx, exchange.Cancel)()
	err := <-done
	CountReply(ctx, response)
	if errors.Is(err, transport.ErrCanceled) && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return response, err
}

// CallWithBody sends message and decodes the response's header into reply. A rejection is
// returned as a *wire.Reject.
func (e *Endpoint) CallWithBody(ctx context.Context, target wire.Contact, message transport.Message, reply wire.Message, maxResponseBody int) (transport.Response, error) {
	response, err := e.Exchange(ctx, target, message, maxResponseBody)
	return response, Decode(response, err, reply)
}

// Call is CallWithBody for a request and a reply that have no body. It takes at most callTimeout.
func (e *Endpoint) Call(ctx context.Context, target wire.Contact, request, reply wire.Message) error {
	ctx, cancel := context.WithTimeout(ctx, e.ExtendTimeout(callTimeout))
	defer cancel()
	_, err := e.CallWithBody(ctx, target, wire.Encode(request), reply, 0)
	return err
}

// Decode turns the outcome of a call into reply or an error, and imports the contacts in either.
// The transport's own busy signal becomes a *wire.Reject, and keeps transport.ErrUnauthenticated.
func Decode(response transport.Response, err error, reply wire.Message) error {
	if busy, isBusy := errors.AsType[*transport.BusyError](err); isBusy {
		if errors.Is(err, transport.ErrUnauthenticated) {
			return fmt.Errorf("%w: %w", wire.NewBusy(busy.RetryAfter), transport.ErrUnauthenticated)
		}
		return wire.NewBusy(busy.RetryAfter)
	}
	if err != nil {
		return err
	}
	err = wire.Decode(response.Type, response.Header, reply)
	if rejection, isRejected := errors.AsType[*wire.Reject](err); isRejected {
		if rejection.IsTargetOutdated {
			return ErrOutdated
		}
		reply = rejection
	}
	switch reply := reply.(type) {
	case *wire.Reject:
		importRoutes(reply.Alternatives, response.Session)
		importRoutes(reply.Closer, response.Session)
	case *wire.Peers:
		importRoutes(reply.Contacts, response.Session)
		ImportContacts(reply.Distant, response.Session)
		importRoutes(reply.Predicted, response.Session)
	case *wire.Data:
		importRoutes(reply.Providers, response.Session)
		for _, hint := range reply.HolderHints {
			importRoutes(hint.Holders, response.Session)
		}
	case *wire.Accept:
		ImportContacts(reply.Contacts, response.Session)
	}
	return err
}

// IsAnsweredBy reports whether err, the result of Decode for a call to target, proves that target is
// alive: it has answered or rejected in an authenticated session. A relay can forge either.
func IsAnsweredBy(target wire.Contact, err error) bool {
	_, isRejected := errors.AsType[*wire.Reject](err)
	return target.Via == nil && (err == nil || isRejected && !errors.Is(err, transport.ErrUnauthenticated))
}

// GetRetryAfter reports whether err is a busy rejection, and how long to wait before a retry.
func GetRetryAfter(err error) (delay time.Duration, isBusy bool) {
	if rejection, isRejected := errors.AsType[*wire.Reject](err); isRejected && rejection.IsBusy() {
		return rejection.GetRetryAfter(), true
	}
	return 0, false
}

// IsRejected reports whether err is a rejection for the given reason.
func IsRejected(err error, reason wire.Reason) bool {
	rejection, isRejected := errors.AsType[*wire.Reject](err)
	return isRejected && rejection.Reason == reason
}
