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

// fartherNodes are the candidates that the lookup of a key does not find. The fields are those of placement.Input.
type fartherNodes struct{ farther, distant []wire.Contact }

// listFartherNodes uses this node's table if it is wide, and otherwise that of the nearest version 3 node in closest.
func (u *Uploader) listFartherNodes(ctx context.Context, job *Job, closest []wire.Contact) (nodes fartherNodes) {
	if u.controls.DisableSpillover || len(closest) == 0 {
		return nodes
	}
	target, edge, table := identity.NodeID(job.Key), closest[len(closest)-1].ID, u.endpoint.Table
	// An overloaded writer's lookup leaves out the nodes whose answers were late, so it can be short in any network.
	isSmallNetwork := max(len(closest), table.CountLive()) < routing.NeighborhoodSize
	// A small chunk is not worth another round trip while the closest nodes have room.
	isSmall := job.Size < placement.MinLargeChunkSize
	staysNear := isSmall && 2*countFull(closest) < len(closest)
	if table.Covers(target) || isSmallNetwork || staysNear {
		width := placement.SearchWidth
		if isSmall && !placement.HasFewHosts(closest) {
			width = routing.NeighborhoodSize
		}
		nodes.farther = table.FindClosest(routing.Query{Target: target, Count: width})
		nodes.distant = u.finder.Map.ListDistant(job.Key, nodes.farther)
	} else {
		nodes = u.askInformant(ctx, target, closest)
	}
	isUnusable := func(contact wire.Contact) bool { return !contact.Address.IsValid() || contact.ID == u.endpoint.Self.ID }
	nodes.distant = slices.DeleteFunc(nodes.distant, func(contact wire.Contact) bool {
		isUnanswered := routing.CompareDistance(target, contact.ID, edge) <= 0 && !slices.ContainsFunc(closest, func(near wire.Contact) bool { return near.ID == contact.ID })
		return isUnusable(contact) || isUnanswered
	})
	nodes.farther = slices.DeleteFunc(nodes.farther, func(contact wire.Contact) bool {
		return isSmallNetwork || isUnusable(contact) || routing.CompareDistance(target, contact.ID, edge) <= 0
	})
	return nodes
}

// ListDistant returns the directly reachable nodes that could take a large chunk because of their space, given those closest to key.
func (u *Uploader) ListDistant(ctx context.Context, key chunk.Key, closest []wire.Contact) []wire.Contact {
	return u.listFartherNodes(ctx, &Job{Key: key, Size: chunk.MaxSize}, closest).distant
}

func countFull(contacts []wire.Contact) (count int) {
	for _, contact := range contacts {
		if contact.Space.IsFull() && !contact.Space.HasSmallRoom() {
			count++
		}
	}
	return count
}

func (u *Uploader) askInformant(ctx context.Context, target identity.NodeID, closest []wire.Contact) fartherNodes {
	table := u.endpoint.Table
	rankInformant := func(contact wire.Contact) int {
		if contact.Space.IsKnown() {
			return 2*int(contact.Version) + 1
		}
		return 2 * int(contact.Version)
	}
	informant := slices.MinFunc(closest, func(a, b wire.Contact) int {
		return cmp.Or(cmp.Compare(rankInformant(b), rankInformant(a)), cmp.Compare(table.EstimateRoundTrip(a.ID), table.EstimateRoundTrip(b.ID)))
	})
	ctx, cancel := context.WithTimeout(ctx, listTimeout+table.EstimateRoundTrip(informant.ID))
	defer cancel()
	// A node that ignores Primary lists the 20 nodes after the edge.
	var peers wire.Peers
	if u.endpoint.Call(ctx, informant, &wire.FindNode{Target: target, After: &closest[len(closest)-1].ID, Primary: true}, &peers) != nil {
		return fartherNodes{}
	}
	slices.SortFunc(peers.Contacts, func(a, b wire.Contact) int { return routing.CompareDistance(target, a.ID, b.ID) })
	return fartherNodes{slices.CompactFunc(peers.Contacts, func(a, b wire.Contact) bool { return a.ID == b.ID }), peers.Distant}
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

// queryFartherTargets learns the spare rate and room of the targets that the lookup did not ask, and whether the
// offer of a node behind NAT still holds. It reports whether one of them is of no use.
func (w *write) queryFartherTargets(ctx context.Context, targets []wire.Contact) (hasUnusable bool) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	replies := make([]*wire.Peers, len(targets))
	var group sync.WaitGroup
	for index, target := range targets {
		asked, request := target, &wire.FindNode{Target: identity.NodeID(w.job.Key)}
		if target.Via != nil {
			asked, request = *target.Via, &wire.FindNode{Target: target.ID}
		}
		if w.needsQuery(target) {
			group.Go(func() {
				if reply := new(wire.Peers); w.uploader.endpoint.Call(ctx, asked, request, reply) == nil {
					replies[index] = reply
				}
			})
		}
	}
	group.Wait()
	for index, reply := range replies {
		switch target := targets[index]; {
		case target.Via != nil && w.needsQuery(target):
			w.recordOffer(target, reply)
		case reply != nil:
			w.neighborhood.SpareRates[target.ID] = int64(reply.SpareRate)
			w.neighborhood.Full[target.ID] = reply.Full
		default:
			continue
		}
		hasUnusable = hasUnusable || w.neighborhood.Full[targets[index].ID]
	}
	return hasUnusable
}

func (w *write) needsQuery(target wire.Contact) bool {
	if target.Via != nil {
		return w.neighborhood.Relays[target.ID] == nil
	}
	_, hasAnswered := w.neighborhood.SpareRates[target.ID]
	return !hasAnswered && w.canForward(target)
}

// recordOffer makes target a last resort unless reply, from its relay and nil after a failure, lists it with room.
func (w *write) recordOffer(target wire.Contact, reply *wire.Peers) {
	w.neighborhood.Relays[target.ID] = []wire.Contact{*target.Via}
	w.neighborhood.Full[target.ID] = reply == nil || !slices.ContainsFunc(reply.Contacts, func(listed wire.Contact) bool {
		return listed.ID == target.ID && listed.Attached && !listed.Space.IsFull()
	})
	if reply != nil {
		w.neighborhood.SpareRates[target.Via.ID] = int64(reply.SpareRate)
	}
}
