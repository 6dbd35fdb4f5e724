package catchup

import (
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

// Half of a key's owners meet every write quorum, but both sides of a partition can have half. A poll
// of random nodes breaks the tie: only one side can reach most of the network.
const (
	halfQuorum = routing.NeighborhoodSize / 2
	// With 128 witnesses, of which 5 in 8 must answer, a node on either side of an even split passes
	// 0.3% of the time. With a quarter of the network down, it fails 0.1% of the time.
	witnessCount = 128
	// witnessSampleAge exceeds leaseDuration, so the sample in use predates the failure. A later one
	// would favor this node's side.
	witnessSampleAge = 30 * time.Second
	// A poll that has passed counts for pollLifetime. It is repeated for owners that fall silent later,
	// but only within pollPeriod: the longer the wait, the likelier that another side has taken over.
	pollInterval = 30 * time.Second
	pollLifetime = 45 * time.Second
	pollPeriod   = 90 * time.Second
)

// witnesses is a sample of the network, and the latest poll of it.
type witnesses struct {
	// contacts is the sample in use, and next the one that replaces it.
	contacts, next         []wire.Contact
	sampledAt, refreshedAt time.Time

	polledAt time.Time
	// missingCount is how many more answers the poll needs.
	missingCount int
	// passedAt is when the poll got them, or the zero time.
	passedAt time.Time
}

// witnessSource is the part of the routing table that sampling needs.
type witnessSource interface {
	SampleContacts(count int, accept func(routing.Peer) bool) []wire.Contact
	Find(id identity.NodeID) (routing.Peer, bool)
}

func getWitnessQuorum(contacts []wire.Contact) int { return (5*len(contacts) + 7) / 8 }

// refreshWitnesses forgets the last poll of a healthy node, and takes a new sample when one is due.
func (v *view) refreshWitnesses(table witnessSource, now time.Time) {
	w := &v.witnesses
	if !v.isHealthy || now.Sub(w.refreshedAt) < witnessSampleAge {
		return
	}
	*w = witnesses{contacts: w.contacts, next: w.next, sampledAt: w.sampledAt, refreshedAt: now}
	liveCount := 0
	for _, contact := range w.next {
		if peer, isKnown := table.Find(contact.ID); isKnown && peer.IsLive() {
			liveCount++
		}
	}
	// A node can be healthy on the smaller side of a partition, and must not sample only that side.
	if liveCount >= getWitnessQuorum(w.next) || now.Sub(w.sampledAt) >= v.massLossTimeout {
		w.contacts, w.next, w.sampledAt = w.next, table.SampleContacts(witnessCount, routing.Peer.IsLive), now
	}
}

// startPoll returns the witnesses to ping now. Each answer must be passed to countWitness.
func (v *view) startPoll(now time.Time) []wire.Contact {
	w := &v.witnesses
	if v.isHealthy || v.degradedFor > pollPeriod || len(w.contacts) < routing.NeighborhoodSize-1 || now.Sub(w.polledAt) < pollInterval {
		return nil
	}
	// A failed poll is final, because the other side may have passed its own. So a node also polls
	// when it has too few claims to gain from it.
	if !w.polledAt.IsZero() && w.passedAt.IsZero() {
		return nil
	}
	_, readCovered := v.findQuorumRegions(v.findVetoedRegion(now), now)
	if !v.findSilentRegion(now).Subtract(readCovered).Overlaps(v.target) {
		return nil
	}
	w.polledAt, w.missingCount, w.passedAt = now, getWitnessQuorum(w.contacts), time.Time{}
	return w.contacts
}

// countWitness records an answer to the poll that began at polledAt.
func (v *view) countWitness(polledAt, now time.Time) {
	w := &v.witnesses
	if !polledAt.Equal(w.polledAt) {
		return
	}
	if w.missingCount--; w.missingCount == 0 {
		w.passedAt = now
		v.probeSilentMembers(now)
	}
}

// findHalfClaimed returns the keys of which this node knows 20 claimants, with at least half of them
// in claims, and too few silent to be a read quorum elsewhere.
func (v *view) findHalfClaimed(claims []keyspace.Set, now time.Time) keyspace.Set {
	silent := v.listSilentClaims(now, func(*neighbor) bool { return true })
	return keyspace.FindCovered(claims, halfQuorum).
		Intersect(keyspace.FindCovered(slices.Concat(silent, claims), routing.NeighborhoodSize)).
		Subtract(keyspace.FindCovered(silent, halfQuorum+1))
}

// findWitnessedRegion returns the keys on which halfQuorum of claims are a quorum.
func (v *view) findWitnessedRegion(claims []keyspace.Set, now time.Time) keyspace.Set {
	w := &v.witnesses
	if w.passedAt.IsZero() || now.Sub(w.polledAt) >= pollLifetime {
		return nil
	}
	// A poll also passes when a partition has just healed, and the silent owners may then have newer
	// records. So each must have been silent before the poll, and failed a probe after it.
	unconfirmed := v.listSilentClaims(now, func(n *neighbor) bool {
		return !n.heardAt.Before(w.polledAt) || n.failedProbeAt.Before(w.passedAt)
	})
	return v.findHalfClaimed(claims, now).Subtract(keyspace.FindCovered(unconfirmed, 1))
}
