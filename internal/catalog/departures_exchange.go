package catalog

// This file copies mass departures from neighbors. A table that was down during one, or joined later, would
// otherwise report 0 offline tables and outvote the tables that observed it.

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// minReportCount neighbors have to report a departure, so that one false report does not propagate.
	minReportCount = 2
	// maxReportSize allows lookup.MaxWidth departures and as many handovers.
	maxReportSize = 2 * lookup.MaxWidth * departureRecordSize
	// The interval between rounds grows, because a running node observes further departures itself.
	minCopyInterval, maxCopyInterval = 15 * time.Second, time.Hour
	joinPollInterval                 = 250 * time.Millisecond
)

// handoverTime replaces the departure time of a drained node in a report, if the sender's routing table has the node.
var handoverTime = time.Unix(0, 0)

// encodeReport returns the mass departures and the drained nodes that are closest to target.
func (d *departureTracker) encodeReport(target identity.NodeID) []byte {
	report := d.listHandovers(target)
	for _, contact := range d.table.FindClosest(routing.Query{Target: target, Count: lookup.MaxWidth, IncludeUnresponsive: true}) {
		if peer, _ := d.table.Find(contact.ID); peer.HasHandedOver {
			report[contact.ID] = departureRecord{departedAt: handoverTime, sequence: peer.Sequence, hasHandedOver: true}
		}
	}
	report.retainClosest(target)
	maps.Copy(report, d.listMassDepartures(target))
	return report.encodeRecords(target)
}

// coversDepartures reports whether r is a handover, and none of departures is of a later start of the node. A restored
// handover does not cover an unknown sequence: the node may have returned while the observer was down. Nor does it cover
// a contact after r.departedAt: the node may have canceled its drain in a partition, which keeps its sequence.
func (r departureRecord) coversDepartures(departures []departureRecord) bool {
	return r.hasHandedOver && !slices.ContainsFunc(departures, func(departure departureRecord) bool {
		mayHaveReturned := departure.sequence == 0 || departure.lastSeenAt.After(r.departedAt)
		return departure.sequence > r.sequence || mayHaveReturned && !r.departedAt.Equal(handoverTime)
	})
}

// followsReturn reports whether the node was online between earlier and r.
func (r departureRecord) followsReturn(earlier departureRecord) bool {
	return r.lastSeenAt.After(earlier.departedAt) || earlier.sequence != 0 && r.sequence > earlier.sequence
}

// mergeReports takes one report per neighbor. It adds each departure that minReportCount of them have, unless more
// have a handover that covers it, or this node has restored one. The median time is kept, so copying does not extend departureTTL.
func (d *departureTracker) mergeReports(reports []departureTimes) {
	departuresByID := make(map[identity.NodeID][]departureRecord)
	for _, report := range reports {
		for id, record := range report {
			if !record.hasHandedOver && id != d.self && !d.isObsolete(id, record) {
				departuresByID[id] = append(departuresByID[id], record)
			}
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for id, departures := range departuresByID {
		restored, isRestored := d.restored[id]
		if restored.coversDepartures(departures) {
			continue
		}
		if isRestored && !restored.hasHandedOver {
			departures = slices.DeleteFunc(departures, func(reported departureRecord) bool { return !reported.followsReturn(restored) })
		}
		handoverCount := 0
		for _, report := range reports {
			if report[id].coversDepartures(departures) {
				handoverCount++
			}
		}
		if len(departures) >= max(minReportCount, handoverCount) {
			d.restored[id] = mergeDepartures(departures)
		}
	}
	d.restored.retainClosest(d.self)
	d.hasMergedReports.Store(true)
}

// mergeDepartures returns the median departedAt and the highest sequence and lastSeenAt of departures, which it sorts.
func mergeDepartures(departures []departureRecord) departureRecord {
	slices.SortFunc(departures, func(a, b departureRecord) int { return a.departedAt.Compare(b.departedAt) })
	merged := departures[(len(departures)-1)/2]
	for _, departure := range departures {
		merged.sequence = max(merged.sequence, departure.sequence)
		if departure.lastSeenAt.After(merged.lastSeenAt) {
			merged.lastSeenAt = departure.lastSeenAt
		}
	}
	return merged
}

func (s *Service) handleDepartures(request *rpc.Request, _ *wire.Departures) {
	s.admitRequest(request, func() {
		body := s.departures.encodeReport(request.Caller.ID)
		request.Send(wire.EncodeWithBody(&wire.Departures{}, body, getClass(body)))
	})
}

// selectReporters returns the 20 closest live nodes, and up to 20 of the next 140 that vary with roundIndex.
// The closest ones may all have started as recently as this node, so round 0, which ends its abstention, has all 160.
func (d *departureTracker) selectReporters(roundIndex int) (reporters []wire.Contact) {
	contacts := d.table.FindClosest(routing.Query{Target: d.self, Count: lookup.MaxWidth})
	stride := (len(contacts) - 1) / routing.NeighborhoodSize
	for index, contact := range contacts {
		if roundIndex == 0 || index < routing.NeighborhoodSize || (index+roundIndex)%stride == 0 {
			reporters = append(reporters, contact)
		}
	}
	return reporters
}

// fetchReports returns the reports of the reporters that answer. That of an earlier release is empty.
func (s *Service) fetchReports(ctx context.Context, reporters []wire.Contact) []departureTimes {
	reports, _ := mapConcurrently(ctx, reporters, func(ctx context.Context, contact wire.Contact) (report departureTimes, _ error) {
		ctx, cancel := context.WithTimeout(ctx, queryTimeout)
		defer cancel()
		response, err := s.Endpoint.CallWithBody(ctx, contact, wire.Encode(&wire.Departures{}), &wire.Departures{}, maxReportSize)
		if err == nil || isCatalogUnsupported(err) {
			report = decodeDepartures(response.Body)
		}
		return report, nil
	})
	return slices.DeleteFunc(reports, func(report departureTimes) bool { return report == nil })
}

// CopyDepartures merges the reports of neighbors, from when the node has joined with a public address until ctx ends.
func (s *Service) CopyDepartures(ctx context.Context) {
	interval := minCopyInterval
	for roundIndex := 0; rpc.Sleep(ctx, joinPollInterval); {
		if record, _ := s.Endpoint.Self.GetRecord(); !record.Address.IsValid() || !s.IsJoined() {
			continue
		}
		if reports := s.fetchReports(ctx, s.departures.selectReporters(roundIndex)); len(reports) > 0 {
			s.departures.mergeReports(reports)
			roundIndex++
		} else {
			interval = minCopyInterval
		}
		rpc.Sleep(ctx, interval)
		interval = min(2*interval, maxCopyInterval)
	}
}
