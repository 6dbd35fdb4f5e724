package voter

import (
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

// A voter of a5fea08 keeps marks, but no statements. A write quorum of them would acknowledge the entries of that
// release, which no listing has. A single one with an active seat leads while the voters before it are down, and
// then recruits such a quorum. One with a closed seat never does, so the import waits until all their seats are closed.

// evictionDelay lets a rolling upgrade that goes on upgrade the voters in their seats.
const evictionDelay = probeInterval

// releaseState is what a voter knows of the programs of the others.
type releaseState struct {
	// isEarlierRelease says for each voter whether its last answer was that of a release without statements.
	isEarlierRelease map[identity.PublicKey]bool
	// upgradeTime is when a probe last found a voter upgraded.
	upgradeTime time.Duration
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

// refusesEarlierRelease reports whether request must count in no quorum. That release takes answers to a probe for proof
// that its listing is complete, and its voters recruit after one. Its storage nodes need them until the others can import.
func (s *shard) refusesEarlierRelease(from caller, request wire.ShardRequest) bool {
	if request.UsesStatements || request.Query != nil {
		return false
	}
	if from.isClient || s.isEarlierRelease == nil {
		return from.isClient || s.hasCompleteStatements()
	}
	active := s.list.listNodes(seat.isActive)
	upgraded := slices.DeleteFunc(slices.Clone(active), func(p peer) bool { return s.isEarlierRelease[p.Key] })
	return len(upgraded) >= s.quorumSize && len(active)-len(upgraded) < s.quorumSize
}

// acceptsEarlierRelease reports whether such a candidate may fill a vacancy of present, which is the case only while
// the other voters are too few to serve the catalog.
func (s *shard) acceptsEarlierRelease(present *seating) bool {
	upgradedCount := 0
	for _, voter := range present.voters {
		if voter.cost < earlierReleaseCost {
			upgradedCount++
		}
	}
	return len(present.voters) < s.seatCount && !s.hasCompleteStatements() && upgradedCount < s.quorumSize
}

// listUnupgradedVoters returns the active voters that may run an earlier release, once they are no write quorum.
// Before an import that includes those that missed probe. It does not on a certified list, whose voters have all
// answered as upgraded, and would not endorse the expiry.
func (s *shard) listUnupgradedVoters(probe *round) []peer {
	if !probe.selectAnswers(storesStatements).hasExpiryQuorum() {
		return nil
	}
	includesMissing := probe.canRebuild() && !probe.list.hasInherited(lacksStatements) && !s.isCertified()
	return probe.list.listNodes(func(other seat) bool {
		return other.isActive() && (s.isEarlierRelease[other.Key] || includesMissing && probe.answers[other.Key] == nil)
	})
}

// listEvictable returns the voters of an earlier release to close. They rank themselves by other rules, and would
// not leave. While they are a write quorum, each batch needs the compaction of the previous one.
func (s *shard) listEvictable(probe *round) []peer {
	if last := s.listUnupgradedVoters(probe); len(last) > 0 {
		return last
	}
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
		evictable = earlier
	} else if isDue {
		evictable = earlier[:excessCount]
	}
	return evictable[:min(len(evictable), s.quorumSize-1)]
}

func (s *shard) evict(t *task, voters []peer) {
	s.commitList(t, s.list.expireSeats(voters))
}
