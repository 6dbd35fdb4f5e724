package voter

import (
	"bytes"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
)

// A voter of a5fea08 keeps marks, but no statements. A write quorum of them would acknowledge the entries of that
// release, which no listing has, and so also holds up the import. They keep at most quorumSize - 1 seats until
// the import, and none after it.

// evictionDelay lets a rolling upgrade that goes on upgrade the voters in their seats.
const evictionDelay = probeInterval

// releaseState is what a voter knows of the programs of the others.
type releaseState struct {
	// isEarlierRelease says for each voter whether its last answer was that of a release without statements.
	isEarlierRelease map[identity.PublicKey]bool
	// upgradeTime is when a probe last found a voter upgraded.
	upgradeTime time.Duration
	// hasEvicted ends the recruiting of such nodes.
	hasEvicted bool
}

// recordReleases keeps what it knew of the voters that have missed probe.
func (s *shard) recordReleases(probe *round) {
	previous := s.isEarlierRelease
	s.isEarlierRelease = make(map[identity.PublicKey]bool)
	for _, voter := range probe.targets {
		answer := probe.answers[voter.Key]
		s.isEarlierRelease[voter.Key] = answer == nil && previous[voter.Key] || answer != nil && !storesStatements(answer)
		if previous == nil || previous[voter.Key] && !s.isEarlierRelease[voter.Key] {
			s.upgradeTime = s.now
		}
	}
}

// acceptsEarlierRelease reports whether such a candidate may fill a vacancy of present. It reports caught_up only then.
func (s *shard) acceptsEarlierRelease(present *seating, candidate peer) bool {
	earlierCount, wouldLead := 0, true
	for _, voter := range present.voters {
		if voter.cost >= earlierReleaseCost {
			earlierCount++
		} else if bytes.Compare(voter.Key[:], candidate.Key[:]) < 0 {
			wouldLead = false
		}
	}
	// Too few other voters serve no catalog anyway.
	isNeeded := len(present.voters)-earlierCount < s.quorumSize
	return len(present.voters) < s.seatCount && !s.hasCompleteStatements() && (isNeeded || earlierCount < s.quorumSize-1 && !wouldLead && !s.hasEvicted)
}

// listEvictable returns the voters of an earlier release to close, if the compaction can follow. They rank
// themselves by other rules, and would not leave.
func (s *shard) listEvictable(probe *round) []peer {
	if !probe.hasCompactionQuorum() {
		return nil
	}
	open := probe.listTargets(isOpen)
	isUpgraded := func(p peer) bool { return !s.isEarlierRelease[p.Key] }
	evictable := slices.DeleteFunc(s.rateVoters(open).listSurplus(s.seatCount), isUpgraded)
	earlier := slices.DeleteFunc(slices.Clone(open), isUpgraded)
	upgradedCount := len(open) - len(earlier)
	// From here on, the earlier release can publish no name either.
	hasLostNames := upgradedCount >= s.quorumSize && (upgradedCount >= s.getDenialCount() || len(earlier) < s.getDenialCount())
	isDue := hasLostNames && s.now-s.upgradeTime >= evictionDelay && len(earlier) >= s.quorumSize
	// One whose key is the first would lead its release's voters, and fill the vacancies with them.
	excessCount := max(len(earlier)-s.quorumSize+1, slices.IndexFunc(open, isUpgraded))
	if s.hasCompleteStatements() && upgradedCount >= s.quorumSize {
		evictable = earlier // Any of them leads while the upgraded voters before it are down.
	} else if isDue {
		evictable = earlier[:excessCount]
	}
	return evictable[:min(len(evictable), s.quorumSize-1)]
}

func (s *shard) evict(t *task, voters []peer) {
	s.hasEvicted = true
	s.commitList(t, s.list.expireSeats(voters))
}
