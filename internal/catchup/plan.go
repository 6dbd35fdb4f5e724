package catchup

import (
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

// escapeDelay is how long a region has to lack a quorum before the claimants that remain may
// stand in for one.
const escapeDelay = 20 * time.Second

// source is a neighbor that has claimed some of a round's region.
type source struct {
	contact wire.Contact
	// region is what to fetch from it.
	region keyspace.Set
	// active and usable are the parts of region for which it counts toward a quorum.
	active, usable keyspace.Set
	// vetoed is where it allows no stale claim to count.
	vetoed keyspace.Set
	isFull bool
	// flags are its spill flags, once it has been merged.
	flags provider.SpillFlags
}

// round is one attempt to catch up on a region.
type round struct {
	region keyspace.Set
	// escape is the part of region that needs every source, in place of a quorum.
	escape keyspace.Set
	// witnessed is where halfQuorum of the sources suffice.
	witnessed keyspace.Set
	sources   []source
	// own counts toward the quorum like a source.
	own source
	// evicted is where the claimants have gone on without this node.
	evicted     keyspace.Set
	memberCount int
	incarnation uint64
	startedAt   time.Time
}

// planRound returns the round that is due, or nil.
func (v *view) planRound(now time.Time) *round {
	needed := v.target.Subtract(v.active)
	if evictable, lowersQuorum := v.listEvictable(now); lowersQuorum && slices.ContainsFunc(evictable, func(n *neighbor) bool { return !v.hasPulledSince(n) }) {
		needed = v.target
	}
	if len(needed) == 0 || v.isLeaving || v.isDiscovering(now) {
		return nil
	}
	covered, _ := v.findQuorumRegions(v.findVetoedRegion(now), now)
	r := &round{escape: v.findEscape(v.target.Subtract(v.active).Subtract(covered), now), incarnation: v.incarnation}
	if r.region = needed.Intersect(covered).Union(r.escape); len(r.region) == 0 || v.active.Covers(r.region) && !r.region.Covers(v.target) {
		return nil
	}
	r.sources = v.listSources(r.region, now)
	return r
}

// findEscape returns the part of uncovered on which the node may catch up without a quorum. That is
// the case when the missing claims are permanently gone: their nodes are back with empty or old
// disks, or have been evicted after the mass-loss timeout. In a partition, the claimants that
// remain all report silent members, and nothing is returned.
func (v *view) findEscape(uncovered keyspace.Set, now time.Time) keyspace.Set {
	if len(uncovered) == 0 || v.quorumLostAt.IsZero() || now.Sub(v.quorumLostAt) < escapeDelay {
		return nil
	}
	claimed, voterCount, waitingCount := v.getClaim(), 0, 0
	if claimed.Overlaps(uncovered) || v.status.Waiting {
		voterCount++
	}
	if v.status.Waiting {
		waitingCount++
	}
	for _, n := range v.neighbors {
		if n.isHeard(now) && n.claim.Overlaps(uncovered) {
			claimed, voterCount = claimed.Union(n.claim), voterCount+1
			if n.status.Waiting || v.reliesOnSilentQuorum(n, uncovered, now) {
				waitingCount++
			}
		}
	}
	if waitingCount > 0 && 3*waitingCount >= voterCount {
		return nil
	}
	if v.countMembers() < routing.NeighborhoodSize || v.degradedFor < v.massLossTimeout {
		return uncovered.Intersect(claimed) // The node may not have found the claimants, or be cut off from all.
	}
	return uncovered
}

// reliesOnSilentQuorum reports whether n sees a quorum in region that this node does not, so that n
// may not have noticed the silence yet. n's quorum is smaller if its network has shrunk.
func (v *view) reliesOnSilentQuorum(n *neighbor, region keyspace.Set, now time.Time) bool {
	vetoed := n.getVeto().Intersect(region)
	if len(vetoed) == 0 {
		return false
	}
	activeClaims := v.listUsableClaims(keyspace.Set{keyspace.All}, now)
	return !keyspace.FindCovered(activeClaims, routing.GetReadQuorum(int(n.status.MemberCount))).Covers(vetoed)
}

func (v *view) listSources(region keyspace.Set, now time.Time) []source {
	var sources []source
	for _, n := range v.neighbors {
		if n.isHeard(now) && n.claim.Overlaps(region) {
			sources = append(sources, n.buildSource(region))
		}
	}
	return sources
}

func (n *neighbor) buildSource(region keyspace.Set) source {
	return source{
		contact: n.contact, region: n.claim.Intersect(region), isFull: n.status.Full, vetoed: n.getVeto(),
		active: n.status.Active.Intersect(region), usable: n.getUsableClaim().Intersect(region),
	}
}

// startMerging begins the part of a round that counts. A node with no active claim first asks the
// owners that it will displace to stop accepting, or a write could succeed on them after their listing.
func (v *view) startMerging(r *round, now time.Time) {
	r.sources, r.memberCount, r.startedAt = v.listSources(r.region, now), v.getQuorumBase(now), now
	r.own = source{active: v.active, usable: v.getClaim(), vetoed: v.findVetoedRegion(now)}
	r.evicted, r.witnessed = v.findEvictedRegion(now), v.findWitnessedRegion(v.listUsableClaims(r.own.vetoed, now), now)
	v.isJoining, v.pending = len(v.active) == 0, limitRanges(r.region.Subtract(v.getClaim()))
	v.updateStatus(now)
}

// hasActiveQuorum reports whether merged is enough without any stale claim. Otherwise the round
// waits for every source, since the freshest one may be the slowest.
func (r *round) hasActiveQuorum(merged []source) bool {
	claims := make([]keyspace.Set, len(merged))
	for index, s := range merged {
		claims[index] = s.active
	}
	return len(r.escape) == 0 && keyspace.FindCovered(claims, routing.GetReadQuorum(r.memberCount)).Covers(r.region)
}

// findGain returns the keys on which merged has caught the node up.
func (r *round) findGain(merged []source) keyspace.Set {
	vetoed := r.own.vetoed.Union(r.evicted)
	for _, s := range merged {
		vetoed = vetoed.Union(s.vetoed)
	}
	claims := []keyspace.Set{discountStale(r.own.usable, r.own.active, vetoed)}
	for _, s := range merged {
		claims = append(claims, discountStale(s.usable, s.active, vetoed))
	}
	gain := keyspace.FindCovered(claims, routing.GetReadQuorum(r.memberCount)).
		Union(keyspace.FindCovered(claims, halfQuorum).Intersect(r.witnessed)).Intersect(r.region)
	// One source that never completes must not block the escape of a large neighborhood.
	if len(merged) >= len(r.sources)-len(r.sources)/8 {
		gain = gain.Union(r.escape)
	}
	return gain
}

// selectFlags returns the spill flags that the node has to keep. It needs none for a key for which
// so many claimants have no flag that one of them was in every write quorum, and had the records.
// Otherwise the flags of one full node would spread to all its neighbors.
func (r *round) selectFlags(merged []source) []provider.SpillFlag {
	requiredCount := max(r.memberCount-routing.GetWriteQuorum(r.memberCount), 0) + 1
	if r.memberCount == routing.NeighborhoodSize {
		requiredCount += 2 // A margin for membership change.
	}
	unflagged := make([]keyspace.Set, len(merged))
	for index, s := range merged {
		unflagged[index] = s.usable.Subtract(s.flags.GetRegion())
	}
	uncertain := r.region.Subtract(keyspace.FindCovered(unflagged, requiredCount))
	var flags []provider.SpillFlag
	for _, s := range merged {
		flags = append(flags, s.flags.Clip(uncertain)...)
	}
	return flags
}

// finishRound makes the node an owner of gain.
func (v *view) finishRound(r *round, gain keyspace.Set, now time.Time) {
	v.isJoining, v.pending = false, nil
	if r.incarnation != v.incarnation || getElapsed(v.steppedAt, now) > maxStepGap {
		return
	}
	if v.active = v.active.Union(gain); len(gain) > 0 && r.evicted.Overlaps(v.stale) {
		// An active claim anywhere readmits the node, which would make its stale claim count again.
		v.stale = nil
	}
	if gain.Covers(v.target) {
		v.wholePullAt = r.startedAt
	}
}
