package catalog

// This file detects an outage that neither the tables nor the reader have detected in full. Each table lists the closest
// nodes of a page, live or recently departed, so the list does not depend on who has detected which departure.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/routing"
)

// prefixShift leaves the first 32 bits of a position. Nodes that share those count as one.
const prefixShift = 32

func getIDPrefix(id identity.NodeID) uint32 { return uint32(keyspace.GetPosition(id) >> prefixShift) }

// listTablePrefixes returns the ID prefixes of the 20 closest nodes to each end of keys, and of the nodes within keys, up to
// lookup.MaxWidth in all. It omits drained nodes, and those that have been offline for more than departureWindow.
func (d *departureTracker) listTablePrefixes(keys keyspace.Range) (prefixes []uint32) {
	for _, position := range []uint64{keys.First, keys.Last} {
		query, rank := routing.Query{Target: keyspace.Range{First: position}.GetFirstKey(), Count: lookup.MaxWidth, IncludeUnresponsive: true}, 0
		for _, contact := range d.table.FindClosest(query) {
			if rank >= routing.NeighborhoodSize && !(keyspace.Set{keys}).Contains(keyspace.GetPosition(contact.ID)) {
				continue
			}
			if peer, _ := d.table.Find(contact.ID); !peer.HasHandedOver && (peer.IsLive() || time.Since(peer.UnresponsiveAt) <= departureWindow) {
				prefixes = append(prefixes, getIDPrefix(contact.ID))
				rank++
			}
		}
	}
	slices.Sort(prefixes)
	prefixes = slices.Compact(prefixes)
	return prefixes[:min(len(prefixes), lookup.MaxWidth)]
}

// mergeTablePrefixes returns the prefixes that a majority of the senders lists. Senders without a list are left out.
func (p *pageSearch) mergeTablePrefixes() (prefixes []uint32) {
	isSender, sendersByPrefix := make(map[identity.NodeID]bool), make(map[uint32][]identity.NodeID)
	for _, answer := range p.answers {
		for _, prefix := range answer.TablePrefixes {
			isSender[answer.sender] = true
			if !slices.Contains(sendersByPrefix[prefix], answer.sender) {
				sendersByPrefix[prefix] = append(sendersByPrefix[prefix], answer.sender)
			}
		}
	}
	for prefix, senders := range sendersByPrefix {
		if len(senders) > len(isSender)/2 {
			prefixes = append(prefixes, prefix)
		}
	}
	return prefixes
}

// limitToAnsweredKeys ends page before the first position for which more than maxOfflineTableCount of the 20 closest tables
// have not answered, so that the next page asks those tables. It returns an error if that position is p.First.
// It samples the ends of the page and the tables between them.
func (p *pageSearch) limitToAnsweredKeys(page *Page) error {
	hasAnswered := make(map[uint32]bool)
	for _, prefix := range p.mergeTablePrefixes() {
		hasAnswered[prefix] = false
	}
	for _, id := range p.legacyIDs {
		hasAnswered[getIDPrefix(id)] = true
	}
	for _, answer := range p.answers {
		hasAnswered[getIDPrefix(answer.sender)] = true
	}
	first, last := uint32(p.First>>prefixShift), uint32(page.Last>>prefixShift)
	tables := slices.Sorted(maps.Keys(hasAnswered))
	for _, target := range slices.Concat([]uint32{first}, tables, []uint32{last}) {
		if target < first || target > last {
			continue
		}
		slices.SortFunc(tables, func(a, b uint32) int { return cmp.Compare(a^target, b^target) })
		closest := slices.Clone(tables[:min(len(tables), routing.NeighborhoodSize)])
		unansweredCount := len(slices.DeleteFunc(closest, func(prefix uint32) bool { return hasAnswered[prefix] }))
		if unansweredCount <= maxOfflineTableCount {
			continue
		}
		if target == first {
			return fmt.Errorf("%d of the closest provider tables are offline or did not answer, and can have other entries", unansweredCount)
		}
		page.Last = uint64(target)<<prefixShift - 1
		break
	}
	return nil
}
