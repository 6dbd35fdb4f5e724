package download

import (
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/nat"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// A relay is replaced if it delivers under slowRelayRatio of its holder's spare rate for
	// relayReviewInterval.
	relayReviewInterval = 1500 * time.Millisecond
	slowRelayRatio      = 0.4
	maxRelayChanges     = 4
	// routeLifetime is how long the result of a search serves later fetches.
	routeLifetime = 10 * time.Second
	// While direct holders answer, the fetches that do not lag share relayBurstBlocks relayed blocks,
	// and one more per relayBlockInterval. journal/retry-storms.md has the measurements.
	relayBurstBlocks   = 4
	relayBlockInterval = time.Second
)

// routeSearch is the state of the searches for a route to one source.
type routeSearch struct {
	// isRouteDisputed is set once an answer has listed the source without the address that it has here.
	isRouteDisputed bool
	// resolvedAt is the end of the last of resolveCount searches for a first route.
	resolvedAt   time.Time
	resolveCount int

	// reviewedBytes is what the source had delivered at the last review of its relay, at reviewedAt.
	reviewedAt    time.Time
	reviewedBytes int64
	slowRelays    []identity.NodeID
}

// resolveListed searches for routes to the replicas that have none that works.
func (f *fetch) resolveListed(now time.Time, servingCount int) {
	// A search costs 20 requests, and a holder that has crashed is never found. Without a back-off, a
	// slow download floods the neighbors of every such holder.
	maxDelay := 30 * time.Second
	if servingCount == 0 {
		maxDelay = 2 * time.Second
	}
	maxResolving := 5
	if f.downloader.dialDelay > 0 {
		maxResolving = 1
	}
	var due []*source
	for _, s := range f.sources {
		switch {
		case s.peer.resolver == f:
			maxResolving--
		case !s.isReplica || !f.needsRoute(s, now):
		case !s.contact.HasRoute() && s.resolveCount == 0 && s.peer.route.HasRoute() && now.Sub(s.peer.routeAt) < routeLifetime:
			s.contact, s.state = s.peer.route, sourceUnconfirmed
		case s.peer.resolver == nil && now.Sub(s.resolvedAt) >= min(time.Second/4<<min(2*s.resolveCount, 8), maxDelay):
			due = append(due, s)
		}
	}
	// Taking turns keeps holders that are gone, or never existed, from starving the last live one.
	slices.SortStableFunc(due, func(a, b *source) int { return a.resolvedAt.Compare(b.resolvedAt) })
	for _, s := range due[:min(len(due), max(maxResolving, 0))] {
		f.resolveSource(s)
	}
}

// needsRoute reports whether a search could improve the route to s. The nodes that list a holder are
// its neighbors, which a search would ask too. While they all give one address, silence there means
// that the holder is slow or has just crashed, and a search would only add to the load.
func (f *fetch) needsRoute(s *source, now time.Time) bool {
	isDoubtful := (s.contact.Via != nil || s.isRouteDisputed) && f.isSilent(s, now)
	return s.state == sourceUnreachable || s.state == sourceUnconfirmed && (!s.contact.HasRoute() || isDoubtful)
}

// resolveSource searches in the background for a route to a holder that is behind NAT, or has
// changed its address. All fetches that wait for that holder share the search.
func (f *fetch) resolveSource(s *source) {
	d, failedRoute := f.downloader, s.contact
	s.peer.resolver = f
	d.workers.Go(func() {
		route, err := d.finder.Resolve(f.ctx, failedRoute.ID, func(route wire.Contact) bool {
			return route.Via != nil && failedRoute.Via != nil && route.Via.ID == failedRoute.Via.ID
		})
		d.mu.Lock()
		defer d.mu.Unlock()
		now := time.Now()
		s.peer.resolver = nil
		if err != nil && f.ctx.Err() != nil {
			return // Another fetch searches again at the next tick.
		}
		s.peer.route, s.peer.routeAt = route, now
		for _, waiting := range d.listFetches() {
			if other := waiting.findSource(failedRoute); other != nil && (other == s || waiting.needsRoute(other, now)) {
				other.applyRoute(route, now)
				waiting.advance(now)
			}
		}
		d.assignRanges(now)
	})
}

// applyRoute takes the result of a search, which has no route if that failed.
func (s *source) applyRoute(route wire.Contact, now time.Time) {
	s.resolvedAt, s.resolveCount = now, s.resolveCount+1
	switch {
	case s.state != sourceUnconfirmed && s.state != sourceUnreachable:
	case route.HasRoute():
		s.contact, s.state, s.isRouteDisputed = route, sourceUnconfirmed, false
	default:
		// The only relay may be the one that failed; the next search accepts it again.
		s.contact.Via = nil
	}
}

// hasRelayBudget reports whether f may use a relay although a direct holder is only busy. A relay
// doubles the bytes just when the holders are overloaded. Half of the timeout overrides the budget.
func (f *fetch) hasRelayBudget(now time.Time) bool {
	return f.downloader.relayBudgetFullAt.Sub(now) < relayBurstBlocks*relayBlockInterval || now.Sub(f.directBlockAt) > f.request.Timeout/2
}

// chargeRelayBudget accounts for a relayed request of blockCount blocks. The debt is at most one burst.
func (d *Downloader) chargeRelayBudget(now time.Time, blockCount int) {
	refillTime := max(d.relayBudgetFullAt.Sub(now), 0) + time.Duration(blockCount)*relayBlockInterval
	d.relayBudgetFullAt = now.Add(min(refillTime, 2*relayBurstBlocks*relayBlockInterval))
}

// reviewRelay looks for a better route to a relayed holder of a large chunk: at first a direct
// session or an always-on relay, and later any other relay if this one delays the stream. The relay
// carries the ranges meanwhile.
func (f *fetch) reviewRelay(s *source, now time.Time) {
	route, elapsed := s.contact, now.Sub(s.reviewedAt)
	if route.Via == nil || elapsed < relayReviewInterval || f.assembly.getMissing().count() < minStripedBlocks {
		return
	}
	isFirstReview, rate := s.reviewedAt.IsZero(), float64(s.peer.deliveredBytes-s.reviewedBytes)/elapsed.Seconds()
	s.reviewedAt, s.reviewedBytes = now, s.peer.deliveredBytes
	switch {
	case isFirstReview:
		f.connectSource(s)
		if !route.Via.AlwaysOn {
			f.replaceRelay(s, func(relay *wire.Contact) bool { return relay.AlwaysOn })
		}
	case f.isLagging && rate < slowRelayRatio*s.peer.spareRate && len(s.slowRelays) < maxRelayChanges:
		s.slowRelays = append(s.slowRelays, route.Via.ID)
		slowRelays := slices.Clone(s.slowRelays)
		f.replaceRelay(s, func(relay *wire.Contact) bool { return !slices.Contains(slowRelays, relay.ID) })
	}
}

// replaceRelay searches in the background for a relay of s that isAccepted.
func (f *fetch) replaceRelay(s *source, isAccepted func(relay *wire.Contact) bool) {
	d, id := f.downloader, s.contact.ID
	d.workers.Go(func() {
		route, err := d.finder.Resolve(f.ctx, id, func(other wire.Contact) bool { return other.Via == nil || !isAccepted(other.Via) })
		d.handleEvent(f, func(time.Time) {
			if err != nil || s.contact.Via == nil {
				return
			}
			// The previous relay may have been too old or too congested to arrange a direct session.
			if s.contact = route; f.isLagging {
				f.connectSource(s)
			}
		})
	})
}

// connectSource tries in the background to replace the relay of s with a direct session.
func (f *fetch) connectSource(s *source) {
	d, route := f.downloader, s.contact
	d.workers.Go(func() {
		if direct := nat.Connect(f.ctx, d.endpoint, route); direct.Via == nil {
			d.handleEvent(f, func(time.Time) { s.contact = direct })
		}
	})
}
