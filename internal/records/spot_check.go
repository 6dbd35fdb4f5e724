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

const (
	spotCheckInterval = 30 * time.Second
	// maxSpotCheckBytes leaves room for one more region within backgroundRate.
	maxSpotCheckBytes = int64(backgroundRate * spotCheckInterval / time.Second * 2 / 3)
	// maxSpotCheckRegions bounds a check that causes no traffic, as on a node without peers.
	maxSpotCheckRegions = 16
	// maxSpotCheckKeys bounds the stored keys of one region, for a large node in a small network.
	maxSpotCheckKeys = 64 << 10
)

// spotChecker is the state of runSpotChecks.
type spotChecker struct {
	*Service
	// searchDueAt paces the publications that no correction has prompted. They can need lookups, whose
	// cost must not delay the cheap comparisons.
	searchDueAt  time.Time
	hadDuplicate bool
}

// runSpotChecks finds, within minutes, what would otherwise wait for the next audit: records lost to
// a partition, to churn or to this node's long absence, and those that a copy of this node has withdrawn.
func (s *Service) runSpotChecks(ctx context.Context) {
	checker := &spotChecker{Service: s}
	for delay := firstAuditDelay + s.addJitter(spotCheckInterval); s.Endpoint.Throttle.Wait(ctx, delay); {
		checker.auditAfterDuplicate()
		// The store attests nothing while a copy runs. What that has withdrawn is restored right afterwards.
		for s.Endpoint.Self.HasDuplicate() && ctx.Err() == nil {
			rpc.Sleep(ctx, regionInterval)
		}
		checker.auditAfterDuplicate()
		meter := &trafficMeter{endpoint: s.Endpoint}
		checker.checkRegions(ctx, meter)
		delay = s.getRepeatDelay(meter, spotCheckInterval)
	}
}

// auditAfterDuplicate starts an audit once another process with this node's key has gone. That withdraws
// the receipts of the replicas that only its directory has.
func (s *spotChecker) auditAfterDuplicate() {
	_, isSuspected := s.Endpoint.Self.GetDuplicate(time.Now())
	if s.hadDuplicate && !isSuspected {
		rpc.Signal(s.auditDue)
	}
	s.hadDuplicate = isSuspected
}

// checkRegions checks the records near one random chunk after another, until it has covered every chunk.
// It stops earlier once it has used maxSpotCheckBytes, unless the last region needed corrections.
func (s *spotChecker) checkRegions(ctx context.Context, meter *trafficMeter) {
	unchecked := keyspace.Set{keyspace.All}
	for range maxSpotCheckRegions {
		key, isFound := s.drawStoredKey(unchecked)
		if !isFound || s.Store.Err() != nil {
			return
		}
		changedCount := meter.changedKeyCount.Load()
		unchecked = unchecked.Subtract(s.checkRecordsNear(ctx, meter, key))
		isCorrect := meter.changedKeyCount.Load() == changedCount
		if isCorrect && meter.byteCount.Load() > maxSpotCheckBytes || !s.Endpoint.Throttle.Wait(ctx, 0) {
			return
		}
	}
	if meter.changedKeyCount.Load() > 0 {
		rpc.Signal(s.auditDue) // The remaining regions are probably wrong too.
	}
}

// checkRecordsNear compares the store with one table near key, and passes any correction on to the others.
// It returns the keys that it has compared, which include key.
func (s *spotChecker) checkRecordsNear(ctx context.Context, meter *trafficMeter, key chunk.Key) (checked keyspace.Set) {
	defer s.logTask("spot_check", meter, time.Now(), s.Table.CountRecords())
	source, changedCount := s.newStoreSource(nil), meter.changedKeyCount.Load()
	// Without a complete table, the records of key are probably spilled.
	suspectedKeys := []chunk.Key{key}
	checked = keyspace.NewPositionSet(suspectedKeys)
	if table := s.drawCompleteTable(ctx, meter, key); table != nil {
		checked = s.limitAround(table.Active, key, maxSpotCheckKeys)
		// What a failed comparison has corrected is still passed on. The next check is the retry.
		_ = meter.runExchange(ctx, table, func(x *exchange) error {
			_, err := source.updateTable(x, checked, checked)
			return err
		})
		suspectedKeys = source.listCorrections(published, reinstated, withdrawn)
	}
	if len(source.listCorrections(reinstated)) > 0 || len(suspectedKeys) > pushBatchSize {
		// The tables of other keys are probably wrong too.
		rpc.Signal(s.auditDue)
	}
	isCorrected := meter.changedKeyCount.Load() > changedCount
	if len(suspectedKeys) == 0 || !isCorrected && time.Now().Before(s.searchDueAt) {
		return checked
	}
	source.suspect = keyspace.NewPositionSet(suspectedKeys)
	p := &publication{source: source, meter: &trafficMeter{endpoint: s.Endpoint}}
	defer s.logTask("spot_publication", p.meter, time.Now(), s.Table.CountRecords())
	if err := s.auditRegion(ctx, p, source.suspect); err != nil {
		s.Logger.Debug("check of provider records incomplete", "error", err)
	}
	if !isCorrected && p.meter.changedKeyCount.Load() == 0 {
		s.searchDueAt = time.Now().Add(s.getRepeatDelay(p.meter, spotCheckInterval))
	}
	meter.changedKeyCount.Add(p.meter.changedKeyCount.Load())
	return checked
}

// drawCompleteTable returns a random table that should have every record of key, or nil.
func (s *Service) drawCompleteTable(ctx context.Context, meter *trafficMeter, key chunk.Key) *neighbor {
	closest := s.listClosest(identity.NodeID(key), routing.NeighborhoodSize)
	for _, index := range s.forkRandom().Perm(len(closest))[:min(len(closest), sourceCount)] {
		table := meter.fetchStatus(ctx, closest[index], &wire.Neighbor{})
		if table != nil && !table.Full && table.Active.Contains(keyspace.GetPosition(key)) {
			return table
		}
	}
	return nil
}
