package upload

import (
	"errors"
	"fmt"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// maxForwardBacklog is the uplink time, this copy included, from which a holder declines.
	maxForwardBacklog = 8 * time.Second
	// maxForwardCount bounds the copies being sent.
	maxForwardCount = 32
	// forwardRetryAfter is below maxBusyDelay, so a writer retries while a gate is full.
	forwardRetryAfter = 400 * time.Millisecond
)

// ServeForwarding registers the handler of FORWARD. readChunk returns a stored chunk if request
// is authorized, in a buffer that may be recycled.
func (u *Uploader) ServeForwarding(readChunk func(request *wire.Store) ([]byte, error)) {
	gate := rpc.NewGate(maxForwardCount, maxForwardCount*3/4)
	chunks := &sharedChunks{read: readChunk, gate: rpc.NewGate(maxForwardBytes, maxForwardBytes*3/4), entries: make(map[sharedChunkKey]*sharedChunk)}
	rpc.Handle(u.endpoint, func(request *rpc.Request, message *wire.Forward) {
		route := rpc.ImportContacts(message.Route, request.Session)
		if len(route) == 0 || len(route) > 2 || !route[len(route)-1].Address.IsValid() {
			request.Reply(wire.NewReject(wire.ReasonInvalid, fmt.Errorf("route of %d contacts does not end in an address that may be dialed", len(route))))
			return
		}
		target := route[0]
		if len(route) == 2 {
			target.Via = &route[1]
		}
		load := u.endpoint.Transport.GetLoad()
		if backlog := load.QueuedBytes[transport.ClassUpload] + chunk.MaxSize; load.UplinkRate > 0 && backlog > load.UplinkRate*int64(maxForwardBacklog/time.Second) {
			request.Reply(wire.NewBusy(maxForwardBacklog))
			return
		}
		release := gate.Acquire(request.Caller.ID, 1)
		if release == nil {
			request.Reply(wire.NewBusy(forwardRetryAfter))
			return
		}
		request.Go(func() {
			defer release()
			shared := chunks.acquireChunk(request.Caller.ID, &message.Store)
			if shared == nil {
				request.Reply(wire.NewBusy(forwardRetryAfter))
				return
			}
			defer chunks.releaseChunk(shared)
			request.ReplyWithin(forwardTimeout, func() wire.Message {
				if <-shared.loaded; shared.err != nil {
					return wire.NewBusy(maxForwardBacklog)
				}
				return buildForwardReply(u.storeChunk(request.Context(), target, &message.Store, shared.data, transport.ClassUpload, storeObserver{}))
			})
		})
	})
}

// buildForwardReply returns the answer to FORWARD, given the outcome of the STORE.
func buildForwardReply(receipt identity.Receipt, err error) wire.Message {
	if err == nil {
		return &wire.Receipt{Receipt: receipt}
	}
	if rejection, isRejected := errors.AsType[*wire.Reject](err); isRejected && isTargetFailure(err) {
		return rejection
	}
	return wire.NewReject(wire.ReasonNoRoute, err)
}
