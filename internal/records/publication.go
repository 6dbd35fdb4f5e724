package records

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// copyGoal is the number of tables with a record below which a publication spills it farther.
	copyGoal = routing.NeighborhoodSize / 2
	// zoneNodeCount nodes around a key include the 20 closest to every key of some prefix: a zone.
	zoneNodeCount          = 3 * routing.NeighborhoodSize
	maxConcurrentExchanges = copyGoal
	// lookupBytesPerNode is about the traffic of one FIND_NODE.
	lookupBytesPerNode = 1200
)

// recordSource is a set of records that other tables should have.
type recordSource interface {
	// findAnyKey returns a key of region that is worth a comparison.
	findAnyKey(region keyspace.Set) (chunk.Key, bool)
	// updateTable corrects a neighbor's records in share, and adds the missing ones in needed. It returns
	// the keys of share whose records the neighbor still lacks.
	updateTable(x *exchange, share, needed keyspace.Set) (lacking []chunk.Key, err error)
}

// effort says what a publication does not take for granted. Each retry raises it.
type effort uint8

const (
	// presuming expects a node that is unresponsive or still copying to get the records by itself. Otherwise
	// each slow node would scatter records outward.
	presuming effort = iota
	// confirming counts only the tables that it has compared.
	confirming
	// searching also looks up the nodes that the routing table should know.
	searching
)

func (e effort) raise() effort { return min(e+1, searching) }

// publication brings the records of a source to the closest nodes that have room, in one comparison for
// each node if they are there already.
type publication struct {
	*Service
	source recordSource
	meter  *trafficMeter
	// firstWidth is how many of the closest nodes get the records in any case. It then moves outward
	// until goalCount tables have them.
	firstWidth, goalCount int
	effort                effort

	destinations map[identity.NodeID]*destination
	hasFailure   atomic.Bool
	// unsafe has the keys whose records too few tables have confirmed, and covered those that copyGoal
	// tables have, or all in a smaller network. Of the latter, the tables of placed are among the 20
	// closest, and those of replaced are all well closer than this node.
	unsafe, covered, placed, replaced keyspace.Set
	// unreached has the keys that no table has confirmed.
	unreached keyspace.Set
}

// destination is the state of one table in a publication.
type destination struct {
	// neighbor is nil if the node takes no part.
	neighbor           *neighbor
	isQueried          bool
	visited, confirmed keyspace.Set
	// presumed has the visited keys that were not compared.
	presumed keyspace.Set
}

// publishRegion fails only if no node can be found for a key.
func (p *publication) publishRegion(ctx context.Context, region keyspace.Set) error {
	p.destinations = make(map[identity.NodeID]*destination)
	for ctx.Err() == nil {
		key, isFound := p.source.findAnyKey(region)
		if !isFound {
			break
		}
		zone, err := p.publishAround(ctx, key, region)
		if err != nil {
			return err
		}
		region = region.Subtract(zone)
	}
	return context.Cause(ctx)
}

// publishAround publishes the part of region that is in the zone of key, and returns that part.
func (p *publication) publishAround(ctx context.Context, key chunk.Key, region keyspace.Set) (keyspace.Set, error) {
	nodes, err := p.findNodes(ctx, key, zoneNodeCount)
	if err != nil {
		return nil, err
	}
	zone := region.Intersect(keyspace.Set{computeZone(key, nodes)})
	return zone, p.publishZone(ctx, key, zone, nodes)
}

// findNodes returns the count closest live nodes to key, closest first.
func (p *publication) findNodes(ctx context.Context, key chunk.Key, count int) ([]wire.Contact, error) {
	target := identity.NodeID(key)
	known := p.listClosest(target, count)
	// Every routing table has the nodes near its own ID, which introduce themselves if they can reach it.
	isNear := p.isReachable() && p.getNearbyRegion().Contains(keyspace.GetPosition(key))
	if len(known) > 0 && p.effort < searching && (isNear || p.Endpoint.Table.Covers(target)) {
		return known, nil
	}
	neighborhood, err := p.Finder.FindClosest(ctx, target, count)
	p.meter.byteCount.Add(int64(len(neighborhood.Closest)) * lookupBytesPerNode)
	return neighborhood.Closest, err
}

// computeZone returns the prefix around key for whose keys nodes has the closest ones.
func computeZone(key chunk.Key, nodes []wire.Contact) keyspace.Range {
	if len(nodes) < zoneNodeCount {
		return keyspace.All
	}
	bitCount := routing.CountCommonBits(identity.NodeID(key), nodes[len(nodes)-1].ID) + 1
	return keyspace.NewPrefix(keyspace.GetPosition(key), min(bitCount, 64))
}

// publishZone moves outward until goalCount tables with room have each key. Full tables that have a record
// count against spilling it, but do not end the search, which must also reach the records spilled earlier.
func (p *publication) publishZone(ctx context.Context, key chunk.Key, zone keyspace.Set, nodes []wire.Contact) (err error) {
	open, needed := zone, zone
	for width := p.firstWidth; width <= max(len(nodes)+copyGoal-1, p.firstWidth+copyGoal); width += copyGoal {
		if _, isFound := p.source.findAnyKey(open); !isFound {
			break
		}
		if width > routing.NeighborhoodSize+copyGoal && len(nodes) == zoneNodeCount {
			if nodes, err = p.findNodes(ctx, key, lookup.MaxWidth); err != nil {
				return err
			}
		}
		p.visitNodes(ctx, nodes, width, open, needed)
		coverage := p.collectCoverage(nodes)
		covered := keyspace.FindCovered(coverage.confirmed, min(copyGoal, max(len(nodes), 1))).Intersect(zone).Subtract(p.covered)
		p.covered = p.covered.Union(covered)
		if width <= routing.NeighborhoodSize {
			p.placed = p.placed.Union(covered)
		}
		nearby := computeRegion(p.Endpoint.Self.ID, nodes, max(width, routing.NeighborhoodSize)+copyGoal)
		p.replaced = p.replaced.Union(covered.Subtract(nearby))
		needed = needed.Subtract(keyspace.FindCovered(slices.Concat(coverage.confirmed, coverage.presumed), p.goalCount))
		open = open.Subtract(keyspace.FindCovered(slices.Concat(coverage.confirmedWithRoom, coverage.presumed), p.goalCount))
	}
	coverage := p.collectCoverage(nodes)
	requiredCount := min(max(len(coverage.confirmedWithRoom), 1), placement.ReplicaCount)
	p.unsafe = p.unsafe.Union(zone.Subtract(keyspace.FindCovered(coverage.confirmed, requiredCount)))
	p.unreached = p.unreached.Union(zone.Subtract(keyspace.FindCovered(coverage.confirmed, 1)))
	return nil
}

// coverage has one set of keys for each destination.
type coverage struct {
	confirmed, presumed []keyspace.Set
	// confirmedWithRoom is confirmed for the tables that have answered, and are not full.
	confirmedWithRoom []keyspace.Set
}

func (p *publication) collectCoverage(nodes []wire.Contact) (c coverage) {
	for _, contact := range nodes {
		d := p.destinations[contact.ID]
		if d == nil {
			continue
		}
		c.confirmed = append(c.confirmed, d.confirmed)
		c.presumed = append(c.presumed, d.presumed)
		if d.neighbor != nil && !d.neighbor.Full {
			c.confirmedWithRoom = append(c.confirmedWithRoom, d.confirmed)
		}
	}
	return c
}

// visitNodes updates each node on the keys of open for which it is among the width closest.
func (p *publication) visitNodes(ctx context.Context, nodes []wire.Contact, width int, open, needed keyspace.Set) {
	var group sync.WaitGroup
	defer group.Wait()
	slots := semaphore.NewWeighted(maxConcurrentExchanges)
	for _, contact := range nodes {
		if p.destinations[contact.ID] == nil {
			p.destinations[contact.ID] = new(destination)
		}
		d := p.destinations[contact.ID]
		share := computeRegion(contact.ID, nodes, width).Intersect(open).Subtract(d.visited)
		if _, isFound := p.source.findAnyKey(share); !isFound {
			continue
		}
		if !p.Endpoint.Throttle.Wait(ctx, 0) {
			return
		}
		d.visited = d.visited.Union(share)
		group.Go(func() {
			if !d.isQueried {
				d.isQueried = true
				d.neighbor = p.meter.fetchStatus(ctx, contact, &wire.Neighbor{})
			}
			presumed := p.selectPresumed(d.neighbor, share, width)
			d.presumed = d.presumed.Union(presumed)
			if d.neighbor != nil && !d.neighbor.Leaving && slots.Acquire(ctx, 1) == nil {
				defer slots.Release(1)
				p.updateDestination(ctx, d, share.Subtract(presumed), needed)
			}
		})
	}
}

// selectPresumed returns the keys of share that a node will probably get without this publication. One
// that is unresponsive for longer leaves the routing table.
func (p *publication) selectPresumed(n *neighbor, share keyspace.Set, width int) keyspace.Set {
	switch {
	case p.effort > presuming:
		return nil
	case n == nil:
		return share
	case n.Full || width > routing.NeighborhoodSize:
		return nil
	}
	return share.Subtract(n.Active)
}

func (p *publication) updateDestination(ctx context.Context, d *destination, share, needed keyspace.Set) {
	var lacking []chunk.Key
	err := p.meter.runExchange(ctx, d.neighbor, func(x *exchange) (err error) {
		lacking, err = p.source.updateTable(x, share, needed)
		return err
	})
	if err != nil {
		p.Logger.Debug("cannot update provider records", "peer", d.neighbor.Contact.ID, "error", err)
		if !errors.Is(err, transport.ErrUnresponsive) { // A node that has stopped needs no retry.
			p.hasFailure.Store(true)
		}
		d.neighbor = nil
		return
	}
	d.confirmed = d.confirmed.Union(share.Subtract(keyspace.NewPositionSet(lacking)))
}

// partitionKeys returns the keys that are in region, and the others.
func partitionKeys(keys []chunk.Key, region keyspace.Set) (inside, outside []chunk.Key) {
	for _, key := range keys {
		if region.Contains(keyspace.GetPosition(key)) {
			inside = append(inside, key)
		} else {
			outside = append(outside, key)
		}
	}
	return inside, outside
}
