package upload

import (
	"context"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// minForwardSize is the size from which four more copies take longer than two round trips.
	minForwardSize = 128 << 10
	// forwardLeadTime is how long before the end of the writer's copy its target starts to forward.
	// It covers four copies on a busy uplink. More would hold the targets' memory for a slow writer.
	forwardLeadTime = 4 * time.Second
	// forwardTimeout is how long a writer waits for a forwarded copy before it uses another way.
	forwardTimeout = 15 * time.Second
	// maxForwardFailures bounds how many targets a faulty forwarder can make a writer pass over.
	maxForwardFailures = 3
)

// forwarder is a node that has the chunk or is receiving it, and can send further copies for a write.
type forwarder struct {
	contact wire.Contact
	// rate is the holder's spare uplink in bytes per second.
	rate         int64
	failureCount int
	hasDelivered bool
	// receivedAt is when the copy to the forwarder ended, or zero until then.
	receivedAt time.Time
}

// countConcurrentCopies returns how many copies a spare rate carries within forwardLeadTime.
func (w *write) countConcurrentCopies(rate int64) int {
	return int(min(forwardLeadTime/max(w.estimateTransferTime(rate), 1), placement.ReplicaCount-1))
}

// usesForwarding is false for a repair, whose copies have to stay within their sender's repair rate.
func (w *write) usesForwarding() bool {
	return !w.job.IsRepair && w.uploader.endpoint.Version >= 2 && !w.uploader.controls.DisableForwarding && len(w.job.Data) >= minForwardSize
}

// canForward reports whether contact, once it has the chunk, could send the other copies.
func (w *write) canForward(contact wire.Contact) bool {
	return w.usesForwarding() && contact.Version >= 2 && contact.Via == nil
}

// forwardChunk has holder store the chunk on target, and returns the unverified receipt.
func (u *Uploader) forwardChunk(ctx context.Context, holder, target wire.Contact, store *wire.Store) (identity.Receipt, error) {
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
