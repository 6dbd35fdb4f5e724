package catalog

// This file detects a neighborhood that has gone offline. The next tables then call themselves complete
// without its records, and a new reader learns of no offline node, so those tables have to tell it.

import (
	"maps"
	"slices"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

// maxOfflineTableCount leaves tableCount of a key's closest tables. Churn alone often exceeds 4, which
// is the most that every acknowledged entry survives.
const maxOfflineTableCount = routing.NeighborhoodSize - tableCount

// countOfflineTables returns the highest number of unresponsive nodes among the closest to one of keys, or 0
// if that is at most maxOfflineTableCount. It samples the ends of keys and the unresponsive nodes between them.
func countOfflineTables(table *routing.Table, self identity.NodeID, keys keyspace.Range) (maxCount int) {
	findClosest := func(target identity.NodeID, count int) []wire.Contact {
		return table.FindClosest(routing.Query{Target: target, Count: count, IncludeUnresponsive: true})
	}
	isOffline := make(map[identity.NodeID]bool)
	var targets []identity.NodeID
	for _, end := range []uint64{keys.First, keys.Last} {
		target := identity.NodeID(keyspace.Range{First: end}.GetFirstKey())
		targets = append(targets, target)
		for _, contact := range findClosest(target, lookup.MaxWidth) {
			if peer, _ := table.Find(contact.ID); peer.IsLive() || isOffline[contact.ID] {
				continue
			}
			isOffline[contact.ID] = true
			if (keyspace.Set{keys}).Contains(keyspace.GetPosition(contact.ID)) {
				targets = append(targets, contact.ID)
			}
		}
	}
	for _, target := range targets {
		closest := findClosest(target, routing.NeighborhoodSize)
		if len(closest) == routing.NeighborhoodSize && routing.CompareDistance(target, self, closest[len(closest)-1].ID) < 0 {
			closest = closest[:len(closest)-1] // table has no entry for self.
		}
		count := 0
		for _, contact := range closest {
			if isOffline[contact.ID] {
				count++
			}
		}
		if count > maxOfflineTableCount {
			maxCount = max(maxCount, count)
		}
	}
	return maxCount
}

// getOfflineTableCount returns the count that a majority of the senders reports. One of them may just have
// had an outage of its own.
func (p *pageSearch) getOfflineTableCount() int {
	countsBySender := make(map[identity.NodeID]uint8)
	for _, answer := range p.answers {
		countsBySender[answer.sender] = max(countsBySender[answer.sender], answer.OfflineTableCount)
	}
	counts := slices.Sorted(maps.Values(countsBySender))
	return int(counts[(len(counts)-1)/2])
}
