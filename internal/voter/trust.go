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

// trustsAnswerOf also accepts any peer that this node has chosen, once its own voters are gone or replaced.
func (s *shard) trustsAnswerOf(key identity.PublicKey, received *list) bool {
	return s.getCondition() == ConditionNoWriteQuorum || s.trustsCaller(caller{key: key, isReachable: true}) || s.isSupersededBy(received)
}

// receiveCallerList handles the list in a request. Seats are not signed, so a stranger's proof of a
// repair only suspends this node, while it asks peers of its own choice.
func (s *shard) receiveCallerList(from caller, encoded []byte) {
	received := s.verifyList(encoded)
	s.receiveList(received, s.trustsCaller(from))
	switch {
	case from.isRepair:
		s.adoptList(received) // The repair of an earlier release begins with an empty list.
	case len(received.Seats) > 0 && s.isSupersededBy(received):
		if !s.isSuspended() {
			s.member.changeTime = s.now
		}
		s.suspendedUntil = s.now + 2*probeInterval
	}
}

// isSuspended reports whether this node counts in no quorum, because a repair has replaced its list.
func (s *shard) isSuspended() bool { return s.now < s.suspendedUntil }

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
