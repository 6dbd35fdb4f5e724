package rpc

import (
	"context"

	"github.com/lumen-archive/lumen/internal/wire"
)

// Ping exchanges records with target, and moves this node's sequence number forward if the
// answer asks for that.
func (e *Endpoint) Ping(ctx context.Context, target wire.Contact) (*wire.Pong, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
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
		e.reportAlive(response.Session)
		if attempt > 0 || pong.Supersede == nil || !e.Self.Supersede(pong.Supersede) {
			return pong, nil
		}
	}
}

// AnswerPing takes the caller's record from ping, and answers with this node's.
func (e *Endpoint) AnswerPing(request *Request, ping *wire.Ping, revocationSerial uint64) {
	if ping.Record != nil {
		if err := updateIdentity(request.Session, ping.Record); err != nil {
			request.Reply(wire.NewReject(wire.ReasonInvalid, err))
			return
		}
	}
	_, signed := e.Self.GetRecord()
	pong := &wire.Pong{Record: signed, Observed: request.Session.Address, RevocationSerial: revocationSerial}
	pong.Supersede = e.Table.FindSuperseding(request.Caller.ID, GetRecord(request.Session).Sequence)
	request.Reply(pong)
}
