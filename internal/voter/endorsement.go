package voter

import (
	"bytes"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

// Each change of a list restarts the operations in progress, so a voter endorses changeBurst changes of one
// author at once, and then one in changeInterval.
const (
	changeInterval = 4 * time.Second
	changeBurst    = 32
)

// lockDuration is how long a voter expects the first certificate after it has signed for it.
const lockDuration = 2 * probeInterval

// defaultCertificateDelay exceeds the time between two batches of recruits. A list that is still growing would
// fail its first certificate, and grows more slowly with one.
const defaultCertificateDelay = 8 * time.Second

// changeBudget limits the changes of one author. A proposal that never becomes a change is free.
type changeBudget struct {
	lastProposal *list
	// paidUntil is when the author has a full burst again.
	paidUntil time.Duration
}

// admit takes the next proposal, and the list that it changes.
func (b *changeBudget) admit(current, proposal *list, now time.Duration) bool {
	if b.lastProposal != nil && current.includes(b.lastProposal) {
		b.paidUntil = max(b.paidUntil, now) + changeInterval
	}
	b.lastProposal = nil
	if b.paidUntil >= now+changeBurst*changeInterval {
		return false
	}
	b.lastProposal = proposal
	return true
}

// collectEndorsements asks the voters to sign changed, which includes the list. It fails if the list changes meanwhile.
func (s *shard) collectEndorsements(t *task, changed *list) (c certificate, isEndorsed bool) {
	value, isValid := getEndorsedValue(s.index, changed), make(map[identity.PublicKey]bool)
	expectedCount := min(maxEndorsementCount, len(s.list.listVoters())-len(s.unresponsiveSince))
	var signers []identity.PublicKey
	c.list = changed
	request := &round{request: wire.ShardRequest{Proposal: changed.encode(), IsDurable: !s.isCertified()}, hasQuorum: func(r *round) bool {
		for _, voter := range r.listTargets(func(answer *wire.ShardAnswer) bool { return answer != nil && answer.Endorsement != nil }) {
			endorsement := wire.Endorsement{Key: voter.Key, Signature: *r.answers[voter.Key].Endorsement}
			if isValid[voter.Key] || !s.verifyEndorsement(endorsement, value) {
				continue
			}
			isValid[voter.Key] = true
			// The last place is for the signer that completes an authority.
			if last := len(signers); last == maxEndorsementCount {
				signers, c.endorsements = signers[:last-1], c.endorsements[:last-1]
			}
			signers, c.endorsements = append(signers, voter.Key), append(c.endorsements, endorsement)
		}
		if !s.isCertified() && len(isValid) < len(r.targets) {
			return false // The first certificate needs all voters, since any may have a change that is not certified.
		}
		return (len(signers) >= expectedCount || len(r.attempted) == len(r.targets)) && r.list.isAuthority(signers, s.quorumSize)
	}}
	isEndorsed = s.runRound(t, request)
	return c, isEndorsed
}

// endorse returns nil unless this node would make the change that author proposes.
func (s *shard) endorse(author identity.PublicKey, encoded []byte) *identity.Signature {
	proposal, err := decodeList(encoded)
	if err != nil || !s.isVoter() || !s.list.hasSeat(author, seat.isListed) || !s.isJustified(author, proposal) {
		return nil
	}
	if !s.isCertified() && proposal.digest == s.list.digest {
		// A change without a certificate would never reach the voters that have the first one.
		if !s.list.includes(s.proposal) {
			return nil
		}
		s.lockList(author)
	}
	if s.budgets[author] == nil {
		s.budgets[author] = new(changeBudget)
	}
	if proposal.digest != s.list.digest && !s.budgets[author].admit(s.list, proposal, s.now) {
		return nil
	}
	return new(s.signEndorsement(getEndorsedValue(s.index, proposal)))
}

// lockList precedes an endorsement of the first certificate that author collects.
func (s *shard) lockList(author identity.PublicKey) {
	if s.now >= s.lockedUntil {
		s.lockAuthors = make(map[identity.PublicKey]bool)
	}
	// A lock from before the start has no known authors, and only expires.
	if s.lockAuthors != nil {
		s.lockAuthors[author] = true
	}
	s.lockedUntil = s.now + lockDuration
	s.member.journal.addRecord(s.getListRecord())
}

// releaseLock ends the lock once no author can complete the first certificate.
func (s *shard) releaseLock(author identity.PublicKey) {
	if !s.isLocked() || !s.lockAuthors[author] {
		return
	}
	if delete(s.lockAuthors, author); len(s.lockAuthors) == 0 {
		s.lockedUntil = s.now
		s.mayBeOutdated = s.mayBeOutdated || len(s.reportedLists) > 0
		s.member.changeTime = s.now
		s.member.journal.addRecord(s.getListRecord())
	}
}

// isJustified compares proposal with what this node has seen itself. It cannot see whether author has copied the marks.
func (s *shard) isJustified(author identity.PublicKey, proposal *list) bool {
	current := s.list
	if proposal.Generation != current.Generation {
		absent := current.listNodes(func(other seat) bool { return other.State <= seatExpired && s.isAbsent(other, 0) })
		return proposal.digest == current.removeClosedSeats().digest && len(absent) < s.quorumSize
	}
	hasSameOrigin := proposal.Epoch == current.Epoch && bytes.Equal(proposal.Authorization, current.Authorization)
	if !hasSameOrigin || proposal.IsComplete != current.IsComplete || !proposal.includes(current) {
		return false
	}
	var recruits []seat
	for _, next := range proposal.Seats {
		index, isKnown := slices.BinarySearchFunc(current.Seats, next, compareSeats)
		if !isKnown {
			recruits = append(recruits, next)
		} else if old := current.Seats[index]; old != next && !s.isOwnChange(author, old, next) && !s.isJustifiedChange(old, next) {
			return false
		}
	}
	return len(recruits) == 0 || s.areJustifiedRecruits(recruits)
}

// isOwnChange reports whether the seat's node closes it, or updates its address. A node of an earlier release
// cannot propose, and shows that by its own list.
func (s *shard) isOwnChange(author identity.PublicKey, old, next seat) bool {
	if reported := s.reportedLists[old.Key]; author != old.Key && (reported == nil || !slices.Contains(reported.Seats, next)) {
		return false
	}
	if next.State != old.State {
		return next.isClosed() && next.peer == old.peer && next.Revision == old.Revision
	}
	_, isKnown := s.findKnownPeer(next.peer)
	return (isKnown || s.lacksFamilyOf(next.peer)) && next.Revision == old.Revision+1
}

// isJustifiedChange covers the changes of another node's seat.
func (s *shard) isJustifiedChange(old, next seat) bool {
	expected := old
	switch {
	case next.State != old.State:
		expected.State = seatExpired
		// The leader's probes have begun earlier or later than this node's.
		isOverdue := func(other seat) bool { return other.isActive() && s.isAbsent(other, s.member.expiryTimeout/2) }
		isExpired := s.isAbsent(old, 0) && slices.ContainsFunc(s.list.Seats, isOverdue)
		return next == expected && (isExpired || s.isEarlierRelease[old.Key])
	case old.isRetiring() && next.getStanding() == standingRetired:
		expected.advanceStanding(standingRetired)
		return next == expected
	case old.isVoting():
		expected.advanceStanding(standingRetiring)
		return next == expected && old.mayRetire() && s.isAbsent(old, 0)
	}
	expected.advanceStanding(standingVoting)
	return next == expected && old.isActive() && !s.isAbsent(old, 0)
}

func (s *shard) areJustifiedRecruits(recruits []seat) bool {
	present := s.ratePresentVoters()
	worstCost := present.getCostAt(s.seatCount - 1)
	for _, recruit := range recruits {
		known, isKnown := s.findKnownPeer(recruit.peer)
		if !isKnown && s.lacksFamilyOf(recruit.peer) && worstCost == vacancyCost {
			known, isKnown = recruit.peer, true
		}
		isNew := recruit.isActive() && recruit.Revision <= uint32(standingRetired)<<standingShift
		cost, isSeated := present.getCost(known, false), s.list.hasSeat(recruit.Key, seat.isActive)
		isBetter := !isSeated && cost < worstCost && s.mayRecruit()
		isEquivalent := isSeated && s.countFreeSeats() > s.seatCount || cost/costStep <= worstCost/costStep && len(s.list.listVoters()) <= s.seatCount
		if !isKnown || !isNew || !isBetter && !(isEquivalent && s.isConcurrentRecruit(recruit)) {
			return false
		}
	}
	return len(recruits) < s.quorumSize && len(recruits) <= s.countFreeSeats()
}

// isConcurrentRecruit reports whether a voter has added the seat without a certificate, while this list has
// filled the same vacancy. That voter would otherwise never have the list of the others again.
func (s *shard) isConcurrentRecruit(recruit seat) bool {
	for _, reported := range s.reportedLists {
		if slices.Contains(reported.Seats, recruit) {
			return true
		}
	}
	return false
}

// findKnownPeer returns this node's own view of claimed, if it agrees. A node with two address families has an address in each.
func (s *shard) findKnownPeer(claimed peer) (known peer, isKnown bool) {
	known, isKnown = s.member.profile.peer, true
	if claimed.Key != s.key {
		known, isKnown = s.findPeer(claimed.Key)
	}
	hasOtherFamily := known.Address.Addr().Is4() != claimed.Address.Addr().Is4()
	return known, isKnown && known.AlwaysOn == claimed.AlwaysOn && (known.Address == claimed.Address || hasOtherFamily)
}

// needsCertificate reports whether no single certificate covers the list. The first needs voters that can all
// propose, and a list that no repair is about to complete.
func (s *shard) needsCertificate() bool {
	if s.isCertified() {
		return len(s.certificates) > 1 || !s.certificates.covers(s.list)
	}
	hasEarlierRelease := slices.ContainsFunc(s.list.listVoters(), func(p peer) bool { return s.isEarlierRelease[p.Key] })
	// A failed attempt has locked the list, which needs time to change before the next.
	mayLock := s.lockedUntil == 0 || s.now >= s.lockedUntil+lockDuration
	isStable := s.now >= s.listChangeTime+s.member.certificateDelay
	return s.list.IsComplete && isStable && !hasEarlierRelease && len(s.unresponsiveSince) == 0 && mayLock
}

// certifyList changes no seat, and sends the certificate to the voters. It reports whether the list has changed meanwhile.
func (s *shard) certifyList(t *task) (hasChanged bool) {
	previous := s.list
	c, isEndorsed := s.collectEndorsements(t, s.list)
	if isEndorsed {
		s.adoptCertificates(certificates{c})
		s.announceList()
	} else if !s.isCertified() {
		// The lock would keep out a concurrent change, whose author and recruits then count in no quorum.
		s.notifyPeers(previous.listVoters(), wire.ShardRequest{ReleasesLock: true})
	}
	return s.list != previous
}

// sponsorChange proposes a justified change that a voter has made without a certificate, as one of an earlier release does.
func (s *shard) sponsorChange(t *task) (isProposed bool) {
	for _, voter := range s.list.listVoters() {
		if reported := s.reportedLists[voter.Key]; reported != nil && s.isCertified() {
			previous := s.list
			if merged := previous.merge(reported); s.isJustified(s.key, merged) && (s.commitList(t, merged) || s.list != previous) {
				return true
			}
		}
	}
	return false
}

// obtainConsent returns the certificate that changed needs, or none if the list is not certified. A locked list does not change.
func (s *shard) obtainConsent(t *task, changed *list) (proof certificates, hasConsent bool) {
	if !s.isCertified() {
		return nil, !s.requiresCertificates()
	}
	c, isEndorsed := s.collectEndorsements(t, changed)
	return certificates{c}, isEndorsed
}

// commitList makes this node's own change of the list.
func (s *shard) commitList(t *task, changed *list) bool {
	proof, hasConsent := s.obtainConsent(t, changed)
	return hasConsent && s.syncChange(t, changed, proof)
}

// syncChange syncs the change before any node can see it, so that a crash never makes the author forget it.
// It returns false if the disk fails, and the change may then appear after a restart.
func (s *shard) syncChange(t *task, changed *list, proof certificates) (isSynced bool) {
	s.proposal = s.proposal.merge(changed)
	s.proposalCertificates = s.proposalCertificates.add(proof...)
	s.member.journal.addRecord(s.getListRecord())
	var outcome *bool
	s.member.journal.notifyWhenSynced(func(isSynced bool) { outcome = &isSynced })
	if !t.waitUntil(s.now+commitTimeout, func() bool { return outcome != nil }) || outcome == nil || !*outcome {
		return false
	}
	s.adoptChange(changed, proof)
	s.announceList()
	return true
}

func (s *shard) adoptChange(changed *list, proof certificates) {
	if changed.Epoch == s.list.Epoch {
		s.certificates = s.certificates.add(proof...)
	}
	s.adoptList(changed)
}

// getStoredCertificates returns the certificates of stored, which includes the proposal.
func (s *shard) getStoredCertificates(stored *list) []wire.ListCertificate {
	all := slices.Clone(s.certificates.add(s.proposalCertificates...))
	return slices.DeleteFunc(all, func(c certificate) bool { return c.list.Epoch != stored.Epoch }).encode(stored)
}

func (s *shard) announceList() {
	others := s.list.listNodes(func(other seat) bool { return other.State != seatObsolete && other.Key != s.key })
	s.notifyPeers(others, wire.ShardRequest{List: s.list.encode()})
}
