package voter

import (
	"time"
)

const (
	// offerCount is the number of peers that a leader asks at once. Twice as many may decline in
	// one probeInterval.
	offerCount = 32
	// candidateSampleSize bounds the peers from which it chooses those.
	candidateSampleSize = 256
	// rebalanceInterval is how often a leader replaces voters by peers that only have a better
	// distance. That spreads the shards over different nodes, which is never urgent.
	rebalanceInterval = 10 * time.Minute
	// A voter gets a substitute after this fraction of expiryTimeout without an answer.
	substitutionDivisor = 24
)

// ranking decides which peers would improve a list.
type ranking struct {
	*shard
	// present has the best active voters that need no substitute, best first.
	present       []peer
	isRebalancing bool
}

func (s *shard) rankVoters(isRebalancing bool) ranking {
	present := s.list.listNodes(func(other seat) bool {
		since, isUnresponsive := s.unresponsiveSince[other.Key]
		return other.isActive() && (!isUnresponsive || s.now-since < s.member.expiryTimeout/substitutionDivisor)
	})
	return ranking{shard: s, present: selectBest(present, s.index, s.seatCount), isRebalancing: isRebalancing}
}

// isImprovedBy reports whether candidate, after recruitCount others, fills a vacancy or outranks a voter.
func (r ranking) isImprovedBy(candidate peer, recruitCount int) bool {
	rank := r.seatCount - 1 - recruitCount
	if rank >= len(r.present) {
		return true
	}
	return compareRank(r.index, candidate, r.present[rank]) < 0 && (r.isRebalancing || candidate.AlwaysOn != r.present[rank].AlwaysOn)
}

func (r ranking) sampleCandidates() []peer {
	if r.getRecruitLimit() <= 0 || !r.isRebalancing && !r.isImprovedBy(peer{AlwaysOn: true}, 0) {
		return nil
	}
	isCandidate := func(p peer) bool {
		return r.isImprovedBy(p, 0) && !r.declined[p.Key] && !r.list.hasSeat(p.Key, seat.isActive)
	}
	candidates := r.samplePeers(candidateSampleSize, func(p peer) bool { return p.AlwaysOn && isCandidate(p) })
	if len(candidates) == 0 {
		candidates = r.samplePeers(candidateSampleSize, isCandidate)
	}
	if r.member.isEligible() && isCandidate(r.member.profile.peer) {
		candidates = append(candidates, r.member.profile.peer)
	}
	return candidates
}

// getRecruitLimit is less than quorumSize, so that not-found works while the recruits merge.
func (s *shard) getRecruitLimit() int {
	freeCount := maxAddedSeatCount
	for _, other := range s.list.Seats {
		if other.isListed() {
			freeCount--
		}
	}
	return min(s.quorumSize-1, freeCount)
}

func (s *shard) hasCandidates() bool {
	return s.condition == ConditionHealthy && len(s.declined) < 2*offerCount && s.isLeader() && len(s.rankVoters(false).sampleCandidates()) > 0
}

// recruit adds seats for peers that accept one. Only voters add seats, which bounds their number.
func (s *shard) recruit(t *task) {
	ranks := s.rankVoters(s.now >= s.lastRebalanceTime+rebalanceInterval)
	// Vacancies of all shards are filled in one order, so that the joins share their calls.
	var rankIndex uint8
	if ranks.isRebalancing {
		s.lastRebalanceTime = s.now
		rankIndex = s.index
	}
	offer := &round{targets: selectBest(ranks.sampleCandidates(), rankIndex, offerCount), acceptsAnyList: true, trustsTargets: true}
	if len(offer.targets) == 0 || !s.runRound(t, offer) || s.list != offer.list {
		return
	}
	var recruits []peer
	for _, candidate := range offer.targets {
		if !isEligible(offer.answers[candidate.Key]) {
			s.declined[candidate.Key] = true
		} else if len(recruits) < s.getRecruitLimit() && ranks.isImprovedBy(candidate, len(recruits)) {
			recruits = append(recruits, candidate)
		}
	}
	if len(recruits) > 0 {
		s.commitList(t, s.list.addSeats(recruits, s.random.Uint64()))
	}
}
