package download

import (
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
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

func (e *engine) findRecentRoute(now time.Time, id identity.NodeID) (contact wire.Contact, isKnown bool) {
	if search, hasSearch := e.routeSearches.Peek(id); hasSearch && now.Sub(search.foundAt) < routeTTL {
		return search.contact, true
	}
	return contact, false
}

func (e *engine) ensureRouteSearch(id identity.NodeID) *routeSearch {
	search, hasSearch := e.routeSearches.Get(id)
	if !hasSearch {
		search = new(routeSearch)
		e.routeSearches.Add(id, search)
	}
	return search
}

// improveRoutes looks for routes to the replicas that are behind NAT or have moved, and tries to
// replace relays with direct sessions. Those add uplinks that few readers can use, so a fetch with a
// sufficient supply seeks them too while other readers wait for its sources.
func (f *fetch) improveRoutes(now time.Time) {
	e, isLarge := f.engine, f.getMissingBytes() >= minStripedBytes
	if f.supply == supplySufficient && (!isLarge || e.host.dialDelay > 0 || !f.isContended()) {
		return
	}
	if !isLarge && f.supply == supplyLimited && f.directStallTime < f.request.Timeout/4 {
		return // A search would cost about as much as the missing blocks.
	}
	for _, s := range f.sources {
		if !isLarge || !s.isRelayed() || s.contact.Via.Version < 2 {
			continue
		}
		if search := e.ensureRouteSearch(s.contact.ID); now.Sub(search.connectedAt) > routeTTL {
			search.connectedAt = now
			e.emit(connectDirectly{s.contact})
		}
	}
	freeCount := placement.ReplicaCount
	if e.host.dialDelay > 0 && !f.risksTimeout() {
		freeCount = 1
	}
	isUrgent := f.supply == supplyNone && !slices.ContainsFunc(f.sources, f.canServe) || f.stallTime > f.request.Timeout/2
	var next identity.NodeID
	var nextSearch *routeSearch
	for _, id := range f.replicas {
		if !f.needsRoute(id) {
			continue
		}
		search := e.ensureRouteSearch(id)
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
	isFirstInStall := now.Sub(nextSearch.endedAt) > f.stallTime
	if isUrgent || f.risksTimeout() && isFirstInStall || f.tryAdmitSearch(now) {
		nextSearch.isRunning = true
		e.emit(findRoute{id: next, knownRelays: f.listRelays(next), skippedIDs: f.listBackloggedHolders()})
	}
}

// listBackloggedHolders returns the holders in whose queues a stalled fetch waits. All readers of a crowd
// search for the same replicas, and the answers to that would take such a holder's uplink from its blocks.
func (f *fetch) listBackloggedHolders() (ids []identity.NodeID) {
	for _, x := range f.exchanges {
		if f.isStalled() && x.isOverdue && x.isAdmitted() {
			ids = append(ids, x.source.contact.ID)
		}
	}
	return ids
}

// isContended reports whether the direct sources have more than one other waiting reader each.
func (f *fetch) isContended() bool {
	excessCount := 0.0
	for _, s := range f.sources {
		if s.state == sourceConfirmed && !s.isRelayed() {
			excessCount += s.path.flowCount - 1
		}
	}
	return excessCount > 0
}

// tryAdmitSearch takes a credit or a token for a search that is not urgent, and reports whether it had one.
func (f *fetch) tryAdmitSearch(now time.Time) bool {
	e := f.engine
	if e.connectCredit > 0 {
		e.connectCredit--
		return true
	}
	return f.supply != supplySufficient && e.searchLimiter.AllowN(now, 1)
}

// needsRoute reports whether a search could add a useful source for the replica id. Its neighbors list
// its address, and a search would ask them too, so that address is given until its dial fails, or
// is overdue while f risks its timeout.
func (f *fetch) needsRoute(id identity.NodeID) bool {
	relayCount := 0
	for _, s := range f.sources {
		switch {
		case s.contact.ID != id || s.state == sourceUnreachable:
		case !s.isRelayed():
			isSilent := s.state != sourceConfirmed && s.mayHaveChunk() && (s.failureCount > 0 || s.rejectionCount == 0 && f.isOverdue(s))
			if !isSilent || !f.risksTimeout() {
				return false
			}
		case !s.mayHaveChunk() || f.isRedundant(s):
		case s.state == sourceConfirmed || s.rejectionCount > 0 || f.isOverdue(s):
			relayCount++
		default:
			return false // This relay has not been tried yet.
		}
	}
	if f.risksTimeout() {
		return relayCount < nat.RelayCount
	}
	if f.supply == supplyNone && f.limitedTime > relayTrialTime {
		return relayCount < maxRelayCount
	}
	return relayCount == 0
}

func (f *fetch) listRelays(id identity.NodeID) (relays []identity.NodeID) {
	for _, s := range f.sources {
		if s.contact.ID == id && s.isRelayed() {
			relays = append(relays, s.contact.Via.ID)
		}
	}
	return relays
}

// receiveSearchResult takes the outcome of findRoute. contact has no route if the search failed.
func (e *engine) receiveSearchResult(now time.Time, id identity.NodeID, contact wire.Contact) {
	search := e.ensureRouteSearch(id)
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
	e.connectCredit = min(e.connectCredit+connectReward, maxConnectCredit)
	e.receiveRoute(now, contact)
}

// receiveRoute offers a route to every fetch that its node has a replica for.
func (e *engine) receiveRoute(now time.Time, contact wire.Contact) {
	search := e.ensureRouteSearch(contact.ID)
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
