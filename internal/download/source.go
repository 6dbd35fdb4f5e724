package download

import (
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/wire"
)

// maxSources bounds what peers can add to one fetch. Replicas and caches each have this many
// entries, so neither can crowd out the other.
const maxSources = 64

type sourceState uint8

const (
	sourceUnconfirmed sourceState = iota // Listed or predicted.
	sourceConfirmed                      // Answered DATA.
	sourceDenied                         // Answered PEERS.
	sourceUnreachable                    // Its route failed.
	sourceLiar                           // Sent something that failed verification.
)

// source is a node that may have the chunk of one fetch.
type source struct {
	contact wire.Contact
	peer    *peer
	state   sourceState
	// isReplica is set if any node listed a receipt of it; not-found then needs its denial.
	isReplica bool
	isCache   bool
	// declinedAt is when it last refused, or failed to answer, a request to pull a copy.
	declinedAt time.Time
	// size is the chunk's size according to a confirmed source.
	size                   int
	sizeAdoptionCount      int
	wasAsked, hasDelivered bool
	pieceCount             int

	routeSearch
}

func (s *source) isListed() bool { return s.isReplica || s.isCache }

// isHealthy reports whether s has the chunk and can be asked now.
func (s *source) isHealthy(now time.Time) bool {
	return s.state == sourceConfirmed && !now.Before(s.peer.retryAt)
}

func (f *fetch) findSource(contact wire.Contact) *source {
	if index := slices.IndexFunc(f.sources, func(s *source) bool { return s.contact.ID == contact.ID }); index >= 0 {
		return f.sources[index]
	}
	return nil
}

// ensureSource returns the source for contact, which it adds if necessary.
func (f *fetch) ensureSource(contact wire.Contact) *source {
	s := f.findSource(contact)
	if s == nil {
		s = &source{contact: contact, peer: f.downloader.ensurePeer(contact.ID)}
		f.sources = append(f.sources, s)
	}
	return s
}

// addProviders takes the providers out of a received list.
func (f *fetch) addProviders(contacts wire.Contacts) {
	for _, contact := range contacts {
		if !contact.Replica && !contact.Cache || contact.ID == f.downloader.endpoint.Self.ID {
			continue
		}
		s := f.findSource(contact)
		if (s == nil || contact.Replica && !s.isReplica) && !f.hasRoomFor(contact) {
			continue
		}
		if s == nil {
			s = f.ensureSource(contact)
		}
		if contact.Replica && !s.isReplica {
			s.isReplica, f.isRechecked = true, false
		}
		// A node that denied the chunk may have cached it since.
		if contact.Cache && !s.isCache && !s.isReplica && s.state == sourceDenied {
			s.state = sourceUnconfirmed
		}
		s.isCache = s.isCache || contact.Cache
		if !s.contact.HasRoute() && contact.HasRoute() {
			s.contact = contact
		}
		s.isRouteDisputed = s.isRouteDisputed || contact.Address != s.contact.Address
	}
}

func (f *fetch) hasRoomFor(contact wire.Contact) bool {
	count := 0
	for _, s := range f.sources {
		if s.isListed() && s.isReplica == contact.Replica {
			count++
		}
	}
	// A replica that is left out may have the chunk, so not-found can no longer be concluded.
	f.hasUnlistedReplica = f.hasUnlistedReplica || contact.Replica && count >= maxSources
	return count < maxSources
}
