package repair

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// routeTimeout bounds the search for a route on which a holder answers.
	routeTimeout = 15 * time.Second
	// maxConcurrentProofs blocks arrive within proofTimeout at 128 kbit/s.
	maxConcurrentProofs = 32
	proofTimeout        = time.Minute
	// maxBusyWait is how long a busy holder is asked again.
	maxBusyWait = 3 * time.Second
)

// examineHolder returns holder with its status and, if it answers, its route and co-holders.
func (s *surveyor) examineHolder(ctx context.Context, key chunk.Key, holder surveyedHolder, depth surveyDepth) surveyedHolder {
	id := holder.contact.ID
	if id == s.endpoint.Self.ID && s.local != nil {
		holder.contact = getOwnContact(s.endpoint.Self)
		holder.size, _ = s.local.store.GetSize(key)
		holder.status = s.local.examineOwnReplica(ctx, key, depth)
		if depth == fullDepth {
			holder.denylistedBlocks = s.local.getDenylistedBlocks(key, holder.size).Bytes()
			holder.unpromisedBlocks = s.local.getUnpromisedBlocks(key, holder.size).Bytes()
		}
		return holder
	}
	holder.status = Unreachable
	isKnownAbsent := depth < fullDepth && s.isKnownAbsent(holder.contact)
	hasFailedRecently := s.router.IsRecentlyUnreachable(id) && (depth < fullDepth || s.isConfirmedAbsent(id))
	// A relay that lists the holder has just had contact with it.
	if holder.contact.Via == nil && (isKnownAbsent || hasFailedRecently) {
		return holder
	}
	routeCtx, cancel := context.WithTimeout(ctx, routeTimeout)
	defer cancel()
	hasAnswered := false
	s.router.TryRoutes(routeCtx, holder.contact, depth > claimDepth, func(route wire.Contact) bool {
		holding, err := s.queryHolder(routeCtx, route, &wire.Repair{Query: &key, Verify: depth == fullDepth})
		_, isBusy := rpc.GetRetryAfter(err)
		switch {
		case errors.Is(err, rpc.ErrOutdated):
			holder.status = Unverified
		case err != nil && !rpc.IsAnsweredBy(route, err):
			return false
		case isBusy:
			holder.status = Busy
		case err == nil:
			holder.examination = s.examineReplica(ctx, route, key, holding, depth)
		}
		holder.contact = route
		hasAnswered = true
		// A relayed denial may be the relay's own, and the relay may be what is outdated, so other relays are asked too.
		isFinalViaRelay := holder.status == Verified || depth == claimDepth && holder.status != Unverified
		return route.Via == nil || isFinalViaRelay
	})
	holder.hasTimedOut = holder.hasTimedOut || !hasAnswered
	if !hasAnswered && depth > claimDepth && ctx.Err() == nil {
		s.router.ReportUnreachable(id)
	}
	return holder
}

// examineReplica follows a query of the node at route. holding is its answer.
func (s *surveyor) examineReplica(ctx context.Context, route wire.Contact, key chunk.Key, holding *wire.Holding, depth surveyDepth) examination {
	holding, err := s.waitForReplicaRead(ctx, route, key, holding)
	_, isBusy := rpc.GetRetryAfter(err)
	switch {
	case err != nil && !isBusy:
		return examination{status: Unreachable, hasTimedOut: !rpc.IsAnsweredBy(route, err), coholders: holding.Coholders}
	case !holding.HasReplica:
		return examination{status: Missing, hasDenied: true, coholders: holding.Coholders}
	case holding.IsDamaged:
		return examination{status: Damaged, claimsReplica: true, coholders: holding.Coholders}
	case depth == claimDepth || holding.IsUnread:
		return examination{status: Busy, claimsReplica: true, coholders: holding.Coholders}
	case depth == fullDepth && !holding.IsRead:
		// Its read has failed, or it is outdated and its relay does not say so.
		return examination{status: Unverified, claimsReplica: true, coholders: holding.Coholders}
	}
	size := int(min(holding.Size, chunk.MaxSize))
	result := s.prover.requestProof(ctx, route, key, size)
	result.claimsReplica, result.denylistedBlocks = true, holding.DenylistedBlocks
	result.unpromisedBlocks = holding.UnpromisedBlocks
	result.coholders = holding.Coholders
	result.isCopying = holding.IsCopying && result.status == Verified
	return result
}

// waitForReplicaRead repeats the query of a holder that has had no time to read its replica, for up to
// proofTimeout or until a query fails. It returns the last answer, also with an error.
func (s *surveyor) waitForReplicaRead(ctx context.Context, route wire.Contact, key chunk.Key, holding *wire.Holding) (*wire.Holding, error) {
	for deadline := time.Now().Add(proofTimeout); holding.IsUnread && !holding.IsDamaged; {
		if time.Now().After(deadline) || !rpc.Sleep(ctx, repairPollDelay) {
			break
		}
		next, err := s.queryHolder(ctx, route, &wire.Repair{Query: &key, Verify: true})
		if next == nil {
			return holding, err
		}
		holding = next
	}
	return holding, nil
}

// queryHolder returns the answer of the node at route to a request that has a Query.
func (s *surveyor) queryHolder(ctx context.Context, route wire.Contact, query *wire.Repair) (*wire.Holding, error) {
	if route.ID == s.endpoint.Self.ID && s.local != nil {
		if err := s.local.store.Err(); err != nil {
			return nil, err
		}
		return s.local.describeHolding(*query.Query), nil
	}
	holding := new(wire.Holding)
	response, err := callWhileBusy(ctx, s.endpoint, route, query, holding, 0)
	if response.Type == wire.TypeAccept {
		return nil, rpc.ErrOutdated // Its relay has not recognized it.
	}
	if err != nil {
		return nil, err
	}
	return holding, nil
}

// replicaProver has a holder serve one block of a chunk.
type replicaProver struct {
	endpoint *rpc.Endpoint
	random   *lockedRandom
	// slots has the capacity maxConcurrentProofs.
	slots *semaphore.Weighted
	// confirmTakedown is Dependencies.ConfirmTakedown.
	confirmTakedown func(ctx context.Context, holder wire.Contact, key chunk.Key, blockIndex int) bool
}

// requestProof asks for a random block of a chunk of the given size.
func (p *replicaProver) requestProof(ctx context.Context, route wire.Contact, key chunk.Key, size int) examination {
	index := p.random.drawIndex(chunk.CountBlocks(size))
	request := &wire.Get{Key: key, FirstBlock: uint16(index), BlockCount: 1, Hashes: true}
	blockBytes, hashBytes := request.GetBodyLayout(size)
	result, body := p.requestBlocks(ctx, route, request, blockBytes+hashBytes)
	if result.isWithheld {
		return examination{status: result.status, size: size, isWithheld: true}
	}
	if result.status == Verified && (len(body) != blockBytes+hashBytes || !isValidProof(key, index, body[:blockBytes], body[blockBytes:])) {
		result.status = Missing
	}
	return result
}

// requestBlocks returns the status Verified with a body that the caller has yet to verify.
func (p *replicaProver) requestBlocks(ctx context.Context, route wire.Contact, request *wire.Get, maxBodySize int) (examination, []byte) {
	if p.slots.Acquire(ctx, 1) != nil {
		return examination{status: Busy}, nil
	}
	defer p.slots.Release(1)
	ctx, cancel := context.WithTimeout(ctx, proofTimeout)
	defer cancel()
	var data wire.Data
	response, err := callWhileBusy(ctx, p.endpoint, route, request, &data, maxBodySize)
	_, isBusy := rpc.GetRetryAfter(err)
	switch {
	case data.Damaged || rpc.IsRejected(err, wire.ReasonDamaged):
		return examination{status: Damaged}, nil
	case isBusy:
		return examination{status: Busy}, nil
	case rpc.IsRejected(err, wire.ReasonBlocked) && p.confirmTakedown(ctx, route, request.Key, int(request.FirstBlock)):
		return examination{status: Verified, isWithheld: true}, nil
	case rpc.IsRejected(err, wire.ReasonBlocked):
		return examination{status: Unreachable, isWithheld: true}, nil
	case response.Type == wire.TypePeers:
		return examination{status: Missing, hasDenied: true}, nil
	case err != nil:
		return examination{status: Unreachable, hasTimedOut: !rpc.IsAnsweredBy(route, err)}, nil
	}
	return examination{status: Verified, size: int(min(data.Size, chunk.MaxSize))}, response.Body
}

// isValidProof takes empty hashes for a chunk of one block.
func isValidProof(key chunk.Key, index int, block, hashes []byte) bool {
	if len(hashes) == 0 {
		return chunk.VerifyBlock(key, nil, index, block)
	}
	return chunk.VerifyHashes(key, hashes) && chunk.VerifyBlock(key, hashes, index, block)
}

// callWhileBusy repeats a request that is rejected as busy, for up to maxBusyWait.
func callWhileBusy(ctx context.Context, endpoint *rpc.Endpoint, route wire.Contact, request, reply wire.Message, maxBodySize int) (transport.Response, error) {
	for startTime := time.Now(); ; {
		response, err := endpoint.CallWithBody(ctx, route, wire.Encode(request), reply, maxBodySize)
		delay, isBusy := rpc.GetRetryAfter(err)
		if !isBusy || time.Since(startTime)+delay > maxBusyWait || !rpc.Sleep(ctx, delay) {
			return response, err
		}
	}
}
