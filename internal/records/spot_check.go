package records

import (
	"context"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const spotCheckInterval = 30 * time.Second

// runSpotChecks finds, within minutes, what would otherwise wait for the next audit: records lost to
// a partition, to churn or to this node's long absence, and those that a copy of this node has withdrawn.
func (s *Service) runSpotChecks(ctx context.Context) {
	for delay := firstAuditDelay + s.addJitter(spotCheckInterval); s.Endpoint.Throttle.Wait(ctx, delay); {
		// The store attests nothing while a copy runs. What that has withdrawn is restored right afterwards.
		for s.Endpoint.Self.HasDuplicate() && ctx.Err() == nil {
			rpc.Sleep(ctx, regionInterval)
		}
		meter := &trafficMeter{endpoint: s.Endpoint}
		if key, isFound := s.drawStoredKey(); isFound && s.Store.Err() == nil {
			s.checkRecordsNear(ctx, meter, key)
		}
		delay = s.getRepeatDelay(meter, spotCheckInterval)
	}
}

// drawStoredKey returns a stored key, chosen uniformly.
func (s *Service) drawStoredKey() (chunk.Key, bool) {
	index := s.forkRandom().IntN(max(s.Store.GetUsage().ChunkCount, 1))
	for key := range s.iterateKeys(keyspace.Set{keyspace.All}) {
		if index == 0 {
			return key, true
		}
		index--
	}
	return chunk.Key{}, false
}

// checkRecordsNear compares the store with one table near key, and passes any correction on to the others.
func (s *Service) checkRecordsNear(ctx context.Context, meter *trafficMeter, key chunk.Key) {
	defer s.logTask("spot_check", meter, time.Now(), s.Table.CountRecords())
	source := s.newStoreSource(nil)
	// Without a complete table, the records of key are probably spilled.
	suspectedKeys := []chunk.Key{key}
	if table := s.drawCompleteTable(ctx, meter, key); table != nil {
		// What a failed comparison has corrected is still passed on. The next check is the retry.
		_ = meter.runExchange(ctx, table, func(x *exchange) error {
			_, err := source.updateTable(x, table.getRegion(), table.getRegion())
			return err
		})
		suspectedKeys = source.listCorrections(published, reinstated, withdrawn)
	}
	if len(source.listCorrections(reinstated)) > 0 || len(suspectedKeys) > pushBatchSize {
		// The tables of other keys are probably wrong too.
		rpc.Signal(s.auditDue)
	}
	source.suspect = keyspace.NewPositionSet(suspectedKeys)
	if err := s.auditRegion(ctx, &publication{source: source, meter: meter}, source.suspect); err != nil {
		s.Logger.Debug("check of provider records incomplete", "error", err)
	}
}

// drawCompleteTable returns a random table that should have every record of key, or nil.
func (s *Service) drawCompleteTable(ctx context.Context, meter *trafficMeter, key chunk.Key) *neighbor {
	closest := s.listClosest(identity.NodeID(key), routing.NeighborhoodSize)
	for _, index := range s.forkRandom().Perm(len(closest))[:min(len(closest), sourceCount)] {
		table := meter.fetchStatus(ctx, closest[index], &wire.Neighbor{})
		if table != nil && !table.Full && table.getRegion().Contains(keyspace.GetPosition(key)) {
			return table
		}
	}
	return nil
}
