package records

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// firstAuditDelay leaves the node time to join, and tables that restart with it time to copy.
	firstAuditDelay = 15 * time.Second
	// minAuditGap bounds the audits that removed chunks or REPAIR requests can trigger.
	minAuditGap       = 10 * time.Second
	spotCheckInterval = 30 * time.Second
	// nearbyWidth selects the keys that every audit compares: those to which fewer nodes are closer.
	nearbyWidth = 2 * routing.NeighborhoodSize
	// suspectPrefixBits bounds Service.suspect to 2,048 ranges, each within one zone.
	suspectPrefixBits = 12
	// maxClaimedRanges bounds the lookups that unproved claims of peers can add to an audit.
	maxClaimedRanges = 8
)

var errIncompleteAudit = errors.New("the comparison with a provider table failed")

// ReportRemoved schedules the withdrawal of a chunk that the store no longer has.
func (s *Service) ReportRemoved(key chunk.Key) {
	s.addSuspect(keyspace.Set{keyspace.NewPrefix(keyspace.GetPosition(key), suspectPrefixBits)})
	rpc.Signal(s.auditDue)
}

// ReportStaleReceipt is ReportRemoved for a peer's unproved claim to have this node's receipt of key.
func (s *Service) ReportStaleReceipt(key chunk.Key) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.suspect) < maxClaimedRanges {
		s.suspect = s.suspect.Union(keyspace.NewPositionSet([]chunk.Key{key}))
	}
	rpc.Signal(s.auditDue)
}

func (s *Service) addSuspect(region keyspace.Set) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.suspect.Covers(region) {
		s.suspect = s.suspect.Union(region)
	}
}

func (s *Service) takeSuspect() keyspace.Set {
	s.mu.Lock()
	defer s.mu.Unlock()
	suspect := s.suspect
	s.suspect = nil
	return suspect
}

// runAuditor keeps this node's own provider records equal to the contents of its store.
func (s *Service) runAuditor(ctx context.Context) {
	delay, retryDelay, gap := s.addJitter(firstAuditDelay), minAuditGap, minAuditGap
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(min(delay, s.AuditInterval)):
			gap = minAuditGap
		case <-s.auditDue:
			gap = min(2*gap, s.AuditInterval/36+minAuditGap)
		}
		if !s.waitForIdleCPU(ctx, 0) {
			return
		}
		if err := s.auditAll(ctx, retryDelay > minAuditGap); err != nil {
			s.Logger.Debug("audit of provider records incomplete", "error", err)
			delay = retryDelay
			retryDelay = min(2*retryDelay, s.AuditInterval+minAuditGap)
		} else {
			delay = s.AuditInterval
			retryDelay = minAuditGap
		}
		rpc.Sleep(ctx, min(gap, delay)/2)
	}
}

// auditAll compares the store with every table that should list this node, or may do so wrongly.
func (s *Service) auditAll(ctx context.Context, isThorough bool) error {
	// A drain must not finish while a background audit is still withdrawing its chunks.
	if err := s.auditSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.auditSlot.Release(1)
	suspect := s.takeSuspect()
	// A lost disk leaves no key to start from, but most of a node's chunks are near its ID.
	neighbors := s.listNeighbors()
	nearby := computeRegion(s.Endpoint.Self.ID, neighbors, nearbyWidth)
	// A sparse routing table must not make a node audit the whole network.
	nearby = nearby.Intersect(s.getHorizon(neighbors[:min(len(neighbors), routing.NeighborhoodSize)], 2))
	source, meter := s.newStoreSource(nearby.Union(suspect)), &trafficMeter{endpoint: s.Endpoint}
	defer s.logTask("audit", meter, time.Now(), s.Table.CountRecords())
	err := s.auditRegion(ctx, &publication{source: source, meter: meter, isThorough: isThorough}, keyspace.Set{keyspace.All})
	if _, unreported := partitionKeys(source.listCorrections(withdrawn), suspect); len(unreported) > 0 {
		err = errors.Join(err, s.scheduleWideAudit(ctx))
	}
	if err != nil {
		s.addSuspect(suspect)
	}
	s.dropOwnStaleReceipts()
	return err
}

// dropOwnStaleReceipts corrects this node's own table, which no lookup returns.
func (s *Service) dropOwnStaleReceipts() {
	self := s.Endpoint.Self.KeyPair.Public()
	isStale := func(key chunk.Key) bool {
		_, isStored := s.Store.GetSize(key)
		return !isStored
	}
	var keys []chunk.Key
	// After an error, the table still copies the withdrawals from its neighbors.
	_ = s.Table.Scan(keyspace.Set{keyspace.All}, func(entry *provider.IndexEntry) bool {
		if slices.Contains(entry.Holders, provider.GetHolderTag(self)) && isStale(entry.Key) {
			keys = append(keys, entry.Key)
		}
		return true
	})
	_ = s.Table.Remove(keys, func(record provider.Record) bool { return record.Signer == self && isStale(record.Key) })
}

// getHorizon returns the smallest prefix that has this node and all of nodes, which are closest first,
// shortened by marginBits.
func (s *Service) getHorizon(nodes []wire.Contact, marginBits int) keyspace.Set {
	self, bitCount := s.Endpoint.Self.ID, suspectPrefixBits
	if len(nodes) > 0 {
		bitCount = min(routing.CountCommonBits(self, nodes[len(nodes)-1].ID), bitCount)
	}
	return keyspace.Set{keyspace.NewPrefix(keyspace.GetPosition(self), max(bitCount-marginBits, 0))}
}

// scheduleWideAudit extends the next audit to every key that a writer can have placed on this node. A
// store that has lost chunks without knowing it may also have lost distant ones.
func (s *Service) scheduleWideAudit(ctx context.Context) error {
	neighborhood, err := s.Finder.FindClosest(ctx, s.Endpoint.Self.ID, lookup.MaxWidth)
	s.addSuspect(s.getHorizon(neighborhood.Closest, 0))
	rpc.Signal(s.auditDue)
	return err
}

func (s *Service) auditRegion(ctx context.Context, p *publication, region keyspace.Set) error {
	if err := s.Store.Err(); err != nil {
		return err
	}
	p.Service = s
	p.firstWidth = routing.NeighborhoodSize
	if err := p.publishRegion(ctx, region); err != nil {
		return err
	}
	if key, isFound := p.source.findAnyKey(p.unsafe); isFound {
		return fmt.Errorf("too few provider tables have confirmed the key %s", key)
	}
	if p.hasFailure.Load() {
		return errIncompleteAudit
	}
	return nil
}

// runSpotChecks finds, within minutes, what would otherwise wait for the next audit: records lost to
// a partition, to churn or to this node's long absence, and those that a copy of this node has withdrawn.
func (s *Service) runSpotChecks(ctx context.Context) {
	for delay := firstAuditDelay + s.addJitter(spotCheckInterval); s.waitForIdleCPU(ctx, delay); {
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
	doubtful := []chunk.Key{key}
	if table := s.drawCompleteTable(ctx, meter, key); table != nil {
		// What a failed comparison has corrected is still passed on. The next check is the retry.
		_ = meter.runExchange(ctx, table, func(x *exchange) error {
			_, err := source.updateTable(x, table.getRegion(), table.getRegion())
			return err
		})
		doubtful = source.listCorrections(published, reinstated, withdrawn)
	}
	if len(source.listCorrections(reinstated)) > 0 || len(doubtful) > pushBatchSize {
		// The tables of other keys are probably wrong too.
		rpc.Signal(s.auditDue)
	}
	source.suspect = keyspace.NewPositionSet(doubtful)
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
