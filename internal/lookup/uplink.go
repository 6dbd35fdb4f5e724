package lookup

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

// These are in bytes per second.
const (
	// ratePerWeight is assumed of a node whose record has not been seen.
	ratePerWeight = 384 << 10
	// Uplinks from maxRankedRate on rank alike, which bounds what a false claim attracts.
	maxRankedRate = 64 << 20
)

func estimateUplinkRate(contact wire.Contact) uint32 {
	return min(cmp.Or(contact.UplinkRate, ratePerWeight*uint32(max(contact.Weight, 1))), maxRankedRate)
}

// SortCopyTargets returns the nodes of contacts that can cache the chunk named target, the fastest
// first. The steps are coarse, so that different chunks prefer different nodes, and all nodes that
// choose for one chunk agree. It reuses the memory of contacts.
func SortCopyTargets(target identity.NodeID, contacts []wire.Contact) []wire.Contact {
	return sortByUplink(contacts, func(a, b identity.NodeID) int { return routing.CompareDistance(target, a, b) })
}

// ScatterCopyTargets is SortCopyTargets with ties in an order that is independent for each target. By
// distance, chunks with adjacent keys would compete for the same nodes in the same order.
func ScatterCopyTargets(target identity.NodeID, contacts []wire.Contact) []wire.Contact {
	computeHash := func(id identity.NodeID) uint64 {
		return rand.NewPCG(binary.LittleEndian.Uint64(target[24:]), binary.LittleEndian.Uint64(id[24:])).Uint64()
	}
	return sortByUplink(contacts, func(a, b identity.NodeID) int { return cmp.Compare(computeHash(a), computeHash(b)) })
}

func sortByUplink(contacts []wire.Contact, compareTied func(a, b identity.NodeID) int) []wire.Contact {
	computeRank := func(contact wire.Contact) int {
		rank := bits.Len32(estimateUplinkRate(contact))
		if contact.AlwaysOn {
			rank += 2
		}
		return rank
	}
	contacts = slices.DeleteFunc(contacts, func(contact wire.Contact) bool { return contact.Version < 3 })
	slices.SortFunc(contacts, func(a, b wire.Contact) int {
		return cmp.Or(cmp.Compare(computeRank(b), computeRank(a)), compareTied(a.ID, b.ID))
	})
	return contacts
}
