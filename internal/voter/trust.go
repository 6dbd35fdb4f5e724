package voter

import "github.com/lumen-archive/lumen/internal/identity"

// caller is the authenticated sender of a request.
type caller struct {
	key identity.PublicKey
	// isReachable means a directly reachable storage node, and isRepair a publisher's repair.
	isReachable, isRepair bool
	// isClient means that the caller is no storage node.
	isClient bool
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
	return s.getCondition() == ConditionNoWriteQuorum || s.trustsCaller(caller{key: key, isReachable: true}) || s.isSupersededBy(received) ||
		s.addWitness(key, received) >= s.quorumSize
}

// addWitness returns the number of peers that have answered with the epoch of received, if that is a higher one
// of a repair. A revoked key or an earlier release may have signed it, so this node asks further peers.
func (s *shard) addWitness(key identity.PublicKey, received *list) (count int) {
	if received.Epoch <= max(s.list.Epoch, upgradeEpoch) {
		return 0
	}
	if s.witnesses == nil || len(s.witnesses) >= maxSeatCount {
		s.witnesses = make(map[identity.PublicKey]uint64)
	}
	isNew := s.witnesses[key] == 0
	s.witnesses[key] = received.Epoch
	for _, epoch := range s.witnesses {
		if epoch == received.Epoch {
			count++
		}
	}
	if isNew && count < s.quorumSize {
		s.exchangeLists(s.samplePeers(s.quorumSize, func(p peer) bool { return s.witnesses[p.Key] == 0 && !s.list.hasSeat(p.Key, seat.isListed) }))
	}
	return count
}

// receiveCallerList handles the list in a request. Seats are not signed, so a stranger's proof of a
// repair only suspends this node, while it asks peers of its own choice.
func (s *shard) receiveCallerList(from caller, encoded []byte) {
	received := s.verifyList(encoded)
	s.receiveList(received, s.trustsCaller(from))
	if len(received.Seats) > 0 && s.isSupersededBy(received) {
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
