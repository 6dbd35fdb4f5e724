package records

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/reconcile"
	"github.com/lumen-archive/lumen/internal/routing"
)

// auditNonceSize is the part of the nonce that a holder fills in when it publishes its own receipt. The
// rest is zero, which tells such a receipt from one that a writer has asked for.
const auditNonceSize = 8

// IsUnannounced reports whether 5 complete tables show that no writer or repair has announced key, and no
// table shows otherwise. A saved chunk has been announced. In doubt it returns false.
func (s *Service) IsUnannounced(ctx context.Context, key chunk.Key) bool {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	own, ownErr := s.Table.ReadGroups([]chunk.Key{key})
	neighborhood, err := s.Finder.FindClosest(ctx, identity.NodeID(key), routing.NeighborhoodSize)
	if ownErr != nil || err != nil || seemsAnnounced(own[0]) {
		return false
	}
	var isAnnounced atomic.Bool
	var completeCount atomic.Int32
	var queries sync.WaitGroup
	for _, table := range s.fetchStatuses(ctx, &trafficMeter{endpoint: s.Endpoint}, neighborhood.Closest) {
		queries.Go(func() {
			switch group, err := reconcile.ListKey(ctx, s.Endpoint, table.Contact, key); {
			case seemsAnnounced(group):
				isAnnounced.Store(true)
			case err == nil && table.getCompleteRegion().Contains(keyspace.GetPosition(key)):
				completeCount.Add(1)
			}
		})
	}
	queries.Wait()
	return !isAnnounced.Load() && completeCount.Load() >= placement.ReplicaCount
}

// seemsAnnounced reports whether group has a record with a writer's nonce, or 5 signers, withdrawn ones included.
func seemsAnnounced(group provider.Group) bool {
	return len(group.Records) >= placement.ReplicaCount || slices.ContainsFunc(group.Records, func(record provider.Record) bool {
		return slices.Max(record.Nonce[auditNonceSize:]) != 0
	})
}
