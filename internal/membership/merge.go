package membership

import (
	"context"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// maxDiscoveryHops bounds a walk that a dishonest peer prolongs.
	maxDiscoveryHops = 6
	// bootstrapProbeCount is how many bootstrap peers a node probes when it rejoins.
	bootstrapProbeCount = 3
	// maxProbeBatchSize bounds the handshakes of each node after a mass outage. Table sync does the rest.
	maxProbeBatchSize = 16
)

// discoverNeighbors walks from source towards this node's ID, and pings the listed nodes that the
// table lacks. Unlike a lookup it follows only nodes that are not live in the table, so it stays on
// the other side of a healed partition.
func (s *Service) discoverNeighbors(ctx context.Context, source wire.Contact) {
	self, table := s.Endpoint.Self.ID, s.Endpoint.Table
	for range maxDiscoveryHops {
		var peers wire.Peers
		if s.Endpoint.Call(ctx, source, &wire.FindNode{Target: self}, &peers) != nil {
			return
		}
		missing := slices.DeleteFunc(peers.Contacts, func(contact wire.Contact) bool {
			return !contact.Address.IsValid() || !s.isMissing(contact)
		})
		s.pingAll(ctx, slices.DeleteFunc(slices.Clone(missing), func(contact wire.Contact) bool { return !table.IsUseful(contact) }))
		closer := slices.DeleteFunc(missing, func(contact wire.Contact) bool {
			return routing.CompareDistance(self, contact.ID, source.ID) >= 0
		})
		if len(closer) == 0 {
			return
		}
		source = closer[0]
	}
}

// isMissing reports whether contact is another node that the table neither has as live, nor has just
// found unresponsive.
func (s *Service) isMissing(contact wire.Contact) bool {
	known, isKnown := s.Endpoint.Table.Find(contact.ID)
	isLive := isKnown && known.IsLive()
	return contact.ID != s.Endpoint.Self.ID && !isLive && !s.Finder.IsRecentlyUnresponsive(contact, time.Now())
}

// probeBootstrapPeers merges with a part of the network that this node has no entry for.
func (s *Service) probeBootstrapPeers(ctx context.Context) {
	missing := slices.DeleteFunc(s.Finder.SampleBootstrapPeers(wire.MaxContacts), func(contact wire.Contact) bool { return !s.isMissing(contact) })
	if source, pong := s.pingFirst(ctx, missing[:min(len(missing), bootstrapProbeCount)]); pong != nil {
		s.discoverNeighbors(ctx, source)
	}
}

// probeUnresponsive pings one unresponsive node. If it is back, a partition may have healed, so it is asked
// for neighbors, and the probing doubles for as long as over a quarter of the probes succeed.
func (s *Service) probeUnresponsive(ctx context.Context) {
	for count := 1; count <= maxProbeBatchSize; count *= 2 {
		targets := s.Endpoint.Table.SampleContacts(count, isUnresponsive)
		if 4*s.pingAll(ctx, targets) <= len(targets) {
			return
		}
		if count == 1 {
			s.workers.Go(func() { s.discoverNeighbors(ctx, targets[0]) })
		}
	}
}

func isUnresponsive(peer routing.Peer) bool { return !peer.IsLive() }
