// Package placement decides which nodes should hold a chunk. Writers and readers compute the same
// order, so a reader's first request usually reaches a holder. Every function is pure.
package placement

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

// journal/placement.md has the measurements behind these constants.
const (
	// ReplicaCount is the number of receipts that save a chunk.
	ReplicaCount = 5
	// AlwaysOnCount is how many replicas go to always-on nodes where they exist. With two, both are
	// overloaded at once often enough to decide the p99 of downloads.
	AlwaysOnCount = 3
	// AlwaysOnChoiceCount always-on nodes compete for a large chunk. With fewer, the nodes of a
	// sparse part of the key space get several times their share of the reads.
	AlwaysOnChoiceCount = 32
	// SearchWidth is the number of closest nodes among which those candidates are sought.
	SearchWidth = 160
	// AttachedChoiceCount of the closest NAT nodes compete for the replica behind NAT.
	AttachedChoiceCount = 8
	// MinLargeChunkSize is the size from which a chunk has that wider choice. A smaller one costs
	// its holders little, and its lookup is its whole download, so it stays within the 20 closest.
	MinLargeChunkSize = 256 << 10

	// alwaysOnDiscount divides the weight of further always-on nodes, which have had their share.
	alwaysOnDiscount = 8

	// One unit of weight stands for quotaUnit bytes, or for uplinkUnit bytes per second. maxWeight
	// bounds what a false claim can attract.
	quotaUnit  = 16 << 30
	uplinkUnit = 4e6 / 8
	maxWeight  = 32
)

// ComputeWeight returns the weight that a storage node advertises. It follows uplinkRate, in bytes
// per second, between a quarter of and twice what quota gives, so that disks fill at similar times.
// If uplinkRate is 0, which means unknown, it follows quota.
func ComputeWeight(quota, uplinkRate int64) uint8 {
	weight := min(max(quota/quotaUnit, 1), maxWeight)
	if uplinkRate > 0 {
		weight = min(max((uplinkRate+uplinkUnit/2)/uplinkUnit, weight/4, 1), 2*weight, maxWeight)
	}
	return uint8(weight)
}

// GetWeight is ComputeWeight for an unknown uplink.
func GetWeight(quota int64) uint8 { return ComputeWeight(quota, 0) }

// SelectAlwaysOn returns the always-on nodes that compete for a large chunk, given the nodes
// closest to its key, closest first.
func SelectAlwaysOn(closest []wire.Contact) []wire.Contact {
	selected := make([]wire.Contact, 0, AlwaysOnChoiceCount)
	for _, contact := range closest[:min(len(closest), SearchWidth)] {
		if contact.AlwaysOn && len(selected) < AlwaysOnChoiceCount {
			selected = append(selected, contact)
		}
	}
	return selected
}

// Rank orders contacts, normally the 20 closest to key, by preference as holders of a small chunk.
func Rank(key chunk.Key, contacts []wire.Contact) []wire.Contact {
	return PlanCopies(Input{Key: key, Reachable: contacts, Goal: Goal{Count: ReplicaCount}}).Targets
}

// Predict orders the nodes that a reader asks for a chunk of the given size, negative if unknown.
// closest has up to SearchWidth nodes, closest first. The result has the 20 closest, and the likely
// holders beyond them. One of its first two is the best of the 20 closest: it has the key's records,
// and the chunk itself if the writer chose among those alone.
func Predict(key chunk.Key, size int, closest []wire.Contact) []wire.Contact {
	near := Rank(key, closest[:min(len(closest), routing.NeighborhoodSize)])
	if size < MinLargeChunkSize || len(near) == len(closest) {
		return near
	}
	candidates := slices.Clone(closest[:len(near)])
	for _, contact := range closest[len(near):] {
		if contact.AlwaysOn {
			candidates = append(candidates, contact)
		}
	}
	planned := PlanCopies(Input{Key: key, Size: size, Reachable: candidates, Goal: Goal{Count: ReplicaCount}}).Targets
	predicted := make([]wire.Contact, 0, len(near)+ReplicaCount)
	for _, contact := range slices.Concat(planned[:1], near[:1], planned[1:ReplicaCount-1], near[1:]) {
		if !slices.ContainsFunc(predicted, func(other wire.Contact) bool { return other.ID == contact.ID }) {
			predicted = append(predicted, contact)
		}
	}
	return predicted
}

// computeScore draws an exponential variable whose rate is the node's weight, so the lowest score
// falls to each node in proportion to its weight. The last 8 bytes of key and ID are independent
// of their distance; the SplitMix64 finalizer mixes them.
func computeScore(key chunk.Key, contact *wire.Contact) float64 {
	mixed := binary.BigEndian.Uint64(key[24:]) ^ binary.BigEndian.Uint64(contact.ID[24:])
	mixed = (mixed ^ mixed>>30) * 0xbf58476d1ce4e5b9
	mixed = (mixed ^ mixed>>27) * 0x94d049bb133111eb
	mixed ^= mixed >> 31
	uniform := float64(mixed>>11+1) / (1 << 53)
	return -math.Log(uniform) / float64(min(max(contact.Weight, 1), maxWeight))
}
