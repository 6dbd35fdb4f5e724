package catchup

import (
	"time"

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
	// A poll is repeated no sooner than minPollInterval, and counts for pollLifetime.
	minPollInterval = 30 * time.Second
	pollLifetime    = 45 * time.Second
)

// witnesses is a sample of the network, and the latest poll of it.
type witnesses struct {
	// contacts is the sample in use, and next the one that replaces it.
	contacts, next []wire.Contact
	sampledAt      time.Time

	polledAt time.Time
	// missingCount is how many more answers the poll needs.
	missingCount int
	// passedAt is when the poll got them, or the zero time.
	passedAt time.Time
}

// refreshWitnesses calls sample for up to the given number of live nodes when a new sample is due.
func (v *view) refreshWitnesses(now time.Time, sample func(count int) []wire.Contact) {
	if w := &v.witnesses; v.isHealthy && now.Sub(w.sampledAt) >= witnessSampleAge {
		*w = witnesses{contacts: w.next, next: sample(witnessCount), sampledAt: now}
	}
}

// startPoll returns the witnesses to ping now. Each answer must be passed to countWitness.
func (v *view) startPoll(now time.Time) []wire.Contact {
	w := &v.witnesses
	if v.isHealthy || len(w.contacts) < routing.NeighborhoodSize-1 || now.Sub(w.polledAt) < max(minPollInterval, v.degradedFor/4) {
		return nil
	}
	claims := v.listUsableClaims(v.findVetoedRegion(now), now)
	if !v.findHalfClaimed(claims, now).Subtract(keyspace.FindCovered(claims, v.getQuorum(now))).Overlaps(v.target) {
		return nil
	}
	w.polledAt, w.missingCount, w.passedAt = now, (5*len(w.contacts)+7)/8, time.Time{}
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
		Intersect(keyspace.FindCovered(append(silent[:len(silent):len(silent)], claims...), routing.NeighborhoodSize)).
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
