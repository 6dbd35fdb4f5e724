package voter

import (
	"slices"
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

// tier is the part of a node's rank that is worth a change of the list. Lower is better.
type tier uint8

const (
	tierInShard tier = iota // Always on, with a key in the shard. That spreads the shards over different nodes.
	tierAlwaysOn
	tierOther
	tierVacant
)

func (s *shard) getTier(p peer) tier {
	switch {
	case !p.AlwaysOn:
		return tierOther
	case p.Key[0]>>4 != s.index:
		return tierAlwaysOn
	}
	return tierInShard
}

// listSeatTiers returns the tiers of the seatCount best active voters that need no substitute, worst first.
func (s *shard) listSeatTiers() []tier {
	present := s.list.listNodes(func(other seat) bool {
		since, isUnresponsive := s.unresponsiveSince[other.Key]
		return other.isActive() && (!isUnresponsive || s.now-since < s.member.expiryTimeout/substitutionDivisor)
	})
	tiers := slices.Repeat([]tier{tierVacant}, s.seatCount)
	for index, voter := range selectBest(present, s.index, s.seatCount) {
		tiers[s.seatCount-1-index] = s.getTier(voter)
	}
	return tiers
}

// sampleCandidates returns peers of a better tier than the worst seat.
func (s *shard) sampleCandidates() []peer {
	worstTier := s.listSeatTiers()[0]
	if s.countFreeSeats() <= 0 || worstTier == tierInShard {
		return nil
	}
	isCandidate := func(p peer) bool {
		return s.getTier(p) < worstTier && !s.declined[p.Key] && !s.list.hasSeat(p.Key, seat.isActive)
	}
	candidates := s.samplePeers(candidateSampleSize, func(p peer) bool { return p.AlwaysOn && isCandidate(p) })
	if len(candidates) == 0 && worstTier == tierVacant {
		candidates = s.samplePeers(candidateSampleSize, isCandidate)
	}
	if s.member.isEligible() && isCandidate(s.member.profile.peer) {
		candidates = append(candidates, s.member.profile.peer)
	}
	// In a network too small for a full batch, the shards keep the same voters, and so share their calls.
	if worstTier == tierAlwaysOn && len(candidates) < s.quorumSize-1 {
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

// mayRecruit defers a replacement until the previous one is compacted. Quorums tolerate a fixed number of
// unresponsive voters, closed ones included, so each surplus seat makes a mass failure more likely to exceed it.
func (s *shard) mayRecruit() bool {
	isCompactionBlocked := slices.ContainsFunc(s.list.Seats, func(other seat) bool {
		_, isUnresponsive := s.unresponsiveSince[other.Key]
		return other.isActive() && isUnresponsive
	})
	switch worstTier := s.listSeatTiers()[0]; {
	case worstTier == tierVacant:
		return true
	case isCompactionBlocked:
		// Voters of tierOther may never all be online at once.
		return worstTier == tierOther && s.getMergeCapacity() > 0
	}
	return len(s.list.listVoters()) <= s.seatCount
}

func (s *shard) hasCandidates() bool {
	return s.condition == ConditionHealthy && len(s.declined) < 2*offerCount && s.isLeader() && s.mayRecruit() && len(s.sampleCandidates()) > 0
}

// recruit adds seats for peers that accept one. Only voters add seats, which bounds their number.
func (s *shard) recruit(t *task) {
	// All shards take their candidates in one order, so that the joins share their calls.
	offer := &round{targets: selectBest(s.sampleCandidates(), 0, offerCount), acceptsAnyList: true, trustsTargets: true}
	if len(offer.targets) == 0 || !s.runRound(t, offer) || s.list != offer.list {
		return
	}
	var recruits []peer
	tiers := s.listSeatTiers()
	for _, candidate := range offer.targets {
		if !isEligible(offer.answers[candidate.Key]) {
			s.declined[candidate.Key] = true
		} else if len(recruits) < s.getRecruitLimit() && s.getTier(candidate) < tiers[len(recruits)] {
			recruits = append(recruits, candidate)
		}
	}
	if len(recruits) > 0 {
		s.commitList(t, s.list.addSeats(recruits, s.random.Uint64()))
	}
}
