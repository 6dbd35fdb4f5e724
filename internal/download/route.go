package download

import (
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/time/rate"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/nat"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// routeTTL is how long the result of a search serves later fetches, and a failed attempt at a
	// direct session is not repeated.
	routeTTL = 20 * time.Second
	// relayTrialTime is how long a relay is measured before the search for a further one.
	relayTrialTime = 1500 * time.Millisecond
	// maxRelayCount bounds the relays through which one holder is read at once.
	maxRelayCount = 3
	// Fetches that have a source share searchBurst searches, and searchRate more a second. In an overloaded
	// network every fetch is short of supply.
	searchBurst, searchRate = 6, 0.5
	// A search that only a direct session can repay costs one credit, and such a session earns connectReward.
	// So a reader that cannot be dialed soon stops.
	initialConnectCredit, connectReward, maxConnectCredit = 6, 4, 64
)

// routeSearch is the state of the searches for routes to one holder. All fetches share it.
type routeSearch struct {
	isRunning bool
	// endedAt is the end of the last search, and failureCount the number in a row that found nothing.
	endedAt      time.Time
	failureCount int
	// contact is the last route that was found, at foundAt.
	contact wire.Contact
	foundAt time.Time
	// connectedAt is the last attempt at a direct session.
	connectedAt time.Time
}

// getDelay returns the time between two searches. One costs up to 20 requests, and a holder that has
// crashed is never found, so without a backoff a slow download floods that holder's neighbors.
func (r *routeSearch) getDelay(isUrgent bool) time.Duration {
	if isUrgent {
		return time.Second / 4 << min(2*r.failureCount, 4)
	}
	return relayTrialTime << min(4*r.failureCount, 4)
}

// routeFinder remembers and rations the route searches of all fetches.
type routeFinder struct {
	searches *simplelru.LRU[identity.NodeID, *routeSearch]
	limiter  *rate.Limiter
	// connectCredit is how many holders behind NAT may be sought only for a direct session.
	connectCredit int
}

func newRouteFinder() routeFinder {
	return routeFinder{
		searches:      newLRU[identity.NodeID, *routeSearch](maxRouteSearchCount),
		limiter:       rate.NewLimiter(searchRate, searchBurst),
		connectCredit: initialConnectCredit,
	}
}

func (r *routeFinder) findRecentRoute(now time.Time, id identity.NodeID) (contact wire.Contact, isKnown bool) {
	if search, hasSearch := r.searches.Peek(id); hasSearch && now.Sub(search.foundAt) < routeTTL {
		return search.contact, true
	}
	return contact, false
}

func (r *routeFinder) ensureSearch(id identity.NodeID) *routeSearch {
	search, hasSearch := r.searches.Get(id)
	if !hasSearch {
		search = new(routeSearch)
		r.searches.Add(id, search)
	}
	return search
}

// tryAdmitSearch takes a credit for a search that is not urgent or, with lacksSupply, a token. It reports whether it had one.
func (r *routeFinder) tryAdmitSearch(now time.Time, lacksSupply bool) bool {
	if r.connectCredit > 0 {
		r.connectCredit--
		return true
	}
	return lacksSupply && r.limiter.AllowN(now, 1)
}

// improveRoutes looks for routes to the replicas that are behind NAT or have moved, and tries to
// replace relays with direct sessions. Those add uplinks that few readers can use, so a fetch with a
// sufficient supply seeks them too while other readers wait for its sources.
func (l *locator) improveRoutes(now time.Time) {
	n, isLarge := l.network, l.demand.missingBytes >= minStripedBytes
	if l.demand.supply.level == supplySufficient && (!isLarge || n.host.dialDelay > 0 || !l.isContended()) {
		return
	}
	if !isLarge && l.demand.supply.level == supplyLimited && l.demand.clock.directStallTime < l.demand.clock.timeout/4 {
		return // A search would cost about as much as the missing blocks.
	}
	for _, s := range l.sources {
		if !isLarge || !s.isRelayed() || s.contact.Via.Version < 2 {
			continue
		}
		if search := n.routes.ensureSearch(s.contact.ID); now.Sub(search.connectedAt) > routeTTL {
			search.connectedAt = now
			n.emit(connectDirectly{s.contact})
		}
	}
	freeCount := placement.ReplicaCount
	if n.host.dialDelay > 0 && !l.demand.clock.risksTimeout() {
		freeCount = 1
	}
	isUrgent := l.demand.supply.level == supplyNone && !slices.ContainsFunc(l.sources, l.transfer.canServe) || l.demand.clock.isNearTimeout()
	var next identity.NodeID
	var nextSearch *routeSearch
	for _, id := range l.replicas {
		if !l.needsRoute(id) {
			continue
		}
		search := n.routes.ensureSearch(id)
		if search.isRunning {
			freeCount--
		} else if now.Sub(search.endedAt) >= search.getDelay(isUrgent) && (nextSearch == nil || search.endedAt.Before(nextSearch.endedAt)) {
			// Taking turns keeps holders that are gone, or never existed, from starving the last live one.
			next = id
			nextSearch = search
		}
	}
	if nextSearch == nil || freeCount <= 0 {
		return
	}
	isFirstInStall := now.Sub(nextSearch.endedAt) > l.demand.clock.stallTime
	isRequired := isUrgent || l.demand.clock.risksTimeout() && isFirstInStall
	if isRequired && n.dials.isExhausted() {
		l.isWaitingForDial = true
	} else if isRequired || !n.dials.isScarce() && n.routes.tryAdmitSearch(now, l.demand.supply.level != supplySufficient) {
		nextSearch.isRunning = true
		n.dials.FreeCount -= lookup.Parallelism
		n.emit(findRoute{id: next, knownRelays: l.listRelays(next), fallbackRelays: l.listLimitedHolders(), skippedIDs: l.listBackloggedHolders()})
	}
}

// listLimitedHolders returns the direct holders if they are too slow together. As relays they would add nothing,
// since relayed bytes use the same uplinks.
func (l *locator) listLimitedHolders() (ids []identity.NodeID) {
	if l.demand.supply.level != supplyLimited || l.demand.clock.isStalled() {
		return nil
	}
	for _, s := range l.sources {
		if !s.isRelayed() && s.mayHaveChunk() && (s.isListed || s.state == sourceConfirmed) {
			ids = append(ids, s.contact.ID)
		}
	}
	return ids
}

// listBackloggedHolders returns the holders in whose queues a stalled fetch waits. All readers of a crowd
// search for the same replicas, and the answers to that would take such a holder's uplink from its blocks.
func (l *locator) listBackloggedHolders() (ids []identity.NodeID) {
	for _, x := range l.exchanges {
		if l.demand.clock.isStalled() && x.isOverdue && x.isAdmitted() {
			ids = append(ids, x.source.contact.ID)
		}
	}
	for _, s := range l.sources {
		if s.isQueued() {
			ids = append(ids, s.contact.ID)
		}
	}
	return ids
}

// isContended reports whether the direct sources have more than one other waiting reader each.
func (l *locator) isContended() bool {
	excessCount := 0.0
	for _, s := range l.sources {
		if s.state == sourceConfirmed && !s.isRelayed() {
			excessCount += s.path.flowCount - 1
		}
	}
	return excessCount > 0
}

// needsRoute reports whether a search could add a useful source for the replica id. Its neighbors list
// its address, and a search would ask them too, so that address is given until its dial fails, or
// is overdue while the fetch risks its timeout.
func (l *locator) needsRoute(id identity.NodeID) bool {
	relayCount := 0
	for _, s := range l.sources {
		switch {
		case s.contact.ID != id || s.state == sourceUnreachable:
		case !s.isRelayed():
			isSilent := s.state != sourceConfirmed && s.mayHaveChunk() && (s.failureCount > 0 || s.rejectionCount == 0 && s.isOverdue())
			if !isSilent || !l.demand.clock.risksTimeout() {
				return false
			}
		case !s.mayHaveChunk() || l.transfer.isRedundant(s) || slices.Contains(l.listLimitedHolders(), s.contact.Via.ID):
		case s.state == sourceConfirmed || s.rejectionCount > 0 || s.isOverdue():
			relayCount++
		default:
			return false // This relay has not been tried yet.
		}
	}
	if l.demand.clock.risksTimeout() {
		return relayCount < nat.RelayCount
	}
	if l.demand.supply.level == supplyNone && l.demand.supply.limitedTime > relayTrialTime {
		return relayCount < maxRelayCount
	}
	return relayCount == 0
}

func (l *locator) listRelays(id identity.NodeID) (relays []identity.NodeID) {
	for _, s := range l.sources {
		if s.contact.ID == id && s.isRelayed() {
			relays = append(relays, s.contact.Via.ID)
		}
	}
	return relays
}

// receiveSearchResult takes the outcome of findRoute. contact has no route if the search failed.
func (e *engine) receiveSearchResult(now time.Time, id identity.NodeID, contact wire.Contact) {
	search := e.routes.ensureSearch(id)
	search.isRunning = false
	search.endedAt = now
	if contact.HasRoute() {
		search.failureCount = 0
		e.receiveRoute(now, contact)
		return
	}
	search.failureCount++
	// The routes that failed are all there are, so they get another try.
	for _, f := range e.listFetches() {
		for _, s := range f.sources {
			if s.contact.ID == id && s.state == sourceUnreachable {
				s.state = sourceUnconfirmed
			}
		}
	}
}

// receiveSession takes the success of connectDirectly.
func (e *engine) receiveSession(now time.Time, contact wire.Contact) {
	e.routes.connectCredit = min(e.routes.connectCredit+connectReward, maxConnectCredit)
	e.receiveRoute(now, contact)
}

// receiveRoute offers a route to every fetch that its node has a replica for.
func (e *engine) receiveRoute(now time.Time, contact wire.Contact) {
	search := e.routes.ensureSearch(contact.ID)
	search.contact = contact
	search.foundAt = now
	for _, f := range e.listFetches() {
		if !slices.Contains(f.replicas, contact.ID) {
			continue
		}
		s := f.ensureSource(contact)
		s.isListed = true
		if s.state == sourceUnreachable {
			s.state = sourceUnconfirmed
		}
		f.advance(now)
	}
}
