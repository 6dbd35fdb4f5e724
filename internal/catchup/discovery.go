package catchup

import (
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
		} else if n.status.Leaving && n.isHeard(now) {
			// It stays in the routing table while it waits for others to take over its keys.
			known[n.bucket]--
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

// isDiscovering reports whether answers are still due that may change the target: first ones, or
// those of silent members after one has returned.
func (v *view) isDiscovering(now time.Time) bool {
	return slices.ContainsFunc(v.neighbors, func(n *neighbor) bool {
		if n.isSilentMember(now) && (n.isProbeUrgent && n.probedAt.Before(v.returnedAt) || now.Sub(v.returnedAt) < time.Second) {
			return true
		}
		return n.isProbing && !n.isHeard(now) && !n.hasFailed && now.Sub(n.probedAt) < time.Second
	})
}
