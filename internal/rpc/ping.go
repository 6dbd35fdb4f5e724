package rpc

import (
	"bytes"
	"context"
	"net/netip"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// Ping exchanges records with target, and moves this node's sequence number forward if the
// answer asks for that.
func (e *Endpoint) Ping(ctx context.Context, target wire.Contact) (*wire.Pong, error) {
	ctx, cancel := context.WithTimeout(ctx, e.ExtendTimeout(callTimeout))
	defer cancel()
	for attempt := 0; ; attempt++ {
		_, signed := e.Self.GetRecord()
		pong := new(wire.Pong)
		response, err := e.CallWithBody(ctx, target, wire.Encode(&wire.Ping{Record: signed}), pong, 0)
		if err == nil {
			err = updateIdentity(response.Session, pong.Record)
		}
		if err != nil {
			return nil, err
		}
		if response.Session.IsOnLAN {
			// Other peers see this node at the router that it shares with target.
			pong.Observed = netip.AddrPortFrom(response.Session.Address.Addr(), pong.Observed.Port())
		}
		if IsOutdated(response.Session) {
			// It has missed the changes that current nodes no longer send to it.
			pong.RevocationSerial, pong.RevocationDigest, pong.TakedownDigest = 0, 0, nil
		}
		e.reportAlive(response.Session)
		if attempt > 0 || pong.Supersede == nil || !e.Self.Supersede(pong.Supersede) {
			return pong, nil
		}
	}
}

// sendRecord sends this node's record to target, and ignores the outcome.
func (e *Endpoint) sendRecord(target wire.Contact) {
	_, signed := e.Self.GetRecord()
	e.StartCall(target, &wire.Ping{Record: signed}, func(transport.Response, error) {})
}

// AnswerPing takes the caller's record from ping, and answers with this node's in pong.
func (e *Endpoint) AnswerPing(request *Request, ping *wire.Ping, pong wire.Pong) {
	if ping.Record != nil {
		if err := updateIdentity(request.Session, ping.Record); err != nil {
			request.Reply(wire.NewReject(wire.ReasonInvalid, err))
			return
		}
	}
	_, pong.Record = e.Self.GetRecord()
	pong.Observed = request.Session.Address
	if ping.Record != nil {
		pong.Supersede = e.findSuperseding(getIdentity(request.Session))
	}
	request.Reply(&pong)
}

// findSuperseding returns a record whose sequence number caller has to move past, or nil. Nodes behind
// NAT are in no routing table, so the latest records of recent callers are kept as well.
func (e *Endpoint) findSuperseding(caller *peerIdentity) identity.SignedRecord {
	if caller.record.Weight == 0 {
		return nil
	}
	id, sequence := caller.contact.ID, caller.record.Sequence
	latest, isKnown := e.latestRecords.Get(id)
	if !isKnown || sequence > latest.record.Sequence {
		latest = caller
		e.latestRecords.Add(id, caller)
	}
	if signed := e.Table.FindSuperseding(id, sequence); signed != nil || bytes.Equal(latest.signed, caller.signed) {
		return signed
	}
	return latest.signed
}
