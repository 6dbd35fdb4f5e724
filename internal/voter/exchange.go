package voter

import "github.com/lumen-archive/lumen/internal/wire"

// transferMode says which marks and statements are copied before an answer counts.
type transferMode uint8

const (
	transferNone       transferMode = iota
	transferPull                    // The caller gets all that the target has. A repair gets only its marks.
	transferBoth                    // The target also gets all that the caller has.
	transferStatements              // transferBoth without the marks.
)

// exchange is the sequence of requests that yields one answer of one target in a round.
type exchange struct {
	*round
	target peer
	// first is the answer that counts, since its flags held before any mark was copied.
	first *wire.ShardAnswer
	// uncomparedCount buckets from nextBucket on remain to be compared.
	nextBucket      uint8
	uncomparedCount int
	// unsent has marks that the target lacks.
	unsent     []wire.MarkBucket
	statements statementTransfer
}

func (r *round) startExchange(target peer) {
	e := &exchange{round: r, target: target}
	e.send(r.request)
}

// send repeats request with the caller's list if the target lacks a part of it.
func (e *exchange) send(request wire.ShardRequest) {
	owner := e.replica
	request.Shard = owner.index
	request.ListDigest = owner.list.digest
	request.UsesStatements = true
	owner.sendRequest(e.target, request, func(answer *wire.ShardAnswer) {
		if answer == nil {
			e.finish(nil)
			return
		}
		if owner.observer == nil {
			owner.receiveReservation(answer.Reservation)
		}
		isTargetOutdated := false
		if answer.ListDigest != owner.list.digest {
			received := owner.verifyList(answer.List)
			owner.receiveList(received, e.trustsTargets || owner.observer == nil || owner.observer.trustsAnswerOf(e.target.Key, received))
			isTargetOutdated = received.merge(owner.list) != received
			if isTargetOutdated && received != noList {
				owner.outdatedList = received
			}
		}
		hasSameList := answer.ListDigest == owner.list.digest
		if hasSameList && owner.observer != nil {
			owner.observer.observeAnswer(answer)
		}
		canSendList := owner.sendsLists && request.List == nil && hasAnswered(answer)
		switch {
		case isTargetOutdated && canSendList && !e.isObsolete():
			request.List = owner.list.encode()
			e.send(request)
		case e.isObsolete() || e.isOver:
			e.leaveTransferQueue()
		case hasSameList || e.acceptsAnyList:
			e.handleAnswer(answer)
		default:
			e.finish(nil)
		}
	})
}

// finish takes the answer that counts, or nil for a failure.
func (e *exchange) finish(answer *wire.ShardAnswer) {
	e.leaveTransferQueue()
	e.recordOutcome(e.target, answer)
}

func (e *exchange) handleAnswer(answer *wire.ShardAnswer) {
	if e.first == nil {
		e.first = answer
		e.startStatements(answer)
		if (e.transfer == transferPull || e.transfer == transferBoth) && answer.MarkDigest != e.replica.marks.digest {
			// Concurrent exchanges begin at different buckets, so that each is copied about once.
			e.nextBucket = uint8(e.replica.random.Uint32())
			e.uncomparedCount = bucketCount
		}
	} else if answer.BootID != e.first.BootID || !e.storeStatementPage(answer) || !e.storePage(answer) {
		e.finish(nil)
		return
	}
	if e.continueStatements() {
		return
	}

	request := wire.ShardRequest{IsDurable: e.request.IsDurable}
	switch {
	case len(e.unsent) > 0:
		for markCount := 0; len(e.unsent) > 0 && markCount < pageMarkCount; e.unsent = e.unsent[1:] {
			request.Buckets = append(request.Buckets, e.unsent[0])
			markCount += len(e.unsent[0].Suffixes)
		}
	case e.uncomparedCount > 0:
		request.FirstBucket = e.nextBucket
		request.BucketDigests = e.replica.marks.listDigests(e.nextBucket, e.uncomparedCount)
	default:
		e.finish(e.first)
		return
	}
	e.send(request)
}

func (e *exchange) storePage(answer *wire.ShardAnswer) bool {
	e.nextBucket += uint8(answer.ComparedCount)
	e.uncomparedCount -= int(answer.ComparedCount)
	if len(answer.Buckets) > int(answer.ComparedCount) || e.uncomparedCount < 0 {
		return false
	}
	if e.transfer == transferBoth {
		for _, remote := range answer.Buckets {
			if missing := subtractSuffixes(e.replica.marks.buckets[remote.Index].suffixes.unpack(), remote.Suffixes); len(missing) > 0 {
				e.unsent = append(e.unsent, wire.MarkBucket{Index: remote.Index, Suffixes: missing})
			}
		}
	}
	return e.replica.storeMarks(maxCopiedMarkCount, answer.Buckets...)
}
