package lookup

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// Parallelism is Kademlia's alpha: the number of requests that a lookup keeps active.
const Parallelism = 3

const (
	pollInterval = 20 * time.Millisecond
	// maxRelays bounds the relays that a lookup keeps for one NAT node.
	maxRelays = 8
	// minPeerWait lets membership find a live bootstrap peer before a lookup fails with ErrNoPeers.
	minPeerWait = 3 * time.Second
	// unresponsiveTTL is how long an unresponsive node is left out of first attempts, whoever lists it.
	unresponsiveTTL = 30 * time.Second
)

// ErrNoPeers means that no node answered.
var ErrNoPeers = errors.New("no peer answered")

// ErrUnresolved means that no node knows a route to the requested node.
var ErrUnresolved = errors.New("no route to the node")

// Finder starts searches, and runs those that use FIND_NODE.
type Finder struct {
	endpoint  *rpc.Endpoint
	bootstrap atomic.Pointer[[]wire.Contact]
	// NearPeers, if set before any lookup, are the nodes with a wide table that were nearest in an earlier run.
	NearPeers []wire.Contact
	// Map has the candidates for holders that the routing table knows.
	Map *placement.Map
	// FindAttachedRoute, if set before any lookup, returns the route to a node for which this one relays.
	FindAttachedRoute func(identity.NodeID) (_ wire.Contact, isAttached bool)
}

// NewFinder returns a finder with no bootstrap peers.
func NewFinder(endpoint *rpc.Endpoint) *Finder {
	finder := &Finder{endpoint: endpoint, Map: placement.NewMap(endpoint.Table)}
	finder.bootstrap.Store(new([]wire.Contact))
	return finder
}

// PredictHolders returns the likely holders of a chunk of size bytes, negative if unknown, and then the other nodes among
// the 20 closest. One of the first 4 has the key's records. It returns nil unless the routing table covers key.
func (f *Finder) PredictHolders(key chunk.Key, size int) []wire.Contact {
	if !f.endpoint.Table.Covers(identity.NodeID(key)) {
		return nil
	}
	return f.Map.Predict(key, size)
}

// SetBootstrapPeers sets the nodes to ask when the routing table is not enough.
func (f *Finder) SetBootstrapPeers(contacts []wire.Contact) { f.bootstrap.Store(&contacts) }

// SampleBootstrapPeers returns up to count bootstrap peers, in random order.
func (f *Finder) SampleBootstrapPeers(count int) []wire.Contact {
	contacts := slices.Clone(*f.bootstrap.Load())
	rand.Shuffle(len(contacts), func(i, j int) { contacts[i], contacts[j] = contacts[j], contacts[i] })
	return contacts[:min(count, len(contacts))]
}

// StartSearch returns a search whose candidates come from the routing table.
func (f *Finder) StartSearch(target identity.NodeID) *Search {
	search := NewSearch(target, f.endpoint.Self.ID)
	search.Add(f.endpoint.Table.FindClosest(routing.Query{Target: target, Count: routing.NeighborhoodSize + 4}))
	search.hasTablePeers = len(search.candidates) > 0
	search.isExact = f.endpoint.Table.Covers(target)
	if len(search.candidates) < routing.NeighborhoodSize {
		search.Add(f.NearPeers)
		search.Add(f.SampleBootstrapPeers(routing.NeighborhoodSize / 2))
	}
	return search
}

// RestartSearch makes search ask everyone again, unresponsive nodes and bootstrap peers included.
func (f *Finder) RestartSearch(search *Search) {
	search.Restart()
	search.includesUnresponsive = true
	table := f.endpoint.Table
	search.Add(table.FindClosest(routing.Query{Target: search.target, Count: routing.NeighborhoodSize}))
	search.Add(table.FindClosest(routing.Query{Target: search.target, Count: routing.NeighborhoodSize, IncludeUnresponsive: true}))
	search.Add(f.SampleBootstrapPeers(wire.MaxContacts))
}

// AddNewPeers adds to search the closest nodes that have entered the routing table since it began, and
// returns those to ask at once. A search that nobody has answered may know only dead bootstrap peers.
func (f *Finder) AddNewPeers(search *Search) []wire.Contact {
	if search.hasTablePeers {
		return nil
	}
	peers := f.endpoint.Table.FindClosest(routing.Query{Target: search.target, Count: Parallelism})
	search.Add(peers)
	search.hasTablePeers = len(peers) > 0
	return slices.DeleteFunc(peers, func(peer wire.Contact) bool { return !search.IsReady(peer, time.Now()) })
}

// IsRecentlyUnresponsive reports whether contact has just failed to answer at the same address, or has no
// carrier. A timeout during an outage of this node's own link does not count.
func (f *Finder) IsRecentlyUnresponsive(contact wire.Contact, now time.Time) bool {
	if f.endpoint.LacksCarrier(contact) {
		return true
	}
	known, _ := f.endpoint.Table.Find(contact.ID)
	isRecent := !known.IsLive() && known.Address == contact.Address && now.Sub(known.UnresponsiveAt) < unresponsiveTTL
	return isRecent && known.UnresponsiveAt.After(f.endpoint.Table.GetOutageEnd())
}

// EstimateSetupTime is that of the finder's endpoint.
func (f *Finder) EstimateSetupTime(contact wire.Contact) time.Duration {
	return f.endpoint.EstimateSetupTime(contact)
}

// UsesStreams is that of the finder's endpoint.
func (f *Finder) UsesStreams() bool { return f.endpoint.UsesStreams() }

// Neighborhood is the result of a lookup.
type Neighborhood struct {
	// Closest are the closest nodes that answered, closest first.
	Closest []wire.Contact
	// Attached are NAT nodes near the target, each with a relay, closest first.
	Attached []wire.Contact
	// Offered has a node behind NAT, with a relay, for each of its derived positions near the target.
	Offered []wire.Contact
	// Relays has the relays of each node in Attached that answered.
	Relays map[identity.NodeID][]wire.Contact
	// SpareRates has the Peers.SpareRate of each node that answered.
	SpareRates map[identity.NodeID]int64
	// Full has the nodes that have no room for a chunk.
	Full map[identity.NodeID]bool
	// Replicas are the nodes whose receipts any answer listed, in a result of FindHolders. Each has the
	// best route that was listed, or none.
	Replicas []wire.Contact
}

// FindClosest returns the count closest nodes to target that answer, rounded up to a multiple of
// 20 and at most MaxWidth. It returns fewer if the network is smaller.
func (f *Finder) FindClosest(ctx context.Context, target identity.NodeID, count int) (Neighborhood, error) {
	return f.findClosest(ctx, f.StartSearch(target), count)
}

// RetryClosest is FindClosest for a caller that found too few nodes. It also asks those that were
// unresponsive a moment ago, which after a partition are all that it lacks.
func (f *Finder) RetryClosest(ctx context.Context, target identity.NodeID, count int) (Neighborhood, error) {
	search := f.StartSearch(target)
	f.RestartSearch(search)
	return f.findClosest(ctx, search, count)
}

// FindOwnNeighbors looks up this node's ID, and returns the closest nodes that its peers list, whether or
// not they answer this node. It asks them all, so those that the table wrongly has as unresponsive are live afterwards.
func (f *Finder) FindOwnNeighbors(ctx context.Context) ([]identity.NodeID, error) {
	search := f.StartSearch(f.endpoint.Self.ID)
	search.asksAllListed = true
	if _, err := f.findClosest(ctx, search, routing.NeighborhoodSize); err != nil {
		return nil, err
	}
	var ids []identity.NodeID
	for _, c := range search.candidates[:min(len(search.candidates), routing.NeighborhoodSize)] {
		ids = append(ids, c.contact.ID)
	}
	return ids, nil
}

// FindHolders is FindClosest for the 20 closest nodes that also fills in Replicas. It continues past
// full provider tables, and Closest then has more than 20 nodes.
func (f *Finder) FindHolders(ctx context.Context, key chunk.Key) (Neighborhood, error) {
	return f.FindTables(ctx, key, routing.NeighborhoodSize)
}

// FindTables is FindHolders for at least minCount nodes.
func (f *Finder) FindTables(ctx context.Context, key chunk.Key, minCount int) (Neighborhood, error) {
	search := f.StartSearch(identity.NodeID(key))
	search.isSeekingProviders = true
	return f.findClosest(ctx, search, minCount)
}

// addReplica keeps an address over a relay, and a relay over no route.
func (n *Neighborhood) addReplica(contact wire.Contact) {
	index := slices.IndexFunc(n.Replicas, func(known wire.Contact) bool { return known.ID == contact.ID })
	switch {
	case index < 0 && len(n.Replicas) < maxCandidates:
		n.Replicas = append(n.Replicas, contact)
	case index >= 0 && !n.Replicas[index].Address.IsValid() && contact.HasRoute():
		n.Replicas[index] = contact
	}
}

func (f *Finder) findClosest(ctx context.Context, search *Search, count int) (Neighborhood, error) {
	return f.findClosestUntil(ctx, search, count, func(time.Time) bool { return false })
}

func (f *Finder) findClosestUntil(ctx context.Context, search *Search, count int, isDone func(time.Time) bool) (Neighborhood, error) {
	result, target := Neighborhood{
		Relays: make(map[identity.NodeID][]wire.Contact), SpareRates: make(map[identity.NodeID]int64), Full: make(map[identity.NodeID]bool),
	}, search.target
	spaces, offerCounts := make(map[identity.NodeID]identity.Space), make(map[identity.NodeID]int)
	onReply := func(sender wire.Contact, reply *wire.Peers) {
		spaces[sender.ID] = reply.Space
		if reply.Full {
			result.Full[sender.ID] = true
		}
		for _, contact := range reply.ListOffered() {
			if offerCounts[contact.ID]%placement.OfferKeeperCount == 0 && len(result.Offered) < maxCandidates {
				result.Offered = append(result.Offered, contact)
			}
			offerCounts[contact.ID]++
		}
		result.SpareRates[sender.ID] = int64(reply.SpareRate)
		for _, contact := range reply.Contacts {
			if contact.Replica {
				result.addReplica(contact)
			}
			relays := result.Relays[contact.ID]
			if !contact.Attached || contact.ID == search.self || len(relays) == maxRelays || relays == nil && len(result.Attached) == maxCandidates {
				continue
			}
			if relays == nil {
				result.Attached = append(result.Attached, contact)
			}
			result.Relays[contact.ID] = append(relays, *contact.Via)
		}
	}
	err := f.run(ctx, search, count, onReply, isDone)
	for _, c := range search.candidates {
		// Nodes that are known to be unresponsive may have been evicted, so they must not raise the quorum.
		if known, _ := f.endpoint.Table.Find(c.contact.ID); c.status == pending && !known.IsLive() {
			c.status = failed
		}
	}
	slices.SortFunc(result.Attached, func(a, b wire.Contact) int { return routing.CompareDistance(target, a.ID, b.ID) })
	result.Closest = search.ListWindow(time.Now())
	for index := range result.Closest {
		contact := &result.Closest[index]
		contact.Space = cmp.Or(spaces[contact.ID], contact.Space)
	}
	return result, err
}

// EstimateClosest returns the 20 closest nodes to target, without a lookup if the table knows them.
func (f *Finder) EstimateClosest(ctx context.Context, target identity.NodeID) ([]wire.Contact, error) {
	if table := f.endpoint.Table; table.Covers(target) {
		return table.FindClosest(routing.Query{Target: target, Count: routing.NeighborhoodSize}), nil
	}
	neighborhood, err := f.FindClosest(ctx, target, routing.NeighborhoodSize)
	return neighborhood.Closest, err
}

// Resolve finds a route to the node with the given ID: its address, or else a relay. It passes over
// the routes for which isExcluded, if set, is true.
func (f *Finder) Resolve(ctx context.Context, id identity.NodeID, isExcluded func(wire.Contact) bool) (wire.Contact, error) {
	return f.ResolveWithout(ctx, id, isExcluded, nil)
}

// ResolveWithout is Resolve that sends no request to the nodes in skippedIDs.
func (f *Finder) ResolveWithout(ctx context.Context, id identity.NodeID, isExcluded func(wire.Contact) bool, skippedIDs []identity.NodeID) (wire.Contact, error) {
	var route wire.Contact
	search := f.StartSearch(id)
	search.skippedIDs = skippedIDs
	search.isSeekingNode = true
	onReply := func(sender wire.Contact, reply *wire.Peers) {
		for _, contact := range append(reply.Contacts, sender) {
			// An address counts once the node itself has answered from it.
			isConfirmed := contact.Via != nil || sender.ID == id && contact.Address == sender.Address
			if contact.ID == id && isConfirmed && (isExcluded == nil || !isExcluded(contact)) {
				route = contact
			}
			if contact.ID == id && contact.Address.IsValid() && search.targetListedAt.IsZero() {
				search.targetListedAt = time.Now()
			}
		}
	}
	err := f.run(ctx, search, routing.NeighborhoodSize, onReply, func(now time.Time) bool {
		mayBeDirect := search.mayReachTarget(now) || search.isAwaitingTarget(now)
		return route.HasRoute() && (route.Via == nil || !mayBeDirect)
	})
	// A search never asks its own node, which can be the target's last relay.
	if !route.HasRoute() && f.FindAttachedRoute != nil {
		if attached, isAttached := f.FindAttachedRoute(id); isAttached && (isExcluded == nil || !isExcluded(attached)) {
			if _, err := f.endpoint.Ping(ctx, attached); err == nil {
				return attached, nil
			}
		}
	}
	if err == nil && !route.HasRoute() {
		err = ErrUnresolved
	}
	return route, err
}

type findNodeResult struct {
	contact wire.Contact
	reply   wire.Peers
	err     error
}

// run drives search until width nodes have answered, or until isDone returns true. Requests that
// are still open are left to finish, so that the routing table learns which nodes are unresponsive.
func (f *Finder) run(ctx context.Context, search *Search, width int, onReply func(wire.Contact, *wire.Peers), isDone func(time.Time) bool) error {
	results, done := make(chan findNodeResult, routing.NeighborhoodSize), make(chan struct{})
	defer close(done)
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	startTime, answerCount := time.Now(), 0
	deliver := func(result findNodeResult) {
		go func() {
			select {
			case results <- result:
			case <-done:
			}
		}()
	}
	for {
		now := time.Now()
		if isDone(now) {
			return nil
		}
		if answerCount == 0 {
			for _, contact := range f.AddNewPeers(search) {
				f.ask(ctx, search, contact, now, deliver)
			}
		}
		f.askNext(ctx, search, now, deliver)
		if search.IsSettled(now) {
			switch {
			case answerCount == 0 && !search.includesUnresponsive:
				f.RestartSearch(search)
				continue
			case answerCount == 0 && !search.HasPending() && now.Sub(startTime) >= minPeerWait:
				return ErrNoPeers
			case answerCount == 0:
			case (search.width < width || !search.IsComplete(now)) && search.Extend(now):
				continue
			default:
				return nil
			}
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-ticker.C:
			ticker.Reset(pollInterval + f.endpoint.GetTimeoutMargin()/4)
		case result := <-results:
			if retryAfter, isBusy := rpc.GetRetryAfter(result.err); isBusy && time.Since(startTime)+retryAfter < maxBusyWait {
				search.MarkBusy(result.contact, time.Now(), time.Now().Add(retryAfter))
			} else if result.err != nil {
				search.MarkFailed(result.contact)
			} else {
				answerCount++
				search.MarkAnswered(result.contact, result.reply)
				onReply(result.contact, &result.reply)
			}
		}
	}
}

// askNext sends the requests that are due. Once the window is exact, all of it is asked at once.
// Before that, each overdue request makes room for two, so dead nodes cost logarithmic time.
func (f *Finder) askNext(ctx context.Context, search *Search, now time.Time, deliver func(findNodeResult)) {
	parallelism := Parallelism + search.countOverdue(now)
	if search.IsExact() && !search.isSeekingNode {
		parallelism = routing.NeighborhoodSize
	}
	activeCount, isAwaitingTarget := search.CountActive(now), search.isAwaitingTarget(now)
	for c := range search.iterateWindow(now, search.width) {
		contact := c.contact
		if activeCount >= parallelism || isAwaitingTarget && contact.ID != search.target {
			return
		}
		if !search.IsReady(contact, now) {
			continue
		}
		isUnresponsive := !search.includesUnresponsive && !search.asksAllListed && f.IsRecentlyUnresponsive(contact, now)
		if contact.ID != search.target && (isUnresponsive || slices.Contains(search.skippedIDs, contact.ID)) {
			search.MarkFailed(contact)
			continue
		}
		activeCount++
		f.ask(ctx, search, contact, now, deliver)
	}
}

func (f *Finder) ask(ctx context.Context, search *Search, contact wire.Contact, now time.Time, deliver func(findNodeResult)) {
	hedgeDelay := GetHedgeDelay(f.endpoint.Table.EstimateRoundTrip(contact.ID)) + f.endpoint.GetTimeoutMargin()
	search.MarkAsked(contact, now.Add(f.endpoint.Transport.GetLoad().DialDelay+f.endpoint.EstimateSetupTime(contact)), hedgeDelay)
	request := &wire.FindNode{Target: search.target, After: search.after, Providers: search.isSeekingProviders}
	f.endpoint.StartCall(contact, request, func(response transport.Response, err error) {
		rpc.CountReply(ctx, response)
		result := findNodeResult{contact: contact}
		result.err = rpc.Decode(response, err, &result.reply)
		deliver(result)
	})
}
