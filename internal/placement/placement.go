package placement

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/wire"
)

// journal/placement.md has the measurements behind these constants.
const (
	// ReplicaCount is the number of receipts that save a chunk.
	ReplicaCount = 5
	// UrgentReplicaCount is the number of reachable replicas below which a repair is urgent.
	UrgentReplicaCount = 3
	// MaxReplicaCount is the number of replicas that holders keep of a chunk without parity.
	MaxReplicaCount = 7
	// PrimaryCount is how many replicas go to primary nodes, those that can serve the most. With two,
	// both are overloaded at once often enough to decide the p99 of downloads.
	PrimaryCount = 3
	// PrimaryChoiceCount primary nodes compete for a large chunk. With fewer, the nodes of a
	// sparse part of the key space get several times their share of the reads.
	PrimaryChoiceCount = 32
	// SearchWidth is the number of closest nodes among which those candidates are sought.
	SearchWidth = 160
	// AttachedChoiceCount of the closest NAT nodes compete for the replica behind NAT.
	AttachedChoiceCount = 8
	// MinLargeChunkSize is the size from which a chunk has that wider choice. A smaller one costs
	// its holders little, and its lookup is its whole download, so it stays within the 20 closest.
	MinLargeChunkSize = 256 << 10
)

// CountReplicas returns the replicas that a chunk should have if its group has parityCount parity chunks. Each of the
// first two protects a file about as well as one more replica of all its chunks.
func CountReplicas(parityCount int) int { return max(MaxReplicaCount-parityCount, ReplicaCount) }

// SelectPrimary returns the primary nodes that compete for a large chunk, given the SearchWidth nodes
// closest to its key, closest first.
func SelectPrimary(closest []wire.Contact) []wire.Contact {
	weights, selected := newWeighting(MinLargeChunkSize, closest), make([]wire.Contact, 0, PrimaryChoiceCount)
	for index := range closest {
		if len(selected) < PrimaryChoiceCount && weights.isPrimary(&closest[index]) {
			selected = append(selected, closest[index])
		}
	}
	return selected
}

// Rank orders contacts, normally the 20 closest to key, by preference as holders of a small chunk.
func Rank(key chunk.Key, contacts []wire.Contact) []wire.Contact {
	return RankForSize(key, 0, contacts)
}

// RankForSize is Rank for a chunk of size bytes.
func RankForSize(key chunk.Key, size int, contacts []wire.Contact) []wire.Contact {
	return PlanCopies(Input{Key: key, Size: size, Reachable: contacts, IgnoresSpace: true, Goal: Goal{Count: ReplicaCount}}).Targets
}

// RankAttached orders contacts, which are behind NAT, by preference as holders of a chunk of size bytes.
func RankAttached(key chunk.Key, size int, contacts []wire.Contact, group Group) []wire.Contact {
	weights := newWeighting(size, contacts)
	computeScore := func(contact *wire.Contact) float64 {
		return (drawVariate(key, contact) + group.countReplicas(contact)) / weights.getSecondaryWeight(contact)
	}
	return slices.SortedFunc(slices.Values(contacts), func(a, b wire.Contact) int { return cmp.Compare(computeScore(&a), computeScore(&b)) })
}

// drawVariate returns an exponential variate with mean 1. Divided by their weights, the lowest falls to
// each node in proportion to its weight. The last 8 bytes of key and ID are independent of their distance.
func drawVariate(key chunk.Key, contact *wire.Contact) float64 {
	mixed := mixBits(binary.BigEndian.Uint64(key[24:]) ^ binary.BigEndian.Uint64(contact.ID[24:]))
	uniform := float64(mixed>>11+1) / (1 << 53)
	return -math.Log(uniform)
}

// mixBits is the SplitMix64 finalizer.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
