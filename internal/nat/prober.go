package nat

import (
	"context"
	"errors"
	"net/netip"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// dialBackTimeout is how long a prober waits for the answer to its ping.
	dialBackTimeout = 2 * time.Second
	// dialBackCost is a DIAL_BACK's share of the relay's gate: it allows 12 at once per caller.
	dialBackCost = chunk.MaxSize / 4
	// controlCount is how many of its own peers a prober tries before it blames the target.
	controlCount = 3
)

var (
	errDialBackTarget = errors.New("expected one prober or one target, at an address that may be dialed")
	errCarried        = errors.New("a peer on a carrier has no UDP address")
)

// handleDialBack plays the helper if the request names a prober, and else the prober. Only a ping
// that goes unanswered is reported as ReasonNoRoute.
func (r *Relay) handleDialBack(request *rpc.Request, dialBack *wire.DialBack) {
	if request.Session.IsCarried {
		// The remote host of a carrier may be a proxy, and says nothing about the caller's UDP socket.
		request.Reply(wire.NewReject(wire.ReasonUnsupported, errCarried))
		return
	}
	if dialBack.TCPToken != nil {
		r.probeTCP(request, dialBack)
		return
	}
	contacts := rpc.ImportContacts(append(dialBack.Prober, dialBack.Target...), request.Session)
	if len(contacts) != 1 || !contacts[0].Address.IsValid() {
		request.Reply(wire.NewReject(wire.ReasonInvalid, errDialBackTarget))
		return
	}
	release := r.gate.Acquire(request.Caller.ID, dialBackCost)
	if release == nil {
		request.Reply(wire.NewBusy(time.Second))
		return
	}
	request.Go(func() {
		defer release()
		switch {
		case len(dialBack.Prober) == 1:
			request.Reply(r.askProber(request, contacts[0], dialBack.Port))
		case dialBack.NewSocket:
			request.Reply(r.probeFromNewSocket(request.Context(), contacts[0]))
		default:
			request.Reply(r.probe(request.Context(), contacts[0]))
		}
	})
}

func (r *Relay) askProber(request *rpc.Request, prober wire.Contact, port uint16) wire.Message {
	target := request.Caller
	if port != 0 {
		target.Address = netip.AddrPortFrom(target.Address.Addr(), port)
	}
	ctx, cancel := context.WithTimeout(request.Context(), dialBackTimeout+time.Second)
	defer cancel()
	err := r.endpoint.Call(ctx, prober, &wire.DialBack{Target: wire.Contacts{target}}, &wire.Accept{})
	switch {
	case err == nil:
		return &wire.Accept{}
	case rpc.IsRejected(err, wire.ReasonNoRoute):
		return &wire.Reject{Reason: wire.ReasonNoRoute}
	}
	return wire.NewBusy(time.Second)
}

func (r *Relay) probe(ctx context.Context, target wire.Contact) wire.Message {
	// An existing session may have been opened from inside the NAT, and would prove nothing.
	if _, hasSession := r.endpoint.FindSession(target.Key); hasSession {
		return wire.NewBusy(time.Second)
	}
	ctx, cancel := context.WithTimeout(ctx, dialBackTimeout)
	defer cancel()
	response, err := r.endpoint.CallWithBody(ctx, target, wire.Encode(&wire.Ping{}), &wire.Pong{}, 0)
	switch {
	case err == nil && !response.Session.Inbound:
		return &wire.Accept{}
	case ctx.Err() != nil:
		return &wire.Reject{Reason: wire.ReasonNoRoute}
	}
	return wire.NewBusy(time.Second)
}

// probeFromNewSocket reports an unanswered ping as ReasonNoRoute only if the same socket reaches
// another peer: this host's firewall may admit only the node's own port, or lack the address family.
func (r *Relay) probeFromNewSocket(ctx context.Context, target wire.Contact) wire.Message {
	own, _ := r.endpoint.Self.GetRecord()
	if !own.Families.Contains(target.Address.Addr()) {
		return &wire.Reject{Reason: wire.ReasonUnsupported}
	}
	probe, err := r.endpoint.OpenProbe()
	if err != nil {
		return wire.NewReject(wire.ReasonUnsupported, err)
	}
	var pings sync.WaitGroup
	defer pings.Wait()
	defer probe.Close()
	ping := func(contact wire.Contact) (*wire.Pong, error) { return probe.Ping(ctx, contact) }
	if _, err := ping(target); err == nil {
		return &wire.Accept{}
	} else if !errors.Is(err, transport.ErrUnresponsive) {
		return wire.NewBusy(time.Second)
	}
	controls := r.endpoint.Table.SampleContacts(controlCount, func(peer routing.Peer) bool {
		return peer.IsLive() && peer.ID != target.ID && peer.Address.Addr().Is4() == target.Address.Addr().Is4()
	})
	if len(rpc.Hedge(ctx, controls, rpc.HedgeOptions{Count: 1, Delay: time.Second, Workers: &pings}, ping)) == 0 {
		return wire.NewBusy(time.Second)
	}
	return &wire.Reject{Reason: wire.ReasonNoRoute}
}
