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

// departureTracker is safe for concurrent use.
type departureTracker struct {
	table *routing.Table
	self  identity.NodeID

	mu sync.Mutex
	// restored has the departures that an earlier process saved, until they expire or table has the node.
	restored departureTimes
}

// newDepartureTracker restores the departures in saved, a result of encodeMassDepartures.
func newDepartureTracker(table *routing.Table, self identity.NodeID, saved []byte) *departureTracker {
	d := &departureTracker{table: table, self: self, restored: make(departureTimes)}
	for ; len(saved) >= departureRecordSize && len(d.restored) < lookup.MaxWidth; saved = saved[departureRecordSize:] {
		id := identity.NodeID(saved)
		d.restored[id] = time.Unix(int64(binary.BigEndian.Uint64(saved[len(id):])), 0)
	}
	return d
}

// listDepartures returns the restored departures, and those among the closest table entries to each of targets.
func (d *departureTracker) listDepartures(targets ...identity.NodeID) departureTimes {
	d.mu.Lock()
	maps.DeleteFunc(d.restored, func(id identity.NodeID, departedAt time.Time) bool {
		_, isKnown := d.table.Find(id)
		return isKnown || time.Since(departedAt).Abs() > departureTTL
	})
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

// encodeMassDepartures returns the closest departures that can add up to an offline neighborhood. It is
// usually empty.
func (d *departureTracker) encodeMassDepartures() (data []byte) {
	departures := d.listDepartures(d.self)
	selected := make(departureTimes)
	for _, startTime := range departures {
		concurrent := maps.Clone(departures)
		maps.DeleteFunc(concurrent, func(_ identity.NodeID, departedAt time.Time) bool { return !isInDepartureWindow(startTime, departedAt) })
		if len(concurrent) > maxOfflineTableCount {
			maps.Copy(selected, concurrent)
		}
	}
	ids := slices.SortedFunc(maps.Keys(selected), func(a, b identity.NodeID) int { return routing.CompareDistance(d.self, a, b) })
	for _, id := range ids[:min(len(ids), lookup.MaxWidth)] {
		data = binary.BigEndian.AppendUint64(append(data, id[:]...), uint64(selected[id].Unix()))
	}
	return data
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
