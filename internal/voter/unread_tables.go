package voter

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

// countUnreadTables counts the nodes of another address family that census lacks, for at most peerProbeTimeout.
// However few they are, they can have every replica and record of a chunk, because a writer of their family
// reaches no others. Only dual-stack nodes list them, so a sample of all nodes can miss them.
func (s *Service) countUnreadTables(ctx context.Context, census *round) int {
	ctx, cancel := context.WithTimeout(ctx, s.config.Endpoint.ExtendTimeout(peerProbeTimeout))
	defer cancel()
	var mu sync.Mutex
	unread := make(map[identity.PublicKey]bool)
	var scans errgroup.Group
	scans.SetLimit(inventoryConcurrency)
	for _, source := range s.listPossibleDualStackNodes(census) {
		scans.Go(func() error {
			s.scanRoutingTable(ctx, source, func(listed wire.Contact) {
				hasOtherFamily := listed.Via != nil || listed.Address.IsValid() && listed.Address.Addr().Is4() != source.Address.Addr().Is4()
				if hasOtherFamily && census.answers[listed.Key] == nil {
					mu.Lock()
					defer mu.Unlock()
					unread[listed.Key] = true
				}
			})
			return nil
		})
	}
	_ = scans.Wait() // No scan returns an error.
	return len(unread)
}

// listPossibleDualStackNodes returns the nodes that state both families, then those that state none, as the first release does.
func (s *Service) listPossibleDualStackNodes(census *round) []wire.Contact {
	var stated, unstated []wire.Contact
	for _, target := range census.targets {
		var families identity.Families
		if session, hasSession := s.config.Endpoint.FindSession(target.Key); hasSession {
			families = rpc.GetRecord(session).Families
		} else if census.answers[target.Key] == nil {
			continue
		}
		if families == 0 {
			unstated = append(unstated, s.resolvePeer(target))
		} else if !families.IsSingle() {
			stated = append(stated, s.resolvePeer(target))
		}
	}
	return append(stated, unstated...)
}

// scanRoutingTable calls visit with the live entries of the routing table of source, until a call fails.
// Each scan has another order, so that those that time out cover different entries.
func (s *Service) scanRoutingTable(ctx context.Context, source wire.Contact, visit func(wire.Contact)) {
	var get wire.Get
	_, _ = rand.Read(get.Key[:]) // It never fails.
	compareDistance := func(a, b wire.Contact) int { return routing.CompareDistance(identity.NodeID(get.Key), a.ID, b.ID) }
	for ctx.Err() == nil {
		contacts, err := s.listClosestTables(ctx, source, &get)
		if err != nil || len(contacts) == 0 {
			return
		}
		for _, contact := range contacts {
			visit(contact)
		}
		farthest := slices.MaxFunc(contacts, compareDistance)
		if get.After != nil && compareDistance(farthest, wire.Contact{ID: *get.After}) <= 0 {
			return
		}
		get.After = &farthest.ID
	}
}
