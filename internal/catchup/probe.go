package catchup

import (
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/wire"
)

// probe is a NEIGHBOR request that is due.
type probe struct {
	contact wire.Contact
	request *wire.Neighbor
}

// collectProbes returns the requests to send now. Each must be followed by finishProbe.
func (v *view) collectProbes(now time.Time) []probe {
	var probes []probe
	for _, n := range v.neighbors {
		dueAt := n.probeAt
		if n.isProbeUrgent {
			dueAt = now
		} else if n.isRelevant && !n.hasFailed {
			dueAt = n.heardAt.Add(v.getProbeInterval(n, now))
		}
		// An urgent status also goes to the nodes that track this one without being relevant to it.
		isAddressee := n.isRelevant || n.isProbeUrgent || (n.bucket >= v.floor && !n.isMember)
		if n.isProbing || now.Before(dueAt) || !isAddressee {
			continue
		}
		n.isProbing, n.isProbeUrgent, n.probedAt = true, false, now
		request := v.buildMessage(n)
		if !now.Before(v.listAt) && !n.hasFailed && v.shouldListMembers(n, now) {
			request.ListMembers, v.listAt = true, now.Add(2*v.getProbeInterval(n, now))
			if v.quorumLostAt.IsZero() {
				v.listAt = now.Add(idleProbeInterval)
			}
		}
		probes = append(probes, probe{n.contact, request})
	}
	return probes
}

func (v *view) probeSilentMembers(now time.Time) {
	for _, n := range v.neighbors {
		n.isProbeUrgent = n.isProbeUrgent || n.isSilentMember(now)
	}
}

// shouldListMembers prefers a claimant of the keys that lack a quorum. It knows their other owners,
// which a nearer neighbor may not, and the node would take those keys over without them.
func (v *view) shouldListMembers(n *neighbor, now time.Time) bool {
	isClaimant := func(n *neighbor) bool { return n.isHeard(now) && !n.hasFailed && n.claim.Overlaps(v.uncovered) }
	return isClaimant(n) || !slices.ContainsFunc(v.neighbors, isClaimant)
}

func (v *view) getProbeInterval(n *neighbor, now time.Time) time.Duration {
	switch {
	case v.isLeaving && len(v.active)+len(v.stale) > 0:
		return time.Second
	case !v.quorumLostAt.IsZero():
		return min(max(now.Sub(v.quorumLostAt)/2, time.Second), probeInterval)
	case keyspace.GetPosition(n.contact.ID) < v.position:
		// One exchange serves both sides, so only the lower ID normally probes.
		return probeInterval + 2*time.Second
	default:
		return probeInterval
	}
}

// finishProbe ends a probe. An answer is passed to receive first.
func (v *view) finishProbe(id identity.NodeID, isAnswered bool, now time.Time) {
	n := v.find(id)
	if n == nil {
		return
	}
	if n.isProbing = false; isAnswered || n.heardAt.After(n.probedAt) {
		return
	}
	n.hasFailed, n.failedProbeAt, n.probeAt = true, n.probedAt, now.Add(probeInterval)
	if !n.heardAt.IsZero() {
		n.probeAt = now.Add(min(max(now.Sub(n.heardAt)/16, 200*time.Millisecond), idleProbeInterval))
	}
}
