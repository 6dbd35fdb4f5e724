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
	isFounding := s.list == noList || s.list.Epoch == upgradeEpoch
	return isFounding && from.isReachable || s.isVoterOrRepair(from) || containsKey(s.listBootstrapPeers(), from.key)
}

// trustsAnswerOf also accepts any peer that this node has chosen, once its own voters are gone.
func (s *shard) trustsAnswerOf(key identity.PublicKey) bool {
	return s.getCondition() == ConditionNoWriteQuorum || s.trustsCaller(caller{key: key, isReachable: true})
}

// refreshList asks one trusted node, in a call that shards with the same voters and selector share.
// If that changes nothing, it checks whether the voters of its list still exist.
func (s *shard) refreshList(t *task, selector int) {
	s.mayBeOutdated = false
	sources := append(s.list.listVoters(), s.listBootstrapPeers()...)
	if len(sources) == 0 {
		return
	}
	first := &round{targets: []peer{sources[selector%len(sources)]}}
	if !s.runRound(t, first) || s.now < s.nextFullRefreshTime {
		return
	}
	s.nextFullRefreshTime = s.now + probeInterval
	if probe := new(round); s.runRound(t, probe) {
		s.recordProbe(probe)
	}
}
