package catchup

import (
	"time"

	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/wire"
)

// A node stops relying on a silent neighbor (leaseDuration) before the neighbor's side of a
// partition starts to replace it (departureDelay).
const (
	probeInterval = 10 * time.Second
	// maxProbeGap is the longest time between two exchanges with a live neighbor.
	maxProbeGap    = probeInterval + 3*time.Second
	leaseDuration  = 18 * time.Second
	departureDelay = 21 * time.Second
	// evictionDelay leaves the replacements time to catch up while the member's return would still help.
	evictionDelay = 25 * time.Second
	// maxFenceDuration bounds how long one joining node can keep others from acting as owners.
	maxFenceDuration = 10 * time.Second
	// idleProbeInterval applies to nodes that are not, or no longer, relevant.
	idleProbeInterval = time.Minute
)

// neighbor is what a node knows about a directly reachable storage node near it.
type neighbor struct {
	contact wire.Contact
	bucket  int

	// version is that of status, and 0 until the neighbor has sent one in this run.
	version uint32
	status  wire.NeighborStatus
	// claim is the union of status.Active and status.Stale.
	claim keyspace.Set
	// seenVersion is the version of this node's status that the neighbor has.
	seenVersion uint32
	sequence    uint64

	// isMember is set when the neighbor shows an active claim, and cleared by eviction.
	isMember bool
	// isRestored means that the member came back with an older table and has not caught up since.
	isRestored bool
	knowsSelf  bool
	isRelevant bool

	insertedAt, heardAt time.Time
	// claimedAt is when the neighbor last showed a usable claim and was not leaving.
	claimedAt time.Time
	joiningAt time.Time
	// hasFailed means that a probe has failed since heardAt.
	hasFailed bool
	// probedAt is when the last probe began, and failedProbeAt when the last failed one did.
	probedAt, failedProbeAt time.Time
	// probeAt is when the next probe is due after a failure, or if the neighbor is not relevant.
	probeAt                  time.Time
	isProbing, isProbeUrgent bool
}

func (n *neighbor) isHeard(now time.Time) bool {
	return n.version != 0 && now.Sub(n.heardAt) < leaseDuration
}

func (n *neighbor) isSilentMember(now time.Time) bool { return n.isMember && !n.isHeard(now) }

// isMutual reports whether the neighbor and this node have stayed in each other's views.
func (n *neighbor) isMutual() bool { return n.isMember && !n.isRestored && n.knowsSelf }

// getUsableClaim returns the keys for which the neighbor counts toward a quorum. A stale claim
// counts only between mutual members: a node that was evicted has missed writes for any length of time.
func (n *neighbor) getUsableClaim() keyspace.Set {
	if n.isMutual() {
		return n.claim
	}
	return n.status.Active
}

// getVeto returns the keys on which the neighbor allows no stale claim to count.
func (n *neighbor) getVeto() keyspace.Set { return n.getUsableClaim().Subtract(n.status.Recovering) }

// getPossibleClaim returns the keys that the neighbor may have caught up on since it was last heard.
func (n *neighbor) getPossibleClaim() keyspace.Set { return n.claim.Union(n.status.Pending) }

// hasDeparted reports whether the member has left, or shown no claim for the given time.
func (n *neighbor) hasDeparted(now time.Time, delay time.Duration) bool {
	// Silence counts only once a probe has failed: this node may be the one that was paused.
	isConfirmed := n.hasFailed || n.heardAt.After(n.claimedAt)
	return n.status.Leaving || (isConfirmed && now.Sub(n.claimedAt) >= delay)
}

// isRanked reports whether the neighbor takes one of the 20 ranks of the keys that it is close to.
func (n *neighbor) isRanked(now time.Time) bool {
	return n.isMember && !n.hasDeparted(now, departureDelay)
}

func (n *neighbor) isFencing(now time.Time) bool {
	return n.status.Joining && now.Sub(n.joiningAt) < maxFenceDuration
}

// update applies a NEIGHBOR request or answer, and reports whether anything but times changed.
func (n *neighbor) update(message *wire.Neighbor, now time.Time) (isChanged bool) {
	// Versions of one run are consecutive, and requests can overtake answers.
	const maxVersionStep = 1 << 16
	step := int32(message.Version - n.version)
	isNewRun := n.version == 0 || step > maxVersionStep || step < -maxVersionStep
	if !isNewRun && step < 0 {
		return false
	}
	isChanged = n.hasFailed || n.knowsSelf != message.Known || !n.isHeard(now)
	n.heardAt, n.hasFailed, n.seenVersion, n.knowsSelf = now, false, message.SeenVersion, message.Known
	if message.Version != n.version {
		if message.Status == nil {
			n.version, n.status = 0, wire.NeighborStatus{}
			return true
		}
		if isNewRun {
			n.isRestored = n.isRestored || message.Sequence < n.sequence
			n.sequence = message.Sequence
		}
		if message.Status.Joining && !n.status.Joining {
			n.joiningAt = now
		}
		n.version, n.status, isChanged = message.Version, *message.Status, true
		n.claim = n.status.Active.Union(n.status.Stale)
	}
	n.sequence = max(n.sequence, message.Sequence)
	if len(n.status.Active) > 0 && !n.status.Leaving {
		n.isMember, n.isRestored = true, false
	}
	if len(n.getUsableClaim()) > 0 && !n.status.Leaving {
		n.claimedAt = now
	}
	return isChanged
}
