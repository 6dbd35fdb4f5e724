package repair

import (
	"fmt"

	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/store"
	"github.com/lumen-archive/lumen/internal/wire"
)

// handleRepair takes every claim as a hint: a worker asks the holders itself.
func (s *Service) handleRepair(request *rpc.Request, message *wire.Repair) {
	if len(message.Keys) > wire.MaxRepairKeys {
		request.Reply(wire.NewReject(wire.ReasonInvalid, fmt.Errorf("%d keys exceed the limit of %d", len(message.Keys), wire.MaxRepairKeys)))
		return
	}
	if s.Store.Err() != nil || !s.saver.hasCoholders.Load() {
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
		s.verifier.replyAfterVerifying(request, *message.Query)
	default:
		request.Reply(s.local.describeHolding(*message.Query))
	}
}
