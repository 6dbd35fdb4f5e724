package voter

import (
	"cmp"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// conditionLifetime is several times what a node takes to check all shards. A node that gets no
	// newer condition in this time has no voter left that probes.
	conditionLifetime = 30 * time.Minute
	// alertCount peers hear of each node's new problem. In a large network a sixteenth of the nodes check a
	// shard in one probeInterval, so two such steps reach 99%, and gossip reaches the others.
	alertCount = 10
	// conditionHedgeDelay is how long a check or the gossip waits for one peer before it asks others.
	conditionHedgeDelay = 2 * time.Second
	// maxGossipAttempts reach a running peer with a probability of 99% after the loss of 40% of the nodes.
	maxGossipAttempts = 5
)

// conditionState is what a storage node knows of a shard's quorums. It takes a problem only from a voter or
// from its own probe, so that a node with a broken link alarms no other.
type conditionState struct {
	// condition is the result of the latest known probe, which ended at conditionTime.
	condition     Condition
	conditionTime time.Duration
	// isProblemSuspected means that another node has reported a problem that this one has not checked.
	isProblemSuspected bool
	checking           *task
	// nextCheckTime and nextAlertTime bound the calls that reports cause.
	nextCheckTime, nextAlertTime time.Duration
}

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

func (c Condition) lacksQuorum() bool {
	return c == ConditionNoReadQuorum || c == ConditionNoWriteQuorum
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

// observeAnswer takes the more recent of two conditions, so that few nodes have to probe.
func (s *shard) observeAnswer(sender peer, answer *wire.ShardAnswer) {
	s.member.founding.isNetworkInUse = s.member.founding.isNetworkInUse || answer.HasHistory
	// The allowance for the delay of the answer keeps a condition from circulating without aging.
	probeTime := s.now - time.Duration(answer.ConditionAgeMs)*time.Millisecond - time.Second
	condition := Condition(answer.Condition)
	isProbed := condition != ConditionUnknown && condition <= ConditionNoWriteQuorum
	switch {
	case !isProbed || probeTime <= s.conditionTime && s.condition != ConditionUnknown:
	case condition.lacksQuorum() && condition != s.condition && !s.list.hasSeat(sender.Key, seat.isListed):
		s.isProblemSuspected = true
	default:
		s.setCondition(condition, probeTime)
	}
}

// setCondition alerts other nodes to a new problem.
func (s *shard) setCondition(condition Condition, probeTime time.Duration) {
	isNewProblem := condition.lacksQuorum() && s.condition != ConditionUnknown && condition > s.condition
	s.condition, s.conditionTime = condition, probeTime
	if isNewProblem && s.now >= s.nextAlertTime {
		s.nextAlertTime = s.now + 2*probeInterval
		s.notifyPeers(s.member.getAlertTargets(), wire.ShardRequest{ReportsProblem: true})
	}
}

// getAlertTargets returns the same peers to the shards that fail together, so that they share their calls.
func (m *member) getAlertTargets() []peer {
	if m.now >= m.nextAlertSampleTime {
		m.nextAlertSampleTime = m.now + probeInterval
		m.alertTargets = m.samplePeers(alertCount, acceptAnyPeer)
	}
	return m.alertTargets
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
	expectsSeat := s.isActive() || !s.list.isOfUpgrade() && s.hasVacancy()
	// With quorumSize voters down or with a gap, the shard has no read quorum whatever this node does.
	missingCount := len(s.unresponsiveSince) + s.gapCount
	// A restarted voter that cannot merge has to hold up the restart of the next, but a new one does not.
	if s.isNewVoter {
		missingCount = max(missingCount, s.unmergedCount)
	}
	awaitsMerge := s.list.IsComplete && s.isActive() && !s.isMerged && missingCount < s.quorumSize
	return !s.hasWriteQuorum() || awaitsMerge || expectsSeat && s.acceptsSeat() && !s.hasJoined()
}

func (s *shard) isCheckDue() bool {
	return s.isProblemSuspected && !s.isVoter() && s.now >= s.nextCheckTime
}

// startChecks checks the shards with a suspected problem. Once in probeInterval it adds those with a known
// problem, and the one with the oldest condition: no gossip tells of voters that have all failed.
func (m *member) startChecks(isPeriodic bool, selector int) {
	shards := slices.DeleteFunc(slices.Clone(m.shards), func(s *shard) bool { return s.isVoter() || len(s.list.Seats) == 0 })
	// The nodes choose different shards among those of equal age.
	m.random.Shuffle(len(shards), func(i, j int) { shards[i], shards[j] = shards[j], shards[i] })
	slices.SortStableFunc(shards, func(a, b *shard) int { return cmp.Compare(a.conditionTime, b.conditionTime) })
	for index, s := range shards {
		isDue := s.isCheckDue() || isPeriodic && (index == 0 || s.condition.lacksQuorum())
		if isDue && !s.checking.isRunning() {
			s.checking = s.startTask(func(t *task) { s.checkCondition(t, selector) })
		}
	}
}

// checkCondition takes the condition from one voter, and probes all if that one does not answer within conditionHedgeDelay.
func (s *shard) checkCondition(t *task, selector int) {
	s.isProblemSuspected = false
	s.nextCheckTime = s.now + probeInterval/2
	voters := s.list.listVoters()
	if len(voters) == 0 {
		return
	}
	question := &round{targets: []peer{voters[selector%len(voters)]}}
	question.start(&s.replica)
	if !t.waitUntil(s.now+conditionHedgeDelay, question.isDecided) || question.isObsolete() || len(question.answers) > 0 {
		return
	}
	// A known problem explains an unresponsive voter, and the others must not get the probes of all nodes.
	if s.condition == ConditionNoWriteQuorum || s.condition == ConditionNoReadQuorum && s.now-s.conditionTime < 2*probeInterval {
		return
	}
	probe := new(round)
	if !s.runRound(t, probe) {
		return
	}
	s.setCondition(probe.getCondition(), s.now)
	s.hasLostVoters = !probe.hasWriteQuorum()
	for _, other := range s.member.shards {
		other.isProblemSuspected = other.isProblemSuspected || s.condition > max(other.condition, ConditionHealthy)
	}
}
