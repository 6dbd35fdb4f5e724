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
	// A STORE ends once its peer has neither answered nor taken minProgressBytes in storeStallTimeout
	// of its share of the uplink.
	storeStallTimeout = 20 * time.Second
	minProgressBytes  = 16 << 10
	// maxRelayHopTime is how long a STORE of the largest chunk waits for a relay's second hop.
	maxRelayHopTime = 6 * time.Minute
	// maxAckGap is the time without any acknowledged byte after which a body no longer uses the uplink.
	maxAckGap        = 2 * time.Second
	progressInterval = 250 * time.Millisecond
	// handoverTime covers the round trips before a body starts to flow.
	handoverTime = 700 * time.Millisecond
	// minHedgeSpeedup is how many times sooner a hedge must end, to be worth its bytes.
	minHedgeSpeedup = 2
	// maxBusyRetries is how often a briefly busy node is asked again before the next one is. The
	// preferred nodes are worth a short wait, because readers look there first.
	maxBusyRetries = 2
	maxBusyDelay   = 500 * time.Millisecond
)

var errStalled = errors.New("no progress")

// storeObserver follows a STORE. The zero value observes nothing.
type storeObserver struct {
	// onLate is called while another copy is expected to end sooner. lateDelay is the time that a copy
	// may take beyond that of its bytes.
	onLate    func()
	lateDelay time.Duration
	// hedged is closed when another copy competes with this one, and must not wait for its share of the uplink.
	hedged <-chan struct{}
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

func isBrieflyBusy(err error) bool {
	retryAfter, isBusy := rpc.GetRetryAfter(err)
	return isBusy && retryAfter <= maxBusyDelay
}

func retryWhileBusy(ctx context.Context, send func() (identity.Receipt, error)) (identity.Receipt, error) {
	for attempt := 0; ; attempt++ {
		receipt, err := send()
		retryAfter, _ := rpc.GetRetryAfter(err)
		if !isBrieflyBusy(err) || attempt == maxBusyRetries || !rpc.Sleep(ctx, retryAfter) {
			return receipt, err
		}
	}
}

func (u *Uploader) recordSuccess(progress *bodyProgress) {
	now := progress.updatedAt
	u.toleratedAckGap.addSample(progress.longestAckGap, now)
	if progress.acknowledgedBytes >= minForwardSize {
		u.bodyRate.addSample(computeRate(progress.acknowledgedBytes, now.Sub(progress.startedAt)), now)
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
	u.bodyCount.Add(1)
	message.Release = func() {
		u.bodyCount.Add(-1)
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
	progress := newBodyProgress(size, time.Now())
	for {
		select {
		case err := <-done:
			if err == nil {
				progress.recordAcknowledged(exchange.GetAcknowledgedBytes(), u.bodyCount.Load(), time.Now())
				u.recordSuccess(progress)
			}
			return reply.Receipt, err
		case <-ctx.Done():
			exchange.Cancel()
			return identity.Receipt{}, context.Cause(ctx)
		case <-observer.hedged:
			observer.hedged = nil
			releaseUplink()
		case now := <-ticker.C:
			progress.recordAcknowledged(exchange.GetAcknowledgedBytes(), u.bodyCount.Load(), now)
			if progress.acknowledgedAt.Equal(now) && progress.acknowledgedBytes < size {
				u.bodyRate.addSample(progress.getMeanRate(), now)
			}
			if observer.onNearEnd != nil && progress.endsWithin(forwardLeadTime, now) {
				observer.onNearEnd()
				observer.onNearEnd = nil
			}
			// The next body starts while this one ends, or if this peer leaves the uplink idle.
			load := u.endpoint.Transport.GetLoad()
			hasSpareUplink := now.Sub(progress.startedAt) > time.Second && load.SendRate < load.UplinkRate*4/5
			leavesUplinkIdle := hasSpareUplink || now.Sub(progress.acknowledgedAt) > maxAckGap
			if leavesUplinkIdle && !u.isBacklogged(load) || u.estimateSendingTime(size-progress.acknowledgedBytes) < handoverTime {
				releaseUplink()
			}
			progress.recordLoad(u.estimateUplinkRate(load, now), load.SendRate)
			// While all nodes are slow, a hedge would only add load and a surplus replica.
			lateDelay := max(observer.lateDelay, 2*u.toleratedAckGap.getMax(now))
			if observer.onLate != nil && progress.estimateRemainingTime(lateDelay) > lateDelay+minHedgeSpeedup*progress.estimateHedgeTime() {
				observer.onLate()
			}
			if progress.isStalled(target.Via != nil) {
				exchange.Cancel()
				return identity.Receipt{}, errStalled
			}
		}
	}
}
