package download

import (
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
	// A chunk that longDownloadBytes follow has time to find sources one by one, which saves handshakes.
	longDownloadBytes = 64 * chunk.MaxSize
	// Any wide table names the holders of a large chunk, so a second request only guards against a loss.
	wideReferrerCount = 2
	// After freeLookupCount requests that have found no new provider, each further one waits lookupDelayStep
	// longer than the last, up to maxLookupDelay.
	freeLookupCount                 = 4
	lookupDelayStep, maxLookupDelay = 100 * time.Millisecond, time.Second
)

// discoverSources sends probes: get-or-closer requests to listed providers, and to the nodes closest
// to the key while no provider is known to be alive.
func (l *locator) discoverSources(now time.Time) {
	servingCount, probingCount, liveCount := 0, 0, 0
	for _, s := range l.sources {
		isProbing := s.state == sourceProbing && !s.isOverdue()
		// Once the replicas are listed, a probe to another node will find no source.
		if isProbing && (s.isListed || len(l.replicas) == 0) && !l.willRedirect(s) {
			probingCount++
		}
		if l.transfer.isServing(s) && l.transfer.mayUse(s) && !l.isBlockedByOthers(now, s) {
			servingCount++
		}
		if s.state == sourceConfirmed || s.isListed && s.mayHaveChunk() && (isProbing || s.rejectionCount > 0) {
			liveCount++
		}
	}
	if l.isHot && !l.expectsBody() && !l.isThrottled() {
		probingCount = 0 // None of the open probes will bring a block.
	}
	freeCount := l.getSourceGoal(servingCount) - servingCount - probingCount
	for ; freeCount > 0; freeCount-- {
		s := l.chooseListedSource(now)
		if s == nil {
			break
		}
		l.sendProbe(now, s)
	}
	l.keepQueuePositions(now)
	if l.demand.clock.risksTimeout() {
		l.probeUntriedReplicas(now)
	} else if l.isThrottled() && l.hasExchange(func(x *exchange) bool { return !x.isOverdue && x.source.isListed }) {
		return
	}
	l.improveRoutes(now)

	isListed := len(l.replicas) > 0 || l.cacheCount > 0 && liveCount > 0
	switch {
	case !isListed && liveCount == 0 && l.search.CountEmptyAnswers() >= 2:
		// The key is probably absent, which takes the answers of all the closest nodes to establish.
		freeCount = routing.NeighborhoodSize - l.search.CountActive(now)
		// The voters cost as many dials again, and a few nodes that have just joined also know no replica.
		if l.search.CountEmptyAnswers() >= routing.NeighborhoodSize/2 {
			l.checkAbsence()
		}
	case !isListed && l.search.IsExact() && l.predicted == nil:
		freeCount += probingCount // The open probes will only name the closest nodes again.
	case !isListed:
		// A holder beyond the closest nodes has no records, and names no other.
	case liveCount > 0 && !l.demand.clock.isStalled(), now.Sub(l.lookupAt) < l.getLookupDelay(liveCount):
		return
	case l.getLookupDelay(liveCount) > 0:
		freeCount = 1
	default:
		freeCount -= l.search.CountActive(now)
	}
	if l.answeredRound == 0 && l.unansweredCount > 0 {
		// A node that is joining may have found the one live bootstrap peer meanwhile.
		for _, contact := range l.network.directory.AddNewPeers(l.search) {
			l.probeCandidate(now, contact)
		}
	}
	l.probeClosest(now, freeCount)
	if liveCount == 0 || l.demand.clock.isStalled() {
		l.concludeSearch(now, liveCount > 0 && !l.demand.clock.risksTimeout())
	}
}

// keepQueuePositions asks again when a holder has said so, whatever the source goal. The fetch would otherwise lose its position.
func (l *locator) keepQueuePositions(now time.Time) {
	for _, s := range l.sources {
		if s.isQueued() && s.state == sourceUnconfirmed && l.demand.clock.isStalled() && l.mayProbe(now, s) {
			l.sendProbe(now, s)
		}
	}
}

// probeUntriedReplicas ignores the source goal, which dead or busy providers can occupy until the timeout.
// A route that has failed counts as untried while it delivers to other fetches.
func (l *locator) probeUntriedReplicas(now time.Time) {
	for _, s := range l.sources {
		isUntried := !s.isProbed || s.rejectionCount == 0 && now.Sub(s.path.deliveredAt) < stallThreshold
		if isUntried && s.state == sourceUnconfirmed && slices.Contains(l.replicas, s.contact.ID) && l.mayProbe(now, s) && l.mayDial(now, s.contact) {
			l.sendProbe(now, s)
		}
	}
}

// getLookupDelay paces the lookup of a chunk whose providers are listed. Busy or slow ones must not
// multiply lookups, nor false ones prevent them.
func (l *locator) getLookupDelay(liveCount int) time.Duration {
	if liveCount > 0 {
		return maxLookupDelay
	}
	return min(time.Duration(l.redundantLookupCount-freeLookupCount)*lookupDelayStep, maxLookupDelay)
}

// getSourceGoal returns how many sources should be serving or being probed.
func (l *locator) getSourceGoal(servingCount int) int {
	usefulCount := int(min(1+l.demand.missingBytes/minStripedBytes, maxSourceCount))
	isSufficient := l.demand.supply.level == supplySufficient
	switch {
	case isSufficient && l.network.host.dialDelay > 0:
		return 1
	case isSufficient && l.demand.followingBytes > longDownloadBytes:
		if supply := l.demand.supply; supply.isSourceBound && supply.directRate < supplyRatio*l.demand.downlinkRate {
			return min(servingCount+1, stripedSourceCount, usefulCount)
		}
		return 1
	case l.network.host.dialDelay > 0, l.isThrottled():
		return min(2, usefulCount) // Each further dial would delay the others.
	case l.demand.size == UnknownSize && l.unansweredCount > lookup.Parallelism:
		return 2 // A whole round without an answer shows overload more often than dead nodes.
	case l.demand.size == UnknownSize && !l.isHot && l.search.IsExact():
		// A whole download waits for this chunk, so all replicas but the one behind NAT are asked.
		return placement.ReplicaCount - 1
	case servingCount == 0 && (!l.isHot || !l.hasNearCache()):
		return max(min(stripedSourceCount, usefulCount), lookup.Parallelism)
	case isSufficient:
		return min(stripedSourceCount, usefulCount)
	}
	return min(max(servingCount+2, stripedSourceCount), usefulCount)
}

// chooseListedSource returns the listed provider to probe next, or nil.
func (l *locator) chooseListedSource(now time.Time) (best *source) {
	var bestCost time.Duration
	for _, s := range l.sources {
		isCandidate := s.isListed && s.state == sourceUnconfirmed
		if !isCandidate || !l.mayProbe(now, s) || !l.transfer.mayUse(s) || l.transfer.isRedundant(s) || !l.mayDial(now, s.contact) {
			continue
		}
		if cost := l.estimateProbeCost(now, s); best == nil || cost < bestCost {
			best = s
			bestCost = cost
		}
	}
	return best
}

// mayProbe applies the path's window only if the probe would be the whole transfer.
func (l *locator) mayProbe(now time.Time, s *source) bool {
	if s.path.isRejecting || l.isHot && l.demand.missingBytes == chunk.BlockSize {
		return s.hasRoom(now)
	}
	return !now.Before(s.getRetryTime())
}

// estimateProbeCost ranks listed providers. The random term spreads readers across them.
func (l *locator) estimateProbeCost(now time.Time, s *source) time.Duration {
	typical := l.network.host.roundTrip
	cost := s.path.roundTrip + l.network.drawDuration(typical) + l.network.directory.EstimateSetupTime(s.contact)
	if now.Sub(s.path.lastSeenAt) > sessionTTL {
		cost += s.path.roundTrip + l.network.host.dialDelay
	}
	// A storage node gets a copy for its spare uplink.
	if !s.contact.AlwaysOn && (!s.contact.Cache || s.contact.Weight == 0) {
		// The readers of a crowd leave together, so each unresponsive cache makes the others less likely.
		cost += typical * time.Duration(1+3*min(max(l.unansweredCount, 0), 3))
	}
	if s.isRelayed() {
		cost += 10 * typical
	}
	if l.network.directory.IsRecentlyUnresponsive(s.contact, now) {
		cost += 20 * typical
	}
	// A route that has failed must not take the turn of one that has not.
	return cost + 40*typical*time.Duration(s.failureCount)
}

// probeClosest sends up to count probes: to the predicted holders, and then in order of distance.
func (l *locator) probeClosest(now time.Time, count int) {
	if count <= 0 || len(l.replicas) == 0 && l.probeSuggested(now, count) {
		return
	}
	l.beginSearch()
	directory, window := l.network.directory, l.search.ListWindow(now)
	if l.absence != absenceUnasked && l.search.CountActive(now) == 0 {
		// The successors of the overdue nodes are asked now, or each dead one would add its own wait.
		window = l.search.ListWindow(now.Add(exchangeTimeout))
	}
	if !l.search.IsExact() {
		directory.sortReferrers(window, l.demand.isManifest || l.demand.statedSize >= placement.MinLargeChunkSize)
		if len(window) > 0 && window[0].Version >= 3 && l.demand.statedSize >= placement.MinLargeChunkSize {
			count = min(count, wideReferrerCount-l.search.CountActive(now))
		}
	} else if l.predicted == nil {
		l.predicted = directory.predictHolders(l.key, l.demand.statedSize, window)
	}
	for count > 0 && len(l.predicted) > 0 {
		contact := l.predicted[0]
		isNew := l.findSource(contact) == nil
		if isNew && !l.mayDial(now, contact) {
			return
		}
		l.predicted = l.predicted[1:]
		if isNew && l.probeLikelyHolder(now, contact) {
			count--
		}
	}
	for _, contact := range append(window, l.search.ListBusy(now)...) {
		if count > 0 && l.search.IsReady(contact, now) && l.mayDial(now, contact) && l.probeCandidate(now, contact) {
			count--
		}
	}
}

// probeLikelyHolder is probeCandidate for a predicted or suggested holder.
func (l *locator) probeLikelyHolder(now time.Time, contact wire.Contact) bool {
	isSent := l.probeCandidate(now, contact)
	if isSent {
		l.likelySources = append(l.likelySources, l.findSource(contact))
	}
	return isSent
}

// isExpectedHolder reports whether s is listed or, until an answer lists the replicas, predicted. A holder beyond the
// nodes closest to the key has no records, so the first answer often lists none.
func (l *locator) isExpectedHolder(s *source) bool {
	return s.isListed || len(l.replicas) == 0 && s.state == sourceProbing && slices.Contains(l.likelySources, s)
}

// probeCandidate reports whether it has sent a probe to contact.
func (l *locator) probeCandidate(now time.Time, contact wire.Contact) bool {
	s := l.ensureSource(contact)
	isUnresponsive := now.Before(s.path.retryAt) && !s.path.isRejecting || l.network.directory.IsRecentlyUnresponsive(contact, now)
	switch {
	case s.state == sourceFaulty, isUnresponsive && l.restartCount == 0:
		l.search.MarkFailed(contact)
	case s.state == sourceConfirmed:
		l.search.MarkAnswered(contact, wire.Peers{})
	case s.state == sourceProbing:
		l.search.MarkAsked(contact, now, s.path.roundTrip)
	case l.mayProbe(now, s):
		l.lookupAt = now
		l.redundantLookupCount++
		l.sendProbe(now, s)
		return true
	default:
		l.search.MarkBusy(contact, now, s.getRetryTime()) // Its backoff may come from other fetches.
	}
	return false
}

// sendProbe asks s whether it has the chunk, and for the other providers.
func (l *locator) sendProbe(now time.Time, s *source) {
	get := l.transfer.addProbePayload(now, s, l.addSuggestionRequest(wire.Get{Providers: true, After: l.search.GetAfter()}))
	if !s.isQueued() && l.demand.clock.isStalled() && !l.demand.isCopy && slices.ContainsFunc(l.sources, (*source).isQueued) {
		// The block would count as requested, most likely from a dead node, and the live holder would not be asked in its turn.
		get.BlockCount = 0
		get.MaxSize = duplicateSizeLimit
	}
	// Each round of unanswered probes makes overload or a long path more likely than dead nodes.
	hedgeDelay := lookup.GetHedgeDelay(s.path.roundTrip)*time.Duration(min(1+max(l.unansweredCount, 0)/2, 12)) + l.network.host.dialDelay
	hedgeDelay += l.network.directory.EstimateSetupTime(s.contact)
	if l.isThrottled() {
		hedgeDelay += 2 * overloadDelay
	}
	if s.path.needsDial(now) {
		l.network.dials.FreeCount--
	}
	s.state = sourceProbing
	l.search.MarkAsked(s.contact, now, hedgeDelay)
	l.transfer.openExchange(now, s, get).overdueAt = now.Add(hedgeDelay)
}

func (l *locator) isThrottled() bool { return l.network.isThrottled(l.demand.size) }
