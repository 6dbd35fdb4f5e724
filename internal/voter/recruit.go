package voter

import (
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// offerCount is the number of peers that a leader asks at once. Twice as many may decline in
	// one probeInterval.
	offerCount = 32
	// candidateSampleSize bounds the peers from which it chooses those.
	candidateSampleSize = 256
	// A voter gets a substitute after this fraction of expiryTimeout without an answer.
	substitutionDivisor = 24
)

func (s *shard) rateVoters(voters []peer) *seating {
	return newSeating(s.index, voters, s.isEarlierRelease)
}

// ratePresentVoters returns the seating of the active voters that need no substitute.
func (s *shard) ratePresentVoters() *seating {
	return s.rateVoters(s.list.listNodes(func(other seat) bool { return other.isActive() && !s.isAbsent(other, s.getSubstitutionDelay()) }))
}

// getSubstitutionDelay is long while a shard can deny, since each further seat makes that harder.
func (s *shard) getSubstitutionDelay() time.Duration {
	if len(s.unresponsiveSince) >= s.quorumSize {
		return s.member.retirementDelay
	}
	return s.member.expiryTimeout / substitutionDivisor
}

// sampleCandidates returns peers whose seats would be cheaper than the worst one.
func (s *shard) sampleCandidates() []peer {
	present := s.ratePresentVoters()
	worstCost := present.getCostAt(s.seatCount - 1)
	if s.countFreeSeats() <= 0 || worstCost == 0 {
		return nil
	}
	isCandidate := func(p peer) bool {
		return present.getOwnCost(p) < worstCost && present.getCost(p, false) < worstCost && !s.declined[p.Key] && !s.list.hasSeat(p.Key, seat.isActive)
	}
	candidates := s.samplePeers(candidateSampleSize, func(p peer) bool { return p.AlwaysOn && isCandidate(p) })
	if len(candidates) == 0 && worstCost > intermittentCost {
		candidates = s.samplePeers(candidateSampleSize, isCandidate)
	}
	if s.member.isEligible() && isCandidate(s.member.profile.peer) {
		candidates = append(candidates, s.member.profile.peer)
	}
	// A shorter distance from the shard is worth only a full batch.
	isMajorGain := func(p peer) bool { return present.getCost(p, false)/costStep < worstCost/costStep }
	if len(candidates) < s.quorumSize-1 && !slices.ContainsFunc(candidates, isMajorGain) {
		return nil
	}
	return candidates
}

func (s *shard) countFreeSeats() int {
	freeCount := maxAddedSeatCount
	for _, other := range s.list.Seats {
		if other.isListed() {
			freeCount--
		}
	}
	return freeCount
}

// getMergeCapacity returns how many unmerged recruits a read or merge quorum tolerates, as of the last probe.
func (s *shard) getMergeCapacity() int { return s.quorumSize - 1 - s.unmergedCount }

// getRecruitLimit keeps not-found working while the recruits merge. If that is impossible, vacancies
// are filled even so, since writes need only open voters.
func (s *shard) getRecruitLimit() int {
	freeCount := s.countFreeSeats()
	if capacity := s.getMergeCapacity(); capacity >= 0 && len(s.unresponsiveSince) < s.quorumSize-1 {
		return min(capacity, freeCount)
	}
	return min(s.quorumSize-1, freeCount)
}

func (s *shard) isCompactionBlocked() bool {
	return slices.ContainsFunc(s.list.Seats, func(other seat) bool { return other.isActive() && s.isAbsent(other, 0) })
}

// mayRecruit defers a replacement until the previous one is compacted. Quorums tolerate a fixed number of
// unresponsive voters, closed ones included, so each surplus seat makes a mass failure more likely to exceed it.
func (s *shard) mayRecruit() bool {
	switch present := s.ratePresentVoters().voters; {
	case len(present) < s.seatCount:
		return true
	case s.isCompactionBlocked():
		// Voters that are not always on may never all be online at once.
		return !present[s.seatCount-1].AlwaysOn && s.getMergeCapacity() > 0
	}
	return len(s.list.listVoters()) <= s.seatCount
}

func (s *shard) hasCandidates() bool { return s.condition == ConditionHealthy && s.leadsRecruiting() }

func (s *shard) leadsRecruiting() bool {
	return len(s.declined) < 2*offerCount && s.isLeader() && s.mayRecruit() && len(s.sampleCandidates()) > 0
}

// recruit adds seats for peers that accept one. Only voters add seats, which bounds their number.
func (s *shard) recruit(t *task) {
	offer := &round{targets: s.ratePresentVoters().addCheapest(s.sampleCandidates(), offerCount), acceptsAnyList: true, trustsTargets: true}
	if len(offer.targets) == 0 || !s.runRound(t, offer) || s.list != offer.list {
		return
	}
	var recruits []peer
	before, after := s.ratePresentVoters(), s.ratePresentVoters()
	limit := s.getRecruitLimit()
	if vacancyCount := s.seatCount - len(before.voters); vacancyCount > 0 && s.isCompactionBlocked() {
		limit = min(limit, vacancyCount)
	}
	// Nodes of this release come first.
	for _, isEarlierRelease := range []bool{false, true} {
		for _, candidate := range offer.targets {
			switch answer := offer.answers[candidate.Key]; {
			case !isEligible(answer) || s.hasRefusedChange(answer) || isEarlierRelease && !storesStatements(answer) && !s.acceptsEarlierRelease(after):
				s.declined[candidate.Key] = true
			case storesStatements(answer) == isEarlierRelease || len(recruits) >= limit:
			case after.getCost(candidate, isEarlierRelease) < before.getCostAt(s.seatCount-1-len(recruits)):
				after.add(candidate, isEarlierRelease)
				recruits = append(recruits, candidate)
			}
		}
	}
	if len(recruits) == 0 {
		return
	}
	nonce := s.random.Uint64()
	changed := s.list.addSeats(recruits, nonce)
	if len(recruits) > max(s.getMergeCapacity(), s.majorityMargin) {
		// They could not merge, and would count against every majority for good.
		changed = changed.updateSeats(func(added seat) bool { return added.Nonce == nonce }, func(added *seat) { added.advanceStanding(standingRetired) })
	}
	// Too few voters may have a recruit in their routing tables, so the next attempt takes other candidates.
	if !s.commitList(t, changed) && s.list == offer.list && s.isCertified() && len(offer.targets) > len(recruits) {
		for _, recruit := range recruits {
			s.declined[recruit.Key] = true
		}
	}
}

// hasRefusedChange reports whether answer has a change that this node has not adopted. Its sender would count in no quorum.
func (s *shard) hasRefusedChange(answer *wire.ShardAnswer) bool {
	reported, err := decodeList(answer.List)
	return err != nil || !s.list.includes(reported)
}

func (s *shard) hasVacancy() bool { return len(s.list.listNodes(seat.isActive)) < s.seatCount }

// canFillVacancy is true while other nodes wait for this one, since no node catches up beside a vacancy.
func (s *shard) canFillVacancy() bool {
	return s.hasVacancy() && !s.isLocked() && s.hasWriteQuorum() && s.leadsRecruiting()
}

// introduceToVoters puts a node that waits for a vacant seat into the routing tables of the voters, which
// endorse only recruits that they know. The synchronization of tables waits for CPU time.
func (s *shard) introduceToVoters() {
	if !s.isCertified() || s.isVoter() || !s.hasVacancy() || !s.acceptsSeat() {
		return
	}
	leader := s.findLeader()
	if s.now >= s.nextIntroductionTime {
		s.nextIntroductionTime = s.now + probeInterval
		s.exchangeLists(s.list.listVoters())
	} else if leader != s.introducedLeader && leader != (peer{}) {
		s.exchangeLists([]peer{leader})
	}
	s.introducedLeader = leader
}
