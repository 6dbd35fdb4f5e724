package upload

import (
	"context"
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

// ChunkSource supplies the chunks that a node forwards, if request is authorized.
type ChunkSource interface {
	// OpenArrivingChunk returns the Body, Source and Release of a chunk that is still being received.
	OpenArrivingChunk(ctx context.Context, request *wire.Store) (body transport.Message, isArriving bool)
	// ReadAuthorizedChunk returns a stored chunk, in a buffer that may be recycled.
	ReadAuthorizedChunk(request *wire.Store) ([]byte, error)
}

// ServeForwarding registers the handler of FORWARD.
func (u *Uploader) ServeForwarding(source ChunkSource) {
	gate := rpc.NewGate(maxForwardCount, maxForwardCount*3/4)
	chunks := &sharedChunks{read: source.ReadAuthorizedChunk, gate: rpc.NewGate(maxForwardBytes, maxForwardBytes*3/4), entries: make(map[sharedChunkKey]*sharedChunk)}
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
			request.ReplyWithin(forwardTimeout, func() wire.Message {
				body, isArriving := source.OpenArrivingChunk(request.Context(), &message.Store)
				if !isArriving {
					var rejection *wire.Reject
					if body, rejection = chunks.openChunk(request.Caller.ID, &message.Store); rejection != nil {
						return rejection
					}
				}
				defer body.Release()
				store := wire.EncodeWithBody(&message.Store, body.Body, transport.ClassUpload)
				store.Source = body.Source
				return buildForwardReply(u.storeChunk(request.Context(), target, store, storeObserver{}))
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
	if errors.Is(err, transport.ErrSourceAborted) {
		return wire.NewBusy(maxForwardBacklog)
	}
	return wire.NewReject(wire.ReasonNoRoute, err)
}
