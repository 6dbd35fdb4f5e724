package membership

import (
	"context"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// monitoredCount covers the nodes that share keys with this one.
	monitoredCount = 2 * routing.NeighborhoodSize
	// A neighbor is pinged after probeInterval without contact. With the jitter of monitorInterval and
	// the transport's timeout of 5 s, a departure is in the table within 30 s.
	probeInterval   = 20 * time.Second
	monitorInterval = 3 * time.Second
	// discoveryInterval is how often a neighbor is asked for neighbors that this node lacks.
	discoveryInterval = 20 * time.Second
	// concurrentJoinDelay exceeds the usual duration of a join.
	concurrentJoinDelay = 2 * time.Second
)

// probeSchedule has the time of the last ping to each monitored node.
type probeSchedule map[identity.NodeID]time.Time

// takeDue returns the neighbors to ping now. The interval doubles for one that stays unresponsive.
func (p *probeSchedule) takeDue(neighbors []routing.Peer, now time.Time) (due []wire.Contact) {
	next := make(probeSchedule, len(neighbors))
	for _, peer := range neighbors {
		probedAt := (*p)[peer.ID]
		interval, changedAt := probeInterval, peer.LastSeenAt
		if !peer.IsLive() {
			changedAt = peer.UnresponsiveAt
			interval = max(probeInterval, now.Sub(changedAt)/2)
		}
		if min(now.Sub(probedAt), now.Sub(changedAt)) >= interval {
			probedAt = now
			due = append(due, peer.Contact)
		}
		next[peer.ID] = probedAt
	}
	*p = next
	return due
}

// monitorNeighbors keeps the closest part of a reachable node's table exact, since provider records
// follow it. One exchange refreshes both sides, so each pair of neighbors needs one ping an interval.
func (s *Service) monitorNeighbors(ctx context.Context) {
	var schedule probeSchedule
	discoveredAt := time.Now()
	for s.Endpoint.Throttle.Wait(ctx, s.addJitter(monitorInterval)) {
		if !s.IsJoined() || !s.hasAddress() {
			continue
		}
		now := time.Now()
		for _, neighbor := range schedule.takeDue(s.Endpoint.Table.ListNeighbors(monitoredCount), now) {
			s.workers.Go(func() { _, _ = s.ping(ctx, neighbor) }) // The table records the outcome.
		}
		if now.Sub(discoveredAt) >= discoveryInterval {
			discoveredAt = now
			if sources := s.sampleNeighbors(routing.NeighborhoodSize); len(sources) > 0 {
				s.workers.Go(func() { s.discoverNeighbors(ctx, sources[0]) })
			}
		}
	}
}

// findConcurrentJoiners finds the neighbors whose join overlapped this node's, so that neither lookup had the other.
// It completes the join, and so does not wait for the throttle.
func (s *Service) findConcurrentJoiners(ctx context.Context, helper wire.Contact) {
	if s.hasAddress() && rpc.Sleep(ctx, concurrentJoinDelay) {
		s.discoverNeighbors(ctx, helper)
	}
}

// sampleNeighbors returns the count closest live nodes, in random order.
func (s *Service) sampleNeighbors(count int) []wire.Contact {
	neighbors := s.Endpoint.Table.FindClosest(routing.Query{Target: s.Endpoint.Self.ID, Count: count})
	s.Random.Shuffle(len(neighbors), func(i, j int) { neighbors[i], neighbors[j] = neighbors[j], neighbors[i] })
	return neighbors
}

// hasAddress reports whether the node's record has an address, which puts it into routing tables.
func (s *Service) hasAddress() bool {
	record, _ := s.Endpoint.Self.GetRecord()
	return record.Address.IsValid()
}
