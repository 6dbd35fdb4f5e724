package catalog

// This file lists the nodes that went offline without a handover. A node that restarts learns only of live
// nodes, so it keeps a mass departure of its neighbors in a file.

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
	// A record of the file is a node ID and the big-endian Unix time of the departure, in seconds.
	departureRecordSize = len(identity.NodeID{}) + 8
)

// departureTimes has the time at which each node was first found unresponsive.
type departureTimes map[identity.NodeID]time.Time

func decodeDepartures(data []byte) departureTimes {
	departures := make(departureTimes)
	for ; len(data) >= departureRecordSize; data = data[departureRecordSize:] {
		id := identity.NodeID(data)
		departures[id] = time.Unix(int64(binary.BigEndian.Uint64(data[len(id):])), 0)
	}
	return departures
}

func (t departureTimes) listByDistance(target identity.NodeID) []identity.NodeID {
	return slices.SortedFunc(maps.Keys(t), func(a, b identity.NodeID) int { return routing.CompareDistance(target, a, b) })
}

// encodeRecords orders the records by their distance from target.
func (t departureTimes) encodeRecords(target identity.NodeID) (data []byte) {
	for _, id := range t.listByDistance(target) {
		data = binary.BigEndian.AppendUint64(append(data, id[:]...), uint64(t[id].Unix()))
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
	restored departureTimes

	hasMergedReports atomic.Bool
}

// newDepartureTracker restores the departures in saved, a result of encodeMassDepartures.
func newDepartureTracker(table *routing.Table, self identity.NodeID, saved []byte) *departureTracker {
	restored := decodeDepartures(saved[:min(len(saved), lookup.MaxWidth*departureRecordSize)])
	return &departureTracker{table: table, self: self, restored: restored}
}

// isObsolete reports whether a restored departure has expired, or the routing table has an entry that overrides it.
func (d *departureTracker) isObsolete(id identity.NodeID, departedAt time.Time) bool {
	_, isKnown := d.table.Find(id)
	return isKnown || time.Since(departedAt).Abs() > departureTTL
}

// listDepartures returns the restored departures, and those among the closest table entries to each of targets.
func (d *departureTracker) listDepartures(targets ...identity.NodeID) departureTimes {
	d.mu.Lock()
	maps.DeleteFunc(d.restored, d.isObsolete)
	departures := maps.Clone(d.restored)
	d.mu.Unlock()
	for _, target := range targets {
		for _, contact := range d.table.FindClosest(routing.Query{Target: target, Count: lookup.MaxWidth, IncludeUnresponsive: true}) {
			if peer, _ := d.table.Find(contact.ID); !peer.IsLive() && !peer.HasHandedOver {
				departures[contact.ID] = peer.UnresponsiveAt
			}
		}
	}
	return departures
}

// encodeMassDepartures returns the content of the file.
func (d *departureTracker) encodeMassDepartures() []byte {
	return d.listMassDepartures(d.self).encodeRecords(d.self)
}

// listMassDepartures returns the departures closest to target that can add up to an offline neighborhood. It is
// usually empty.
func (d *departureTracker) listMassDepartures(target identity.NodeID) departureTimes {
	departures := d.listDepartures(target)
	selected := make(departureTimes)
	for _, startTime := range departures {
		concurrent := maps.Clone(departures)
		maps.DeleteFunc(concurrent, func(_ identity.NodeID, departedAt time.Time) bool { return !isInDepartureWindow(startTime, departedAt) })
		if len(concurrent) > maxOfflineTableCount {
			maps.Copy(selected, concurrent)
		}
	}
	selected.retainClosest(target)
	return selected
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
