package download

import (
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// maxProviderCount bounds the replicas of one fetch, and its caches, so neither can crowd out the other.
	maxProviderCount = 64
	// maxRouteCount bounds the sources that lists can add for one node.
	maxRouteCount = 4
)

// demand is the state of a transfer that decides how many sources it needs, and how urgently.
type demand struct {
	// statedSize is Request.Size, and size the one that the transfer assumes. Both can be UnknownSize.
	statedSize, size int
	// followingBytes is Request.FollowingBytes.
	missingBytes, followingBytes int64
	// dueTime is how long the transfer may still take without delaying its stream.
	dueTime          time.Duration
	supply           supply
	clock            progressClock
	hasVerifiedBlock bool
	// downlinkRate is the estimate for all fetches, in bytes per second.
	downlinkRate float64
	// isCopy is set if the transfer makes a copy for other readers.
	isCopy bool
	// isManifest is Request.IsManifest.
	isManifest bool
}

// locatorClient is the transfer for which a locator finds sources.
type locatorClient interface {
	canServe(*source) bool
	isServing(*source) bool
	isRedundant(*source) bool
	mayUse(*source) bool
	// addProbePayload returns probe with the blocks and hashes that it should also ask the source for.
	addProbePayload(_ time.Time, _ *source, probe wire.Get) wire.Get
	// openExchange sends a request, and adds it to the sourceSet.
	openExchange(time.Time, *source, wire.Get) *exchange
	// requestAbsenceCheck calls Config.ConfirmAbsence, for locator.receiveAbsence.
	requestAbsenceCheck()
}

// locator is the state machine that fills the sourceSet of one fetch, or concludes that the chunk does not exist.
// Its inputs are the receive methods and advance. It knows nothing of blocks, ranges or the downlink.
type locator struct {
	*sourceSet
	transfer locatorClient
	key      chunk.Key
	// demand is the argument of the latest advance.
	demand demand

	// search is empty until isSearching. The ranges of a chunk whose sources are known never need the routing table.
	search      *lookup.Search
	isSearching bool
	cacheCount  int
	// hasFoundHolder is set by the first DATA, and isNotFound once the search has ruled the chunk out.
	hasFoundHolder, isNotFound bool
	// isWaitingForDial is set if the latest advance has left the fetch without a source for lack of dialAllowance.
	isWaitingForDial bool
	// predicted are the likely holders that have not been asked. It is nil until the search is exact.
	predicted []wire.Contact
	// likelySources are the predicted and the suggested holders that have been asked.
	likelySources []*source
	// unansweredCount counts the overdue probes less the answers, and answeredRound is the highest exchange.round answered.
	unansweredCount, answeredRound int
	// lookupAt is the time of the last request to a node that was not listed as a provider.
	// redundantLookupCount counts such requests since the last new provider.
	lookupAt             time.Time
	redundantLookupCount int

	suggestions   suggestions
	relayedSearch relayedSearch
	copyRequest   copyRequest
	absence       absenceCheck
	// wasSearchEmpty means that a search has reached the closest nodes, and found no receipt.
	wasSearchEmpty bool
	// restartAt is when an exhausted search begins again, or the zero time.
	restartAt    time.Time
	restartCount int
}

// start prepares the search. providers are Request.Providers.
func (l *locator) start(now time.Time, providers wire.Contacts) {
	l.search = lookup.NewSearch(identity.NodeID(l.key), l.network.self)
	l.addProviders(now, providers)
	l.suggestions.addContacts(l.network.holderHints.takeHolders(l.key))
}

func (l *locator) beginSearch() {
	if !l.isSearching {
		l.isSearching = true
		l.search = l.network.directory.StartSearch(identity.NodeID(l.key))
	}
}

// advance sends the probes and route searches that current calls for. It may set isNotFound.
func (l *locator) advance(now time.Time, current demand) {
	l.demand = current
	l.isWaitingForDial = false
	if !l.isSearching && (current.clock.isStalled() || !slices.ContainsFunc(l.sources, l.transfer.isServing)) {
		l.beginSearch()
	}
	l.seekCopies(now)
	l.discoverSources(now)
	if !l.isNotFound {
		l.probePathCache(now)
	}
}

// receiveAnswer runs for every answer to x, before the receive method of its type.
func (l *locator) receiveAnswer(now time.Time, x *exchange) {
	if n := l.network; x.isProbe() && now.Sub(x.sentAt) > overloadDelay+n.host.roundTrip {
		n.arePeersOverloaded = true
	}
	l.unansweredCount--
	l.answeredRound = max(l.answeredRound, x.round)
}

// receiveData takes the valid header of the DATA that answers x.
func (l *locator) receiveData(now time.Time, x *exchange, data *wire.Data) {
	s := x.source
	if n := l.network; x.isProbe() {
		if now.Sub(x.sentAt) < overloadDelay/2+n.host.roundTrip {
			n.arePeersOverloaded = false
		}
		l.search.MarkAnswered(s.contact, wire.Peers{})
	}
	s.state = sourceConfirmed
	s.wasConfirmed = true
	s.size = x.size
	l.hasFoundHolder = true
	l.isHot = l.isHot || data.Hot
	l.addProviders(now, data.Providers)
	if x.get.HolderHints {
		l.network.holderHints.addHints(data.HolderHints)
	}
}

// receivePeers takes the denial of a direct source.
func (l *locator) receivePeers(now time.Time, s *source, peers *wire.Peers) {
	s.state = sourceDenied
	l.search.MarkAnswered(s.contact, *peers)
	l.addProviders(now, peers.Contacts)
	l.relayedSearch.addTables(identity.NodeID(l.key), peers.Contacts)
	l.suggestions.addContacts(peers.Predicted)
	if peers.Full {
		l.copyRequest.recordRefusal(s)
	}
}

// receiveReferrals takes the nodes that any rejection names.
func (l *locator) receiveReferrals(now time.Time, rejection *wire.Reject) {
	l.addProviders(now, rejection.Alternatives)
	l.search.Add(rejection.Closer)
}

// receiveRejection takes the rejection of a busy or damaged source, whose retry time has been set.
func (l *locator) receiveRejection(now time.Time, s *source) {
	if s.state == sourceProbing {
		s.state = sourceUnconfirmed
	}
	if s == l.copyRequest.target {
		s.isListed = true // It is busy with the start of its copy.
	}
	l.search.MarkBusy(s.contact, now, s.getRetryTime())
}

// receiveOverdue takes an exchange that has just become overdue.
func (l *locator) receiveOverdue(x *exchange) {
	if x.source.state == sourceProbing {
		l.unansweredCount++
	}
}

// receiveFailure takes the failure of a request to s, after markFailed.
func (l *locator) receiveFailure(s *source) {
	l.copyRequest.recordRefusal(s)
	// An overloaded holder fails a dial too, and another dial costs far less than a search for a new route.
	if s.isListed && !s.isRelayed() && s.failureCount == 1 {
		s.state = sourceUnconfirmed
	}
}

// markFailed puts s into state, which is sourceUnreachable or sourceFaulty.
func (l *locator) markFailed(now time.Time, s *source, state sourceState) {
	s.state = state
	s.failureCount++
	s.failedAt = now
	l.search.MarkFailed(s.contact)
}

// addProviders takes the replicas and caches out of a received list.
func (l *locator) addProviders(now time.Time, contacts wire.Contacts) {
	for _, contact := range contacts {
		switch {
		case contact.ID == l.network.self:
		case contact.Replica && l.addReplica(now, contact.ID):
			l.addListedSource(contact)
		case contact.Cache && l.cacheCount < maxProviderCount && l.addListedSource(contact):
			l.cacheCount++
		}
	}
}

// addReplica returns false if the fetch has no room for the replica.
func (l *locator) addReplica(now time.Time, id identity.NodeID) bool {
	if slices.Contains(l.replicas, id) {
		return true
	}
	if len(l.replicas) == maxProviderCount {
		return false
	}
	l.replicas = append(l.replicas, id)
	if contact, isKnown := l.network.routes.findRecentRoute(now, id); isKnown {
		l.addListedSource(contact)
	}
	return true
}

// addListedSource reports whether contact is a newly listed source.
func (l *locator) addListedSource(contact wire.Contact) bool {
	if !contact.HasRoute() || l.countSources(func(s *source) bool { return s.contact.ID == contact.ID }) >= maxRouteCount {
		return false
	}
	s := l.ensureSource(contact)
	if s.isListed {
		return false
	}
	s.contact.Cache = contact.Cache
	s.isListed = true
	l.redundantLookupCount = 0
	if s.state == sourceDenied {
		s.state = sourceUnconfirmed // It has obtained the chunk since.
	}
	return true
}

// reviveDelay paces the retries of a failed source.
const reviveDelay = time.Second

// reviveSources retries a failed route once it delivers to other fetches, or if it has led to a holder and
// the fetch has stalled. A holder does not list itself, so no route search may be due, and a lookup waits for dead nodes.
func (l *locator) reviveSources(now time.Time, isStalled bool) {
	for _, s := range l.sources {
		if l.isRedialDue(now, s) {
			s.state = sourceUnconfirmed
			s.isProbed = false
		}
		if s.state != sourceUnreachable {
			continue
		}
		isDelivering := s.path.deliveredAt.Sub(s.failedAt) > reviveDelay
		switch {
		case s.wasConfirmed && isDelivering:
			s.state = sourceConfirmed
		case s.isListed && isDelivering, s.wasConfirmed && isStalled && now.Sub(s.failedAt) > reviveDelay:
			s.state = sourceUnconfirmed
			s.isListed = true
		}
	}
}

// isRedialDue reports whether a fetch that risks its timeout should try the failed address of s again. A holder whose uplink
// overflows fails several dials, and would otherwise wait for its turn among the route searches for the dead ones.
func (l *locator) isRedialDue(now time.Time, s *source) bool {
	isAlive := func(other *source) bool { return other.state == sourceConfirmed || other.isQueued() }
	hasFailed := s.state == sourceUnreachable || s.state == sourceUnconfirmed && s.failureCount > 0 && s.rejectionCount == 0
	isDue := l.demand.clock.risksTimeout() && now.Sub(s.failedAt) > stallThreshold
	return hasFailed && isDue && s.isListed && !s.isRelayed() && !slices.ContainsFunc(l.sources, isAlive)
}
