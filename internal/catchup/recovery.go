package catchup

import (
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/routing"
)

// A node with a stale claim may have been replaced without knowing it. Such nodes and a few current
// owners could make up a second quorum. So stale claims count only on keys that every claimant is
// recovering, and the one with the latest view of the owners decides.

// findRecovering returns the keys of this node's claim that, in its view, have no quorum of active
// claims, and whose silent claimants cannot be a quorum elsewhere.
func (v *view) findRecovering(now time.Time) keyspace.Set {
	if v.isHealthy && !v.hasStaleClaims(now) {
		return nil
	}
	// Members that were cut off together pass their leases up to one probe interval apart. Until a
	// member has been heard after that, it may be among them.
	var doubtfulUntil time.Time
	for _, n := range v.neighbors {
		if until := n.heardAt.Add(maxProbeGap); n.isSilentMember(now) && until.After(doubtfulUntil) {
			doubtfulUntil = until
		}
	}
	active := []keyspace.Set{v.active}
	var silent []keyspace.Set
	for _, n := range v.neighbors {
		if n.isHeard(now) {
			active = append(active, n.status.Active)
		}
		if n.isMember && n.heardAt.Before(doubtfulUntil) {
			silent = append(silent, n.getPossibleClaim())
		}
	}
	quorum := v.getQuorum(now)
	recovering := v.getClaim().Subtract(keyspace.FindCovered(active, quorum))
	return limitRanges(recovering.Subtract(keyspace.FindCovered(silent, min(quorum, halfQuorum+1))))
}

// hasStaleClaims is false in a stable neighborhood, which then computes no vetoes.
func (v *view) hasStaleClaims(now time.Time) bool {
	return len(v.stale) > 0 || slices.ContainsFunc(v.neighbors, func(n *neighbor) bool { return len(n.status.Stale) > 0 && n.isHeard(now) })
}

// findOwnVeto returns the keys on which this node's own view allows no stale claim to count.
func (v *view) findOwnVeto(now time.Time) keyspace.Set {
	return v.findEvictedRegion(now).Union(v.getClaim().Subtract(v.findRecovering(now)))
}

// findVetoedRegion returns the keys on which only active claims count toward catching up.
func (v *view) findVetoedRegion(now time.Time) keyspace.Set {
	if !v.hasStaleClaims(now) {
		return nil
	}
	vetoes := []keyspace.Set{v.findOwnVeto(now)}
	for _, n := range v.neighbors {
		if n.isHeard(now) {
			vetoes = append(vetoes, n.getVeto())
		}
	}
	return keyspace.FindCovered(vetoes, 1)
}

// findEvictedRegion returns the keys whose claimants have gone on without this node. Nodes that were
// evicted together are still mutual members, and must not make up a quorum for each other there.
func (v *view) findEvictedRegion(now time.Time) keyspace.Set {
	var claims []keyspace.Set
	for _, n := range v.neighbors {
		if n.isHeard(now) && n.isMember && !n.isRestored && !n.knowsSelf {
			claims = append(claims, n.claim)
		}
	}
	return keyspace.FindCovered(claims, 1+v.countMembers()/routing.NeighborhoodSize)
}

// listUsableClaims returns the claims of this node and of the neighbors that it is in contact with.
func (v *view) listUsableClaims(vetoed keyspace.Set, now time.Time) []keyspace.Set {
	claims := []keyspace.Set{discountStale(v.getClaim(), v.active, vetoed)}
	for _, n := range v.neighbors {
		if n.isHeard(now) {
			claims = append(claims, discountStale(n.getUsableClaim(), n.status.Active, vetoed))
		}
	}
	return claims
}

// discountStale returns claim without its stale part in vetoed.
func discountStale(claim, active, vetoed keyspace.Set) keyspace.Set {
	if len(vetoed) == 0 {
		return claim
	}
	return claim.Subtract(vetoed.Subtract(active))
}
