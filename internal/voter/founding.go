package voter

import (
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/wire"
)

// foundingStagger separates the times at which founders act, so that usually only one does.
const foundingStagger = 500 * time.Millisecond

// foundingState is what a node without a list has found out so far.
type foundingState struct {
	task *task
	// founders are the directly reachable founders that answered the last round.
	founders []peer
	// isFirstRun is StorageConfig.IsFirstRun. isNetworkNew is the result of provesNewNetwork in the last round.
	isFirstRun, isNetworkNew bool
	hasBootstrapMajority     bool
	// isNetworkInUse means that a node without a list has chunks, or comes from a build without voters.
	isNetworkInUse bool
	// dueTime is when this node acts on a quorum. It is 0 until the node has seen one.
	dueTime time.Duration
}

func (m *member) isFounder() bool { return m.origin.IsFounder || m.origin.IsUpgraded }

// startFounding asks a few nodes for the missing lists. A founder that gets none then tries to create them.
func (m *member) startFounding() {
	sources := m.sampleSources(1)
	if m.founding.task.isRunning() {
		m.exchangeLists(sources)
		return
	}
	m.nextExchangeTime = m.now + listHedgeDelay
	m.founding.task = m.startTask(func(t *task) {
		if len(sources) > 0 {
			runForEach(t, m.shards, func(t *task, s *shard) {
				s.runRound(t, &round{targets: sources, acceptsAnyList: true, hasQuorum: func(*round) bool { return true }})
			})
		}
		if m.isFounder() && m.isEligible() && m.lacksList() {
			targets := m.listFoundingTargets()
			runForEach(t, m.shards, func(t *task, s *shard) { s.found(t, targets) })
		}
	})
}

func (m *member) listFoundingTargets() []peer {
	targets := []peer{m.profile.peer}
	for _, p := range slices.Concat(m.samplePeers(m.seatCount, acceptAnyPeer), m.founding.founders, m.listFoundingBootstrapPeers()) {
		if !containsKey(targets, p.Key) {
			targets = append(targets, p)
		}
	}
	return targets
}

// found creates the first list if quorumSize founders and most bootstrap peers have none, or if
// quorumSize nodes of any kind have none and the network is new.
func (s *shard) found(t *task, targets []peer) {
	survey := &round{targets: targets}
	if s.list != noList || !s.runRound(t, survey) {
		return
	}
	state := &s.member.founding
	founders := survey.listTargets(func(answer *wire.ShardAnswer) bool { return isEligible(answer) && answer.IsFounder })
	state.founders = selectBest(founders, 0, s.seatCount)
	state.hasBootstrapMajority = survey.hasBootstrapMajority()
	state.isNetworkNew = survey.provesNewNetwork()
	candidates := state.founders
	if state.isNetworkNew {
		candidates = selectBest(survey.listTargets(isEligible), 0, s.seatCount)
	}
	if len(candidates) < s.quorumSize || !state.hasBootstrapMajority {
		return
	}
	if state.dueTime == 0 {
		state.dueTime = s.now + s.member.getFoundingDelay()
		s.member.changeTime = s.now
	}
	if s.now < state.dueTime {
		return
	}

	// Further voters are recruited once they are known to be the best available.
	voters := slices.Clone(candidates[:s.quorumSize])
	// Two lists that are founded concurrently share a bootstrap peer. No voter opens without it, so
	// they merge before either is used.
	bootstrapPeers := s.listFoundingBootstrapPeers()
	for _, p := range survey.listTargets(hasAnswered) {
		if containsKey(bootstrapPeers, p.Key) {
			voters = append(voters, p)
		}
	}
	contents := listContents{Epoch: foundingEpoch, IsComplete: true, Generation: uint64(inheritsStatements)}
	if survey.countAnswers(func(answer *wire.ShardAnswer) bool { return answer.HasHistory }) > 0 {
		contents = listContents{Epoch: upgradeEpoch}
		if seatedCount := len(voters) - s.quorumSize; len(bootstrapPeers) > 0 && 2*seatedCount <= len(bootstrapPeers) {
			contents.Epoch = earlyUpgradeEpoch
		}
	}
	s.commitList(t, newList(contents).addSeats(voters, contents.Epoch))
}

// provesNewNetwork reports whether every bootstrap peer is a founder that has never had a list. No list
// is used before most bootstrap peers have it. Without bootstrap peers, this node takes their role.
func (r *round) provesNewNetwork() bool {
	peers := r.replica.listFoundingBootstrapPeers()
	if len(peers) == 0 {
		peers = []peer{{Key: r.replica.key}}
	}
	return !slices.ContainsFunc(peers, func(p peer) bool {
		answer := r.answers[p.Key]
		return answer == nil || !answer.IsFounder || !answer.IsFirstRun
	})
}

// getFoundingDelay lets the bootstrap peers act first, in their order.
func (m *member) getFoundingDelay() time.Duration {
	peers := m.listFoundingBootstrapPeers()
	index := slices.IndexFunc(peers, func(p peer) bool { return p.Key == m.key })
	if index < 0 {
		index = len(peers) + m.random.IntN(4*len(peers)+1)
	}
	return time.Duration(index) * foundingStagger
}
