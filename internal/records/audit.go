package records

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// firstAuditDelay leaves the node time to join, and tables that restart with it time to copy.
	firstAuditDelay = 15 * time.Second
	// The gap between audits doubles from minAuditGap to maxAuditGap, which bounds what peers can trigger.
	minAuditGap = 10 * time.Second
	maxAuditGap = 5 * time.Minute
	// nearbyWidth selects the keys that every audit compares: those to which fewer nodes are closer.
	nearbyWidth = 2 * routing.NeighborhoodSize
	// suspectPrefixBits bounds Service.suspect to 2,048 ranges, each within one zone.
	suspectPrefixBits = 12
)

var errIncompleteAudit = errors.New("the comparison with a provider table failed")

// ReportRemoved schedules the withdrawal of a chunk that the store no longer has.
func (s *Service) ReportRemoved(key chunk.Key) {
	s.hasRemovedChunks.Store(true)
	s.addSuspect(keyspace.Set{keyspace.NewPrefix(keyspace.GetPosition(key), suspectPrefixBits)})
	rpc.Signal(s.withdrawalDue)
}

func (s *Service) addSuspect(region keyspace.Set) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.suspect.Covers(region) {
		s.suspect = s.suspect.Union(region)
	}
}

func (s *Service) getSuspect() keyspace.Set {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.suspect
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
	if !s.Store.WaitForIndex(ctx) {
		return
	}
	dueAt, retryDelay, gap := time.Now().Add(min(s.addJitter(firstAuditDelay), s.AuditInterval)), minAuditGap, minAuditGap
	for level := presuming; ; {
		audit := s.auditAll
		select {
		case <-ctx.Done():
		case <-time.After(max(time.Until(dueAt), time.Millisecond)):
			dueAt = time.Now().Add(s.AuditInterval)
			gap = minAuditGap
		case <-s.auditDue:
		case <-s.claimDue:
			audit = s.withdrawRemoved
		case <-s.withdrawalDue:
			audit = s.withdrawRemoved
			s.waitForLastRemoval(ctx)
		}
		if !s.Endpoint.Throttle.Wait(ctx, 0) {
			return
		}
		if err := errors.Join(audit(ctx, level), s.auditClaims(ctx, level)); err != nil {
			s.Logger.Debug("audit of provider records incomplete", "error", err)
			dueAt = time.Now().Add(retryDelay)
			retryDelay = min(2*retryDelay, s.AuditInterval)
			level = level.raise()
		} else {
			retryDelay = minAuditGap
			level = presuming
		}
		rpc.Sleep(ctx, min(gap, time.Until(dueAt)))
		gap = min(2*gap, maxAuditGap)
	}
}

// waitForLastRemoval lets one audit cover a burst of removals, such as a drain.
func (s *Service) waitForLastRemoval(ctx context.Context) {
	for startTime := time.Now(); rpc.Sleep(ctx, minAuditGap) && time.Since(startTime) < maxAuditGap; {
		select {
		case <-s.withdrawalDue:
		default:
			return
		}
	}
}

// auditAll compares the store with every table that should list this node, or may do so wrongly.
func (s *Service) auditAll(ctx context.Context, level effort) error {
	// The writers of a new store's chunks have only just published them.
	isNew := !s.hasAudited.Swap(true) && s.Store.IsNew()
	isEmpty := isNew || s.Store.GetUsage().ChunkCount == 0
	if isEmpty && s.hasNoStaleReceipts(ctx) {
		return s.withdrawRemoved(ctx, level)
	}
	// A lost disk leaves no key to start from, but most of a node's chunks are near its ID. Co-holders report the others.
	return s.auditSuspects(ctx, level, s.getNearbyRegion(), keyspace.Set{keyspace.All})
}

// withdrawRemoved audits only the keys around those that have been reported as removed.
func (s *Service) withdrawRemoved(ctx context.Context, level effort) error {
	return s.auditSuspects(ctx, level, nil, nil)
}

// auditSuspects compares the reported keys, all of nearby, and the stored keys in region.
func (s *Service) auditSuspects(ctx context.Context, level effort, nearby, region keyspace.Set) error {
	// A drain must not finish while a background audit is still withdrawing its chunks.
	if err := s.auditSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.auditSlot.Release(1)
	suspect := s.takeSuspect()
	source, meter := s.newStoreSource(nearby.Union(suspect)), &trafficMeter{endpoint: s.Endpoint}
	defer s.logTask("audit", meter, time.Now(), s.Table.CountRecords())
	err := s.auditRegion(ctx, &publication{source: source, meter: meter, effort: level}, region.Union(suspect))
	if err != nil {
		s.addSuspect(suspect)
	}
	s.dropOwnStaleReceipts()
	return err
}

// hasNoStaleReceipts reports whether the closest complete tables list this node only for chunks that it
// has. It spares a new node the comparison with all of its neighbors.
func (s *Service) hasNoStaleReceipts(ctx context.Context) bool {
	closest, meter := s.listClosest(s.Endpoint.Self.ID, 2*sourceCount), &trafficMeter{endpoint: s.Endpoint}
	isStale := func(group provider.Group) bool {
		_, isStored := s.Store.GetSize(group.Key)
		return isStored == group.Records[0].IsWithdrawal
	}
	isConfirmed := false
	for _, table := range s.fetchStatuses(ctx, meter, closest) {
		var listed []provider.Group
		err := meter.runExchange(ctx, table, func(x *exchange) (err error) {
			listed, err = x.listDifference(keyspace.Set{keyspace.All}, new(s.Endpoint.Self.KeyPair.Public()))
			return err
		})
		if err != nil || slices.ContainsFunc(listed, isStale) {
			return false
		}
		isConfirmed = isConfirmed || !table.Full && len(table.Active) > 0
	}
	return isConfirmed
}

// getNearbyRegion returns the keys to which fewer than nearbyWidth nodes are closer than this one.
func (s *Service) getNearbyRegion() keyspace.Set {
	neighbors := s.listNeighbors()
	// A sparse routing table must not make that the whole network.
	horizon := s.getHorizon(neighbors[:min(len(neighbors), routing.NeighborhoodSize)], 2)
	return computeRegion(s.Endpoint.Self.ID, neighbors, nearbyWidth).Intersect(horizon)
}

// dropOwnStaleReceipts corrects this node's own table, which no lookup returns.
func (s *Service) dropOwnStaleReceipts() {
	if s.Store.GetIndexError() != nil {
		return
	}
	self := s.Endpoint.Self.KeyPair.Public()
	isStale := func(key chunk.Key) bool {
		_, isStored := s.Store.GetSize(key)
		return !isStored
	}
	var keys []chunk.Key
	// After an error, the table still copies the withdrawals from its neighbors.
	isSelf := func(tag provider.HolderTag) bool { return tag == provider.GetHolderTag(self) }
	_ = s.Table.GetIndex().ScanHeldBy(keyspace.Set{keyspace.All}, isSelf, func(entry *provider.IndexEntry) bool {
		if isStale(entry.Key) {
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

func (s *Service) auditRegion(ctx context.Context, p *publication, region keyspace.Set) error {
	if err := s.Store.Err(); err != nil {
		return err
	}
	s.prepareAudit(p)
	if err := p.publishRegion(ctx, region); err != nil {
		return err
	}
	return s.checkAudit(p)
}

func (s *Service) prepareAudit(p *publication) {
	p.Service = s
	p.firstWidth = routing.NeighborhoodSize
	p.goalCount = copyGoal
}

// checkAudit returns an error if the finished publication p has to be repeated.
func (s *Service) checkAudit(p *publication) error {
	if key, isFound := s.findFirstStoredKey(p.unsafe); isFound {
		return fmt.Errorf("too few provider tables have confirmed the key %s", key)
	}
	// A withdrawal that has reached one table spreads to the others.
	if _, isFound := p.source.findAnyKey(p.unreached); isFound || p.hasFailure.Load() {
		return errIncompleteAudit
	}
	return nil
}
