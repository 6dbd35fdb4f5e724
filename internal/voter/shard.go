package voter

import (
	"maps"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// commitTimeout is how long a change of the list waits for a stalled disk.
	commitTimeout = 10 * time.Second
	// earlierDigestCount covers the changes that replace all voters.
	earlierDigestCount = 2 * seatCount
)

// shard is a storage node's state for one shard.
type shard struct {
	replica
	conditionState
	releaseState
	statementState
	member *member
	// proposal is this node's latest change of the list. It is on disk before list includes it.
	proposal *list
	// proposalCertificates prove it.
	proposalCertificates certificates
	// budgets limits the changes that this node endorses for each voter.
	budgets map[identity.PublicKey]*changeBudget
	// listChangeTime is when the list last changed.
	listChangeTime time.Duration
	// lockAuthors are the voters that may still complete the first certificate for which the list is locked.
	lockAuthors map[identity.PublicKey]bool
	// hasLostVoters means that this node's own last probe of the list has found no write quorum.
	hasLostVoters bool
	// openNonce is that of the seat with which the node has joined, or 0.
	openNonce uint64
	// isNewVoter means that this process has joined with that seat.
	isNewVoter bool
	// isMerged means that the node has copied the marks of a quorum since it started or got its seat.
	isMerged bool
	// isDerivedMerged is the same for derived marks. wasDerivedMerged also outlasts a restart.
	isDerivedMerged, wasDerivedMerged bool
	isLeaving                         bool
	suspendedUntil                    time.Duration
	// isIntact and gap are those of wire.ShardAnswer. lostDigest is that of the marks before the gap, or 0.
	isIntact   bool
	gap        wire.MarkGap
	lostDigest uint64
	recovery   gapRecovery
	// isPreempted means that the list arrived after the reservation of a higher epoch. The node then answers
	// only repairs, so that no voter opens or merges.
	isPreempted bool
	// isLeaveWritten means that a write quorum knows that the node's seats are closed.
	isLeaveWritten bool

	merging, updating *task
	// mergeStartTime is that of the first attempt of the present merge, or 0.
	mergeStartTime time.Duration
	// unspreadKeys go to all voters at the next tick, which bounds what callers can make this node send.
	unspreadKeys []wire.SavedKey
	// unresponsiveSince has the voters that missed the last probe, and the time of their first miss.
	unresponsiveSince map[identity.PublicKey]time.Duration
	// absences are the durations of unresponsiveSince that the journal has.
	absences []absence
	// gapCount is the number of voters that answered the last probe with a gap.
	gapCount int
	// unmergedCount is the number of voters that missed the last probe or were not merged.
	unmergedCount int
	// majorityMargin is the result of getMajorityMargin for the last probe.
	majorityMargin int
	// declined has the peers that did not accept a seat in this probeInterval.
	declined map[identity.PublicKey]bool
	// nextIntroductionTime and introducedLeader limit the calls of introduceToVoters.
	nextIntroductionTime time.Duration
	introducedLeader     peer
	// failedRefreshCount is the number of refreshes since the last probe or change of the list.
	failedRefreshCount int
	// earlierDigests are those of the lists that the present one has replaced, latest first.
	earlierDigests [earlierDigestCount]uint64
}

func (s *shard) isVoter() bool { return s.list.hasSeat(s.key, seat.isListed) }

func (s *shard) isActive() bool { return s.list.hasSeat(s.key, seat.isActive) }

func (s *shard) hasJoined() bool {
	return s.list.hasSeat(s.key, func(own seat) bool { return own.Nonce == s.openNonce && own.isActive() })
}

func (s *shard) hasLeft() bool { return s.isLeaveWritten && !s.isActive() }

// isNeededForCompaction reports whether this node is one of more expired voters than a compaction may miss.
func (s *shard) isNeededForCompaction() bool {
	expired := s.list.listNodes(func(other seat) bool { return other.State == seatExpired })
	return len(expired) >= s.quorumSize && containsKey(expired, s.key)
}

// handleRequest calls reply once, with nil if the marks or statements cannot be stored. Their
// signatures have been verified.
func (s *shard) handleRequest(from caller, request wire.ShardRequest, reply func(*wire.ShardAnswer)) {
	if request.ReleasesLock {
		s.releaseLock(from.key)
	}
	if request.ListDigest != s.list.digest || len(request.Certificates) > 0 {
		s.receiveCallerList(from, request)
	}
	s.receiveAlert(from, request)
	answer := s.createAnswer()
	if request.UsesStatements && (request.NeedsCertificates || request.ListDigest != s.list.digest) {
		answer.Certificates = s.certificates.encode(s.list)
	}
	if from.isRepair {
		answer.IsEligible = s.acceptsRepairSeat()
		s.receiveReservation(request.Reservation)
		answer.Reservation = s.getPendingReservation()
		answer.IsPreempted = s.isPreempted
	}
	if request.ListDigest != s.list.digest {
		isClient := request.Query != nil || len(request.Saved)+len(request.Statements) > 0 || request.Name != nil || request.Log != nil && !request.Log.IsCopy
		if isClient && !slices.Contains(s.earlierDigests[:], request.ListDigest) {
			s.mayBeOutdated = true
		}
		answer.List = s.list.encode()
		reply(answer)
		return
	}

	if (s.isPreempted || s.refusesEarlierRelease(from, request)) && !from.isRepair {
		reply(nil)
		return
	}
	if isMarkPage(request) && !s.isVoterOrRepair(from) || len(request.Saved) > 0 && s.isSuspended() || s.isVoter() && !s.storeRequestMarks(request) {
		reply(nil)
		return
	}
	if !s.marks.answerComparison(request, answer) || !s.handleStatements(from, request, answer) {
		reply(nil)
		return
	}
	if request.Proposal != nil {
		answer.Endorsement = s.endorse(from.key, request.Proposal)
	}
	if request.Spread && s.isVoter() {
		s.unspreadKeys = append(s.unspreadKeys, request.Saved[:min(len(request.Saved), maxSavedKeyCount-len(s.unspreadKeys))]...)
	}
	answer.HasMark = request.Query != nil && s.marks.contains(position(*request.Query))
	if request.Query != nil && !request.UsesStatements {
		// The caller would take a denial for proof that a name has no later edition.
		answer.IsMerged, answer.IsDerivedMerged = false, false
	}
	if !request.IsDurable {
		reply(answer)
		return
	}
	if from.isRepair && !isPage(request) {
		s.member.journal.addRecord(s.getListRecord()) // A full disk has to fail the probe, and not the new list.
	}
	s.member.journal.notifyWhenSynced(func(isSynced bool) {
		if !isSynced {
			answer = nil
		}
		reply(answer)
	})
}

func (s *shard) storeRequestMarks(request wire.ShardRequest) bool {
	for _, saved := range request.Saved {
		if !s.storeMarks(maxSavedMarkCount, getPosition(saved.Key).getMark()) {
			return false
		}
	}
	return s.storeMarks(maxCopiedMarkCount, request.Buckets...)
}

func (s *shard) createAnswer() *wire.ShardAnswer {
	m := s.member
	answer := &wire.ShardAnswer{ListDigest: s.list.digest, BootID: m.bootID, IsEligible: s.acceptsSeat(), Gap: s.gap, Log: s.getLogState()}
	if m.profile.role != RoleDuplicate && !s.isSuspended() {
		answer.IsOpen = s.hasJoined() && !s.isLeaving
		answer.IsMerged = s.isMerged
		answer.IsIntact = s.isIntact && !s.isMerged
		answer.IsDerivedMerged = s.isDerivedMerged && !s.isMerged
		answer.AwaitsDerivedMerge = s.isMerged && !s.isDerivedMerged
		answer.WasDerivedMerged = s.wasDerivedMerged && !s.isDerivedMerged
	}
	if s.list == noList {
		answer.HasHistory = m.origin.IsUpgraded || m.profile.hasData
	}
	if age := s.now - s.conditionTime; age < conditionLifetime {
		answer.Condition = uint8(s.condition)
		answer.ConditionAgeMs = uint32(age.Milliseconds())
	}
	return answer
}

func (s *shard) observeList(previous *list) {
	s.member.changeTime, s.listChangeTime = s.now, s.now
	s.failedRefreshCount = 0
	s.hasLostVoters = false
	if len(s.proposalCertificates) > 0 && s.list.includes(s.proposal) {
		s.proposalCertificates = nil
	}
	maps.DeleteFunc(s.budgets, func(key identity.PublicKey, budget *changeBudget) bool {
		return budget.paidUntil < s.now && !s.list.hasSeat(key, seat.isListed)
	})
	copy(s.earlierDigests[1:], s.earlierDigests[:])
	s.earlierDigests[0] = previous.digest
	s.isLeaveWritten = s.hasLeft()
	keepsSeat := previous.hasSeat(s.key, func(old seat) bool {
		return old.isListed() && s.list.hasSeat(s.key, func(own seat) bool { return own.isListed() && own.Nonce == old.Nonce })
	})
	if !keepsSeat {
		s.openNonce = 0
	}
	// A write of derived marks may have had a list with none of the node's seats.
	if !keepsSeat || s.hasNewSeat(previous, s.list) {
		s.isMerged, s.isDerivedMerged, s.wasDerivedMerged = false, false, false
		s.mergeStartTime = 0
	}
	if s.hasNewTerm(previous, s.list) {
		s.isDerivedMerged, s.wasDerivedMerged = false, false
	}
	s.isIntact = s.isIntact && keepsSeat && !s.hasForeignRevision(previous)
	// The compaction or the repair that ends a seat has allowed for its gap.
	if !keepsSeat {
		s.closeGap()
		s.recovery = gapRecovery{}
	}
	if previous.Epoch != s.list.Epoch {
		s.isPreempted = s.violatesReservation()
		s.suspendedUntil = 0
		s.conditionReport = conditionReport{conditionTime: s.now}
	}
	// A repair collects the marks of former voters until it completes the list.
	if !s.isVoter() && s.list.IsComplete {
		s.member.journal.needsSnapshot = s.member.journal.needsSnapshot || s.marks.count > 0
		s.marks = markSet{}
		s.discardStatements()
	}
	s.member.journal.addRecord(s.getListRecord())
}

// hasNewSeat reports whether next gives this node an active seat that previous lacks.
func (s *shard) hasNewSeat(previous, next *list) bool {
	return next.hasSeat(s.key, func(own seat) bool {
		return own.isActive() && !previous.hasSeat(s.key, func(old seat) bool { return old.Nonce == own.Nonce })
	})
}

func (s *shard) observeMarks(added wire.MarkBucket) {
	s.member.journal.addRecord(journalRecord{Shard: s.index, Marks: &added})
	s.recovery.recordMarks(added)
	s.closeFilledGap()
}
