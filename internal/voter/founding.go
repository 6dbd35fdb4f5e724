package voter

import (
	"slices"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

// A network's first lists have one author: the node that spends the founding permit, which the root key has
// granted. No other node creates a list, whatever its peers answer. Without the permit, only a confirmed repair does.

// foundingState is what a node without a list has found out so far.
type foundingState struct {
	task   *task
	permit *identity.FoundingPermit
	// hasSpentPermit means that this process is the author of the first lists.
	hasSpentPermit bool
	// isNetworkInUse means that a node without a list has chunks, or comes from a build without voters.
	isNetworkInUse bool
}

func (m *member) mayFound() bool {
	return m.origin.IsFounder && (m.founding.hasSpentPermit || m.founding.permit.IsValid())
}

// startFounding asks a few nodes for the missing lists. The founder tries to create them.
func (m *member) startFounding() {
	m.exchangeLists(m.sampleSources(1))
	if m.mayFound() && m.isEligible() && !m.founding.task.isRunning() {
		m.founding.task = m.startTask(m.found)
	}
}

func (m *member) listFoundingTargets() []peer {
	targets := []peer{m.profile.peer}
	for _, p := range slices.Concat(m.samplePeers(m.seatCount, acceptAnyPeer), m.listFoundingBootstrapPeers()) {
		if !containsKey(targets, p.Key) {
			targets = append(targets, p)
		}
	}
	return targets
}

// found creates the first lists once quorumSize nodes accept a seat. Further voters are recruited.
func (m *member) found(t *task) {
	// A repair may have founded the network. Its list then ends the round.
	survey := &round{targets: m.listFoundingTargets()}
	if m.shards[0].list != noList || !m.shards[0].runRound(t, survey) {
		return
	}
	candidates := survey.listTargets(isEligible)
	if len(candidates) < m.quorumSize || !survey.hasBootstrapMajority() || !m.founding.hasSpentPermit && !m.founding.permit.Spend() {
		return
	}
	m.founding.hasSpentPermit = true
	contents := listContents{Epoch: foundingEpoch, IsComplete: true}
	// Voters of an earlier release accept entries that no log has. A network that needs them imports its catalog later.
	upgraded := survey.listTargets(func(answer *wire.ShardAnswer) bool { return isEligible(answer) && storesStatements(answer) })
	if len(upgraded) >= m.quorumSize {
		candidates, contents.Generation = upgraded, uint64(inheritsStatements)
	}
	voters := newSeating(0, nil, nil).addCheapest(candidates, m.quorumSize)
	// A concurrent repair reserves its epoch at a majority of the bootstrap peers, so one of these learns of it.
	for _, p := range survey.listTargets(hasAnswered) {
		if containsKey(m.listFoundingBootstrapPeers(), p.Key) {
			voters = append(voters, p)
		}
	}
	first := newList(contents).addSeats(voters, foundingEpoch)
	runForEach(t, m.shards, func(t *task, s *shard) { s.commitList(t, first) })
}

// HasList reports whether this storage node has, or has proposed, a list of any shard.
func (s *Service) HasList() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.member.shards, func(state *shard) bool { return state.list != noList || state.proposal != noList })
}
