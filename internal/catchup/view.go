package catchup

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

// maxStepGap is the longest time between two steps that is not taken for a pause of the process.
const maxStepGap = 8 * time.Second

// getElapsed consults the wall clock too, because the monotonic clock stops while a machine sleeps.
func getElapsed(since, now time.Time) time.Duration {
	return max(now.Sub(since), now.Round(0).Sub(since.Round(0)))
}

// tableState is what the view needs to know about the provider table.
type tableState struct {
	generation, sequence uint64
	isEmpty, isFull      bool
}

// view is the membership state machine. It does no I/O.
//
// Invariant: active shrinks freely, but grows only in finishRound, by keys for which the listings
// of a quorum of their claimants have been merged, or by the escape that findEscape allows. A quorum
// is a read quorum, or half of the claimants where findWitnessedRegion allows it.
type view struct {
	self            identity.NodeID
	position        uint64
	massLossTimeout time.Duration
	// neighbors is sorted by distance from self.
	neighbors []*neighbor
	table     tableState

	// active is where this node is caught up. stale is where it was until it restarted, paused or
	// lost contact with a quorum.
	active, stale keyspace.Set
	// pending is what the round in progress may add to active.
	pending keyspace.Set
	// target is where this node is among the 20 closest members that have not departed.
	target keyspace.Set
	// owned is active without the keys from which joining nodes are about to displace this node.
	owned keyspace.Set
	// floor is the shallowest bucket that the view covers.
	floor int
	// isSparse means that the bucket before the deepest full one has too few nodes to own its keys.
	isSparse bool

	// isFounder is set while the claim on everything has not been checked against a neighbor.
	isFounder            bool
	isJoining, isLeaving bool
	// isHealthy means that all of target is active, and has a read quorum of claimants.
	isHealthy bool
	witnesses witnesses
	// incarnation changes whenever the results of a round in progress become worthless.
	incarnation uint64

	status  wire.NeighborStatus
	version uint32

	startedAt, steppedAt time.Time
	// wholePullAt is when the last round that covered all of target began.
	wholePullAt time.Time
	// uncovered is the part of target that is not active and has no quorum of claimants.
	uncovered keyspace.Set
	// quorumLostAt is since when uncovered has not been empty, or the zero time.
	quorumLostAt time.Time
	// returnedAt is when a silent member was last heard again.
	returnedAt time.Time
	// degradedFor is how long, across restarts, a part of target has had no quorum of active claims.
	degradedFor time.Duration
	listAt      time.Time // When to ask a neighbor for its members.
}

func newView(self identity.NodeID, massLossTimeout time.Duration, table tableState, now time.Time) *view {
	return &view{
		self: self, position: keyspace.GetPosition(self), massLossTimeout: massLossTimeout, table: table,
		version: rand.Uint32N(1<<31) + 1, startedAt: now, steppedAt: now,
	}
}

// claimAllKeys makes the node caught up on everything, because a new network has no records.
func (v *view) claimAllKeys() { v.active, v.isFounder = keyspace.Set{keyspace.All}, true }

// suspend withdraws the node's claim until it has caught up again.
func (v *view) suspend() {
	if !v.isFounder {
		v.active, v.stale, v.owned = nil, v.stale.Union(v.active), nil
		v.incarnation++
	}
	v.witnesses = witnesses{}
}

func (v *view) dropClaim() {
	v.active, v.stale, v.isFounder = nil, nil, false
	v.incarnation++
}

// forgetSilence has every neighbor probed again before it counts as departed. It follows a pause or
// an outage of this node, whose target would otherwise include the keys of all that it has not heard yet.
func (v *view) forgetSilence(now time.Time) {
	for _, n := range v.neighbors {
		n.heardAt, n.claimedAt, n.hasFailed, n.isProbeUrgent = now.Add(-leaseDuration), now.Add(-leaseDuration), false, true
	}
}

// step advances time. It must be called about once a second, and after other events.
func (v *view) step(now time.Time, table tableState) {
	elapsed := getElapsed(v.steppedAt, now)
	if elapsed > maxStepGap {
		v.suspend()
		v.forgetSilence(now)
		elapsed, v.quorumLostAt = 0, time.Time{}
	}
	if table.generation != v.table.generation {
		v.dropClaim()
	}
	v.steppedAt, v.table = now, table

	v.updateRegions(now)
	v.pruneNeighbors(now)
	covered, readCovered := v.findQuorumRegions(v.findVetoedRegion(now), now)
	if lapsed := v.active.Subtract(covered); len(lapsed) > 0 {
		// The lease ignores the vetoes of neighbors, who may just be the first to see a recovery end.
		leased, _ := v.findQuorumRegions(v.findOwnVeto(now), now)
		lapsed = lapsed.Subtract(leased).Intersect(v.findSilentRegion(now))
		v.active, v.stale = v.active.Subtract(lapsed), v.stale.Union(lapsed)
	}
	if v.uncovered = v.target.Subtract(v.active).Subtract(covered); len(v.uncovered) == 0 {
		v.quorumLostAt = time.Time{}
	} else if v.quorumLostAt.IsZero() {
		v.quorumLostAt, v.listAt = now, now
	}
	if v.isHealthy = v.active.Covers(v.target) && readCovered.Covers(v.target); v.isHealthy {
		v.degradedFor = 0
	} else if v.countNeighbors(func(n *neighbor) bool { return n.isHeard(now) })+1 >= placement.ReplicaCount {
		// A node that is cut off alone must never conclude that it is the whole network.
		v.degradedFor += elapsed
	}
	if isExpired := v.degradedFor >= v.massLossTimeout; v.isHealthy || isExpired {
		v.evictMembers(now, isExpired)
	}
	v.updateRegions(now)
	v.updateStatus(now)
}

// updateRegions narrows the claim to the members known now. It never widens it.
func (v *view) updateRegions(now time.Time) {
	var ranked, fenced bucketCounts
	for _, n := range v.neighbors {
		if n.isRanked(now) {
			ranked[n.bucket]++
		}
		if n.isRanked(now) || n.isFencing(now) {
			fenced[n.bucket]++
		}
	}
	if v.floor = ranked.findFullBucket(); v.isSparse {
		v.floor--
	}
	v.floor = max(v.floor, 0)
	v.target = ranked.computeRegion(v.position, v.floor)
	v.active = limitRanges(v.active.Intersect(v.target))
	v.stale = limitRanges(v.stale.Intersect(v.target).Subtract(v.active))
	switch {
	case v.isLeaving:
		v.owned = nil
	case fenced == ranked:
		v.owned = v.active
	default:
		v.owned = v.active.Intersect(fenced.computeRegion(v.position, v.floor))
	}
}

func limitRanges(claim keyspace.Set) keyspace.Set {
	return claim[:min(len(claim), wire.MaxClaimRanges)]
}

func (v *view) updateStatus(now time.Time) {
	status := wire.NeighborStatus{
		Active: v.active, Stale: v.stale, MemberCount: uint8(v.countMembers()),
		Joining: v.isJoining, Leaving: v.isLeaving, Empty: v.table.isEmpty, Full: v.table.isFull,
		Waiting: v.findSilentRegion(now).Overlaps(v.target), Recovering: v.findRecovering(now), Pending: v.pending,
	}
	if reflect.DeepEqual(status, v.status) {
		return
	}
	// Other changes can wait for the next probe: a round fetches the status of each source anyway.
	if (len(status.Active) > 0 && len(v.status.Active) == 0) || status.Leaving != v.status.Leaving {
		for _, n := range v.neighbors {
			n.isProbeUrgent = true
		}
	}
	v.status = status
	v.version++
}

func (v *view) countNeighbors(isCounted func(*neighbor) bool) int {
	count := 0
	for _, n := range v.neighbors {
		if isCounted(n) {
			count++
		}
	}
	return count
}

// countMembers returns the size of the view, silent members included, at most 20.
func (v *view) countMembers() int {
	count := v.countNeighbors(func(n *neighbor) bool { return n.isMember })
	if len(v.active)+len(v.stale) > 0 {
		count++
	}
	return min(count, routing.NeighborhoodSize)
}

// countFencedMembers adds joining nodes to countMembers. Writers size their quorum by it, so a
// write that a joining node's round may miss cannot succeed without that node.
func (v *view) countFencedMembers(now time.Time) int {
	joiningCount := v.countNeighbors(func(n *neighbor) bool { return !n.isMember && n.isFencing(now) })
	return min(v.countMembers()+joiningCount, routing.NeighborhoodSize)
}

// getQuorumBase returns the largest view that this node or a claimant near it reports.
func (v *view) getQuorumBase(now time.Time) int {
	count := v.countMembers()
	for _, n := range v.neighbors {
		if count < routing.NeighborhoodSize && n.isHeard(now) && !n.status.Leaving && len(n.getUsableClaim()) > 0 {
			count = max(count, min(int(n.status.MemberCount), routing.NeighborhoodSize))
		}
	}
	return count
}

func (v *view) getQuorum(now time.Time) int { return routing.GetReadQuorum(v.getQuorumBase(now)) }

func (v *view) getClaim() keyspace.Set { return v.active.Union(v.stale) }

// findQuorumRegions returns the keys whose usable claims are a quorum, and those where they are a read quorum.
func (v *view) findQuorumRegions(vetoed keyspace.Set, now time.Time) (covered, readCovered keyspace.Set) {
	claims := v.listUsableClaims(vetoed, now)
	readCovered = keyspace.FindCovered(claims, v.getQuorum(now))
	return readCovered.Union(v.findWitnessedRegion(claims, now)), readCovered
}

// findSilentRegion returns the keys of which a third of the claimants or more are silent. With
// fewer, the silent ones can neither form a quorum nor be the only ones to have a record.
func (v *view) findSilentRegion(now time.Time) keyspace.Set {
	return keyspace.FindCovered(v.listSilentClaims(now, func(*neighbor) bool { return true }), max(v.countMembers()-1, 0)/3+1)
}

// listSilentClaims returns the last claims of the selected silent members. An unknown one is all keys.
func (v *view) listSilentClaims(now time.Time, isSelected func(*neighbor) bool) []keyspace.Set {
	var claims []keyspace.Set
	for _, n := range v.neighbors {
		switch {
		case !n.isSilentMember(now) || !isSelected(n):
		case n.version == 0:
			claims = append(claims, keyspace.Set{keyspace.All})
		default:
			claims = append(claims, n.getPossibleClaim())
		}
	}
	return claims
}

// listEvictable returns the members that have been gone for long enough, and whether evicting them
// would lower the quorums.
func (v *view) listEvictable(now time.Time) (evictable []*neighbor, lowersQuorum bool) {
	remainingCount := 1
	for _, n := range v.neighbors {
		if n.isMember && n.hasDeparted(now, evictionDelay) {
			evictable = append(evictable, n)
		} else if n.isMember {
			remainingCount++
		}
	}
	return evictable, len(evictable) > 0 && remainingCount < routing.NeighborhoodSize
}

// evictMembers runs once this node has taken over its share of the departed members' keys. Smaller
// quorums need not meet the write quorums of the past, so before they shrink, the node must also
// have merged everything from a quorum of the old size.
func (v *view) evictMembers(now time.Time, isForced bool) {
	evictable, lowersQuorum := v.listEvictable(now)
	for _, n := range evictable {
		if isForced || !lowersQuorum || v.hasPulledSince(n) {
			n.isMember = false
		}
	}
}

func (v *view) hasPulledSince(n *neighbor) bool {
	if n.status.Leaving {
		return v.wholePullAt.After(n.claimedAt)
	}
	return v.wholePullAt.After(n.claimedAt.Add(leaseDuration))
}

// isHandedOver reports whether enough of the nodes that stay have caught up on a leaving node's keys.
func (v *view) isHandedOver(now time.Time) bool {
	// Two more than a write quorum, so that the next departures do not block writes.
	const requiredCount = 16
	var claims []keyspace.Set
	isCounted := false
	for _, n := range v.neighbors {
		if n.isHeard(now) && n.isRanked(now) {
			claims, isCounted = append(claims, n.status.Active), isCounted || n.knowsSelf
		}
	}
	if len(claims) < routing.NeighborhoodSize {
		// In a small network, the others need this node for a quorum until they have evicted it.
		isSilent := slices.ContainsFunc(v.neighbors, func(n *neighbor) bool { return n.isRanked(now) && !n.isHeard(now) })
		return !isCounted && !isSilent && !v.status.Waiting && !v.isDiscovering(now)
	}
	return keyspace.FindCovered(claims, requiredCount).Covers(v.getClaim())
}
