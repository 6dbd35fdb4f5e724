package voter

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// syncTimeout is how long an answer waits for the disk before the call is rejected.
	syncTimeout = 3 * time.Second
	// maxRequestArrayLength bounds what a short body can make a node allocate.
	maxRequestArrayLength = 1024
)

var errOutdatedPublisher = errors.New("this network keeps its catalog on the voters, and refuses the uploads and repairs of earlier releases: upgrade this program")

func (s *Service) registerHandlers() {
	rpc.Handle(s.config.Endpoint, func(request *rpc.Request, header *wire.VoterCall) {
		s.handleCall(incomingCall{Request: request, header: header})
	})
	rpc.Handle(s.config.Endpoint, func(request *rpc.Request, header *wire.RelayedVoterCall) {
		s.handleCall(incomingCall{Request: request, header: &header.Call, relayed: header})
	})
}

func (s *Service) handleCall(request incomingCall) {
	if request.BodySize > maxBodySize {
		request.Reply(wire.NewReject(wire.ReasonInvalid, fmt.Errorf("body of %d bytes exceeds the limit of %d", request.BodySize, maxBodySize)))
		return
	}
	release := s.gate.Acquire(request.Caller.ID, request.BodySize+2*maxControlSize)
	if release == nil {
		request.Reply(wire.NewBusy(time.Second))
		return
	}
	request.Go(func() {
		defer release()
		var response sync.Once
		rejectAsBusy := func() { response.Do(func() { request.Reply(wire.NewBusy(time.Second)) }) }
		releasePage := func() {}
		defer func() { releasePage() }()
		result, err := s.answerCall(request, rejectAsBusy, &releasePage)
		if rejection, isRejected := errors.AsType[*wire.Reject](err); isRejected {
			response.Do(func() { request.Reply(rejection) })
		} else if err != nil {
			rejectAsBusy()
		} else {
			body := encode(result)
			response.Do(func() {
				message := s.encodeReply(request, body)
				message.Release, releasePage = releasePage, func() {}
				request.Send(message)
			})
		}
	})
}

// answerCall sets releasePage if the result holds a part of pageGate.
func (s *Service) answerCall(request incomingCall, rejectAsBusy func(), releasePage *func()) (result any, err error) {
	ctx, cancel := context.WithTimeout(request.Context(), pageTimeout)
	defer cancel()
	body, err := request.ReceiveBody(ctx)
	if err != nil {
		return nil, err
	}
	from, err := s.authenticate(request, body)
	if err != nil {
		return nil, wire.NewReject(wire.ReasonInvalid, err)
	}
	header := request.header
	if header.RepairAuthorization != nil || header.InventoryStart != nil {
		if err := s.config.Authorizer.VerifyPublisher(deriveCallerStatement(from.key), header.RepairAuthorization); err != nil {
			return nil, wire.NewReject(wire.ReasonUnauthorized, err)
		}
		from.isRepair = true
	}
	if header.InventoryStart != nil {
		return s.answerInventory(header, rejectAsBusy)
	}
	requests, err := decodeRequests(body)
	if err != nil {
		return nil, wire.NewReject(wire.ReasonInvalid, err)
	}
	for _, shardRequest := range requests {
		if err := s.verifyRequest(from, shardRequest); err != nil {
			return nil, wire.NewReject(wire.ReasonUnauthorized, err)
		}
		// A request for a page is the only one of its call.
		if query := shardRequest.Log; query != nil && query.MaxSize > 0 && !query.IsCopy {
			release := s.pageGate.Acquire(request.Caller.ID, int(query.MaxSize))
			if release == nil {
				return nil, wire.NewBusy(time.Second)
			}
			*releasePage = release
		}
	}
	// The timer answers even while a stalled disk blocks the read of a statement.
	rejection := time.AfterFunc(syncTimeout, rejectAsBusy)
	defer rejection.Stop()
	return s.answerBatch(ctx, from, requests)
}

func (s *Service) verifyRequest(from caller, request wire.ShardRequest) error {
	// Its list would not say whether statements were lost.
	if from.isRepair && !request.UsesStatements {
		return errOutdatedPublisher
	}
	// The mark may be that of a catalog entry, which would be acknowledged and never listed. Voters spread marks without a sync.
	if len(request.Saved) > 0 && request.IsDurable && !request.UsesStatements {
		return errOutdatedPublisher
	}
	for _, saved := range request.Saved {
		if err := s.verifyMark(saved); err != nil {
			return err
		}
	}
	return errors.Join(s.verifyStatements(request.Shard, request.Statements), s.verifyStatements(request.Shard, request.CopiedStatements))
}

// verifyMark refuses a revoked key in an open network too, since a mark shows that a write preceded the revocation.
func (s *Service) verifyMark(saved wire.SavedKey) error {
	if s.config.Authorizer.IsRevoked(saved.Authorization.GetPublisher()) {
		return s.config.Authorizer.VerifyPublisher(saved.Key, saved.Authorization)
	}
	return s.config.Authorizer.Verify(saved.Key, saved.Authorization)
}

var requestDecoder, _ = cbor.DecOptions{MaxArrayElements: maxRequestArrayLength}.DecMode()

func decodeRequests(body []byte) (requests []wire.ShardRequest, err error) {
	if err := requestDecoder.Unmarshal(body, &requests); err != nil {
		return nil, err
	}
	if len(requests) > maxBatchLength || len(requests) > 1 && slices.ContainsFunc(requests, isPage) {
		return nil, fmt.Errorf("call has %d requests, expected at most %d, or one page", len(requests), maxBatchLength)
	}
	for _, request := range requests {
		isForeign := func(saved wire.SavedKey) bool { return getPosition(saved.Key).getShardIndex() != request.Shard }
		if request.Shard >= ShardCount || len(request.Saved) > maxSavedKeyCount || slices.ContainsFunc(request.Saved, isForeign) {
			return nil, fmt.Errorf("request has shard %d and %d keys, expected a shard below %d and at most %d of its keys",
				request.Shard, len(request.Saved), ShardCount, maxSavedKeyCount)
		}
		if err := checkStatementLimits(request); err != nil {
			return nil, err
		}
	}
	return requests, nil
}

func (s *Service) answerBatch(ctx context.Context, from caller, requests []wire.ShardRequest) ([]*wire.ShardAnswer, error) {
	if s.member == nil {
		return nil, &wire.Reject{Reason: wire.ReasonUnsupported}
	}
	answers := make([]*wire.ShardAnswer, len(requests))
	logs := make([]*statementLog, len(requests))
	answered := make(chan struct{}, len(requests))
	s.postEvent(func() {
		s.member.updateProfile()
		for index, request := range requests {
			logs[index] = s.member.shards[request.Shard].log
			s.member.shards[request.Shard].handleRequest(from, request, func(answer *wire.ShardAnswer) {
				answers[index] = answer
				answered <- struct{}{}
			})
		}
	})
	ctx, cancel := context.WithTimeout(ctx, syncTimeout)
	defer cancel()
	for range requests {
		select {
		case <-answered:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	for index, answer := range answers {
		if answer != nil && s.completeAnswer(requests[index], answer, logs[index]) != nil {
			answers[index] = nil
		}
	}
	return answers, nil
}
