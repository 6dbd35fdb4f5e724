package repair

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// These bound the queries that wait to verify a replica. One check has up to 64.
	maxVerifications, maxCallerVerifications = 256, 128
	// verifyTimeout applies both to the wait for the disk and to the read.
	verifyTimeout = 3 * time.Second
)

// replicaVerifier reads whole replicas for the checks of other nodes.
type replicaVerifier struct {
	local *localHolder
	gate  *rpc.Gate
	turn  *semaphore.Weighted
	// startTime is nil unless the request that has turn is reading.
	startTime atomic.Pointer[time.Time]
}

func newReplicaVerifier(local *localHolder) *replicaVerifier {
	return &replicaVerifier{local: local, gate: rpc.NewGate(maxVerifications, maxCallerVerifications), turn: semaphore.NewWeighted(1)}
}

// replyAfterVerifying reads one replica at a time and then rests for as long, so that checks take at
// most half of the disk's time. A request that gets no turn is answered from what the store knows, and says so.
func (v *replicaVerifier) replyAfterVerifying(request *rpc.Request, key chunk.Key) {
	replyUnread := func() {
		// The caller waits for an unread replica, which it must not do while the queue makes no progress.
		if startTime := v.startTime.Load(); startTime != nil && time.Since(*startTime) > verifyTimeout {
			request.Reply(wire.NewBusy(time.Second))
			return
		}
		holding := v.local.describeHolding(key)
		holding.IsUnread = true
		request.Reply(holding)
	}
	release := v.gate.Acquire(request.Caller.ID, 1)
	if release == nil {
		replyUnread()
		return
	}
	request.Go(func() {
		defer release()
		ctx, cancel := context.WithTimeout(request.Context(), verifyTimeout)
		defer cancel()
		if v.turn.Acquire(ctx, 1) != nil {
			replyUnread()
			return
		}
		defer v.turn.Release(1)
		startTime := time.Now()
		v.startTime.Store(&startTime)
		request.ReplyWithin(verifyTimeout, func() wire.Message {
			_, _, err := v.local.store.Read(key) // The store records a damaged or missing file.
			holding := v.local.describeHolding(key)
			holding.IsRead = err == nil
			holding.DenylistedBlocks = v.local.getDenylistedBlocks(key, int(holding.Size)).Bytes()
			holding.UnpromisedBlocks = v.local.getUnpromisedBlocks(key, int(holding.Size)).Bytes()
			return holding
		})
		v.startTime.Store(nil)
		time.Sleep(min(time.Since(startTime), verifyTimeout))
	})
}
