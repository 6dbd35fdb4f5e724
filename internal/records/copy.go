package records

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/reconcile"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// regionInterval is how often the node derives its keys from the routing table.
	regionInterval = 3 * time.Second
	// settlingTime is how long a key must stay among a node's keys before they are copied. Neighbors that
	// are slow or restarting, as after a power failure, would otherwise make it copy whole tables.
	settlingTime = 20 * time.Second
	// sourceCount is how many complete tables a new key is compared with. Any one may have missed a write.
	sourceCount = 3
	// antiEntropyInterval is how often the node compares its records with those of one random neighbor.
	antiEntropyInterval = time.Minute
	// maxComparedKeys bounds one such comparison to about 30 ms of hashing. It covers the whole table of a node of the archive.
	maxComparedKeys = 128 << 10
	// voterProbeTimeout bounds a call of AreVotersReachable, which delays the copier.
	voterProbeTimeout = 5 * time.Second
)

// GetCopiedRegion returns the keys for which this node is among the closest, and has copied what its table had room for.
func (s *Service) GetCopiedRegion() keyspace.Set {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.copied
}

func (s *Service) setCopied(region keyspace.Set) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.copied = region
}

// copier copies the records of the keys for which this node is among the 20 closest live ones. One
// goroutine owns it.
type copier struct {
	*Service
	// fresh has the keys that have been copied. The node also offers those from before its start.
	fresh keyspace.Set
	// settling has keys that have been missing from fresh since settlingSince.
	settling      keyspace.Set
	settlingSince time.Time
	damageCount   int
	hadRecords    bool
	// gapsDueAt paces copyGaps.
	gapsDueAt time.Time
}

func (s *Service) runCopier(ctx context.Context) {
	c, startTime := &copier{Service: s, hadRecords: s.Table.CountRecords() > 0}, time.Now()
	compareAt := startTime.Add(s.addJitter(antiEntropyInterval))
	hasRun := false
	// A node usually joins within a second of its start.
	for rpc.Sleep(ctx, min(25*time.Millisecond+time.Since(startTime)/8, regionInterval)) {
		s.updateHandoverAnnouncement(ctx)
		if !s.IsJoined() || !s.isReachable() || s.isLeaving.Load() {
			c.fresh = nil
			s.setCopied(nil)
			continue
		}
		// The calls of the join are a debt, which would delay the node's readiness for a whole turn.
		if hasRun && !s.Endpoint.Throttle.Wait(ctx, 0) {
			return
		}
		hasRun = true
		c.updateRegion(ctx, time.Now())
		if time.Now().After(compareAt) {
			meter := &trafficMeter{endpoint: s.Endpoint}
			s.compareWithNeighbor(ctx, meter)
			c.copyGaps(ctx)
			compareAt = time.Now().Add(s.getRepeatDelay(meter, antiEntropyInterval))
		}
	}
}

func (c *copier) updateRegion(ctx context.Context, now time.Time) {
	neighbors, table := c.listNeighbors(), c.Table.GetStatus()
	region := computeRegion(c.Endpoint.Self.ID, neighbors, routing.NeighborhoodSize)
	c.updateGaps(region, table.IsFull)
	c.fresh = c.fresh.Intersect(region)
	if table.DamageCount != c.damageCount || len(neighbors) == 0 {
		c.damageCount = table.DamageCount
		c.fresh = nil
	}
	if !c.isCaughtUp.Load() && (c.hadRecords || len(neighbors) == 0) {
		// The table has nearly all of its records from before the start, or the node is alone.
		c.setCopied(region)
		c.isCaughtUp.Store(true)
	}
	c.setCopied(c.GetCopiedRegion().Intersect(region))
	missing := region.Subtract(c.fresh)
	c.settling = c.settling.Intersect(missing)
	if len(c.settling) == 0 {
		c.settling = missing
		c.settlingSince = now
	}
	isDue := !c.isCaughtUp.Load() || now.Sub(c.settlingSince) >= settlingTime
	if isDue && len(c.settling) > 0 && c.copyRegion(ctx, &trafficMeter{endpoint: c.Endpoint}, c.settling, neighbors) {
		c.fresh = c.fresh.Union(c.settling)
		c.setCopied(c.GetCopiedRegion().Union(c.settling))
		c.isCaughtUp.Store(true)
	}
}

// updateGaps adds the keys whose records the table would refuse, but is not offered: peers stop pushing
// to a full table, and a table copies only its region. A search for spilled records must pass it anyway.
func (c *copier) updateGaps(region keyspace.Set, isFull bool) {
	switch all := (keyspace.Set{keyspace.All}); {
	case isFull:
		c.Table.AddGaps(all)
	case c.Table.GetGaps().Overlaps(region):
		c.Table.AddGaps(all.Subtract(region))
	default:
		c.Table.SetGapMarker(false)
	}
}

// copyGaps copies the records that the table has refused, in case it has capacity for them now.
func (c *copier) copyGaps(ctx context.Context) {
	gaps := c.getGapSpan().Intersect(c.fresh)
	if len(gaps) == 0 || c.Table.GetStatus().IsFull || time.Now().Before(c.gapsDueAt) {
		return
	}
	meter := &trafficMeter{endpoint: c.Endpoint}
	c.copyRegion(ctx, meter, gaps, c.listNeighbors())
	c.gapsDueAt = time.Now().Add(c.getRepeatDelay(meter, antiEntropyInterval))
}

// listSources returns, in random order, the neighbors that are among the width closest to a key of region.
func (s *Service) listSources(region keyspace.Set, neighbors []wire.Contact, width int) []wire.Contact {
	sources := slices.DeleteFunc(slices.Clone(neighbors), func(contact wire.Contact) bool {
		return !computeRegion(contact.ID, neighbors, width).Overlaps(region)
	})
	s.forkRandom().Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	return sources
}

// copyRegion is pullRegion, and also removes the gaps in region whose records are not refused again.
func (c *copier) copyRegion(ctx context.Context, meter *trafficMeter, region keyspace.Set, neighbors []wire.Contact) bool {
	return c.Table.FillGaps(region, func() bool { return c.pullRegion(ctx, meter, region, neighbors) })
}

// pullRegion merges the records of region from sourceCount complete tables or, if there are fewer, from
// every node that may have some. It reports whether any comparison succeeded.
func (s *Service) pullRegion(ctx context.Context, meter *trafficMeter, region keyspace.Set, neighbors []wire.Contact) (isCopied bool) {
	sources := s.listSources(region, neighbors, routing.NeighborhoodSize)
	// The first source of a key sends nearly all of the bytes.
	slices.SortStableFunc(sources, func(a, b wire.Contact) int { return cmp.Compare(b.Weight, a.Weight) })
	addSources := func(contacts []wire.Contact) {
		for _, contact := range contacts {
			if !slices.ContainsFunc(sources, func(source wire.Contact) bool { return source.ID == contact.ID }) {
				sources = append(sources, contact)
			}
		}
	}
	addSources(s.listSources(region, neighbors, 2*routing.NeighborhoodSize))
	defer s.logTask("copy", meter, time.Now(), s.Table.CountRecords())
	pullRange := func(source *neighbor, keys keyspace.Set) bool {
		err := s.pullRecords(ctx, meter, source, keys)
		if err != nil {
			s.Logger.Debug("cannot copy provider records", "peer", source.Contact.ID, "error", err)
		}
		return err == nil
	}
	var compared []*neighbor
	var complete []keyspace.Set // For each of compared.
	nearCount := len(sources)
	refused := s.Table.GetGaps() // By this table or any source.
	var spilled keyspace.Set
	// The waves double, so dead sources cost logarithmic time.
	for askedCount, waveSize := 0, sourceCount; askedCount < len(sources) && len(region) > 0; waveSize *= 2 {
		wave := sources[askedCount:min(askedCount+waveSize, len(sources))]
		askedCount += len(wave)
		for _, source := range s.fetchStatuses(ctx, meter, wave) {
			offered := source.getCompleteRegion()
			refused = refused.Union(source.Active.Subtract(offered))
			if pullRange(source, region.Intersect(offered)) {
				isCopied = isCopied || region.Overlaps(offered)
				compared = append(compared, source)
				complete = append(complete, offered)
				region = region.Subtract(keyspace.FindCovered(complete, sourceCount))
			}
		}
		if askedCount != nearCount {
			continue
		}
		if spilled = region.Intersect(refused).Subtract(keyspace.FindCovered(complete, 1)); len(spilled) > 0 {
			addSources(s.findSpillTargets(ctx, meter, spilled))
		}
	}
	// A table's other keys miss all recent writes, which makes their comparison costly.
	merged := make(map[identity.NodeID]*neighbor)
	for index, source := range compared {
		if pullRange(source, region.Subtract(complete[index])) {
			merged[source.Contact.ID] = source
		}
	}
	for _, keys := range spilled {
		if !s.hasMergedSpillTargets(keys.First, merged) || !s.hasMergedSpillTargets(keys.Last, merged) {
			s.Table.AddGaps(keyspace.Set{keys})
		}
	}
	return (isCopied || len(merged) > 0) && ctx.Err() == nil
}

// hasMergedSpillTargets reports whether merged has a majority of the 20 nodes closest to position that may have
// accepted a spilled record. Unresponsive nodes count, because in a partition only they have the record.
func (s *Service) hasMergedSpillTargets(position uint64, merged map[identity.NodeID]*neighbor) bool {
	target := identity.NodeID(keyspace.Range{First: position}.GetFirstKey())
	mergedCount, missingCount := 0, 0
	for _, contact := range s.Endpoint.Table.FindClosest(routing.Query{Target: target, Count: lookup.MaxWidth, IncludeUnresponsive: true}) {
		if source := merged[contact.ID]; source == nil {
			missingCount++
		} else if !source.Full && len(source.GapSpan) == 0 {
			mergedCount++
		}
		if mergedCount+missingCount == routing.NeighborhoodSize {
			break
		}
	}
	return missingCount == 0 || mergedCount > missingCount
}

// findSpillTargets returns the nodes to which records of region may have spilled. It needs a lookup,
// because the routing table of a new node has few of them.
func (s *Service) findSpillTargets(ctx context.Context, meter *trafficMeter, region keyspace.Set) []wire.Contact {
	// A node that started in a partition knows no unreachable node, except for the voters. They go first,
	// because a partition that ends between the two steps would otherwise pass both.
	probeContext, cancel := context.WithTimeout(ctx, voterProbeTimeout+s.Endpoint.GetTimeoutMargin())
	defer cancel()
	isPartitioned := !s.AreVotersReachable(probeContext)
	neighborhood, err := s.Finder.FindClosest(ctx, s.Endpoint.Self.ID, lookup.MaxWidth)
	if err != nil || isPartitioned {
		s.Table.AddGaps(region)
	}
	meter.byteCount.Add(int64(len(neighborhood.Closest)) * lookupBytesPerNode)
	return s.listSources(region, neighborhood.Closest, lookup.MaxWidth)
}

// fetchStatuses returns those of contacts that answer, and notes the holders that they report absent.
func (s *Service) fetchStatuses(ctx context.Context, meter *trafficMeter, contacts []wire.Contact) []*neighbor {
	neighbors := make([]*neighbor, len(contacts))
	var group sync.WaitGroup
	for index, contact := range contacts {
		group.Go(func() { neighbors[index] = meter.fetchStatus(ctx, contact, &wire.Neighbor{ListAbsent: true}) })
	}
	group.Wait()
	neighbors = slices.DeleteFunc(neighbors, func(n *neighbor) bool { return n == nil })
	for _, n := range neighbors {
		for _, tag := range n.Absent {
			s.addAbsentHolder(provider.HolderTag(tag), false)
		}
	}
	return neighbors
}

// compareWithNeighbor finds the writes that did not reach this node.
func (s *Service) compareWithNeighbor(ctx context.Context, meter *trafficMeter) {
	defer s.logTask("comparison", meter, time.Now(), s.Table.CountRecords())
	region := s.GetCopiedRegion()
	sources := s.listSources(region, s.listNeighbors(), routing.NeighborhoodSize)
	fullCount := 0
	for index := range min(len(sources), sourceCount) {
		for _, source := range s.fetchStatuses(ctx, meter, sources[index:index+1]) {
			// A full table differs from this one, however often they are compared.
			if !source.Full {
				window := s.Table.GetIndex().DrawWindow(region.Intersect(source.Active), maxComparedKeys, s.forkRandom().IntN)
				_ = s.pullRecords(ctx, meter, source, window) // The next comparison is the retry.
				return
			}
			fullCount++
		}
	}
	if fullCount == sourceCount {
		s.hasFullNeighbors.Store(true)
	}
}

// pullRecords merges the records that source has in region.
func (s *Service) pullRecords(ctx context.Context, meter *trafficMeter, source *neighbor, region keyspace.Set) error {
	if s.Table.GetStatus().IsFull {
		s.Table.AddGaps(region)
		return nil
	}
	if source.Empty {
		return nil
	}
	source.IsCopying = true
	return meter.runExchange(ctx, source, func(x *exchange) error {
		absent := s.listAbsentHolders(true)
		comparison := reconcile.Comparison{
			Peer: x.Peer, Local: s.replica.NewScanner(absent), Absent: absent,
			OnDifference: func(ranges keyspace.Set) error {
				if s.Table.GetStatus().IsFull {
					s.Table.AddGaps(ranges)
					return nil
				}
				return x.ListGroups(x.ctx, ranges, nil, func(groups []provider.Group) error { return s.mergeCopies(x, groups) })
			},
		}
		return comparison.Run(x.ctx, region)
	})
}

// mergeCopies merges groups that a neighbor has listed, without the receipts of replaced holders.
func (s *Service) mergeCopies(x *exchange, groups []provider.Group) error {
	for _, group := range groups {
		s.noteSurplusHolders(group)
	}
	absent := s.listAbsentHolders(true)
	filtered := make([]provider.Group, len(groups))
	for index, group := range groups {
		filtered[index] = absent.FilterGroup(group)
	}
	changedCount, _, err := s.replica.MergeGroups(filtered)
	x.reportProgress(changedCount)
	return err
}
