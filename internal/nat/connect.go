package nat

import (
	"context"
	"time"

	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// connectTimeout covers the three hops to the reversed handshake, and one loss.
	connectTimeout      = 1200 * time.Millisecond
	connectPollInterval = 10 * time.Millisecond
	maxConcurrentDials  = 32
)

// Connect tries to replace the relayed route to target with a direct session. The target dials
// this node, which succeeds if this node is reachable. Otherwise this node dials the target's
// mapping at the same time, which succeeds if both NATs keep one port for all destinations. It
// returns target unchanged on failure, and unless all three nodes run version 2 or later.
func Connect(ctx context.Context, endpoint *rpc.Endpoint, target wire.Contact) wire.Contact {
	if target.Via == nil || endpoint.UsesCarriers() || endpoint.Version < 2 || target.Version < 2 || target.Via.Version < 2 {
		return target
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	// An old session may have outlived its NAT mapping, so only a packet from now on counts.
	startTime := time.Now()
	var accept wire.Accept
	if endpoint.Call(ctx, *target.Via, &wire.Connect{Target: target.Key}, &accept) != nil {
		return target
	}
	direct := target
	direct.Via, direct.Attached = nil, false
	if record, _ := endpoint.Self.GetRecord(); !record.Address.IsValid() && len(accept.Contacts) == 1 {
		direct.Address = accept.Contacts[0].Address
		punched := make(chan struct{})
		go func(mapping wire.Contact) {
			defer close(punched)
			_ = endpoint.Call(ctx, mapping, &wire.Ping{}, &wire.Pong{}) // The session shows the outcome.
		}(direct)
		defer func() {
			cancel()
			<-punched
		}()
	}
	for {
		if session, hasSession := endpoint.FindSession(target.Key); hasSession && session.Validated && !session.LastReceived.Before(startTime) {
			direct.Address = session.Address
			return direct
		}
		if !rpc.Sleep(ctx, connectPollInterval) {
			return target
		}
	}
}

// handleConnect answers at once, so that both sides of a hole punch dial at about the same time.
func (r *Relay) handleConnect(request *rpc.Request, connect *wire.Connect) {
	target, mapping, isAttached := r.findAttached(connect.Target.ID())
	if !isAttached {
		request.Reply(wire.NewReject(wire.ReasonNoRoute, errNotAttached))
		return
	}
	if targetSession, _ := r.endpoint.FindSession(target.Key); targetSession.IsCarried || request.Session.IsCarried {
		request.Reply(wire.NewReject(wire.ReasonUnsupported, errCarried))
		return
	}
	release := r.dialGate.Acquire(request.Caller.ID, 1)
	if release == nil {
		request.Reply(wire.NewBusy(connectTimeout))
		return
	}
	mapped := target
	mapped.Address = mapping
	request.Reply(&wire.Accept{Contacts: wire.Contacts{mapped}})
	r.notify(request, target, &wire.Dial{Caller: wire.Contacts{request.Caller}}, &wire.Accept{}, release)
}

// handleDial runs in the node behind NAT.
func (r *Relay) handleDial(request *rpc.Request, dial *wire.Dial) {
	callers := rpc.ImportContacts(dial.Caller, request.Session)
	if len(callers) != 1 || !callers[0].Address.IsValid() {
		request.Reply(&wire.Reject{Reason: wire.ReasonInvalid})
		return
	}
	release := r.dialGate.Acquire(request.Caller.ID, 1)
	if release == nil {
		request.Reply(wire.NewBusy(connectTimeout))
		return
	}
	request.Reply(&wire.Accept{})
	r.notify(request, callers[0], &wire.Ping{}, &wire.Pong{}, release)
}

// notify sends a message whose outcome only the caller of CONNECT can observe, then calls release.
func (r *Relay) notify(request *rpc.Request, target wire.Contact, message, reply wire.Message, release func()) {
	request.Go(func() {
		defer release()
		ctx, cancel := context.WithTimeout(context.Background(), connectTimeout)
		defer cancel()
		_ = r.endpoint.Call(ctx, target, message, reply)
	})
}
