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
func (f *fetch) seekCopies(now time.Time, isLimited bool) {
	if f.engine.host.dialDelay > 0 || f.getMissingBytes() < minStripedBytes {
		return
	}
	c := &f.copyRequest
	isDue := c.sentAt.IsZero() && len(c.refusals) == 0 && len(f.replicas) > 0 && f.trace.FirstHolder != 0
	if isLimited {
		interval := min(max(f.getDueTime()/refreshCount, minRefreshInterval), maxRefreshInterval)
		f.refreshProviders(now, interval)
		isDue = now.Sub(c.sentAt) >= max(interval, min(f.limitedTime/2, maxCopyRequestInterval))
	}
	if isDue && !f.isCopy && !slices.ContainsFunc(f.sources, f.canOfferCopies) {
		f.requestCopy(now)
	}
}

// refreshProviders asks the nearest source for the providers, unless f has asked a source anything within
// interval. Ranges that wait in a crowd's queue bring no answers, which would name the new copies.
func (f *fetch) refreshProviders(now time.Time, interval time.Duration) {
	var nearest *source
	for _, x := range f.exchanges {
		switch s := x.source; {
		case s.state != sourceConfirmed || s.isRelayed():
		case now.Sub(x.sentAt) < interval:
			return
		case x.size != UnknownSize && (nearest == nil || s.path.roundTrip < nearest.path.roundTrip):
			nearest = s
		}
	}
	if nearest != nil && now.Sub(f.copyRequest.refreshedAt) >= interval+nearest.path.roundTrip {
		f.copyRequest.refreshedAt = now
		f.openExchange(now, nearest, wire.Get{Providers: true})
	}
}

func (f *fetch) canOfferCopies(s *source) bool {
	if s.contact.Version < 3 || s.contact.Weight == 0 || s.isRelayed() || !s.mayHaveChunk() {
		return false
	}
	return s.state == sourceConfirmed || s.rejectionCount > 0 || s.isListed && !f.isOverdue(s)
}

// requestCopy asks the best node of version 3 that does not refuse. All readers choose the same
// node, so that their requests add up and only one copy is taken from the slow holders.
func (f *fetch) requestCopy(now time.Time) {
	c, key := &f.copyRequest, f.request.Key
	if len(c.refusals) >= maxCopyRefusals {
		return
	}
	previousSentAt := c.sentAt
	c.sentAt = now
	targets := f.engine.directory.listCopyTargets(key)
	if len(targets) == 0 {
		return
	}
	// The table of a new reader has only the nodes that it has contacted.
	for _, contact := range lookup.SortCopyTargets(identity.NodeID(key), slices.Concat(targets, f.search.ListWindow(now))) {
		if slices.Contains(c.refusals, contact.ID) || slices.Contains(f.replicas, contact.ID) {
			continue
		}
		c.target = f.ensureSource(contact)
		switch s := c.target; {
		case s.state == sourceUnconfirmed, s.state == sourceDenied:
			s.state = sourceProbing
			f.openExchange(now, s, wire.Get{Providers: true, CopyRequested: true})
		case s.state == sourceProbing && !f.isOverdue(s):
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
func (f *fetch) probePathCache(now time.Time) {
	// This is above most round trips, so a root that is not hot rarely causes a second probe.
	interval := max(2*f.engine.host.roundTrip, minRefreshInterval, f.stallTime/8) + f.engine.host.timeoutMargin
	switch {
	case f.request.Size != UnknownSize, now.Sub(f.copyRequest.pathProbedAt) < interval:
		return
	case f.assembly != nil && (f.assembly.size > MaxPathCachedSize || f.stallTime < interval):
		return
	}
	f.copyRequest.pathProbedAt = now
	contact, isFound := f.engine.directory.ChoosePathCache(identity.NodeID(f.request.Key), f.engine.random)
	if !isFound {
		return
	}
	contact.Cache = true
	if s := f.ensureSource(contact); (s.state == sourceUnconfirmed || s.state == sourceDenied) && !now.Before(s.getRetryTime()) {
		s.state = sourceProbing
		f.openExchange(now, s, wire.Get{Providers: true, BlockCount: 1, Hashes: true, After: f.search.GetAfter()})
	}
}

// willRedirect reports whether s will probably answer its probe by naming caches.
func (f *fetch) willRedirect(s *source) bool {
	return f.isHot && s.state == sourceProbing && !s.contact.Cache
}

// expectsBody reports whether an open request will probably bring a body.
func (f *fetch) expectsBody() bool {
	return slices.ContainsFunc(f.exchanges, func(x *exchange) bool {
		return x.get.MaxSize == 0 && !x.isOverdue && !f.willRedirect(x.source)
	})
}

// isBlockedByOthers reports whether other fetches keep f from using s: with a rejection, or by filling
// the window in which f would have to wait for its only block.
func (f *fetch) isBlockedByOthers(now time.Time, s *source) bool {
	if f.assembly.size > chunk.BlockSize {
		return f.isHot && s.path.isRejecting
	}
	return !s.hasRoom(now) && !slices.ContainsFunc(f.exchanges, func(x *exchange) bool { return x.source == s })
}

// hasNearCache reports whether f knows a cache that is probably the fastest. Otherwise several probes
// find one, which saves up to three long round trips: the handshake, the body and a retransmission.
func (f *fetch) hasNearCache() bool {
	return slices.ContainsFunc(f.sources, func(s *source) bool {
		isUsable := s.contact.Cache && s.mayHaveChunk() && !s.path.isRejecting
		return isUsable && !f.isOverdue(s) && s.path.roundTrip < f.engine.host.roundTrip*3/4
	})
}
