package download

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// duplicateSizeLimit is the largest chunk that parallel first requests may each return whole.
	duplicateSizeLimit = 2 << 10
	// stripedSourceCount is how many holders a large chunk is fetched from.
	stripedSourceCount = 3
	// scarceSourceCount replaces it while the holders cannot keep up.
	scarceSourceCount = 8
	// minStripedBlocks is the number of missing blocks from which more holders are worth finding.
	minStripedBlocks = 8
	sessionReuseTime = 10 * time.Second
	// indirectDelay is how long the downlink must have had room, and no direct block have
	// arrived, before relays help to fill it.
	indirectDelay = 600 * time.Millisecond
)

// discover sends the get-or-closer requests that find holders. Each also asks for a block, so a
// request that reaches a holder is already part of the transfer.
func (f *fetch) discover(now time.Time) {
	if f.isFollowing(now) {
		return
	}
	servingCount, probingCount, hasReplicaList := f.countSources(now)
	goal := 1
	if f.assembly != nil && f.assembly.getMissing().count() >= minStripedBlocks && !f.downloader.controls.DisableStriping {
		goal = stripedSourceCount
		// Each source of a hot chunk is shared with many readers.
		if f.isLagging || f.isHot && now.Sub(f.downloader.downlink.fullAt) > 2*sampleInterval || now.Sub(f.starvedAt) < 2*starvationInterval {
			goal = scarceSourceCount
		}
	}
	// While dials wait for the NAT table, each further one only delays the others.
	isRationed := f.downloader.dialDelay > 0
	if isRationed {
		goal = min(goal, 2)
	}
	if servingCount >= goal {
		f.exploreCaches(now)
		return
	}
	// Until a holder answers, three requests race, unless they would add to a known overload, or a
	// holder has just delivered the chunk.
	freeCount := goal - servingCount - probingCount
	if servingCount == 0 && !f.isHot && !isRationed && f.isLookingUp() {
		freeCount = max(goal, f.downloader.controls.getParallelism()) - probingCount
	}
	if f.isUnanswered(now) {
		freeCount = min(freeCount, 1-probingCount)
	}
	freeCount = f.probeListed(now, freeCount)
	isStarved := servingCount == 0 || servingCount == 1 && now.Sub(f.progressAt) > time.Second
	if f.needsIndirectSources(now) {
		f.resolveListed(now, servingCount)
	}
	// A holder that has the records has named all the others.
	if isStarved && !f.isWaitingForCache(now) || !hasReplicaList && !f.isHot {
		f.probeCandidates(now, freeCount, servingCount)
	}
	if servingCount == 0 {
		f.concludeSearch(now)
	}
}

// isUnanswered reports whether the first probes are all overdue, which dead nodes alone rarely explain.
// The caches of a hot chunk are the exception, because the readers of a crowd leave together.
// It is false after a quarter of the timeout, which one probe at a time could spend on dead nodes.
func (f *fetch) isUnanswered(now time.Time) bool {
	return !f.isHot && f.answeredRound == 0 && f.unansweredCount >= lookup.Parallelism && now.Sub(f.trace.Start) < f.request.Timeout/4
}

// needsIndirectSources reports whether holders behind NAT are worth their cost: a lookup each, and
// twice the bytes through a relay. They are if no direct holder is delivering or about to, or if
// the direct ones lag, or deliver nothing while the downlink is idle.
func (f *fetch) needsIndirectSources(now time.Time) bool {
	downlink := &f.downloader.downlink
	isIdle := now.Sub(f.directBlockAt) > indirectDelay && now.Sub(downlink.fullAt) > indirectDelay && !downlink.isShortOfCPU()
	if f.isLagging || isIdle && f.hasRelayBudget(now) {
		return true
	}
	return !slices.ContainsFunc(f.sources, func(s *source) bool {
		isPromising := s.state == sourceConfirmed || s.state == sourceUnconfirmed && s.isListed() && s.contact.HasRoute()
		return isPromising && s.contact.Via == nil && !f.isStalled(s)
	})
}

// needsRelay reports whether to read from the relayed holder s. A relay that is serving the chunk
// itself would spend the same uplink on relayed blocks.
func (f *fetch) needsRelay(s *source, now time.Time) bool {
	relay := f.findSource(*s.contact.Via)
	return (relay == nil || !f.canServe(relay, now) || f.isStalled(relay)) && f.needsIndirectSources(now)
}

// isWaitingForCache reports whether a busy cache of a hot chunk will soon take a retry, which
// spares the nodes closest to the key.
func (f *fetch) isWaitingForCache(now time.Time) bool {
	return f.isHot && now.Sub(f.progressAt) < 2*time.Second && slices.ContainsFunc(f.sources, func(s *source) bool {
		return s.isCache && !s.isReplica && (s.state == sourceConfirmed || s.state == sourceUnconfirmed) && !s.peer.isAccepting(f.request.Key, now)
	})
}

// countSources counts the sources that are delivering on time, and the probes not yet hedged.
func (f *fetch) countSources(now time.Time) (servingCount, probingCount int, hasReplicaList bool) {
	for _, s := range f.sources {
		hasReplicaList = hasReplicaList || s.isReplica
		if f.canServe(s, now) && !f.isStalled(s) && (s.contact.Via == nil || f.needsRelay(s, now)) {
			servingCount++
		}
	}
	for _, p := range f.pieces {
		if p.source.state == sourceUnconfirmed && now.Before(p.lateAt) {
			probingCount++
		}
	}
	return servingCount, probingCount, hasReplicaList
}

func (f *fetch) isStalled(s *source) bool {
	for _, p := range f.pieces {
		if p.source == s && p.isLate {
			return true
		}
	}
	return false
}

// probeListed asks listed providers, best first, and returns how many requests are still free.
func (f *fetch) probeListed(now time.Time, freeCount int) int {
	for ; freeCount > 0; freeCount-- {
		var best *source
		var bestCost time.Duration
		for _, s := range f.sources {
			if !s.isListed() || s.state != sourceUnconfirmed || s.pieceCount > 0 || !s.contact.HasRoute() || !s.peer.isAccepting(f.request.Key, now) {
				continue
			}
			if s.contact.Via != nil && !f.needsRelay(s, now) {
				continue
			}
			if cost := f.estimateProbeCost(s, now); best == nil || cost < bestCost {
				best, bestCost = s, cost
			}
		}
		if best == nil {
			break
		}
		f.probe(best, now)
	}
	return freeCount
}

// estimateProbeCost ranks listed providers. The random term spreads readers across them.
func (f *fetch) estimateProbeCost(s *source, now time.Time) time.Duration {
	cost := s.peer.roundTrip
	if f.isHot {
		// The holders of a hot chunk differ more in their backlog than in their RTT.
		cost = s.peer.estimateDelay(chunk.BlockSize) + s.peer.getBacklogPenalty(now)
	}
	cost += rand.N(100 * time.Millisecond)
	if now.Sub(s.peer.heardAt) > sessionReuseTime {
		cost += s.peer.roundTrip // A handshake comes first.
	}
	if !s.contact.AlwaysOn {
		// Readers of one crowd leave together, so each silent one makes the others less likely.
		cost += 100 * time.Millisecond * time.Duration(1+3*min(f.unansweredCount, 3))
	}
	if s.contact.Via != nil {
		cost += time.Second
	}
	if f.downloader.finder.IsRecentlySilent(s.contact, now) {
		cost += 2 * time.Second
	}
	return cost
}

// isSilent reports whether a probe of s has gone unanswered for long enough to doubt its route.
func (f *fetch) isSilent(s *source, now time.Time) bool {
	for _, p := range f.pieces {
		if p.source == s && now.Sub(p.lateAt) > 700*time.Millisecond {
			return true
		}
	}
	return false
}

// probeCandidates asks the nodes closest to the key: in order of distance while the lookup is
// still approaching, and in order of placement once it has arrived.
func (f *fetch) probeCandidates(now time.Time, freeCount, servingCount int) {
	// Owners that know no replica suggest an absent key, which takes a quorum to establish.
	if servingCount == 0 && f.search.TallyAnswers().OwnerCount >= 2 && !f.hasUntriedReplica(now) {
		freeCount = routing.NeighborhoodSize - f.search.CountActive(now)
	}
	if freeCount <= 0 {
		return
	}
	window := f.search.ListWindow(now)
	if nearCount := min(len(window), routing.NeighborhoodSize); f.search.IsExact() {
		copy(window, f.downloader.finder.Rank(f.request.Key, window[:nearCount]))
	} else if f.downloader.endpoint.Version >= 3 {
		// Any wide table knows the holders, so the nearest in time beats the nearest in ID.
		slices.SortStableFunc(window, func(a, b wire.Contact) int {
			return cmp.Compare(f.estimateReferralDelay(a), f.estimateReferralDelay(b))
		})
	}
	for _, contact := range window {
		if !f.search.IsReady(contact, now) {
			continue
		}
		if f.restartCount == 0 && f.downloader.finder.IsRecentlySilent(contact, now) {
			f.search.MarkFailed(contact)
			continue
		}
		s := f.ensureSource(contact)
		if s.state == sourceLiar {
			f.search.MarkFailed(contact)
		}
		if s.state == sourceLiar || s.state == sourceConfirmed || s.pieceCount > 0 || !s.peer.isAccepting(f.request.Key, now) {
			continue
		}
		s.contact, s.state = contact, sourceUnconfirmed
		f.probe(s, now)
		if freeCount--; freeCount == 0 {
			return
		}
	}
}

// estimateReferralDelay returns how soon contact would name the holders, if it has a wide table.
func (f *fetch) estimateReferralDelay(contact wire.Contact) time.Duration {
	if contact.Version < 3 {
		return time.Hour
	}
	return f.downloader.endpoint.Table.EstimateRoundTrip(contact.ID)
}

// hasUntriedReplica reports whether a listed holder may still deliver without further lookup.
func (f *fetch) hasUntriedReplica(now time.Time) bool {
	for _, s := range f.sources {
		mayAnswer := s.state == sourceUnconfirmed && s.contact.HasRoute() && (s.isReplica && !f.needsRoute(s, now) || !f.isSilent(s, now))
		if s.isListed() && (s.state == sourceConfirmed || mayAnswer) {
			return true
		}
	}
	return false
}

// probe asks an unconfirmed source for a block that no other request covers. If there is none,
// it asks only whether the source has the chunk, unless the chunk is tiny.
func (f *fetch) probe(s *source, now time.Time) {
	f.coveredSequence = cmp.Or(f.coveredSequence, f.downloader.fetchCount)
	claimed, hashesClaimCount := f.getClaimed()
	get := wire.Get{Key: f.request.Key, BlockCount: 1, Providers: true, After: f.search.GetAfter()}
	if a := f.assembly; a == nil || a.size <= chunk.BlockSize {
		get.Hashes = a == nil
		if claimed.has(0) {
			get.MaxSize = duplicateSizeLimit
		}
	} else {
		first, count := a.getMissing().subtract(claimed).findRun(1)
		get.FirstBlock, get.BlockCount = uint16(first), uint16(count)
		// No block verifies without the hashes, so two requests ask for them.
		get.Hashes = a.needsHashes() && hashesClaimCount < 2
	}
	hedgeDelay := f.scaleBackoff(f.downloader.controls.getHedgeDelay(s.peer.roundTrip), f.unansweredCount) + f.downloader.dialDelay
	if f.isUnanswered(now) {
		hedgeDelay *= 2
	}
	if f.isHot {
		hedgeDelay += hotQueueDelay
	}
	f.search.MarkAsked(s.contact, now, hedgeDelay)
	f.startPiece(s, get, now, hedgeDelay)
}

// scaleBackoff lengthens a delay once a fetch without a holder has met more failures than bad luck
// explains. Overload is then the likely cause, and prompt retries would sustain it.
func (f *fetch) scaleBackoff(delay time.Duration, failureCount int) time.Duration {
	const toleratedCount, maxFactor = 4, 12
	if failureCount <= toleratedCount || f.assembly != nil && !f.assembly.received.isEmpty() {
		return delay
	}
	delay *= time.Duration(min(failureCount-toleratedCount+1, maxFactor))
	return delay/2 + rand.N(delay)
}
