package nat

import (
	"context"
	"crypto/rand"
	"errors"
	"net/netip"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// dialBackTimeout is how long a prober waits for the answer to its ping.
	dialBackTimeout = 2 * time.Second
	// dialBackCost is a DIAL_BACK's share of the relay's gate: it allows 12 at once per caller.
	dialBackCost = chunk.MaxSize / 4
	proberCount  = 4
	// proberQuarantine outlasts the NAT mapping that an earlier contact may have left.
	proberQuarantine = 10 * time.Minute
)

// Verdict is the result of a reachability test.
type Verdict uint8

// Verdicts.
const (
	// Inconclusive means that too few peers could be found that this node has never sent to.
	Inconclusive Verdict = iota
	Reachable
	Unreachable
)

// TestReachability has peers that this node has never sent to ping it at the given port of its
// public address. helper relays the requests, so no NAT mapping to a prober is opened.
func TestReachability(ctx context.Context, endpoint *rpc.Endpoint, helper wire.Contact, port uint16) Verdict {
	var findNode wire.FindNode
	_, _ = rand.Read(findNode.Target[:])
	var peers wire.Peers
	if endpoint.Call(ctx, helper, &findNode, &peers) != nil {
		return Inconclusive
	}
	results, pendingCount := make(chan error, proberCount), 0
	for _, prober := range peers.Contacts {
		known, _ := endpoint.Table.Find(prober.ID)
		_, hasSession := endpoint.FindSession(prober.Key)
		isNew := !hasSession && (known.HeardAt.IsZero() || time.Since(known.HeardAt) > proberQuarantine)
		if isNew && prober.Address.IsValid() && prober.ID != endpoint.Self.ID && pendingCount < proberCount {
			pendingCount++
			go func() {
				results <- endpoint.Call(ctx, helper, &wire.DialBack{Prober: wire.Contacts{prober}, Port: port}, &wire.Accept{})
			}()
		}
	}
	// Either verdict needs two probers: one may be cut off, or may have been contacted after all.
	successCount, failureCount := 0, 0
	for ; pendingCount > 0 && successCount < 2; pendingCount-- {
		if err := <-results; err == nil {
			successCount++
		} else if rpc.IsRejected(err, wire.ReasonNoRoute) {
			failureCount++
		}
	}
	switch {
	case successCount >= 2:
		return Reachable
	case failureCount >= 2 && successCount == 0:
		return Unreachable
	}
	return Inconclusive
}

var errDialBackTarget = errors.New("expected one prober or one target, at an address that may be dialed")

// handleDialBack plays the helper if the request names a prober, and else the prober. Only a ping
// that goes unanswered is reported as ReasonNoRoute.
func (r *Relay) handleDialBack(request *rpc.Request, dialBack *wire.DialBack) {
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
		if len(dialBack.Prober) == 1 {
			request.Reply(r.askProber(request, contacts[0], dialBack.Port))
		} else {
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
