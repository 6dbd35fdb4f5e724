package upload

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkbuffer"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// minForwardSize is the size from which four more copies take longer than two round trips.
	minForwardSize = 128 << 10
	// forwardTimeout is how long a writer waits for a forwarded copy before it uses another way.
	forwardTimeout = 15 * time.Second
	// maxForwardBacklog is the uplink time, this copy included, from which a holder declines.
	maxForwardBacklog = 8 * time.Second
	maxForwardBytes   = 8 * chunk.MaxSize
	// maxForwardFailures bounds how many targets a faulty forwarder can make a writer pass over.
	maxForwardFailures = 3
)

// forwarder is a holder that can send further copies for a write.
type forwarder struct {
	contact                   wire.Contact
	activeCount, failureCount int
}

// getCapacity returns how many copies the holder is asked to send at once. A home uplink sends
// them one by one, so that each new holder can help with the rest.
func (f *forwarder) getCapacity() int {
	if f.contact.AlwaysOn {
		return 4
	}
	return 1
}

// canForward reports whether contact, once it has the chunk, could send the other copies.
func (w *write) canForward(contact wire.Contact) bool {
	return w.uploader.endpoint.Version >= 2 && !w.uploader.controls.DisableForwarding &&
		len(w.job.Data) >= minForwardSize && contact.Version >= 2 && contact.Via == nil
}

// chooseForwarder returns a holder with spare capacity, or nil, and whether any is usable at all.
func (w *write) chooseForwarder() (best *forwarder, isAnyUsable bool) {
	for _, f := range w.forwarders {
		if f.failureCount >= maxForwardFailures {
			continue
		}
		isAnyUsable = true
		if spare := f.getCapacity() - f.activeCount; spare > 0 && (best == nil || spare > best.getCapacity()-best.activeCount) {
			best = f
		}
	}
	return best, isAnyUsable
}

// forward has holder store the chunk on target, and returns the unverified receipt.
func (u *Uploader) forward(ctx context.Context, holder, target wire.Contact, store *wire.Store) (identity.Receipt, error) {
	ctx, cancel := context.WithTimeout(ctx, forwardTimeout)
	defer cancel()
	request := &wire.Forward{Store: *store, Route: wire.Contacts{target}}
	if target.Via != nil {
		request.Route = append(request.Route, *target.Via)
	}
	request.Route[0].Attached = false
	return retryWhileBusy(ctx, func() (identity.Receipt, error) {
		var reply wire.Receipt
		err := u.endpoint.Call(ctx, holder, request, &reply)
		return reply.Receipt, err
	})
}

// isTargetFailure reports whether the error of a FORWARD is about the target, not the forwarder.
func isTargetFailure(err error) bool {
	return rpc.IsRejected(err, wire.ReasonFull) || rpc.IsRejected(err, wire.ReasonUnauthorized) || rpc.IsRejected(err, wire.ReasonNoRoute)
}

// ServeForwarding registers the handler of FORWARD. readChunk returns a stored chunk if request
// is authorized, in a buffer that may be recycled.
func (u *Uploader) ServeForwarding(readChunk func(request *wire.Store) ([]byte, error)) {
	gate := rpc.NewGate(maxForwardBytes, maxForwardBytes*3/4)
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
		release := gate.Acquire(request.Caller.ID, chunk.MaxSize)
		if release == nil {
			request.Reply(wire.NewBusy(400 * time.Millisecond))
			return
		}
		request.Go(func() {
			defer release()
			request.ReplyWithin(forwardTimeout, func() wire.Message {
				data, err := readChunk(&message.Store)
				if err != nil {
					return wire.NewBusy(maxForwardBacklog)
				}
				defer chunkbuffer.Release(data)
				return describeForward(u.Store(request.Context(), target, &message.Store, data, transport.ClassUpload))
			})
		})
	})
}

// describeForward returns the answer to FORWARD, given the outcome of the STORE.
func describeForward(receipt identity.Receipt, err error) wire.Message {
	if err == nil {
		return &wire.Receipt{Receipt: receipt}
	}
	if rejection, isRejected := errors.AsType[*wire.Reject](err); isRejected && isTargetFailure(err) {
		return rejection
	}
	return wire.NewReject(wire.ReasonNoRoute, err)
}
