package voter

import "github.com/lumen-archive/lumen/internal/identity"

// caller is the authenticated sender of a request.
type caller struct {
	key identity.PublicKey
	// isReachable means a directly reachable storage node, and isRepair a publisher's repair.
	isReachable, isRepair bool
}

func (s *shard) isVoterOrRepair(from caller) bool {
	return from.isRepair || s.list.hasSeat(from.key, seat.isListed)
}

// trustsCaller reports whether from may change this node's list. First lists come from any storage
// node. Those of an upgrade need not share a voter, since the bootstrap peers may run an earlier release.
func (s *shard) trustsCaller(from caller) bool {
	isFounding := s.list == noList || s.list.isOfUpgrade()
	return isFounding && from.isReachable || s.isVoterOrRepair(from) || containsKey(s.listBootstrapPeers(), from.key)
}

// trustsAnswerOf also accepts any peer that this node has chosen, once its own voters are gone.
func (s *shard) trustsAnswerOf(key identity.PublicKey) bool {
	return s.getCondition() == ConditionNoWriteQuorum || s.trustsCaller(caller{key: key, isReachable: true})
}

// maxFailedRefreshCount keeps one slow or outdated source from making every node probe all voters.
const maxFailedRefreshCount = 3

// refreshList asks one trusted node, in a call that shards with the same voters and selector share.
// If that repeatedly changes nothing, it checks whether the voters of its list still exist.
func (s *shard) refreshList(t *task, selector int) {
	s.mayBeOutdated = false
	sources := append(s.list.listVoters(), s.listBootstrapPeers()...)
	if len(sources) == 0 || !s.runRound(t, &round{targets: []peer{sources[selector%len(sources)]}}) {
		return
	}
	s.failedRefreshCount++
	if s.failedRefreshCount < maxFailedRefreshCount {
		return
	}
	s.failedRefreshCount = 0
	if probe := new(round); s.runRound(t, probe) {
		s.recordProbe(probe)
	}
}
