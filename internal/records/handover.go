package records

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/reconcile"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	handoverInterval = 30 * time.Second
	// A drain makes up to drainAttemptCount passes, drainRetryDelay apart.
	drainAttemptCount = 4
	drainRetryDelay   = time.Second
	// maxConcurrentAnnouncements bounds the handshakes that share a slow uplink.
	maxConcurrentAnnouncements = 16
)

// handoverState is what runHandover remembers, for at most one AuditInterval.
type handoverState struct {
	startTime time.Time
	// placed has the keys whose records the closest nodes have taken over, and now keep up themselves.
	placed keyspace.Set
	// publishedFor are the neighbors at the last pass that left nothing to do.
	publishedFor []wire.Contact
	// includesOwnKeys is set if most of the closest tables are full, so that copying keeps too few copies.
	includesOwnKeys bool
	// effort rises while too few tables confirm some records.
	effort effort
}

// runHandover passes on the records of keys for which this node is not among the 20 closest: those that
// were spilled to it, and those from before closer nodes joined. It runs after a change of neighbors.
func (s *Service) runHandover(ctx context.Context) {
	// The keys that stay in this table differ from the closest tables by every write since they became distant.
	// Their comparison is costly, so a restart does not repeat it.
	state := handoverState{startTime: time.Now(), placed: keyspace.Set{keyspace.All}}
	for delay := s.addJitter(handoverInterval); s.Endpoint.Throttle.Wait(ctx, delay); {
		if time.Since(state.startTime) > s.AuditInterval {
			state = handoverState{startTime: time.Now()}
		}
		if s.hasFullNeighbors.Swap(false) && !state.includesOwnKeys {
			state = handoverState{startTime: time.Now(), includesOwnKeys: true}
		}
		meter, neighbors := &trafficMeter{endpoint: s.Endpoint}, s.listNeighbors()
		if !s.isLeaving.Load() && !slices.EqualFunc(neighbors, state.publishedFor, func(a, b wire.Contact) bool { return a.ID == b.ID }) {
			s.publishDistantRecords(ctx, meter, neighbors, &state)
		}
		delay = s.getRepeatDelay(meter, handoverInterval)
	}
}

// publishDistantRecords also deletes the records that enough closer tables have.
func (s *Service) publishDistantRecords(ctx context.Context, meter *trafficMeter, neighbors []wire.Contact, state *handoverState) {
	defer s.logTask("handover", meter, time.Now(), s.Table.CountRecords())
	distant := keyspace.Set{keyspace.All}
	if s.isReachable() && !state.includesOwnKeys {
		distant = distant.Subtract(computeRegion(s.Endpoint.Self.ID, neighbors, routing.NeighborhoodSize))
	}
	// Placed keys that have become distant enough to prune are compared again first.
	state.placed = state.placed.Intersect(distant).Intersect(computeRegion(s.Endpoint.Self.ID, neighbors, routing.NeighborhoodSize+copyGoal))
	distant = distant.Subtract(state.placed)
	published := s.Table.GetIndex()
	p := s.newTablePublication(meter, state.effort)
	err := p.publishRegion(ctx, distant)
	if err == nil {
		err = s.pruneRecords(published, p.replaced)
	}
	state.placed = state.placed.Union(p.placed)
	state.effort = presuming
	if s.countVitalKeys(p.unsafe) > 0 {
		state.effort = p.effort.raise()
	}
	if err != nil {
		s.Logger.Debug("cannot pass on provider records", "error", err)
	} else if s.countVitalKeys(distant.Subtract(p.covered)) == 0 {
		state.publishedFor = neighbors
	}
}

// pruneRecords deletes the receipts in region that published has. Later ones have not been passed on.
func (s *Service) pruneRecords(published *provider.Index, region keyspace.Set) error {
	var keys []chunk.Key
	scanErr := published.Scan(region, func(entry *provider.IndexEntry) bool {
		if s.replica.IsOffered(entry) {
			keys = append(keys, entry.Key)
		}
		return true
	})
	return errors.Join(scanErr, s.Table.Remove(keys, func(record provider.Record) bool {
		return record.IsWithdrawal || slices.Contains(published.FindHolders(record.Key), record.Signer)
	}))
}

// countVitalKeys returns how many keys of region may be saved chunks. Anyone can make up the others,
// so tables may refuse them without failing a drain.
func (s *Service) countVitalKeys(region keyspace.Set) (count int) {
	// The records of an unreadable file cannot be handed over, and other tables have them too.
	_ = s.Table.Scan(region, func(entry *provider.IndexEntry) bool {
		if s.replica.IsOffered(entry) && (len(entry.Holders) >= placement.ReplicaCount || s.Table.IsAuthorized(entry.Publisher)) {
			count++
		}
		return true
	})
	return count
}

// HandOver withdraws the receipts of removed chunks. If isLeaving, it also returns only once other
// tables have the records of this one, which takes no more until Resume or an error.
func (s *Service) HandOver(ctx context.Context, isLeaving bool) error {
	var err error
	var withdrawal sync.WaitGroup
	withdrawal.Go(func() { s.withdrawDrained(ctx) })
	if isLeaving {
		s.setLeaving(true)
		err = retryForDrain(ctx, confirming, s.publishTable)
	}
	withdrawal.Wait()
	err = cmp.Or(err, context.Cause(ctx))
	if err != nil && isLeaving {
		s.setLeaving(s.Store.IsDrained())
	} else if isLeaving {
		s.announceHandover(ctx, true)
	}
	return err
}

// updateHandoverAnnouncement retracts the announcement after Resume, and repeats it for each new node
// record, which makes the neighbors forget it, and as announcementSchedule requires.
func (s *Service) updateHandoverAnnouncement(ctx context.Context) {
	record, _ := s.Endpoint.Self.GetRecord()
	switch sequence, isLeaving := s.handoverSequence.Load(), s.isLeaving.Load(); {
	case !isLeaving && sequence != 0:
		s.announcements, s.retractions = nil, announcementSchedule{}
		s.announceHandover(ctx, false)
	case !isLeaving && s.retractions != nil: // A neighbor that misses the retraction would not count an outage.
		s.sendHandoverSequence(ctx, s.retractions.takeDue(s.Endpoint.Table, s.listNeighbors()), 0)
	case isLeaving && sequence != record.Sequence && s.Store.IsDrained():
		s.announceHandover(ctx, true)
	case isLeaving && sequence == record.Sequence:
		s.sendHandoverSequence(ctx, s.announcements.takeDue(s.Endpoint.Table, s.listNeighbors()), sequence)
	}
}

// announceHandover tells the neighbors whether other tables have this one's records. A neighbor that misses
// the handover counts the departure as an outage, which loses no data, so failures are ignored.
func (s *Service) announceHandover(ctx context.Context, hasHandedOver bool) {
	if !s.IsJoined() || !s.isReachable() {
		return
	}
	var sequence uint64
	if record, _ := s.Endpoint.Self.GetRecord(); hasHandedOver {
		sequence = record.Sequence
	}
	s.handoverSequence.Store(sequence)
	s.sendHandoverSequence(ctx, s.listNeighbors(), sequence)
}

func (s *Service) sendHandoverSequence(ctx context.Context, neighbors []wire.Contact, sequence uint64) {
	meter := &trafficMeter{endpoint: s.Endpoint}
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentAnnouncements)
	for _, contact := range neighbors {
		calls.Go(func() error {
			meter.fetchStatus(ctx, contact, &wire.Neighbor{HandoverSequence: &sequence})
			return nil
		})
	}
	_ = calls.Wait()
}

// withdrawDrained only logs a failure. A receipt that is left behind costs a reader one request, and no data.
func (s *Service) withdrawDrained(ctx context.Context) {
	withdraw := s.withdrawRemoved
	if !s.hasRemovedChunks.Load() {
		withdraw = s.auditAll // An interrupted drain may have removed them before the node's last start.
	}
	if err := retryForDrain(ctx, presuming, withdraw); err != nil && ctx.Err() == nil {
		s.Logger.Warn("some receipts of drained chunks are not withdrawn yet", "error", err)
	}
}

// Resume makes the table take records again after HandOver.
func (s *Service) Resume() { s.setLeaving(false) }

func (s *Service) setLeaving(isLeaving bool) {
	s.isLeaving.Store(isLeaving)
	s.Table.SetRefusing(isLeaving)
}

func retryForDrain(ctx context.Context, level effort, attempt func(context.Context, effort) error) error {
	for attemptCount := 1; ; attemptCount++ {
		err := attempt(ctx, level)
		level = level.raise()
		if err == nil || attemptCount == drainAttemptCount || !rpc.Sleep(ctx, drainRetryDelay) {
			return err
		}
	}
}

func (s *Service) publishTable(ctx context.Context, level effort) error {
	p := s.newTablePublication(&trafficMeter{endpoint: s.Endpoint}, level)
	p.goalCount = placement.ReplicaCount // The next-closest nodes copy from those tables once this one stops.
	defer s.logTask("drain", p.meter, time.Now(), s.Table.CountRecords())
	if err := p.publishRegion(ctx, keyspace.Set{keyspace.All}); err != nil {
		return err
	}
	if count := s.countVitalKeys(p.unsafe); count > 0 {
		return fmt.Errorf("too few nodes accept the records of %d chunks; their provider tables are full or unreachable", count)
	}
	return nil
}

func (s *Service) newTablePublication(meter *trafficMeter, level effort) *publication {
	absent := s.listAbsentHolders(true)
	if s.isLeaving.Load() { // Its own receipts are being withdrawn meanwhile.
		absent[provider.GetHolderTag(s.Endpoint.Self.KeyPair.Public())] = true
	}
	return &publication{Service: s, source: tableSource{s, absent}, meter: meter, firstWidth: copyGoal, goalCount: copyGoal, effort: level}
}

// tableSource is the recordSource of the provider table.
type tableSource struct {
	*Service
	absent reconcile.AbsentSet
}

func (t tableSource) findAnyKey(region keyspace.Set) (key chunk.Key, isFound bool) {
	// An unreadable file fails the comparison of any key that is found.
	_ = t.Table.Scan(region, func(entry *provider.IndexEntry) bool {
		key = entry.Key
		isFound = t.replica.IsOffered(entry)
		return !isFound
	})
	return key, isFound
}

func (t tableSource) updateTable(x *exchange, share, needed keyspace.Set) (lacking []chunk.Key, err error) {
	comparison := reconcile.Comparison{
		Peer: x.Peer, Local: t.replica.NewScanner(t.absent), Absent: t.absent, Direction: reconcile.ToPeer,
		OnDifference: func(ranges keyspace.Set) error {
			missing, err := t.findMissingKeys(x, ranges)
			if err != nil {
				return err
			}
			offered, skipped := partitionKeys(missing, needed)
			refused, err := x.offerKeys(offered, t.readGroups)
			lacking = append(append(lacking, skipped...), refused...)
			return err
		},
	}
	err = comparison.Run(x.ctx, share)
	return lacking, err
}

func (t tableSource) readGroups(keys []chunk.Key) ([]provider.Group, error) {
	groups, err := t.Table.ReadGroups(keys)
	for index, group := range groups {
		groups[index] = t.absent.FilterGroup(group)
	}
	return slices.DeleteFunc(groups, func(group provider.Group) bool { return len(group.Records) == 0 }), err
}

// findMissingKeys returns the keys in ranges of which the neighbor lacks a holder. It first merges the
// neighbor's records of the same keys, because writes no longer reach a distant table.
func (t tableSource) findMissingKeys(x *exchange, ranges keyspace.Set) (missing []chunk.Key, err error) {
	listed, err := x.listDifference(ranges, nil)
	if err != nil {
		return nil, err
	}
	listed = slices.DeleteFunc(listed, func(group provider.Group) bool { return len(t.Table.Find(group.Key).Holders) == 0 })
	if err := t.mergeCopies(x, listed); err != nil {
		return nil, err
	}
	holders := make(map[chunk.Key][]provider.HolderTag, len(listed))
	for _, group := range listed {
		holders[group.Key] = group.ListHolders()
	}
	err = t.Table.Scan(ranges, func(entry *provider.IndexEntry) bool {
		known := holders[entry.Key]
		isMissing := func(holder provider.HolderTag) bool {
			return !slices.Contains(known, holder) && (!t.absent[holder] || len(known) < placement.ReplicaCount)
		}
		if slices.ContainsFunc(entry.Holders, isMissing) && t.replica.IsOffered(entry) {
			missing = append(missing, entry.Key)
		}
		return true
	})
	return missing, err
}
