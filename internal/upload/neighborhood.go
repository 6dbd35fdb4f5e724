package upload

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// listTimeout covers a round trip on an existing session, and one loss.
	listTimeout = time.Second
	// maxConcurrentLookups bounds the burst of requests when many chunks start together.
	maxConcurrentLookups = 8
)

func (u *Uploader) findClosest(ctx context.Context, key chunk.Key, width int, isRetry bool) (lookup.Neighborhood, error) {
	if err := u.lookups.Acquire(ctx, 1); err != nil {
		return lookup.Neighborhood{}, err
	}
	defer u.lookups.Release(1)
	if isRetry {
		return u.finder.RetryClosest(ctx, identity.NodeID(key), width)
	}
	return u.finder.FindClosest(ctx, identity.NodeID(key), width)
}

// findHolders is findClosest that also lists the recorded holders of job.Key.
func (u *Uploader) findHolders(ctx context.Context, job *Job) (lookup.Neighborhood, error) {
	if err := u.lookups.Acquire(ctx, 1); err != nil {
		return lookup.Neighborhood{}, err
	}
	defer u.lookups.Release(1)
	// In a large network, a full lookup takes 20 new NAT entries for each chunk.
	if u.endpoint.IsShortOfNATEntries() {
		return u.finder.SampleHolders(ctx, job.Key)
	}
	if job.PrefersFastNodes {
		return u.finder.FindHoldersByMajority(ctx, job.Key)
	}
	return u.finder.FindHolders(ctx, job.Key)
}

// listPrimaryCandidates returns the nodes beyond closest that may be primary, from this node's table if
// it is wide, and otherwise from that of the nearest version 3 node in closest.
func (u *Uploader) listPrimaryCandidates(ctx context.Context, key chunk.Key, closest []wire.Contact) []wire.Contact {
	// An overloaded writer's lookup leaves out the nodes whose answers were late, so it can be short in any network.
	if u.controls.DisableSpillover || len(closest) == 0 || max(len(closest), u.endpoint.Table.CountLive()) < routing.NeighborhoodSize {
		return nil
	}
	target, edge, table := identity.NodeID(key), closest[len(closest)-1].ID, u.endpoint.Table
	var listed []wire.Contact
	if table.Covers(target) {
		listed = table.FindClosest(routing.Query{Target: target, Count: placement.SearchWidth})
	} else {
		informant := slices.MinFunc(closest, func(a, b wire.Contact) int {
			return cmp.Or(cmp.Compare(b.Version, a.Version), cmp.Compare(table.EstimateRoundTrip(a.ID), table.EstimateRoundTrip(b.ID)))
		})
		ctx, cancel := context.WithTimeout(ctx, listTimeout+table.EstimateRoundTrip(informant.ID))
		defer cancel()
		// A node that ignores Primary lists the 20 nodes after the edge.
		var peers wire.Peers
		if u.endpoint.Call(ctx, informant, &wire.FindNode{Target: target, After: &edge, Primary: true}, &peers) != nil {
			return nil
		}
		listed = peers.Contacts
		slices.SortFunc(listed, func(a, b wire.Contact) int { return routing.CompareDistance(target, a.ID, b.ID) })
		listed = slices.CompactFunc(listed, func(a, b wire.Contact) bool { return a.ID == b.ID })
	}
	return slices.DeleteFunc(listed, func(contact wire.Contact) bool {
		return routing.CompareDistance(target, contact.ID, edge) <= 0 || !contact.Address.IsValid() || contact.ID == u.endpoint.Self.ID
	})
}

// listFarther returns the nodes that follow the 20 closest, in one request at most. A lookup would
// dial each of them, and a client behind NAT may dial only as many nodes as the 20 closest take.
func (u *Uploader) listFarther(ctx context.Context, key chunk.Key, closest []wire.Contact) []wire.Contact {
	target, edge := identity.NodeID(key), closest[routing.NeighborhoodSize-1]
	if table := u.endpoint.Table; table.Covers(target) {
		return table.FindClosest(routing.Query{Target: target, After: &edge.ID, Count: routing.NeighborhoodSize})
	}
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	var peers wire.Peers
	if u.endpoint.Call(ctx, edge, &wire.FindNode{Target: target, After: &edge.ID}, &peers) != nil {
		return nil
	}
	return slices.DeleteFunc(peers.Contacts, func(contact wire.Contact) bool { return !contact.Address.IsValid() || contact.ID == u.endpoint.Self.ID })
}

// canWiden reports whether a lookup of the given width may have left out nodes that could be used.
// A lookup omits unresponsive nodes, so a short result does not mean that the network has no more.
func (u *Uploader) canWiden(neighborhood lookup.Neighborhood, width int) bool {
	return !u.controls.DisableSpillover && width < lookup.MaxWidth && 2*len(neighborhood.Closest) > width
}

// queryFartherTargets learns the spare rate and room of the targets that the lookup did not ask.
func (w *write) queryFartherTargets(ctx context.Context, targets []wire.Contact) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	replies := make([]*wire.Peers, len(targets))
	var group sync.WaitGroup
	for index, target := range targets {
		if _, hasAnswered := w.neighborhood.SpareRates[target.ID]; !hasAnswered && w.canForward(target) {
			group.Go(func() {
				if reply := new(wire.Peers); w.uploader.endpoint.Call(ctx, target, &wire.FindNode{Target: identity.NodeID(w.job.Key)}, reply) == nil {
					replies[index] = reply
				}
			})
		}
	}
	group.Wait()
	for index, reply := range replies {
		if id := targets[index].ID; reply != nil {
			w.neighborhood.SpareRates[id] = int64(reply.SpareRate)
			w.neighborhood.Full[id] = reply.Full
		}
	}
}
