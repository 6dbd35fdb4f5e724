package voter

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// firstListTimeout is how long a node without a list waits for a second source that agrees with the first.
	firstListTimeout = 3 * time.Second
	// maxFailedRefreshCount keeps one slow or outdated source from making every node probe all voters.
	maxFailedRefreshCount = 3
)

// caller is the authenticated sender of a request.
type caller struct {
	key identity.PublicKey
	// isReachable means a directly reachable storage node, and isRepair a publisher's repair.
	isReachable, isRepair bool
	// isClient means that the caller is no storage node.
	isClient bool
}

// listSource is the sender of a list.
type listSource struct {
	caller
	// isAnswer means that this node has chosen the sender. isCandidate means that it was offered a seat.
	isAnswer, isCandidate bool
	subnet                netip.Prefix
}

// trustState has the evidence for lists that a replica has not adopted.
type trustState struct {
	certificates certificates
	// lockedUntil is set by an endorsement for the epoch's first certificate. If some voters took a change without
	// a certificate while others got that one, neither part might have a quorum.
	lockedUntil time.Duration
	// reportedLists has the latest such list of each voter, or without a list that of each source.
	reportedLists map[identity.PublicKey]*list
	// witnesses has the digests with which other peers have answered since the last one that had the replica's list.
	witnesses map[identity.PublicKey]uint64
	// firstReportTime is when a replica without a list got one. sourceSubnets has the subnets of its sources.
	firstReportTime time.Duration
	sourceSubnets   map[identity.PublicKey]netip.Prefix
}

// receiveList adopts the parts of a peer's list that it can trust, and returns that list, or no list for an invalid one.
func (r *replica) receiveList(from listSource, encoded []byte, encodedCertificates []wire.ListCertificate) *list {
	received := r.verifyList(encoded)
	// An empty list serves nothing, and would erase the record of who the voters are.
	if len(received.Seats) == 0 {
		return received
	}
	attached := decodeCertificates(encodedCertificates, received)
	r.receiveCertificates(attached)
	r.recordReport(from, received)
	switch {
	case r.list.includes(received) && !r.isRecoveredBy(received):
	case !r.isTrusted(from, received, attached):
		r.mayBeOutdated = true
	case r.isRecoveredBy(received):
		r.observer.proposal = noList
		r.setList(received)
	default:
		r.adoptList(received)
		r.receiveCertificates(attached)
	}
	return received
}

// isRecoveredBy reports whether other replaces a list that an earlier release has stored, whose epoch no repair can exceed.
func (r *replica) isRecoveredBy(other *list) bool {
	return r.observer != nil && r.list.Epoch >= r.getEpochLimit() && other.Epoch >= minRecoveryEpoch && other.Epoch < r.list.Epoch
}

// observeAgreement takes an answer that has the replica's list.
func (r *replica) observeAgreement(sender identity.PublicKey, encodedCertificates []wire.ListCertificate) {
	delete(r.reportedLists, sender)
	r.witnesses = nil
	r.receiveCertificates(decodeCertificates(encodedCertificates, r.list))
}

func (r *replica) recordReport(from listSource, received *list) {
	isSource := r.list.hasSeat(from.key, seat.isListed) || r.list == noList && from.isAnswer && len(r.reportedLists) < maxSeatCount
	// Only a client returns to an earlier list.
	if !isSource || r.observer != nil && r.list.includes(received) {
		delete(r.reportedLists, from.key)
		return
	}
	if len(r.reportedLists) == 0 {
		r.reportedLists = make(map[identity.PublicKey]*list)
		r.firstReportTime = r.now
	}
	r.reportedLists[from.key] = received
}

// discardEvidence follows a change of the list.
func (r *replica) discardEvidence(previous *list) {
	if previous.Epoch != r.list.Epoch {
		r.certificates, r.lockedUntil = nil, 0
	}
	r.witnesses, r.sourceSubnets = nil, nil
	maps.DeleteFunc(r.reportedLists, func(key identity.PublicKey, reported *list) bool {
		return !r.list.hasSeat(key, seat.isListed) || r.list.includes(reported)
	})
}

// isTrusted decides on a list that no certificate proves.
func (r *replica) isTrusted(from listSource, received *list, attached certificates) bool {
	isKnownSender := r.list.hasSeat(from.key, seat.isListed) || containsKey(r.listBootstrapPeers(), from.key)
	switch {
	case from.isRepair:
		return true
	case r.list == noList:
		return r.isTrustedFirstList(from, received, attached)
	case r.isSupersededBy(received) && (from.isAnswer || isKnownSender):
		return true
	case r.requiresCertificates():
		return r.isVouchedFor(received) || r.addWitness(from, received) >= r.quorumSize
	case r.observer == nil:
		return true
	}
	// The lists of an upgrade need not share a voter.
	return isKnownSender || from.isCandidate || r.list.isOfUpgrade() && from.isReachable ||
		from.isAnswer && r.observer.isKnownToLackWriteQuorum() || r.addWitness(from, received) >= r.quorumSize
}

// isTrustedFirstList needs two sources in different subnets, unless the node knows only one. One of them may have an earlier list.
func (r *replica) isTrustedFirstList(from listSource, received *list, attached certificates) bool {
	isFirstGeneration := received.Epoch <= upgradeEpoch && uint32(received.Generation) == 0
	if r.observer != nil && (containsKey(r.listBootstrapPeers(), from.key) || !from.isAnswer && from.isReachable && isFirstGeneration) {
		return true
	}
	if !from.isAnswer {
		return false
	}
	if r.sourceSubnets == nil || len(r.sourceSubnets) >= maxSeatCount {
		r.sourceSubnets = make(map[identity.PublicKey]netip.Prefix)
	}
	r.sourceSubnets[from.key] = from.subnet
	bootstrapPeers := r.listBootstrapPeers()
	// A network can lie within one subnet.
	isMainSubnet := 2*len(slices.DeleteFunc(slices.Clone(bootstrapPeers), func(p peer) bool { return getSubnet(p) != from.subnet })) >= len(bootstrapPeers)
	index := slices.IndexFunc(attached, func(c certificate) bool { return c.list == received })
	for key, reported := range r.reportedLists {
		isIndependent := key != from.key && (r.sourceSubnets[key] != from.subnet || isMainSubnet)
		if isIndependent && (reported.digest == received.digest || index >= 0 && r.isEndorsedBy(reported, attached[index])) {
			return true
		}
	}
	return r.now-r.firstReportTime >= firstListTimeout || len(r.sampleSources(2)) < 2
}

// isVouchedFor reports whether an authority of the voters has the list. That replaces the certificates which a
// node has missed.
func (r *replica) isVouchedFor(received *list) bool {
	var keys []identity.PublicKey
	for key, reported := range r.reportedLists {
		if reported.digest == received.digest {
			keys = append(keys, key)
		}
	}
	return r.list.isAuthority(keys, r.quorumSize)
}

// addWitness returns the number of peers that have answered with received, for a node whose voters are gone or
// have been replaced by a repair that proves nothing, as one of a revoked key. A storage node asks further peers.
func (r *replica) addWitness(from listSource, received *list) (count int) {
	isOfRepair := received.Epoch > max(r.list.Epoch, upgradeEpoch) || r.isRecoveredBy(received)
	if !from.isAnswer || from.isCandidate || !isOfRepair && r.observer != nil && !r.observer.hasLostVoters {
		return 0
	}
	if r.witnesses == nil || len(r.witnesses) >= maxSeatCount {
		r.witnesses = make(map[identity.PublicKey]uint64)
	}
	isNew := r.witnesses[from.key] == 0
	r.witnesses[from.key] = received.digest
	for _, digest := range r.witnesses {
		if digest == received.digest {
			count++
		}
	}
	if isNew && count < r.quorumSize && r.observer != nil && len(r.witnesses) <= r.quorumSize {
		r.exchangeLists(r.samplePeers(r.quorumSize, func(p peer) bool { return r.witnesses[p.Key] == 0 && !r.list.hasSeat(p.Key, seat.isListed) }))
	}
	return count
}

func (s *shard) isVoterOrRepair(from caller) bool {
	return from.isRepair || s.list.hasSeat(from.key, seat.isListed)
}

// receiveCallerList handles the list in a request. A repair signs only its epoch, so a stranger's proof of one
// only suspends this node, while it asks peers of its own choice.
func (s *shard) receiveCallerList(from caller, request wire.ShardRequest) {
	received := s.receiveList(listSource{caller: from}, request.List, request.Certificates)
	if len(received.Seats) > 0 && s.isSupersededBy(received) {
		if !s.isSuspended() {
			s.member.changeTime = s.now
		}
		s.suspendedUntil = s.now + 2*probeInterval
	}
}

// isSuspended reports whether this node counts in no quorum, because a repair has replaced its list.
func (s *shard) isSuspended() bool { return s.now < s.suspendedUntil }

// refreshList asks one trusted node, in a call that shards with the same voters and selector share. It probes
// all voters if that node's list needs their word, or if such requests repeatedly change nothing.
func (s *shard) refreshList(t *task, selector int) {
	s.mayBeOutdated = false
	sources := append(s.list.listVoters(), s.listBootstrapPeers()...)
	if len(sources) == 0 || !s.runRound(t, &round{targets: []peer{sources[selector%len(sources)]}}) {
		return
	}
	s.failedRefreshCount++
	if s.failedRefreshCount < maxFailedRefreshCount && !s.mayBeOutdated {
		return
	}
	s.failedRefreshCount = 0
	if probe := new(round); s.runRound(t, probe) {
		s.recordProbe(probe)
	}
}
