package voter

import (
	"cmp"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

// Every storage node reports the conditions of all shards, and a voter's load must not grow with the network.
//
//  1. About checkingNodeCount nodes ask a voter in each probeInterval, and probe all if it is silent.
//  2. A node that finds a new problem reports it to reportCount peers, which check for themselves. So one node
//     with a broken link alarms no other.
//  3. A peer that confirms the problem sends an alert, as does a node whose problem ends. Its receivers take the
//     condition without a check, and pass it on if it is new to them.
//  4. Gossip reaches the rest, such as the nodes behind NAT. It replaces a condition by a later healthy one, or by
//     one on which two peers in a row agree. That also removes the conditions of a minority after a partition.

const (
	// conditionLifetime is several times what gossip takes to reach all nodes. A node that gets no
	// newer condition in this time has no voter left that probes.
	conditionLifetime = 30 * time.Minute
	// checkingNodeCount nodes give each shard a check every 4 s.
	checkingNodeCount = 128
	// alertCount peers get each alert, which then reaches 99% after the loss of half of the nodes. A report needs only one confirmation.
	alertCount, reportCount = 10, 3
	// alertInterval bounds the calls of a node while the shards change their conditions one after the other.
	alertInterval = 8 * time.Second
	// conditionHedgeDelay is how long a check or the gossip waits for one peer before it asks others.
	conditionHedgeDelay = 2 * time.Second
	// maxGossipAttempts reach two running peers with a probability of 99% after the loss of 40% of the nodes.
	maxGossipAttempts = 8
)

// conditionReport is the result of a probe that ended at conditionTime.
type conditionReport struct {
	condition     Condition
	conditionTime time.Duration
	// isRelayed means that it has come neither from a voter nor from this node's own probe.
	isRelayed bool
}

// conditionState is what a storage node knows of a shard's quorums.
type conditionState struct {
	conditionReport
	conditionChangeTime time.Duration
	// isProblemSuspected means that a check is due. A problem that is found before reportedUntil confirms a peer's report.
	isProblemSuspected bool
	reportedUntil      time.Duration
	checking           *task
	// dissent is the other condition with which dissenter, the latest peer of the gossip, has answered.
	dissent   Condition
	dissenter identity.PublicKey
	// These times bound the calls that peers can cause.
	nextCheckTime, nextReportTime time.Duration
	hasPendingAlert               bool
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

// decodeReport returns false unless condition is the result of a probe.
func (s *shard) decodeReport(condition uint8, ageMs uint32, isRelayed bool) (_ conditionReport, isValid bool) {
	// The allowance for the delay of the message keeps a condition from circulating without aging.
	report := conditionReport{Condition(condition), s.now - time.Duration(ageMs)*time.Millisecond - time.Second, isRelayed}
	return report, report.condition != ConditionUnknown && report.condition <= ConditionNoWriteQuorum
}

func (s *shard) isOutdatedBy(report conditionReport) bool {
	return report.conditionTime > s.conditionTime || s.condition == ConditionUnknown
}

// observeAnswer takes a voter's condition, or gossip.
func (s *shard) observeAnswer(sender peer, answer *wire.ShardAnswer) {
	s.member.founding.isNetworkInUse = s.member.founding.isNetworkInUse || answer.HasHistory
	report, isValid := s.decodeReport(answer.Condition, answer.ConditionAgeMs, !s.list.hasSeat(sender.Key, seat.isListed))
	if !isValid {
		return
	}
	isSecondDissent := s.dissent == report.condition && s.dissenter != sender.Key
	s.dissent = ConditionUnknown
	switch {
	case s.isOutdatedBy(report) && (!report.isRelayed || report.condition == s.condition || report.condition == ConditionHealthy):
		s.setCondition(report)
	case !report.isRelayed || report.condition == s.condition || s.isVoter():
	case s.condition != ConditionUnknown && s.now-s.conditionChangeTime < probeInterval: // The peer may not have heard yet.
	case isSecondDissent:
		s.setCondition(report)
	default:
		s.dissent, s.dissenter = report.condition, sender.Key
	}
}

// receiveAlert handles the report or the alert in request, if any.
func (s *shard) receiveAlert(from caller, request wire.ShardRequest) {
	if request.ReportsProblem {
		s.isProblemSuspected, s.reportedUntil = true, s.now+probeInterval
	}
	report, isValid := s.decodeReport(request.AlertCondition, request.AlertAgeMs, true)
	if isValid && !from.isClient && !s.isVoter() && report.condition != s.condition && s.isOutdatedBy(report) {
		s.setCondition(report)
		s.queueAlert()
	}
}

func (s *shard) recordCondition(probe *round) {
	s.setCondition(conditionReport{condition: probe.getCondition(), conditionTime: s.now})
	s.hasLostVoters = !probe.hasWriteQuorum()
}

// setCondition tells other nodes of a change, except for a relayed problem.
func (s *shard) setCondition(report conditionReport) {
	previous := s.conditionReport
	if s.conditionReport = report; report.condition == previous.condition {
		s.isRelayed = s.isRelayed && previous.isRelayed
		return
	}
	if previous.condition == ConditionUnknown {
		return
	}
	s.conditionChangeTime, s.hasPendingAlert = s.now, false
	switch {
	case report.condition == ConditionHealthy || !report.isRelayed && s.now < s.reportedUntil:
		s.queueAlert()
	case !report.isRelayed && s.now >= s.nextReportTime:
		s.nextReportTime = s.now + probeInterval
		targets := s.member.getAlertTargets()
		s.notifyPeers(targets[:min(len(targets), reportCount)], wire.ShardRequest{ReportsProblem: true})
	}
}

func (s *shard) queueAlert() {
	s.hasPendingAlert = true
	if m := s.member; !m.alerting.isRunning() {
		m.alerting = m.startTask(m.sendAlerts)
	}
}

// sendAlerts sends the pending alerts of all shards in shared calls, once in alertInterval.
func (m *member) sendAlerts(t *task) {
	for !t.isCanceled && slices.ContainsFunc(m.shards, func(s *shard) bool { return s.hasPendingAlert }) {
		for _, s := range m.shards {
			if s.hasPendingAlert {
				s.hasPendingAlert = false
				s.notifyPeers(m.getAlertTargets(), wire.ShardRequest{AlertCondition: uint8(s.condition), AlertAgeMs: uint32((m.now - s.conditionTime).Milliseconds())})
			}
		}
		t.waitUntil(m.now+alertInterval, func() bool { return false })
	}
}

func (s *shard) hasDissent() bool { return s.dissent != ConditionUnknown }

// getAlertTargets returns the same peers to the shards that fail together, so that they share their calls.
func (m *member) getAlertTargets() []peer {
	if m.now >= m.nextAlertSampleTime {
		m.nextAlertSampleTime = m.now + probeInterval
		m.alertTargets = m.samplePeers(alertCount, acceptAnyPeer)
	}
	return m.alertTargets
}

// isKnownToLackWriteQuorum does not rely on a relayed problem, which any peer can invent.
func (s *shard) isKnownToLackWriteQuorum() bool {
	return s.getCondition() == ConditionNoWriteQuorum && !(s.isRelayed && s.condition == ConditionNoWriteQuorum)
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

// startChecks checks the shards with a suspected problem. Once in probeInterval, checkingNodeCount nodes add those with a
// known problem, and the one with the oldest condition: no gossip tells of voters that have all failed.
func (m *member) startChecks(isPeriodic bool, selector int) {
	if isPeriodic {
		nodeCount := m.estimateNodeCount()
		isPeriodic = nodeCount <= checkingNodeCount || m.random.IntN(nodeCount) < checkingNodeCount
	}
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
	if s.condition == ConditionNoWriteQuorum || s.condition == ConditionNoReadQuorum && s.now-s.conditionTime < 2*probeInterval && s.now >= s.reportedUntil {
		return
	}
	probe := new(round)
	if !s.runRound(t, probe) {
		return
	}
	s.recordCondition(probe)
	for _, other := range s.member.shards {
		other.isProblemSuspected = other.isProblemSuspected || s.condition > max(other.condition, ConditionHealthy)
	}
}
