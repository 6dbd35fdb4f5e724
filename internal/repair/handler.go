package repair

import (
	"context"
	"fmt"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/store"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// These bound the queries that wait to verify a replica. One check has up to 64.
	maxVerifications, maxCallerVerifications = 256, 128
	// verifyTimeout applies both to the wait for the disk and to the read.
	verifyTimeout = 3 * time.Second
)

// handleRepair takes every claim as a hint: a worker asks the holders itself.
func (s *Service) handleRepair(request *rpc.Request, message *wire.Repair) {
	if len(message.Keys) > wire.MaxRepairKeys {
		request.Reply(wire.NewReject(wire.ReasonInvalid, fmt.Errorf("%d keys exceed the limit of %d", len(message.Keys), wire.MaxRepairKeys)))
		return
	}
	if s.Store.Err() != nil || !s.hasCoholders.Load() {
		// A node whose disk is missing, hung or not yet read is absent as a holder, however well it answers.
		request.Reply(wire.NewReject(wire.ReasonUnsupported, store.ErrUnavailable))
		return
	}
	s.intake.enqueueRequest(message)
	if message.Suspect != nil {
		s.presence.suspectHolder(*message.Suspect, message.Successor)
	}
	switch {
	case message.Sender != nil:
		s.watcher.answerProbe(request, message)
	case message.Query == nil:
		request.Reply(&wire.Accept{})
	case len(message.Holders) > 0:
		s.watcher.applyNotice(*message.Query, message.Holders)
		request.Reply(&wire.Accept{})
	case message.Verify && hasReplica(s.Store, *message.Query):
		s.replyAfterVerifying(request, *message.Query)
	default:
		request.Reply(s.describeHolding(*message.Query))
	}
}

// replyAfterVerifying reads one replica at a time and then rests for as long, so that checks take at
// most half of the disk's time. A request that gets no turn is answered from what the store knows, and says so.
func (s *Service) replyAfterVerifying(request *rpc.Request, key chunk.Key) {
	replyUnread := func() {
		// The caller waits for an unread replica, which it must not do while the queue makes no progress.
		if startTime := s.verifyStartTime.Load(); startTime != nil && time.Since(*startTime) > verifyTimeout {
			request.Reply(wire.NewBusy(time.Second))
			return
		}
		holding := s.describeHolding(key)
		holding.IsUnread = true
		request.Reply(holding)
	}
	release := s.verifyGate.Acquire(request.Caller.ID, 1)
	if release == nil {
		replyUnread()
		return
	}
	request.Go(func() {
		defer release()
		ctx, cancel := context.WithTimeout(request.Context(), verifyTimeout)
		defer cancel()
		if s.verifyTurn.Acquire(ctx, 1) != nil {
			replyUnread()
			return
		}
		defer s.verifyTurn.Release(1)
		startTime := time.Now()
		s.verifyStartTime.Store(&startTime)
		request.ReplyWithin(verifyTimeout, func() wire.Message {
			_, _, err := s.Store.Read(key) // The store records a damaged or missing file.
			holding := s.describeHolding(key)
			holding.IsRead = err == nil
			holding.DenylistedBlocks = s.GetDenylistedBlocks(key, int(holding.Size)).Bytes()
			holding.UnpromisedBlocks = s.GetUnpromisedBlocks(key, int(holding.Size)).Bytes()
			return holding
		})
		s.verifyStartTime.Store(nil)
		time.Sleep(min(time.Since(startTime), verifyTimeout))
	})
}

func (s *Service) describeHolding(key chunk.Key) *wire.Holding {
	size, isStored := s.Store.GetSize(key)
	holding := &wire.Holding{HasReplica: isStored, Size: uint32(size), IsDamaged: s.Store.IsDamaged(key), IsQueued: s.queue.hasUserTask(key)}
	_, holding.IsCopying = s.copying.Load(key)
	freeBytes := s.Store.GetFreeBytes(wire.PriorityUrgent)
	holding.FreeBytes = uint64(freeBytes)
	holding.ReserveBytes = uint64(max(freeBytes-s.Store.GetFreeBytes(wire.PriorityOptional), 0))
	coholders, _ := s.coholders.appendCoholders(nil, key)
	for _, coholder := range coholders {
		if !s.presence.isAbsent(coholder) {
			holding.Coholders = append(holding.Coholders, wire.Contact{Key: coholder})
		}
	}
	return holding
}
