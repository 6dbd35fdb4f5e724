package repair

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// These bound the traffic that records of made-up holders can cause in one round.
	maxProbesPerState, maxUntrackedProbes = 256, 64
	maxConcurrentProbes                   = 32
	probeTimeout                          = 20 * time.Second
	// maxNeighborIdleTime exceeds the interval at which neighbors or relays answer membership.
	maxNeighborIdleTime = time.Minute
)

// runProber keeps the tracker's states current. It is apart from the monitor, because a round can
// spend minutes on absent holders.
func (s *Service) runProber(ctx context.Context) {
	for s.sleepWithJitter(ctx, s.config.GetScanInterval()/2) {
		if s.isConnected() {
			s.probeHolders(ctx)
		}
	}
}

func (s *Service) probeHolders(ctx context.Context) {
	untracked := s.trackHolders()
	probes := s.presence.listDueProbes(maxProbesPerState, s.getMembership)
	for range min(len(untracked), maxUntrackedProbes) {
		probes = append(probes, probe{contact: newContact(untracked[s.random.drawIndex(len(untracked))])})
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentProbes)
	for _, due := range probes {
		if !s.Endpoint.Throttle.Wait(ctx, 0) {
			break
		}
		group.Go(func() error {
			if route := s.probeHolder(ctx, due); ctx.Err() == nil {
				s.presence.recordProbe(due, route)
			}
			return nil
		})
	}
	_ = group.Wait() // No probe returns an error.
}

// trackHolders returns the recorded holders for which the tracker has no room.
func (s *Service) trackHolders() (untracked []identity.PublicKey) {
	self := s.getOwnContact()
	untracked = s.presence.setHolders(s.listRecordedHolders(), append(s.coholders.listAll(), self.Key))
	s.presence.recordProbe(probe{contact: self}, self)
	return untracked
}

// listRecordedHolders returns every holder that the provider table names.
func (s *Service) listRecordedHolders() (holders []identity.PublicKey) {
	samples := make(map[provider.HolderTag]chunk.Key)
	// A table that cannot be read names nobody.
	_ = s.Table.Scan(keyspace.Set{keyspace.All}, func(entry *provider.IndexEntry) bool {
		for _, tag := range entry.Holders {
			samples[tag] = entry.Key
		}
		return true
	})
	for tag, key := range samples {
		for _, signer := range s.Table.Find(key).Holders {
			if provider.GetHolderTag(signer) == tag {
				holders = append(holders, signer)
			}
		}
	}
	return holders
}

// probeHolder returns a route on which the holder accepts a probe, or the zero Contact. A busy answer
// does not count: the transport's is unauthenticated, and a relayed one may be the relay's own.
func (s *Service) probeHolder(ctx context.Context, due probe) wire.Contact {
	if due.contact.ID == s.Endpoint.Self.ID {
		return s.getOwnContact()
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	route, _ := s.router.TryRoutes(ctx, due.contact, due.isThorough, func(route wire.Contact) bool {
		if due.checksDisk {
			return s.probeDisk(ctx, route)
		}
		return s.Endpoint.Call(ctx, route, &wire.Repair{}, &wire.Accept{}) == nil
	})
	return route
}

// probeDisk reports whether the holder at route answers and can read its disk. A build that answers
// queries rejects them if it cannot. The first release has to serve a block instead.
func (s *Service) probeDisk(ctx context.Context, route wire.Contact) bool {
	holding, err := s.queryHolder(ctx, route, &wire.Repair{Query: new(chunk.Key)})
	if err != nil || holding != nil {
		return err == nil
	}
	key, isFound := s.findChunkOfHolder(route.Key)
	if !isFound {
		return true
	}
	return s.examineReplica(ctx, route, key, nil, proofDepth).status != Busy
}

// findChunkOfHolder returns a chunk that holder has, according to the co-holder index or the provider table.
func (s *Service) findChunkOfHolder(holder identity.PublicKey) (found chunk.Key, isFound bool) {
	tag := provider.GetHolderTag(holder)
	// A table that cannot be read names nobody.
	_ = s.Table.Scan(keyspace.Set{keyspace.All}, func(entry *provider.IndexEntry) bool {
		found, isFound = entry.Key, slices.Contains(entry.Holders, tag)
		return !isFound
	})
	if isFound {
		return found, true
	}
	var coholders []identity.PublicKey
	for key := range s.Store.IterateKeys(chunk.Key{}) {
		if coholders, _ = s.coholders.appendCoholders(coholders[:0], key); slices.Contains(coholders, holder) {
			return key, true
		}
	}
	return chunk.Key{}, false
}

// getMembership returns Unknown for a node whose departure the routing table would not notice.
func (s *Service) getMembership(id identity.NodeID) placement.State {
	table := s.Endpoint.Table
	switch peer, isKnown := table.Find(id); {
	case !isKnown:
		return placement.Unknown
	case !peer.IsLive():
		return placement.Absent
	case table.Covers(id) || time.Since(peer.LastSeenAt) < s.config.GetScanInterval()/2:
		return placement.Verified
	}
	return placement.Unknown
}

// isConnected reports whether the failure of others can be told from this node's own isolation.
func (s *Service) isConnected() bool {
	isRecentlySeen := func(peer routing.Peer) bool {
		return peer.IsLive() && time.Since(peer.LastSeenAt) < maxNeighborIdleTime
	}
	return len(s.Endpoint.Table.Sample(1, isRecentlySeen)) > 0
}
