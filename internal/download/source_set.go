package download

import (
	"slices"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

// sourceSet is all that the locator and the scheduler of one fetch share: the nodes that may have the chunk,
// and the open requests to them.
type sourceSet struct {
	network   *network
	sources   []*source
	replicas  []identity.NodeID
	exchanges []*exchange
	// isHot is set once a source has said that a crowd reads the chunk.
	isHot bool
}

func (set *sourceSet) findSource(contact wire.Contact) *source {
	for _, s := range set.sources {
		if s.contact.ID == contact.ID && getRoute(s.contact) == getRoute(contact) {
			return s
		}
	}
	return nil
}

// ensureSource returns the source for the route of contact, which it adds if necessary.
func (set *sourceSet) ensureSource(contact wire.Contact) *source {
	s := set.findSource(contact)
	if s == nil {
		s = &source{contact: contact, path: set.network.ensurePath(contact)}
		set.sources = append(set.sources, s)
	}
	return s
}

func (set *sourceSet) countSources(isCounted func(*source) bool) (count int) {
	for _, s := range set.sources {
		if isCounted(s) {
			count++
		}
	}
	return count
}

func (set *sourceSet) hasExchange(isMatch func(*exchange) bool) bool {
	return slices.ContainsFunc(set.exchanges, isMatch)
}

func (set *sourceSet) addExchange(x *exchange) {
	set.exchanges = append(set.exchanges, x)
	x.source.openCount++
	x.source.isProbed = true
}

func (set *sourceSet) removeExchange(x *exchange) {
	set.exchanges = slices.DeleteFunc(set.exchanges, func(other *exchange) bool { return other == x })
	x.source.openCount--
	if x.isOverdue {
		x.source.overdueCount--
	}
}

// willRedirect reports whether s will probably answer its probe by naming caches.
func (set *sourceSet) willRedirect(s *source) bool {
	return set.isHot && s.state == sourceProbing && !s.contact.Cache
}

// expectsBody reports whether an open request will probably bring a body.
func (set *sourceSet) expectsBody() bool {
	return set.hasExchange(func(x *exchange) bool {
		return x.get.MaxSize == 0 && !x.isOverdue && !set.willRedirect(x.source)
	})
}
