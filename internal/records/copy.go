package records

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/reconcile"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// regionInterval is how often the node derives its keys from the routing table.
	regionInterval = 3 * time.Second
	// sourceCount is how many complete tables a new key is compared with. Any one may have missed a write.
	sourceCount = 3
	// antiEntropyInterval is how often the node compares its records with those of one random neighbor.
	antiEntropyInterval = time.Minute
)

func (s *Service) getCopied() keyspace.Set {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.copied
}

func (s *Service) setCopied(region keyspace.Set) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.copied = region
}

// runCopier copies the records of the keys for which this node is among the 20 closest live ones.
func (s *Service) runCopier(ctx context.Context) {
	startTime := time.Now()
	compareAt, damageCount := startTime.Add(s.addJitter(antiEntropyInterval)), 0
	// A node usually joins within a second of its start.
	for rpc.Sleep(ctx, min(25*time.Millisecond+time.Since(startTime)/8, regionInterval)) {
		if !s.IsJoined() || !s.isReachable() || s.isLeaving.Load() {
			s.setCopied(nil)
			continue
		}
		if count := s.Table.GetStatus().DamageCount; count != damageCount {
			damageCount = count
			s.setCopied(nil)
		}
		s.updateRegion(ctx)
		if time.Now().After(compareAt) {
			meter := &trafficMeter{endpoint: s.Endpoint}
			s.compareWithNeighbor(ctx, meter)
			compareAt = time.Now().Add(s.getRepeatDelay(meter, antiEntropyInterval))
		}
	}
}

func (s *Service) updateRegion(ctx context.Context) {
	neighbors := s.listNeighbors()
	if len(neighbors) == 0 {
		// The node is alone or cut off. It copies everything once it has a neighbor.
		s.setCopied(nil)
		s.isCaughtUp.Store(true)
		return
	}
	region := computeRegion(s.Endpoint.Self.ID, neighbors, routing.NeighborhoodSize)
	missing := region.Subtract(s.getCopied())
	s.setCopied(region.Subtract(missing))
	if len(missing) > 0 && s.copyRegion(ctx, missing, neighbors) {
		s.setCopied(region)
		s.isCaughtUp.Store(true)
	}
}

// listSources returns, in random order, the neighbors that are among the width closest to a key of region.
func (s *Service) listSources(region keyspace.Set, neighbors []wire.Contact, width int) []wire.Contact {
	sources := slices.DeleteFunc(slices.Clone(neighbors), func(contact wire.Contact) bool {
		return !computeRegion(contact.ID, neighbors, width).Overlaps(region)
	})
	s.forkRandom().Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	return sources
}

// copyRegion merges the records of region from sourceCount complete tables or, if there are fewer, from
// every node that may have some. It reports whether any comparison succeeded.
func (s *Service) copyRegion(ctx context.Context, region keyspace.Set, neighbors []wire.Contact) (isCopied bool) {
	sources := s.listSources(region, neighbors, routing.NeighborhoodSize)
	// The first source of a key sends nearly all of the bytes.
	slices.SortStableFunc(sources, func(a, b wire.Contact) int { return cmp.Compare(b.Weight, a.Weight) })
	for _, contact := range s.listSources(region, neighbors, 2*routing.NeighborhoodSize) {
		if !slices.Contains(sources, contact) {
			sources = append(sources, contact)
		}
	}
	meter := &trafficMeter{endpoint: s.Endpoint}
	var complete []keyspace.Set
	// The waves double, so dead sources cost logarithmic time.
	for waveSize := sourceCount; len(sources) > 0 && len(region) > 0; waveSize *= 2 {
		wave := sources[:min(waveSize, len(sources))]
		sources = sources[len(wave):]
		for _, source := range s.fetchStatuses(ctx, meter, wave) {
			if err := s.pullRecords(ctx, meter, source, region); err != nil {
				s.Logger.Debug("cannot copy provider records", "peer", source.Contact.ID, "error", err)
				continue
			}
			isCopied = true
			if !source.Full {
				complete = append(complete, source.getRegion())
				region = region.Subtract(keyspace.FindCovered(complete, sourceCount))
			}
		}
	}
	return isCopied && ctx.Err() == nil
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
	region := s.getCopied()
	sources := s.listSources(region, s.listNeighbors(), routing.NeighborhoodSize)
	for index := range min(len(sources), sourceCount) {
		for _, source := range s.fetchStatuses(ctx, meter, sources[index:index+1]) {
			// A full or legacy table differs from this one, however often they are compared.
			if !source.Full && !source.IsLegacy {
				_ = s.pullRecords(ctx, meter, source, region.Intersect(source.Active)) // The next comparison is the retry.
				return
			}
		}
	}
}

// pullRecords merges the records that source has in region.
func (s *Service) pullRecords(ctx context.Context, meter *trafficMeter, source *neighbor, region keyspace.Set) error {
	if s.Table.GetStatus().IsFull {
		return nil
	}
	minHolderCount := 1
	if source.IsLegacy { // Only key counts are compared, so a key that lacks holders must count as missing.
		minHolderCount = placement.ReplicaCount
	} else if source.Empty {
		return nil
	}
	source.IsCopying = true
	return meter.runExchange(ctx, source, func(x *exchange) error {
		absent := s.listAbsentHolders(true)
		comparison := reconcile.Comparison{
			Peer: x.Peer, Local: s.replica.NewScanner(absent, minHolderCount), Absent: absent, Direction: reconcile.FromPeer,
			OnDifference: func(ranges keyspace.Set) error {
				if s.Table.GetStatus().IsFull {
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
