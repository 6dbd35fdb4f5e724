package download

import (
	"slices"
	"time"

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
)

// copyRequest is the state of a source-limited fetch's requests for copies of its chunk.
type copyRequest struct {
	// target has been asked to cache a chunk whose holders cannot offer copies.
	target   *source
	sentAt   time.Time
	refusals []identity.NodeID
	// refreshedAt is the time of the last request for providers.
	refreshedAt time.Time
}

func (c *copyRequest) recordRefusal(s *source) {
	if s == c.target {
		c.refusals = append(c.refusals, s.contact.ID)
		c.target = nil
		c.sentAt = time.Time{}
	}
}

// seekCopies runs while the sources of f are too slow.
func (f *fetch) seekCopies(now time.Time) {
	if f.engine.host.dialDelay > 0 || f.getMissingBytes() < minStripedBytes {
		return
	}
	interval := min(max(f.getDueTime()/refreshCount, minRefreshInterval), maxRefreshInterval)
	f.refreshProviders(now, interval)
	interval = max(interval, min(f.limitedTime/2, maxCopyRequestInterval))
	if !f.isCopy && now.Sub(f.copyRequest.sentAt) >= interval && !slices.ContainsFunc(f.sources, f.canOfferCopies) {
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
			f.openExchange(now, s, wire.Get{Providers: true, Starved: true})
		case s.state != sourceProbing, f.isOverdue(s):
			c.recordRefusal(s)
		}
		return
	}
}

// probePathCache follows the first probes of a fetch. The root of a download has no known size, and is
// the chunk for which a crowd overloads the closest nodes with requests alone.
func (f *fetch) probePathCache(now time.Time) {
	if f.assembly != nil || f.isCopy || f.engine.host.dialDelay > 0 {
		return
	}
	contact, isFound := f.engine.directory.ChoosePathCache(identity.NodeID(f.request.Key), f.engine.random)
	if isFound && f.findSource(contact) == nil {
		contact.Cache = true
		s := f.ensureSource(contact)
		s.state = sourceProbing
		f.openExchange(now, s, wire.Get{Providers: true, BlockCount: 1, Hashes: true})
	}
}

// expectsBody reports whether an open request will probably bring a body. The replicas of a hot chunk
// answer a probe by naming caches.
func (f *fetch) expectsBody() bool {
	return slices.ContainsFunc(f.exchanges, func(x *exchange) bool {
		willRedirect := f.isHot && x.source.state == sourceProbing && !x.source.contact.Cache
		return x.get.MaxSize == 0 && !x.isOverdue && !willRedirect
	})
}
