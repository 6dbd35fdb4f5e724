package download

import (
	"cmp"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// duplicateSizeLimit is the largest chunk that parallel probes may each return whole.
	duplicateSizeLimit = 2 << 10
	// A fetch uses stripedSourceCount sources, and up to maxSourceCount while their supply is
	// insufficient. A further source is worth its handshake from minStripedBytes on.
	minStripedBytes    = 8 * chunk.BlockSize
	stripedSourceCount = 5
	maxSourceCount     = 16
	// A session that was used within sessionTTL needs no handshake.
	sessionTTL = time.Minute
	// A chunk that longDownloadBytes follow has time to find sources one by one. Each is a dial, and the
	// NAT table of a home router has room for only a few hundred.
	longDownloadBytes = 64 * chunk.MaxSize
	// After freeLookupCount requests that have found no new provider, each further one waits lookupDelayStep
	// longer than the last, up to maxLookupDelay.
	freeLookupCount                 = 4
	lookupDelayStep, maxLookupDelay = 100 * time.Millisecond, time.Second
)

// discovery is the state of a fetch's lookup.
type discovery struct {
	search *lookup.Search
	// predicted are the likely holders that have not been asked. It is nil until the search is exact.
	predicted []wire.Contact
	// unansweredCount counts the overdue probes less the answers, and answeredRound is the highest exchange.round answered.
	unansweredCount, answeredRound int
	// lookupAt is the time of the last request to a node that was not listed as a provider.
	// redundantLookupCount counts such requests since the last new provider.
	lookupAt             time.Time
	redundantLookupCount int

	relayedTables []relayedTable
	absence       absenceCheck
	// wasSearchEmpty means that a search has reached the closest nodes, and found no receipt.
	wasSearchEmpty bool
	// restartAt is when an exhausted search begins again, or the zero time.
	restartAt    time.Time
	restartCount int
}

// discoverSources sends probes: get-or-closer requests to listed providers, and to the nodes closest
// to the key while no provider is known to be alive.
func (f *fetch) discoverSources(now time.Time) {
	servingCount, probingCount, liveCount := 0, 0, 0
	for _, s := range f.sources {
		isProbing := s.state == sourceProbing && !f.isOverdue(s)
		// Once the replicas are listed, a probe to another node will find no source.
		if isProbing && (s.isListed || len(f.replicas) == 0) && !f.willRedirect(s) {
			probingCount++
		}
		if f.isServing(s) && f.mayUse(s) && !f.isBlockedByOthers(now, s) {
			servingCount++
		}
		if s.state == sourceConfirmed || s.isListed && s.mayHaveChunk() && (isProbing || s.rejectionCount > 0) {
			liveCount++
		}
	}
	if f.isHot && !f.expectsBody() && !f.isThrottled() {
		probingCount = 0 // None of the open probes will bring a block.
	}
	freeCount := f.getSourceGoal(servingCount) - servingCount - probingCount
	for ; freeCount > 0; freeCount-- {
		s := f.chooseListedSource(now)
		if s == nil {
			break
		}
		f.sendProbe(now, s)
	}
	if f.risksTimeout() {
		f.probeUntriedReplicas(now)
	} else if f.isThrottled() && slices.ContainsFunc(f.exchanges, func(x *exchange) bool { return !x.isOverdue && x.source.isListed }) {
		return
	}
	f.improveRoutes(now)

	isListed := len(f.replicas) > 0 || f.cacheCount > 0 && liveCount > 0
	switch {
	case !isListed && liveCount == 0 && f.search.CountEmptyAnswers() >= 2:
		// The key is probably absent, which takes the answers of all the closest nodes to establish.
		freeCount = routing.NeighborhoodSize - f.search.CountActive(now)
		// The voters cost as many dials again, and a few nodes that have just joined also know no replica.
		if f.search.CountEmptyAnswers() >= routing.NeighborhoodSize/2 {
			f.checkAbsence()
		}
	case !isListed && f.search.IsExact() && f.predicted == nil:
		freeCount += probingCount // The open probes will only name the closest nodes again.
	case !isListed:
		// A holder beyond the closest nodes has no records, and names no other.
	case liveCount > 0 && !f.isStalled(), now.Sub(f.lookupAt) < f.getLookupDelay(liveCount):
		return
	case f.getLookupDelay(liveCount) > 0:
		freeCount = 1
	default:
		freeCount -= f.search.CountActive(now)
	}
	if f.answeredRound == 0 && f.unansweredCount > 0 {
		// A node that is joining may have found the one live bootstrap peer meanwhile.
		for _, contact := range f.engine.directory.AddNewPeers(f.search) {
			f.probeCandidate(now, contact)
		}
	}
	f.probeClosest(now, freeCount)
	if liveCount == 0 || f.isStalled() {
		f.concludeSearch(now, liveCount > 0 && !f.risksTimeout())
	}
}

// probeUntriedReplicas ignores the source goal, which dead or busy providers can occupy until the timeout.
// A route that has failed counts as untried while it delivers to other fetches.
func (f *fetch) probeUntriedReplicas(now time.Time) {
	for _, s := range f.sources {
		isUntried := !s.isProbed || s.rejectionCount == 0 && now.Sub(s.path.deliveredAt) < stallThreshold
		if isUntried && s.state == sourceUnconfirmed && slices.Contains(f.replicas, s.contact.ID) && f.mayProbe(now, s) {
			f.sendProbe(now, s)
		}
	}
}

// isThrottled reports whether further probes would cost more than the chunk, and only wait with the others.
func (f *fetch) isThrottled() bool {
	return f.engine.arePeersOverloaded && (f.assembly == nil || f.assembly.size <= chunk.BlockSize)
}

// getLookupDelay paces the lookup of a chunk whose providers are listed. Busy or slow ones must not
// multiply lookups, nor false ones prevent them.
func (f *fetch) getLookupDelay(liveCount int) time.Duration {
	if liveCount > 0 {
		return maxLookupDelay
	}
	return min(time.Duration(f.redundantLookupCount-freeLookupCount)*lookupDelayStep, maxLookupDelay)
}

// getSourceGoal returns how many sources should be serving or being probed.
func (f *fetch) getSourceGoal(servingCount int) int {
	usefulCount := int(min(1+f.getMissingBytes()/minStripedBytes, maxSourceCount))
	isSufficient := f.supply == supplySufficient
	switch {
	case isSufficient && (f.engine.host.dialDelay > 0 || f.request.FollowingBytes > longDownloadBytes):
		return 1
	case f.engine.host.dialDelay > 0, f.isThrottled():
		return min(2, usefulCount) // Each further dial would delay the others.
	case f.assembly == nil && f.unansweredCount > lookup.Parallelism:
		return 2 // A whole round without an answer shows overload more often than dead nodes.
	case f.assembly == nil && !f.isHot && f.search.IsExact():
		// A whole download waits for this chunk, so all replicas but the one behind NAT are asked.
		return placement.ReplicaCount - 1
	case servingCount == 0 && (!f.isHot || !f.hasNearCache()):
		return max(min(stripedSourceCount, usefulCount), lookup.Parallelism)
	case isSufficient:
		return min(stripedSourceCount, usefulCount)
	}
	return min(max(servingCount+2, stripedSourceCount), usefulCount)
}

// chooseListedSource returns the listed provider to probe next, or nil.
func (f *fetch) chooseListedSource(now time.Time) (best *source) {
	var bestCost time.Duration
	for _, s := range f.sources {
		isCandidate := s.isListed && s.state == sourceUnconfirmed
		if !isCandidate || !f.mayProbe(now, s) || !f.mayUse(s) || f.isRedundant(s) {
			continue
		}
		if cost := f.estimateProbeCost(now, s); best == nil || cost < bestCost {
			best = s
			bestCost = cost
		}
	}
	return best
}

// mayProbe applies the path's window only if the probe would be the whole transfer.
func (f *fetch) mayProbe(now time.Time, s *source) bool {
	if s.path.isRejecting || f.isHot && f.getMissingBytes() == chunk.BlockSize {
		return s.hasRoom(now)
	}
	return !now.Before(s.getRetryTime())
}

// estimateProbeCost ranks listed providers. The random term spreads readers across them.
func (f *fetch) estimateProbeCost(now time.Time, s *source) time.Duration {
	typical := f.engine.host.roundTrip
	cost := s.path.roundTrip + f.engine.drawDuration(typical)
	if now.Sub(s.path.lastSeenAt) > sessionTTL {
		cost += s.path.roundTrip + f.engine.host.dialDelay
	}
	// A storage node gets a copy for its spare uplink.
	if !s.contact.AlwaysOn && (!s.contact.Cache || s.contact.Weight == 0) {
		// The readers of a crowd leave together, so each unresponsive cache makes the others less likely.
		cost += typical * time.Duration(1+3*min(max(f.unansweredCount, 0), 3))
	}
	if s.isRelayed() {
		cost += 10 * typical
	}
	if f.engine.directory.IsRecentlyUnresponsive(s.contact, now) {
		cost += 20 * typical
	}
	// A route that has failed must not take the turn of one that has not.
	return cost + 40*typical*time.Duration(s.failureCount)
}

// probeClosest sends up to count probes: to the predicted holders, and then in order of distance.
func (f *fetch) probeClosest(now time.Time, count int) {
	if count <= 0 {
		return
	}
	directory, window := f.engine.directory, f.search.ListWindow(now)
	if f.absence != absenceUnasked && f.search.CountActive(now) == 0 {
		// The successors of the overdue nodes are asked now, or each dead one would add its own wait.
		window = f.search.ListWindow(now.Add(exchangeTimeout))
	}
	if !f.search.IsExact() {
		directory.sortReferrers(window)
	} else if f.predicted == nil {
		f.predicted = directory.predictHolders(f.request.Key, f.request.Size, window)
	}
	for count > 0 && len(f.predicted) > 0 {
		contact := f.predicted[0]
		f.predicted = f.predicted[1:]
		if f.findSource(contact) == nil && f.probeCandidate(now, contact) {
			count--
		}
	}
	for _, contact := range append(window, f.search.ListBusy(now)...) {
		if count > 0 && f.search.IsReady(contact, now) && f.probeCandidate(now, contact) {
			count--
		}
	}
}

// probeCandidate reports whether it has sent a probe to contact.
func (f *fetch) probeCandidate(now time.Time, contact wire.Contact) bool {
	s := f.ensureSource(contact)
	isUnresponsive := now.Before(s.path.retryAt) && !s.path.isRejecting || f.engine.directory.IsRecentlyUnresponsive(contact, now)
	switch {
	case s.state == sourceFaulty, isUnresponsive && f.restartCount == 0:
		f.search.MarkFailed(contact)
	case s.state == sourceConfirmed:
		f.search.MarkAnswered(contact, wire.Peers{})
	case s.state == sourceProbing:
		f.search.MarkAsked(contact, now, s.path.roundTrip)
	case f.mayProbe(now, s):
		f.lookupAt = now
		f.redundantLookupCount++
		f.sendProbe(now, s)
		return true
	default:
		f.search.MarkBusy(contact, now, s.getRetryTime()) // Its backoff may come from other fetches.
	}
	return false
}

// sendProbe asks s whether it has the chunk, and for the other providers. Until a holder has answered,
// a stream's first chunk also asks for a block, so that the lookup is already part of the transfer.
func (f *fetch) sendProbe(now time.Time, s *source) {
	e := f.engine
	f.coveredSequence = cmp.Or(f.coveredSequence, e.fetchCount)
	get := wire.Get{Providers: true, After: f.search.GetAfter()}
	if f.assembly == nil || f.assembly.size <= chunk.BlockSize {
		get.BlockCount = 1
		get.Hashes = f.assembly == nil
		if s.damaged.has(0) && f.assembly == nil || f.expectsBody() || e.downlink.isHeldByCap() {
			get.MaxSize = duplicateSizeLimit
		}
	} else if f.trace.FirstHolder == 0 && f.precedingBytes == 0 && !e.downlink.isHeldByCap() {
		first, count := f.getUnrequested().subtract(s.damaged).findRun(1)
		get.FirstBlock = uint16(first)
		get.BlockCount = uint16(count)
		// No block verifies without the hashes, so two probes ask for them.
		get.Hashes = f.needsHashesFrom(s) || f.assembly.needsHashes() && len(f.exchanges) == 1
	}
	if f.request.Authorize != nil {
		// Only an answer with a body has the authorization.
		get.Hashes = true
		get.MaxSize = 0
	}
	// Each round of unanswered probes makes overload or a long path more likely than dead nodes.
	hedgeDelay := lookup.GetHedgeDelay(s.path.roundTrip)*time.Duration(min(1+max(f.unansweredCount, 0)/2, 12)) + e.host.dialDelay
	if f.isThrottled() {
		hedgeDelay += 2 * overloadDelay
	}
	s.state = sourceProbing
	f.search.MarkAsked(s.contact, now, hedgeDelay)
	f.openExchange(now, s, get).overdueAt = now.Add(hedgeDelay)
}
