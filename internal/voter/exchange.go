package voter

import (
	"slices"

	"github.com/lumen-archive/lumen/internal/wire"
)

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
	// uncomparedCount buckets, or parts with comparesParts, from nextRange on remain to be compared.
	comparesParts   bool
	nextRange       int
	uncomparedCount int
	// unsent has marks that the target lacks.
	unsent     []wire.MarkBucket
	statements statementTransfer
}

func (r *round) startExchange(target peer) {
	e := &exchange{round: r, target: target}
	request := r.request
	request.NeedsHead = r.transfer != transferNone
	e.send(request)
}

// send repeats request with the caller's list if the target lacks a part of it.
func (e *exchange) send(request wire.ShardRequest) {
	owner := e.replica
	request.Shard = owner.index
	request.ListDigest = owner.list.digest
	request.UsesStatements = true
	request.NeedsCertificates = !owner.isCertified()
	if request.List != nil {
		request.List, request.Certificates = owner.list.encode(), owner.certificates.encode(owner.list)
	}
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
			from := listSource{caller: caller{key: e.target.Key, isReachable: true}, isAnswer: true, isCandidate: e.trustsTargets, subnet: getSubnet(e.target)}
			received := owner.receiveList(from, answer.List, answer.Certificates)
			isTargetOutdated = received.merge(owner.list) != received
			if isTargetOutdated && received != noList && (!owner.isCertified() || owner.isVouchedFor(received)) {
				owner.outdatedList = received
			}
		} else {
			owner.observeAgreement(e.target.Key, answer.Certificates)
		}
		hasSameList := answer.ListDigest == owner.list.digest
		if hasSameList && owner.observer != nil {
			owner.observer.observeAnswer(e.target, answer)
		}
		canSendList := owner.sendsLists && request.List == nil && hasAnswered(answer)
		switch {
		case isTargetOutdated && canSendList && !e.isObsolete():
			request.List = owner.list.encode()
			e.send(request)
		case e.isObsolete() || e.isOver:
			e.leaveTransferQueue()
		case e.acceptsAnyList && !hasSameList && e.transfer != transferNone:
			e.finish(answer) // The target sends no page to a caller with another list.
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
			e.comparesParts = answer.HasSplitBuckets || e.replica.marks.isSplit && storesStatements(answer)
			e.uncomparedCount = e.getMarkRanges().getCount()
			e.nextRange = int(e.replica.random.Uint32() % uint32(e.uncomparedCount))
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
	case e.uncomparedCount > 0 && e.comparesParts:
		request.FirstPart = uint16(e.nextRange)
		request.PartDigests = e.getMarkRanges().listDigests(e.nextRange, min(e.uncomparedCount, bucketCount))
	case e.uncomparedCount > 0:
		request.FirstBucket = uint8(e.nextRange)
		request.BucketDigests = e.getMarkRanges().listDigests(e.nextRange, e.uncomparedCount)
	default:
		e.finish(e.first)
		return
	}
	e.send(request)
}

func (e *exchange) getMarkRanges() *markRanges {
	return &markRanges{set: &e.replica.marks, byParts: e.comparesParts}
}

func (e *exchange) storePage(answer *wire.ShardAnswer) bool {
	ranges := e.getMarkRanges()
	e.nextRange = (e.nextRange + int(answer.ComparedCount)) % ranges.getCount()
	e.uncomparedCount -= int(answer.ComparedCount)
	if len(answer.Buckets) > int(answer.ComparedCount) || e.uncomparedCount < 0 {
		return false
	}
	if e.transfer == transferBoth {
		for _, remote := range answer.Buckets {
			for missing := range slices.Chunk(ranges.subtractRange(remote), pageMarkCount) {
				e.unsent = append(e.unsent, wire.MarkBucket{Index: remote.Index, Suffixes: missing})
			}
		}
	}
	return e.replica.storeMarks(maxCopiedMarkCount, answer.Buckets...)
}
