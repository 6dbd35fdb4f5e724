package catalog

// This file lists the nodes that went offline without a handover. A node that restarts learns only of live
// nodes, so it keeps a mass departure of its neighbors, and the handovers that it observed, in a file.

import (
	"bytes"
	"context"
	"encoding/binary"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
)

const (
	// departureTTL is as long as the routing table retains an unresponsive neighbor.
	departureTTL          = 7 * 24 * time.Hour
	departureSaveInterval = 10 * time.Second
	// A record of the file is a node ID, then the fields of departureRecord: big-endian, with Unix times in seconds.
	departureRecordSize = len(identity.NodeID{}) + 3*8 + 1
)

type departureRecord struct {
	// departedAt is when the node was first found unresponsive.
	departedAt time.Time
	// sequence is that of the node's last known identity.Record, or 0 if unknown. Each start of the node raises it.
	sequence uint64
	// lastSeenAt is the last direct contact with the node, or the zero time.
	lastSeenAt    time.Time
	hasHandedOver bool
}

type departureTimes map[identity.NodeID]departureRecord

func decodeDepartures(data []byte) departureTimes {
	departures := make(departureTimes)
	for ; len(data) >= departureRecordSize; data = data[departureRecordSize:] {
		id := identity.NodeID(data)
		fields := data[len(id):]
		departures[id] = departureRecord{
			departedAt:    time.Unix(int64(binary.BigEndian.Uint64(fields)), 0),
			sequence:      binary.BigEndian.Uint64(fields[8:]),
			lastSeenAt:    time.Unix(int64(binary.BigEndian.Uint64(fields[16:])), 0),
			hasHandedOver: fields[24] == 1,
		}
	}
	return departures
}

func (t departureTimes) listByDistance(target identity.NodeID) []identity.NodeID {
	return slices.SortedFunc(maps.Keys(t), func(a, b identity.NodeID) int { return routing.CompareDistance(target, a, b) })
}

// encodeRecords orders the records by their distance from target.
func (t departureTimes) encodeRecords(target identity.NodeID) (data []byte) {
	for _, id := range t.listByDistance(target) {
		data = binary.BigEndian.AppendUint64(append(data, id[:]...), uint64(t[id].departedAt.Unix()))
		data = binary.BigEndian.AppendUint64(data, t[id].sequence)
		data = append(binary.BigEndian.AppendUint64(data, uint64(t[id].lastSeenAt.Unix())), 0)
		if t[id].hasHandedOver {
			data[len(data)-1] = 1
		}
	}
	return data
}

// retainClosest deletes all but the lookup.MaxWidth nodes closest to target.
func (t departureTimes) retainClosest(target identity.NodeID) {
	for _, id := range t.listByDistance(target)[min(len(t), lookup.MaxWidth):] {
		delete(t, id)
	}
}

// departureTracker is safe for concurrent use.
type departureTracker struct {
	table *routing.Table
	self  identity.NodeID

	mu sync.Mutex
	// restored has the departures that an earlier process saved or neighbors reported, until they are obsolete.
	// Its handovers come only from the file.
	restored departureTimes

	hasMergedReports atomic.Bool
}

// newDepartureTracker restores the departures in saved, a result of encodeMassDepartures.
func newDepartureTracker(table *routing.Table, self identity.NodeID, saved []byte) *departureTracker {
	restored := decodeDepartures(saved[:min(len(saved), maxReportSize)])
	return &departureTracker{table: table, self: self, restored: restored}
}

// isObsolete reports whether a restored departure has expired, or the routing table has an entry that overrides it.
func (d *departureTracker) isObsolete(id identity.NodeID, record departureRecord) bool {
	_, isKnown := d.table.Find(id)
	return isKnown || time.Since(record.departedAt).Abs() > departureTTL
}

// listDepartures returns the offline nodes without a handover.
func (d *departureTracker) listDepartures(targets ...identity.NodeID) departureTimes {
	departures := d.listOfflineNodes(targets...)
	maps.DeleteFunc(departures, func(_ identity.NodeID, record departureRecord) bool { return record.hasHandedOver })
	return departures
}

// listHandovers returns the offline nodes with a handover that are closest to target. A live node can still cancel its drain.
func (d *departureTracker) listHandovers(target identity.NodeID) departureTimes {
	handovers := d.listOfflineNodes(target)
	maps.DeleteFunc(handovers, func(_ identity.NodeID, record departureRecord) bool { return !record.hasHandedOver })
	handovers.retainClosest(target)
	return handovers
}

// listOfflineNodes returns the restored records, and the unresponsive nodes among the closest table entries to each of targets.
func (d *departureTracker) listOfflineNodes(targets ...identity.NodeID) departureTimes {
	d.mu.Lock()
	maps.DeleteFunc(d.restored, d.isObsolete)
	departures := maps.Clone(d.restored)
	d.mu.Unlock()
	for _, target := range targets {
		for _, contact := range d.table.FindClosest(routing.Query{Target: target, Count: lookup.MaxWidth, IncludeUnresponsive: true}) {
			if peer, _ := d.table.Find(contact.ID); !peer.IsLive() {
				departures[contact.ID] = departureRecord{
					departedAt: peer.UnresponsiveAt, sequence: peer.Sequence, lastSeenAt: peer.LastSeenAt, hasHandedOver: peer.HasHandedOver,
				}
			}
		}
	}
	return departures
}

// encodeMassDepartures returns the content of the file.
func (d *departureTracker) encodeMassDepartures() []byte {
	records := d.listHandovers(d.self)
	maps.Copy(records, d.listMassDepartures(d.self))
	return records.encodeRecords(d.self)
}

// listMassDepartures returns the departures closest to target that can add up to an offline neighborhood. It is
// usually empty.
func (d *departureTracker) listMassDepartures(target identity.NodeID) departureTimes {
	departures := d.listDepartures(target)
	selected := make(departureTimes)
	for _, first := range departures {
		concurrent := maps.Clone(departures)
		maps.DeleteFunc(concurrent, func(_ identity.NodeID, record departureRecord) bool {
			return !isInDepartureWindow(first.departedAt, record.departedAt)
		})
		if len(concurrent) > maxOfflineTableCount {
			maps.Copy(selected, concurrent)
		}
	}
	selected.retainClosest(target)
	return selected
}

// ListDepartures returns the nodes of mass departures that the routing table lacks. isKnown is false until
// a neighbor has reported.
func (s *Service) ListDepartures() (ids []identity.NodeID, isKnown bool) {
	isKnown = s.departures.hasMergedReports.Load()
	return slices.Collect(maps.Keys(s.departures.listDepartures())), isKnown
}

func (s *Service) getDeparturesPath() string { return filepath.Join(s.Directory, "departures.bin") }

// loadDepartures treats an unreadable file as empty, which is the state of a new node.
func (s *Service) loadDepartures() {
	s.savedDepartures, _ = disk.ReadFile(s.FS, s.getDeparturesPath())
	s.departures = newDepartureTracker(s.Endpoint.Table, s.Endpoint.Self.ID, s.savedDepartures)
}

// PersistDepartures rewrites the file of a storage node after each change, until ctx ends.
func (s *Service) PersistDepartures(ctx context.Context) {
	for rpc.Sleep(ctx, departureSaveInterval) {
		data := s.departures.encodeMassDepartures()
		if bytes.Equal(data, s.savedDepartures) {
			continue
		}
		if err := disk.WriteFileAtomic(s.FS, s.getDeparturesPath(), data); err != nil {
			s.Logger.Debug("cannot save the offline neighbors", "error", err)
			continue
		}
		s.savedDepartures = data
	}
}
