package catchup

import (
	"fmt"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// maxNeighbors bounds the view. It normally has 40 to 70 entries.
	maxNeighbors = 256
	// bucketWidth is how many members of one bucket are tracked: 20, and spares for churn.
	bucketWidth = routing.NeighborhoodSize + 4
	// candidateCount is how much of the routing table discovery examines: enough to see the bucket
	// before the deepest full one.
	candidateCount = 160
	// maxListedMembers bounds wire.Neighbor.Members.
	maxListedMembers = 48
)

func (v *view) findIndex(id identity.NodeID) (int, bool) {
	return slices.BinarySearchFunc(v.neighbors, id, func(n *neighbor, id identity.NodeID) int {
		return routing.CompareDistance(v.self, n.contact.ID, id)
	})
}

func (v *view) find(id identity.NodeID) *neighbor {
	if index, isFound := v.findIndex(id); isFound {
		return v.neighbors[index]
	}
	return nil
}

// insert adds a neighbor. In a full view it displaces the farthest entry that is not a ranked
// member; it returns nil if there is none.
func (v *view) insert(contact wire.Contact, now time.Time) *neighbor {
	if len(v.neighbors) >= maxNeighbors {
		index := len(v.neighbors) - 1
		for index >= 0 && v.neighbors[index].isRanked(now) {
			index--
		}
		if index < 0 {
			return nil
		}
		v.neighbors = slices.Delete(v.neighbors, index, index+1)
	}
	n := &neighbor{contact: contact, bucket: getBucket(v.position, keyspace.GetPosition(contact.ID)), insertedAt: now, probeAt: now}
	index, _ := v.findIndex(contact.ID)
	v.neighbors = slices.Insert(v.neighbors, index, n)
	return n
}

// addCandidates offers nodes that may be members, and probes those that the view has room for.
func (v *view) addCandidates(contacts []wire.Contact, now time.Time) {
	var counts bucketCounts
	for _, n := range v.neighbors {
		if n.isRanked(now) || (n.heardAt.IsZero() && !n.hasFailed) {
			counts[n.bucket]++
		}
	}
	slices.SortFunc(contacts, func(a, b wire.Contact) int { return routing.CompareDistance(v.self, a.ID, b.ID) })
	floor := v.floor
	for _, contact := range contacts {
		bucket := getBucket(v.position, keyspace.GetPosition(contact.ID))
		if contact.ID == v.self || !contact.Address.IsValid() || contact.Weight == 0 || bucket < floor {
			continue
		}
		if n := v.find(contact.ID); n != nil {
			if n.hasFailed && n.contact.Address != contact.Address {
				n.contact, n.isProbeUrgent = contact, true
			}
		} else if counts[bucket] < bucketWidth && len(v.neighbors) < maxNeighbors {
			v.insert(contact, now)
			counts[bucket]++
		}
		if counts[bucket] >= bucketWidth && !v.isSparse {
			floor = bucket
		}
	}
}

// updateSparseness checks the assumption that the buckets before a full one are full too, which
// fails in about one neighborhood in a thousand. contacts are the closest of the routing table.
func (v *view) updateSparseness(contacts []wire.Contact, now time.Time) {
	const minNodeCount = 17
	var known, ranked bucketCounts
	for _, contact := range contacts {
		known[getBucket(v.position, keyspace.GetPosition(contact.ID))]++
	}
	for _, n := range v.neighbors {
		if n.isRanked(now) {
			ranked[n.bucket]++
		}
	}
	bucket := ranked.findFullBucket() - 1
	// The routing table needs some time to fill, and a full list may end inside the bucket.
	isComplete := now.Sub(v.startedAt) > time.Minute &&
		(len(contacts) < candidateCount || getBucket(v.position, keyspace.GetPosition(contacts[len(contacts)-1].ID)) < bucket)
	v.isSparse = bucket >= 0 && isComplete && max(known[bucket], ranked[bucket]) < minNodeCount
}

// pruneNeighbors decides which neighbors matter, and forgets the others once they stop calling.
func (v *view) pruneNeighbors(now time.Time) {
	var counts bucketCounts
	v.neighbors = slices.DeleteFunc(v.neighbors, func(n *neighbor) bool {
		isNear := n.bucket >= v.floor && counts[n.bucket] < bucketWidth
		if n.isRanked(now) {
			counts[n.bucket]++
		}
		// A member is dropped here only if 20 nearer ones remain, so the quorums stay the same.
		isOverlapping := n.claim.Overlaps(v.target)
		n.isRelevant = (n.isMember && (isNear || isOverlapping || n.version == 0)) || (isOverlapping && n.isHeard(now))
		if n.isRelevant || n.isProbing {
			return false
		}
		if n.heardAt.IsZero() {
			return !isNear || (n.hasFailed && !now.Before(n.probeAt))
		}
		return !n.isHeard(now) && (!isNear || n.hasFailed)
	})
}

// isDiscovering reports whether first answers are still due that may change the target.
func (v *view) isDiscovering(now time.Time) bool {
	return slices.ContainsFunc(v.neighbors, func(n *neighbor) bool {
		return n.isProbing && !n.isHeard(now) && !n.hasFailed && now.Sub(n.probedAt) < time.Second
	})
}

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
		// Urgent news also goes to the nodes that track this one without being relevant to it.
		isAddressee := n.isRelevant || n.isProbeUrgent || (n.bucket >= v.floor && !n.isMember)
		if n.isProbing || now.Before(dueAt) || !isAddressee {
			continue
		}
		n.isProbing, n.isProbeUrgent, n.probedAt = true, false, now
		request := v.buildMessage(n)
		if !now.Before(v.listAt) && !n.hasFailed {
			request.ListMembers, v.listAt = true, now.Add(2*v.getProbeInterval(n, now))
			if v.stuckAt.IsZero() {
				v.listAt = now.Add(idleProbeInterval)
			}
		}
		probes = append(probes, probe{n.contact, request})
	}
	return probes
}

func (v *view) getProbeInterval(n *neighbor, now time.Time) time.Duration {
	switch {
	case v.isLeaving && len(v.active)+len(v.stale) > 0:
		return min(max(now.Sub(v.leavingAt)/3, time.Second), probeInterval)
	case !v.stuckAt.IsZero():
		return min(max(now.Sub(v.stuckAt)/2, time.Second), probeInterval)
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
	n.hasFailed, n.probeAt = true, now.Add(probeInterval)
	if !n.heardAt.IsZero() {
		n.probeAt = now.Add(min(max(now.Sub(n.heardAt)/16, 200*time.Millisecond), idleProbeInterval))
	}
}

// buildMessage returns a NEIGHBOR request or answer for n, which may be nil.
func (v *view) buildMessage(n *neighbor) *wire.Neighbor {
	message := &wire.Neighbor{Version: v.version, Sequence: v.table.sequence}
	if n == nil || n.seenVersion != v.version {
		message.Status = new(v.status)
	}
	if n != nil {
		message.SeenVersion, message.Known = n.version, n.isMember && !n.isRestored
	}
	return message
}

func (v *view) listMembers(now time.Time) wire.Contacts {
	var members wire.Contacts
	for _, n := range v.neighbors {
		if n.isHeard(now) && len(n.claim) > 0 && len(members) < maxListedMembers {
			members = append(members, n.contact)
		}
	}
	return members
}

func validateMessage(message *wire.Neighbor) error {
	if status := message.Status; status != nil && max(len(status.Active), len(status.Stale)) > wire.MaxClaimRanges {
		return fmt.Errorf("claim of more than %d ranges", wire.MaxClaimRanges)
	}
	return nil
}

// receive applies a validated NEIGHBOR request or answer, and reports whether a step is due.
func (v *view) receive(sender wire.Contact, message *wire.Neighbor, now time.Time) (isChanged bool) {
	if message.Version == 0 || sender.Weight == 0 || sender.ID == v.self {
		return false
	}
	n := v.find(sender.ID)
	if n == nil {
		if n = v.insert(sender, now); n == nil {
			return false
		}
	}
	if n.hasFailed && v.countNeighbors(func(other *neighbor) bool { return other.isHeard(now) }) == 0 {
		v.forgetSilence(now)
	}
	// A node that is still joining may not know this one, and then does not report that it has joined.
	n.contact, n.probeAt = sender, now.Add(min(max(now.Sub(n.insertedAt)/2, time.Second), idleProbeInterval))
	isChanged = n.update(message, now)
	n.isProbeUrgent = n.isProbeUrgent || n.version == 0
	if v.isFounder && len(n.claim) > 0 {
		if v.isFounder = false; v.table.isEmpty && !n.status.Empty {
			v.dropClaim() // The network is not new after all.
		}
	}
	if isChanged {
		// The answer to a joining node promises that this node has stepped back.
		v.updateRegions(now)
	}
	return isChanged
}

// answer applies a validated NEIGHBOR request, and reports whether a step is due.
func (v *view) answer(sender wire.Contact, request *wire.Neighbor, now time.Time, table tableState) (_ *wire.Neighbor, isChanged bool) {
	if getElapsed(v.steppedAt, now) > maxStepGap || table.generation != v.table.generation {
		v.step(now, table) // The status is out of date.
	}
	isChanged = v.receive(sender, request, now)
	answer := v.buildMessage(v.find(sender.ID))
	if request.SeenVersion != v.version {
		answer.Status = new(v.status)
	}
	if request.ListMembers {
		answer.Members = v.listMembers(now)
	}
	return answer, isChanged
}
