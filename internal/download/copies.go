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
	// A fetch asks for providers refreshCount times until it is due, within these intervals.
	refreshCount                           = 4
	minRefreshInterval, maxRefreshInterval = 150 * time.Millisecond, time.Second
	// The interval of requests for a copy doubles from there up to maxCopyRequestInterval.
	maxCopyRequestInterval = 2 * time.Second
	maxCopyRefusals        = 8
	// MaxPathCachedSize is the largest chunk that a path cache keeps.
	MaxPathCachedSize = 2 * chunk.BlockSize
)

// copyRequest is the state of a fetch's search for copies of its chunk.
type copyRequest struct {
	// target has been asked to cache a chunk whose holders cannot offer copies.
	target   *source
	sentAt   time.Time
	refusals []identity.NodeID
	// refreshedAt is the time of the last request for providers.
	refreshedAt time.Time
	// pathProbedAt is the time of the last probe to a path cache.
	pathProbedAt time.Time
}

func (c *copyRequest) recordRefusal(s *source) {
	if s == c.target {
		c.refusals = append(c.refusals, s.contact.ID)
		c.target = nil
		c.sentAt = time.Time{}
	}
}

// seekCopies finds the copies of a chunk whose sources are too slow. If they are too old to offer copies,
// it requests one at least once, because a crowd's arrivals precede its load by seconds.
func (l *locator) seekCopies(now time.Time) {
	if l.network.host.dialDelay > 0 || l.demand.missingBytes < minStripedBytes {
		return
	}
	c := &l.copyRequest
	isDue := c.sentAt.IsZero() && len(c.refusals) == 0 && len(l.replicas) > 0 && l.hasFoundHolder
	if l.demand.supply.needsCopies {
		interval := min(max(l.demand.dueTime/refreshCount, minRefreshInterval), maxRefreshInterval)
		l.refreshProviders(now, interval)
		isDue = now.Sub(c.sentAt) >= max(interval, min(l.demand.supply.limitedTime/2, maxCopyRequestInterval))
	}
	if isDue && !l.demand.isCopy && !l.network.dials.isScarce() && !slices.ContainsFunc(l.sources, l.canOfferCopies) {
		l.requestCopy(now)
	}
}

// refreshProviders asks the nearest source for the providers, unless the fetch has asked a source anything within
// interval. Ranges that wait in a crowd's queue bring no answers, which would name the new copies.
func (l *locator) refreshProviders(now time.Time, interval time.Duration) {
	var nearest *source
	for _, x := range l.exchanges {
		switch s := x.source; {
		case s.state != sourceConfirmed || s.isRelayed():
		case now.Sub(x.sentAt) < interval:
			return
		case x.size != UnknownSize && (nearest == nil || s.path.roundTrip < nearest.path.roundTrip):
			nearest = s
		}
	}
	if nearest != nil && now.Sub(l.copyRequest.refreshedAt) >= interval+nearest.path.roundTrip {
		l.copyRequest.refreshedAt = now
		l.transfer.openExchange(now, nearest, wire.Get{Providers: true})
	}
}

func (l *locator) canOfferCopies(s *source) bool {
	if s.contact.Version < 3 || s.contact.Weight == 0 || s.isRelayed() || !s.mayHaveChunk() {
		return false
	}
	return s.state == sourceConfirmed || s.rejectionCount > 0 || s.isListed && !s.isOverdue()
}

// requestCopy asks the best node of version 3 that does not refuse. All readers choose the same
// node, so that their requests add up and only one copy is taken from the slow holders.
func (l *locator) requestCopy(now time.Time) {
	c, key := &l.copyRequest, l.key
	if len(c.refusals) >= maxCopyRefusals {
		return
	}
	previousSentAt := c.sentAt
	c.sentAt = now
	targets := l.network.directory.listCopyTargets(key)
	if len(targets) == 0 {
		return
	}
	// The table of a new reader has only the nodes that it has contacted.
	for _, contact := range lookup.SortCopyTargets(identity.NodeID(key), slices.Concat(targets, l.search.ListWindow(now))) {
		if slices.Contains(c.refusals, contact.ID) || slices.Contains(l.replicas, contact.ID) {
			continue
		}
		c.target = l.ensureSource(contact)
		switch s := c.target; {
		case s.state == sourceUnconfirmed, s.state == sourceDenied:
			s.state = sourceProbing
			l.transfer.openExchange(now, s, wire.Get{Providers: true, CopyRequested: true})
		case s.state == sourceProbing && !s.isOverdue():
			c.sentAt = previousSentAt
		default:
			c.recordRefusal(s)
		}
		return
	}
}

// probePathCache follows the first probes for the root of a download, which has no known size, and for
// which a crowd overloads the closest nodes with requests alone. It is repeated, so that one copy
// reaches all path caches even while the holders can serve nobody.
func (l *locator) probePathCache(now time.Time) {
	// This is above most round trips, so a root that is not hot rarely causes a second probe.
	interval := max(2*l.network.host.roundTrip, minRefreshInterval, l.demand.clock.stallTime/8) + l.network.host.timeoutMargin
	switch {
	case l.demand.statedSize != UnknownSize, now.Sub(l.copyRequest.pathProbedAt) < interval:
		return
	case l.demand.size != UnknownSize && (l.demand.size > MaxPathCachedSize || l.demand.clock.stallTime < interval):
		return
	}
	l.copyRequest.pathProbedAt = now
	contact, isFound := l.network.directory.ChoosePathCache(identity.NodeID(l.key), l.network.random)
	if !isFound || !l.mayDial(now, contact) {
		return
	}
	contact.Cache = true
	if s := l.ensureSource(contact); (s.state == sourceUnconfirmed || s.state == sourceDenied) && !now.Before(s.getRetryTime()) {
		s.state = sourceProbing
		l.transfer.openExchange(now, s, wire.Get{Providers: true, BlockCount: 1, Hashes: true, After: l.search.GetAfter()})
	}
}

// isBlockedByOthers reports whether other fetches keep the fetch from using s: with a rejection, or by filling
// the window in which the fetch would have to wait for its only block.
func (l *locator) isBlockedByOthers(now time.Time, s *source) bool {
	if l.demand.size > chunk.BlockSize {
		return l.isHot && s.path.isRejecting
	}
	return !s.hasRoom(now) && s.openCount == 0
}

// hasNearCache reports whether the fetch knows a cache that is probably the fastest. Otherwise several probes
// find one, which saves up to three long round trips: the handshake, the body and a retransmission.
func (l *locator) hasNearCache() bool {
	return slices.ContainsFunc(l.sources, func(s *source) bool {
		isUsable := s.contact.Cache && s.mayHaveChunk() && !s.path.isRejecting
		return isUsable && !s.isOverdue() && s.path.roundTrip < l.network.host.roundTrip*3/4
	})
}
