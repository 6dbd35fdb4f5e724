package voter

import (
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

// leaveMergeTimeout is how long a leave waits for the node's merge.
const leaveMergeTimeout = 10 * time.Second

// startSeatTasks does not wait for CPU time, since quorums lack a voter until it has joined and merged.
func (s *shard) startSeatTasks(isRetry bool) {
	if s.member.profile.role == RoleDuplicate {
		if s.isMerged || s.isIntact {
			s.member.journal.addRecord(s.getListRecord()) // The checkpoint of this write is not merged.
		}
		s.isMerged, s.isDerivedMerged, s.isIntact = false, false, false
		return
	}
	if !s.isVoter() {
		return
	}
	if len(s.unspreadKeys) > 0 {
		s.notifyPeers(s.list.listVoters(), wire.ShardRequest{Saved: s.unspreadKeys})
		s.unspreadKeys = nil
	}
	if !(s.isMerged && s.isDerivedMerged) && !s.merging.isRunning() {
		s.merging = s.startTask(s.mergeMarks)
	}
	if isRetry && s.needsSeatUpdate() && !s.updating.isRunning() {
		s.updating = s.startTask(s.updateSeat)
	}
}

// mergeMarks restores the marks that an old or empty disk has lost. Until then the node denies nothing.
func (s *shard) mergeMarks(t *task) {
	wasMerged := s.isMerged
	if s.mergeStartTime == 0 {
		s.mergeStartTime = s.now
	}
	hasMerged := s.runRound(t, &round{transfer: transferPull, isPersistent: true, earlierDuration: s.now - s.mergeStartTime, hasQuorum: func(r *round) bool {
		// Derived marks have a smaller merge quorum, which the round may reach long before it ends.
		if !s.isDerivedMerged && !r.isObsolete() && (r.hasRecoveryQuorum() || r.hasDerivedMergeQuorum()) {
			s.isDerivedMerged = true
			if !s.wasDerivedMerged {
				s.wasDerivedMerged = true
				s.member.journal.addRecord(s.getListRecord())
			}
		}
		return r.hasMergeQuorum() || wasMerged && s.isDerivedMerged
	}})
	if hasMerged {
		s.mergeStartTime = 0
	}
	if hasMerged && !wasMerged {
		s.isMerged = true
		s.closeGap()
		s.member.journal.addRecord(s.getListRecord()) // The checkpoint of this write is merged.
	}
}

// needsSeatUpdate reports whether updateSeat has work.
func (s *shard) needsSeatUpdate() bool {
	if s.member.profile.role == RoleIneligible {
		return !s.hasLeft()
	}
	return s.isActive() && !s.hasJoined() || slices.ContainsFunc(s.list.Seats, s.isOutdatedOwnSeat)
}

func (s *shard) isOutdatedOwnSeat(other seat) bool {
	return other.Key == s.key && other.isActive() && s.member.isEligible() && other.peer != s.member.profile.peer
}

// updateSeat takes one step toward a seat that agrees with the node's profile.
func (s *shard) updateSeat(t *task) {
	switch isIneligible := s.member.profile.role == RoleIneligible; {
	case isIneligible && s.isActive():
		// A leave that cannot succeed must not interrupt the writes that depend on this voter.
		if s.runRound(t, &round{hasQuorum: (*round).hasHandoffQuorum}) {
			s.leave(t, RoleIneligible)
		}
	case isIneligible:
		// A blocked compaction would leave the seat counting against every majority once this node has stopped.
		if len(s.unresponsiveSince) > 0 && s.list.hasSeat(s.key, seat.isRetiring) {
			s.retire(t)
		}
		s.isLeaveWritten = s.writeList(t)
	case slices.ContainsFunc(s.list.Seats, s.isOutdatedOwnSeat):
		s.commitList(t, s.list.updateSeats(s.isOutdatedOwnSeat, func(own *seat) {
			own.peer = s.member.profile.peer
			own.Revision++
		}))
	default:
		s.join(t)
	}
}

// join opens the node's seat once a write quorum knows of it. Every read quorum of an earlier list
// then includes a voter that no longer answers with that list.
func (s *shard) join(t *task) {
	index := slices.IndexFunc(s.list.Seats, func(own seat) bool { return own.Key == s.key && own.isActive() })
	if index >= 0 && s.writeList(t) {
		s.openNonce = s.list.Seats[index].Nonce
		s.isNewVoter = true
		s.member.journal.addRecord(s.getListRecord())
	}
}

// hasOwnMarks rules out an old disk, which lacks marks that the node's seat stands for.
func (s *shard) hasOwnMarks() bool { return (s.isMerged || s.isIntact) && s.gap == wire.MarkGapNone }

// mayCloseSeat is false for a reachable voter that only lacks a merge. Its seat would close as expired,
// and quorumSize expired voters that have stopped prevent every compaction.
func (s *shard) mayCloseSeat() bool {
	// member.profile has RoleIneligible during a drain too, but getProfile does not.
	return s.hasOwnMarks() || s.gap != wire.MarkGapNone || s.member.getProfile().role == RoleIneligible
}

// leave closes the node's seats once other voters have all of its marks. It does nothing if the node
// no longer has role after the wait for its merge, as when a drain is canceled.
func (s *shard) leave(t *task, role Role) {
	if !t.waitUntil(s.now+leaveMergeTimeout, s.hasOwnMarks) || s.member.profile.role != role || s.isLeaving || !s.isActive() || !s.mayCloseSeat() {
		return
	}
	isHandoffComplete := s.hasOwnMarks() // No compaction asks a voter that has left.
	s.isLeaving = true
	if s.write(t, &round{transfer: transferBoth, hasQuorum: (*round).hasHandoffQuorum}) {
		s.closeSeats(t, isHandoffComplete)
	}
	s.isLeaving = false
}

func (s *shard) closeSeats(t *task, isHandoffComplete bool) {
	if isHandoffComplete {
		left := s.list.updateSeats(func(own seat) bool { return own.Key == s.key && own.isActive() }, func(own *seat) { own.State = seatLeft })
		if proof, hasConsent := s.obtainConsent(t, left); !hasConsent || s.syncChange(t, left, proof) {
			return
		}
	}
	// Unlike a leave, an expiry is safe although the node forgets it.
	expired := s.list.expireSeats([]peer{{Key: s.key}})
	if proof, hasConsent := s.obtainConsent(t, expired); hasConsent {
		s.adoptChange(expired, proof)
	}
}

// needsMaintenance reports whether maintainList is due.
func (s *shard) needsMaintenance(due tick) bool {
	switch {
	case !s.isVoter() || s.member.profile.role == RoleDuplicate:
		return false
	case due.isPeriodic || s.isProbeRequested || s.hasCandidates():
		return true
	case !due.isRetry:
		return false
	}
	needsCompaction := slices.ContainsFunc(s.list.Seats, seat.isClosed) && s.isLeader()
	hasReturnedVoter := slices.ContainsFunc(s.list.Seats, s.awaitsReinstatement) && s.isLeader()
	// A lack of denials can last for hours, and only the leader acts on its end.
	isUnsettled := s.condition != ConditionHealthy && (s.condition != ConditionNoReadQuorum || !s.member.isCaughtUp || s.isLeader())
	return isUnsettled || hasReturnedVoter || !s.hasCompleteStatements() || needsCompaction || s.isOutranked(s.list.listNodes(seat.isActive))
}

// needsUrgentMaintenance reports whether a node's readiness depends on maintenance. Only a probe tells the first
// voters of their write quorum. A growing list soon has signers that a joining node does not know, so that only a
// refresh updates it.
func (s *shard) needsUrgentMaintenance() bool {
	return s.canFillVacancy() || !s.member.isCaughtUp && (s.mayBeOutdated || s.isVoter() && !s.hasWriteQuorum())
}

// isOutranked reports whether this node is active, and seatCount of voters have cheaper seats.
func (s *shard) isOutranked(voters []peer) bool {
	return len(voters) > s.seatCount && s.isActive() && containsKey(s.rateVoters(voters).listSurplus(s.seatCount), s.key)
}

// findLeader returns the first responsive voter of this release, active ones before closed ones. Any voter may
// compact and recruit: a single leader only avoids repeated work.
func (s *shard) findLeader() peer {
	for _, maxState := range []seatState{seatActive, seatLeft} {
		for _, other := range s.list.Seats {
			if other.State <= maxState && !s.isAbsent(other, 0) && !s.isEarlierRelease[other.Key] {
				return other.peer
			}
		}
	}
	return peer{}
}

func (s *shard) isLeader() bool { return s.findLeader().Key == s.key }

// replacesLeader lets each voter lead now and then, so that an idle leader only delays the changes. A leader may
// also be unable to see the candidates of the other address family.
func (s *shard) replacesLeader() bool {
	isIPv4 := s.findLeader().Address.Addr().Is4()
	hasOtherFamily := func(p peer) bool { return p.Address.Addr().Is4() != isIPv4 }
	return s.random.IntN(2*len(s.list.Seats)) == 0 || s.hasVacancy() && slices.ContainsFunc(s.sampleCandidates(), hasOtherFamily)
}

// maintainList probes the voters, and makes at most one change of the list.
func (s *shard) maintainList(t *task, due tick) {
	s.mayBeOutdated = false
	if due.isPeriodic {
		clear(s.declined)
	}
	// The probe is durable, so that a voter whose disk has failed expires too.
	probe := &round{request: wire.ShardRequest{IsDurable: true}}
	if !s.runRound(t, probe) {
		return
	}
	longestAbsence := s.recordProbe(probe)
	s.maintainStatements(probe)
	switch {
	case longestAbsence >= s.member.expiryTimeout && probe.hasExpiryQuorum():
		// With steady turnover, closing only the oldest absence would always leave an active voter
		// that blocks compaction.
		s.commitList(t, s.list.expireSeats(probe.listTargets(isMissing)))
	case s.isOutranked(probe.listTargets(isOpen)) && s.mayCloseSeat():
		s.leave(t, s.member.profile.role)
	case !s.isLeader() && !(due.isPeriodic && s.replacesLeader()):
	case due.isPeriodic && s.needsCertificate() && s.certifyList(t):
	case due.isPeriodic && s.sponsorChange(t):
	case slices.ContainsFunc(s.list.Seats, seat.isClosed) && probe.hasCompactionQuorum():
		s.compact(t)
	case s.updateStandings(t, probe):
	case len(s.listEvictable(probe)) > 0:
		s.evict(t, s.listEvictable(probe))
	case probe.hasWriteQuorum() && s.mayRecruit() && (due.isPeriodic || probe.countAnswers(isMerged) == len(probe.answers)):
		s.recruit(t)
	}
}

// recordProbe returns the longest time for which an active voter has been unresponsive.
func (s *shard) recordProbe(probe *round) (longestAbsence time.Duration) {
	s.recordCondition(probe)
	s.recordReleases(probe)
	s.unmergedCount = len(probe.targets) - probe.countAnswers(isMerged)
	s.majorityMargin = probe.getMajorityMargin()
	s.gapCount = probe.countAnswers(hasGap)
	previous := s.unresponsiveSince
	if previous == nil {
		previous = s.restoreAbsences()
	}
	s.unresponsiveSince = make(map[identity.PublicKey]time.Duration)
	for _, voter := range probe.listTargets(isMissing) {
		since, isKnown := previous[voter.Key]
		if !isKnown {
			since = s.now
		}
		s.unresponsiveSince[voter.Key] = since
		if s.list.hasSeat(voter.Key, seat.isActive) {
			longestAbsence = max(longestAbsence, s.now-since)
		}
	}
	s.storeAbsences()
	return longestAbsence
}

// compact removes the closed seats, once every active voter knows of them and has every mark.
func (s *shard) compact(t *task) {
	pull := &round{request: wire.ShardRequest{IsDurable: true}, transfer: transferPull, hasQuorum: (*round).hasCompactionQuorum}
	if s.runRound(t, pull) && s.write(t, &round{transfer: transferBoth, hasQuorum: (*round).hasCompactionQuorum}) {
		s.commitList(t, s.list.removeClosedSeats())
	}
}
