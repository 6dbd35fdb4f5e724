package takedown

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

// minRequestCost bounds the number of small requests, at about 1,000.
const minRequestCost = 16 << 10

var (
	errNoCapacity    = errors.New("the network's takedowns exceed the share of this node's quota")
	errNoWholeSet    = fmt.Errorf("the network's takedowns exceed the %d bytes that this release can receive; upgrade it", MaxWholeSize)
	errAnswerIsLarge = errors.New("too many answers are being sent")
)

// handleTakedowns answers a5fea08, which exchanges whole sets, and would take a part of a larger set for all of it. Of such a set
// it gets only a first page, so that it does not tell new readers that the network has no takedowns.
func (s *Service) handleTakedowns(request *rpc.Request, header *wire.Takedowns) {
	if knowsAny := request.BodySize > len(Hash{}); knowsAny && s.getSummary().size > MaxWholeSize {
		request.Reply(wire.NewReject(wire.ReasonUnsupported, errNoWholeSet))
		return
	}
	s.handleRequest(request, header, func(ctx context.Context, received *bundle) (answer bundle, _ *wire.Reject) {
		// Known is the acknowledgment, so it lists only durable statements. Readers get the others too.
		answer.Known = slices.DeleteFunc(s.set.listIDs(selector{}), s.flush(ctx))
		*received = bundle{Known: received.Known, PageSize: pageSize}
		return answer, nil
	})
}

func (s *Service) handleQuery(request *rpc.Request, header *wire.TakedownQuery) {
	s.handleRequest(request, header, func(ctx context.Context, received *bundle) (answer bundle, _ *wire.Reject) {
		isLookup := len(received.Selector.Chunks) > 0
		if isLookup && !s.hasAllStatements() {
			return answer, wire.NewBusy(time.Second)
		}
		if !isLookup && len(received.Known) > 0 {
			isAbsent := s.flush(ctx)
			answer.Absent = slices.DeleteFunc(slices.Clone(received.Known), func(id Hash) bool { return !isAbsent(id) })
		}
		if received.Selector.isRange() && received.PageSize == 0 {
			_, answer.BranchDigests = s.set.summarizeRange(received.Selector)
		}
		current := s.getSummary()
		answer.Digest = current.digest
		answer.RevocationDigest = current.revocations.Digest()
		answer.IsPulling = s.isPulling()
		return answer, nil
	})
}

// flush tries to save the set, and returns a test for the IDs that are not durable.
func (s *Service) flush(ctx context.Context) (isAbsent func(Hash) bool) {
	savedCount := s.writer.Flush(ctx).recordCount
	return func(id Hash) bool {
		number, isFound := s.set.findNumber(id)
		return !isFound || int(number) >= savedCount
	}
}

// handleRequest merges the statements of request, and adds a page of those that it selects to the result of startAnswer.
func (s *Service) handleRequest(request *rpc.Request, header wire.Message, startAnswer func(context.Context, *bundle) (bundle, *wire.Reject)) {
	if request.BodySize > maxBundleSize {
		request.Reply(wire.NewReject(wire.ReasonInvalid, fmt.Errorf("takedowns of %d bytes exceed the limit of %d", request.BodySize, maxBundleSize)))
		return
	}
	if s.lacksCapacity() {
		request.Reply(wire.NewReject(wire.ReasonUnsupported, errNoCapacity))
		return
	}
	release := s.gate.Acquire(request.Caller.ID, max(request.BodySize, minRequestCost))
	if release == nil {
		request.Reply(wire.NewBusy(time.Second))
		return
	}
	request.Go(func() {
		ctx, cancel := context.WithTimeout(request.Context(), exchangeTimeout)
		defer cancel()
		defer release()
		received, err := s.receiveRequest(ctx, request)
		if err != nil {
			request.Reply(wire.NewReject(wire.ReasonInvalid, err))
			return
		}
		answer, rejection := startAnswer(ctx, &received)
		if rejection != nil {
			request.Reply(rejection)
			return
		}
		s.sendPage(ctx, request, header, received, answer)
	})
}

func (s *Service) receiveRequest(ctx context.Context, request *rpc.Request) (bundle, error) {
	body, err := request.ReadBody(ctx)
	if err != nil {
		return bundle{}, err
	}
	received, err := decodeBundle(body)
	if err != nil {
		return bundle{}, err
	}
	// The answer shows which statements did not fit.
	if err := ignoreRevoked(s.mergeStatements(received.Statements)); err != nil && !errors.Is(err, ErrTooLarge) {
		return bundle{}, err
	}
	return received, nil
}

// sendPage returns when the answer has been sent, so that the gate bounds those too.
func (s *Service) sendPage(ctx context.Context, request *rpc.Request, header wire.Message, received, answer bundle) {
	absent := page{sizeLimit: min(received.PageSize, pageSize)}
	for r := range s.set.selectRecords(received.Selector, received.After) {
		if _, isKnown := slices.BinarySearchFunc(received.Known, r.id, compareHashes); !isKnown && !absent.addRecord(r) {
			answer.HasMore = true
			break
		}
	}
	err := errAnswerIsLarge
	if release := s.gate.Acquire(request.Caller.ID, absent.size+len(answer.Known)*len(Hash{})); release != nil {
		defer release()
		answer.Statements, err = absent.readStatements(s.storage)
	}
	if err != nil {
		request.Reply(wire.NewBusy(time.Second))
		return
	}
	request.Send(answer.encodeMessage(header))
	<-ctx.Done()
}
