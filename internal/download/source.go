package download

import (
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// maxProviderCount bounds the replicas of one fetch, and its caches, so neither can crowd out the other.
	maxProviderCount = 64
	// maxRouteCount bounds the sources that lists can add for one node.
	maxRouteCount = 4
)

type sourceState uint8

const (
	sourceUnconfirmed sourceState = iota // Not asked yet, or it has only rejected.
	sourceProbing                        // Its first request is open.
	sourceConfirmed                      // It answered DATA.
	sourceDenied                         // It answered PEERS.
	sourceUnreachable                    // Its route failed.
	sourceFaulty                         // It sent something that failed verification.
)

// source is one route to a node that may have the chunk of a fetch. A holder with two relays is two
// sources, each with its own rate, so the scheduler also chooses among relays.
type source struct {
	contact wire.Contact
	path    *path
	state   sourceState
	// isListed is set if an answer named the node as a replica or a cache.
	isListed bool
	// size is the chunk's size according to a confirmed source.
	size              int
	sizeAdoptionCount int
	hasDelivered      bool
	// isProbed is set by its first request, and failureCount counts the failures of its route.
	isProbed     bool
	failureCount int
	failedAt     time.Time
	// wasConfirmed is set if it has ever answered DATA.
	wasConfirmed bool
	// damaged are the blocks that it has said it lacks, the latest at damagedAt.
	damaged   blockSet
	damagedAt time.Time
	// After rejectionCount rejections in a row, the fetch waits backoff longer than the path does, so
	// that other chunks get their turns.
	rejectionCount int
	backoff        time.Duration
	// streakCount counts its blocks since its last rejection.
	streakCount int
}

func (s *source) isRelayed() bool { return s.contact.Via != nil }

// mayHaveChunk is false once s has denied the chunk or failed.
func (s *source) mayHaveChunk() bool { return s.state <= sourceConfirmed }

func (s *source) getRetryTime() time.Time { return s.path.retryAt.Add(s.backoff) }

// hasRoom reports whether s may get another request.
func (s *source) hasRoom(now time.Time) bool {
	return !now.Before(s.getRetryTime()) && s.path.hasRoom()
}

func (f *fetch) findSource(contact wire.Contact) *source {
	for _, s := range f.sources {
		if s.contact.ID == contact.ID && getRoute(s.contact) == getRoute(contact) {
			return s
		}
	}
	return nil
}

// ensureSource returns the source for the route of contact, which it adds if necessary.
func (f *fetch) ensureSource(contact wire.Contact) *source {
	s := f.findSource(contact)
	if s == nil {
		s = &source{contact: contact, path: f.engine.ensurePath(contact)}
		f.sources = append(f.sources, s)
	}
	return s
}

func (f *fetch) countSources(isCounted func(*source) bool) (count int) {
	for _, s := range f.sources {
		if isCounted(s) {
			count++
		}
	}
	return count
}

// addProviders takes the replicas and caches out of a received list.
func (f *fetch) addProviders(now time.Time, contacts wire.Contacts) {
	for _, contact := range contacts {
		switch {
		case contact.ID == f.engine.self:
		case contact.Replica && f.addReplica(now, contact.ID):
			f.addListedSource(contact)
		case contact.Cache && f.cacheCount < maxProviderCount && f.addListedSource(contact):
			f.cacheCount++
		}
	}
}

// addReplica returns false if f has no room for the replica.
func (f *fetch) addReplica(now time.Time, id identity.NodeID) bool {
	if slices.Contains(f.replicas, id) {
		return true
	}
	if len(f.replicas) == maxProviderCount {
		return false
	}
	f.replicas = append(f.replicas, id)
	if contact, isKnown := f.engine.findRecentRoute(now, id); isKnown {
		f.addListedSource(contact)
	}
	return true
}

// addListedSource reports whether contact is a newly listed source.
func (f *fetch) addListedSource(contact wire.Contact) bool {
	if !contact.HasRoute() || f.countSources(func(s *source) bool { return s.contact.ID == contact.ID }) >= maxRouteCount {
		return false
	}
	s := f.ensureSource(contact)
	if s.isListed {
		return false
	}
	s.contact.Cache = contact.Cache
	s.isListed = true
	f.redundantLookupCount = 0
	if s.state == sourceDenied {
		s.state = sourceUnconfirmed // It has obtained the chunk since.
	}
	return true
}

// canServe reports whether s has the chunk, at the assumed size.
func (f *fetch) canServe(s *source) bool {
	return s.state == sourceConfirmed && s.size == f.assembly.size
}

// mayDeliver reports whether s has answered as a holder, busy or not, and has a block that f lacks.
func (f *fetch) mayDeliver(s *source) bool {
	if s.state != sourceConfirmed && (s.rejectionCount == 0 || !s.mayHaveChunk()) {
		return false
	}
	return s.damaged.isEmpty() || f.assembly != nil && !f.assembly.getMissing().subtract(s.damaged).isEmpty()
}

// damageReportTTL is how long a stalled fetch waits before it asks for damaged blocks again.
const damageReportTTL = 3 * time.Second

// expireDamageReports lets f use a replica that its holder has rewritten meanwhile.
func (f *fetch) expireDamageReports(now time.Time) {
	// Request.OnMissing needs an interval in which no source may deliver.
	isPending := func(s *source) bool { return !s.damaged.isEmpty() && now.Sub(s.damagedAt) < damageReportTTL }
	if f.stallTime < damageReportTTL || slices.ContainsFunc(f.sources, isPending) {
		return
	}
	for _, s := range f.sources {
		s.damaged = blockSet{}
	}
}

// reviveDelay paces the retries of a failed source.
const reviveDelay = time.Second

// reviveSources retries a failed route once it delivers to other fetches, or if it has led to a holder and
// f has stalled. A holder does not list itself, so no route search may be due, and a lookup waits for dead nodes.
func (f *fetch) reviveSources(now time.Time) {
	for _, s := range f.sources {
		if s.state != sourceUnreachable {
			continue
		}
		isDelivering := s.path.deliveredAt.Sub(s.failedAt) > reviveDelay
		switch {
		case s.wasConfirmed && isDelivering:
			s.state = sourceConfirmed
		case s.isListed && isDelivering, s.wasConfirmed && f.isStalled() && now.Sub(s.failedAt) > reviveDelay:
			s.state = sourceUnconfirmed
			s.isListed = true
		}
	}
}

// isOverdue reports whether a request of f to s is.
func (f *fetch) isOverdue(s *source) bool {
	return slices.ContainsFunc(f.exchanges, func(x *exchange) bool { return x.source == s && x.isOverdue })
}

// isServing reports whether s has the chunk, and is neither rejecting nor late.
func (f *fetch) isServing(s *source) bool {
	return f.canServe(s) && f.mayDeliver(s) && s.rejectionCount == 0 && !f.isOverdue(s)
}

// isRedundant reports whether s would use an uplink that serves f directly: its own node's or its relay's.
func (f *fetch) isRedundant(s *source) bool {
	return slices.ContainsFunc(f.sources, func(other *source) bool {
		sharesUplink := other.contact.ID == s.contact.ID || s.isRelayed() && other.contact.ID == s.contact.Via.ID
		return sharesUplink && !other.isRelayed() && f.isServing(other)
	})
}
