package upload

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/nat"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// storeStallTimeout ends a STORE whose peer is alive but neither takes bytes nor answers. It
	// has to cover a relay's whole second hop.
	storeStallTimeout = 20 * time.Second
	// minProgressBytes is the least that counts as progress, so a peer cannot block a write by
	// acknowledging a few bytes at a time.
	minProgressBytes = 64 << 10
	progressInterval = 250 * time.Millisecond
	// handoverTime covers the round trips before a body starts to flow.
	handoverTime = 700 * time.Millisecond
	// maxBusyRetries is how often a briefly busy node is asked again before the next one is. The
	// preferred nodes are worth a short wait, because readers look there first.
	maxBusyRetries = 2
	maxBusyDelay   = 500 * time.Millisecond
)

var errStalled = errors.New("no progress")

// storeObserver follows a STORE. The zero value observes nothing.
type storeObserver struct {
	// onStall is called while the STORE has left the uplink idle for stallDelay.
	onStall    func()
	stallDelay time.Duration
	// onNearEnd is called once, when the target is expected to have the body within forwardLeadTime.
	onNearEnd func()
	// onSent is called when the body no longer needs the uplink.
	onSent func()
}

// storeChunk sends the STORE in message to target, and returns the unverified receipt.
func (u *Uploader) storeChunk(ctx context.Context, target wire.Contact, message transport.Message, observer storeObserver) (identity.Receipt, error) {
	if len(message.Body) >= minForwardSize {
		target = nat.Connect(ctx, u.endpoint, target)
	}
	return retryWhileBusy(ctx, func() (identity.Receipt, error) {
		return u.sendStore(ctx, target, message, observer)
	})
}

func retryWhileBusy(ctx context.Context, send func() (identity.Receipt, error)) (identity.Receipt, error) {
	for attempt := 0; ; attempt++ {
		receipt, err := send()
		retryAfter, isBusy := rpc.GetRetryAfter(err)
		if !isBusy || attempt == maxBusyRetries || retryAfter > maxBusyDelay || !rpc.Sleep(ctx, retryAfter) {
			return receipt, err
		}
	}
}

// sendStore holds a share of the uplink until the body is acknowledged, not until the receipt
// arrives: the uplink would be idle while the holder syncs.
func (u *Uploader) sendStore(ctx context.Context, target wire.Contact, message transport.Message, observer storeObserver) (identity.Receipt, error) {
	size := len(message.Body)
	share := u.computeShare(size, sendingBudget)
	if message.Source != nil {
		// The source sets the rate, so waiting would not speed up the other bodies.
		share = 0
	}
	if err := u.sending.Acquire(ctx, share); err != nil {
		return identity.Receipt{}, err
	}
	releaseUplink := sync.OnceFunc(func() {
		u.sending.Release(share)
		if observer.onSent != nil {
			observer.onSent()
		}
	})

	var reply wire.Receipt
	done, released := make(chan error, 1), make(chan struct{})
	message.Release = func() {
		releaseUplink()
		close(released)
	}
	exchange := u.endpoint.Start(target, transport.Call{Message: message, OnDone: func(response transport.Response, err error) {
		done <- rpc.Decode(response, err, &reply)
	}})
	// The caller may reuse the body as soon as this function returns.
	defer func() { <-released }()

	ticker := time.NewTicker(progressInterval)
	defer ticker.Stop()
	startTime := time.Now()
	for acknowledgedBytes, progressAt, activeAt := 0, startTime, startTime; ; {
		select {
		case err := <-done:
			return reply.Receipt, err
		case <-ctx.Done():
			exchange.Cancel()
			return identity.Receipt{}, context.Cause(ctx)
		case now := <-ticker.C:
			if current := exchange.GetAcknowledgedBytes(); current >= acknowledgedBytes+minProgressBytes {
				acknowledgedBytes, progressAt = current, now
			}
			if observer.onNearEnd != nil && now.Sub(startTime)*time.Duration(size-acknowledgedBytes) < forwardLeadTime*time.Duration(acknowledgedBytes) {
				observer.onNearEnd()
				observer.onNearEnd = nil
			}
			// The next body starts while this one ends, or if this peer leaves the uplink idle.
			load := u.endpoint.Transport.GetLoad()
			hasSpareUplink := now.Sub(startTime) > time.Second && load.SendRate < load.UplinkRate*4/5
			if hasSpareUplink || now.Sub(progressAt) > 2*time.Second || u.estimateSendingTime(size-acknowledgedBytes) < handoverTime {
				releaseUplink()
			}
			// While the uplink is busy, this body may be waiting for another, and a hedge has a cost.
			if !isUplinkIdle(load) {
				activeAt = now
			} else if observer.onStall != nil && now.Sub(activeAt) > observer.stallDelay {
				observer.onStall()
			}
			if now.Sub(progressAt) > storeStallTimeout {
				exchange.Cancel()
				return identity.Receipt{}, errStalled
			}
		}
	}
}
