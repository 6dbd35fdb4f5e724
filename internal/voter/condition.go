package voter

import (
	"time"

	"github.com/lumen-archive/lumen/internal/wire"
)

// conditionLifetime is several times what gossip takes to reach 20,000 nodes. A node that gets no
// newer condition in this time has no voter left that probes.
const conditionLifetime = 30 * time.Minute

// Condition says which operations a shard supports. No quorum depends on it.
type Condition uint8

// Conditions. Those up to ConditionNoWriteQuorum are results of probes, and appear in messages.
const (
	ConditionUnknown Condition = iota
	ConditionHealthy
	ConditionNoReadQuorum
	ConditionNoWriteQuorum
	ConditionIncomplete
	ConditionNoList
	ConditionEntriesIncomplete
)

func (c Condition) String() string {
	return [...]string{"unknown", "healthy", "no_read_quorum", "no_write_quorum", "incomplete", "no_list", "entries_incomplete"}[c]
}

// getCondition evaluates a probe. Voters that all answer will soon be open and merged, unless they have gaps.
func (r *round) getCondition() Condition {
	switch {
	case !r.hasWriteQuorum():
		return ConditionNoWriteQuorum
	case !r.hasReadQuorum() && (!r.isUnanimous() || r.hasGapQuorum()):
		return ConditionNoReadQuorum
	}
	return ConditionHealthy
}

// getCondition combines the result of a probe with what the list itself shows.
func (l *list) getCondition(probed Condition) Condition {
	switch {
	case l == noList:
		return ConditionNoList
	case len(l.Seats) == 0 || probed == ConditionNoWriteQuorum:
		return ConditionNoWriteQuorum
	case !l.IsComplete:
		return ConditionIncomplete
	}
	return probed
}

func (s *shard) getCondition() Condition {
	if s.now-s.conditionTime >= conditionLifetime {
		return s.list.getCondition(ConditionNoWriteQuorum)
	}
	return s.list.getCondition(s.condition)
}

// observeAnswer takes the more recent of two conditions, so that no node but a voter has to probe.
func (s *shard) observeAnswer(answer *wire.ShardAnswer) {
	s.member.founding.isNetworkInUse = s.member.founding.isNetworkInUse || answer.HasHistory
	// The allowance for the delay of the answer keeps a condition from circulating without aging.
	probeTime := s.now - time.Duration(answer.ConditionAgeMs)*time.Millisecond - time.Second
	condition := Condition(answer.Condition)
	isProbed := condition != ConditionUnknown && condition <= ConditionNoWriteQuorum
	if isProbed && (probeTime > s.conditionTime || s.condition == ConditionUnknown) {
		s.condition = condition
		s.conditionTime = probeTime
	}
}

func (s *shard) hasWriteQuorum() bool {
	return s.condition == ConditionHealthy || s.condition == ConditionNoReadQuorum
}

// isCatchingUp is true while the shard has no write quorum, has a vacancy for this node, or waits for its merge.
func (s *shard) isCatchingUp() bool {
	if s.list == noList {
		// An upgrade waits for each node to be ready, also for those before the first list.
		return !s.member.founding.isNetworkInUse
	}
	// In an upgrade, this node's earlier build has declined a seat, and the next offer can take a probeInterval.
	expectsSeat := s.isActive() || !s.list.isOfUpgrade() && len(s.list.listNodes(seat.isActive)) < s.seatCount
	// With quorumSize voters down or with a gap, the shard has no read quorum whatever this node does.
	missingCount := len(s.unresponsiveSince) + s.gapCount
	// A restarted voter that cannot merge has to hold up the restart of the next, but a new one does not.
	if s.isNewVoter {
		missingCount = max(missingCount, s.unmergedCount)
	}
	awaitsMerge := s.list.IsComplete && s.isActive() && !s.isMerged && missingCount < s.quorumSize
	return !s.hasWriteQuorum() || awaitsMerge || expectsSeat && s.acceptsSeat() && !s.hasJoined()
}

// refreshCondition asks one voter whether a problem persists, because gossip takes minutes to end it.
func (s *shard) refreshCondition(selector int) {
	voters := s.list.listNodes(seat.isActive)
	if hasProblem := s.condition == ConditionNoReadQuorum || s.condition == ConditionNoWriteQuorum; hasProblem && !s.isVoter() && len(voters) > 0 {
		s.exchangeLists([]peer{voters[selector%len(voters)]})
	}
}
