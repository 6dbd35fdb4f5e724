package catalog

// This file detects a neighborhood that has gone offline. The next tables then call themselves complete
// without its records, and a new reader learns of no offline node, so those tables have to tell it.

import (
	"maps"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/routing"
)

// maxOfflineTableCount leaves tableCount of a key's closest tables. Churn alone often exceeds 4, which
// is the most that every acknowledged entry survives.
const maxOfflineTableCount = routing.NeighborhoodSize - tableCount

// departureWindow is the longest time between departures that count as concurrent. The next table copies the records
// of an offline one within about a minute, so departures that accumulate over a longer time lose none.
const departureWindow = 10 * time.Minute

func isInDepartureWindow(startTime, departedAt time.Time) bool {
	return !departedAt.Before(startTime) && departedAt.Sub(startTime) <= departureWindow
}

// countOfflineTables returns the highest number of concurrent departures among the closest nodes to one of keys, or 0
// if that is at most maxOfflineTableCount. It samples the ends of keys and the departed nodes between them.
func (d *departureTracker) countOfflineTables(keys keyspace.Range) (maxCount int) {
	targets := []identity.NodeID{keys.GetFirstKey(), keyspace.Range{First: keys.Last}.GetFirstKey()}
	departures := d.listDepartures(targets...)
	if len(departures) <= maxOfflineTableCount {
		return 0
	}
	for id := range departures {
		if (keyspace.Set{keys}).Contains(keyspace.GetPosition(id)) {
			targets = append(targets, id)
		}
	}
	for _, target := range targets {
		if count := d.countConcurrentDepartures(target, departures); count > maxOfflineTableCount {
			maxCount = max(maxCount, count)
		}
	}
	return maxCount
}

// getOfflineTableVote is countOfflineTables, but returns nil instead of 0 until a neighbor has reported: the table
// cannot know of departures before its start.
func (d *departureTracker) getOfflineTableVote(keys keyspace.Range) *uint8 {
	hasMergedReports := d.hasMergedReports.Load()
	if count := d.countOfflineTables(keys); count > 0 || hasMergedReports {
		return new(uint8(count))
	}
	return nil
}

// countConcurrentDepartures returns the most departures of one departureWindow that are among the 20 closest to
// target, out of those nodes and the live ones. It is exact only above maxOfflineTableCount.
func (d *departureTracker) countConcurrentDepartures(target identity.NodeID, departures departureTimes) (maxCount int) {
	compareDistances := func(a, b identity.NodeID) int { return routing.CompareDistance(target, a, b) }
	ids := []identity.NodeID{d.self}
	for _, contact := range d.table.FindClosest(routing.Query{Target: target, Count: tableCount}) {
		ids = append(ids, contact.ID)
	}
	farthestLive, hasFewLive := slices.MaxFunc(ids, compareDistances), len(ids) < tableCount
	for id := range departures {
		if hasFewLive || compareDistances(id, farthestLive) < 0 {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, compareDistances)
	ids = slices.Compact(ids) // A node may have returned since departures was listed.
	for _, firstID := range ids {
		first, isOffline := departures[firstID]
		if !isOffline {
			continue
		}
		liveCount, offlineCount := 0, 0
		for _, id := range ids {
			if record, isOffline := departures[id]; !isOffline {
				liveCount++
			} else if isInDepartureWindow(first.departedAt, record.departedAt) {
				offlineCount++
			}
			if liveCount+offlineCount == routing.NeighborhoodSize {
				break
			}
		}
		maxCount = max(maxCount, offlineCount)
	}
	return maxCount
}

// getOfflineTableCount returns the count that a majority of the senders reports. One of them may just have
// had an outage of its own. Senders without a count are left out.
func (p *pageSearch) getOfflineTableCount() int {
	countsBySender := make(map[identity.NodeID]uint8)
	for _, answer := range p.answers {
		if answer.OfflineTableCount != nil {
			countsBySender[answer.sender] = max(countsBySender[answer.sender], *answer.OfflineTableCount)
		}
	}
	if len(countsBySender) == 0 {
		return 0
	}
	counts := slices.Sorted(maps.Values(countsBySender))
	return int(counts[(len(counts)-1)/2])
}
