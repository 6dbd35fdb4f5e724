package download

import (
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// maxHolderHintCount covers the manifests that a gateway opens at once.
	maxHolderHintCount = 32 * wire.MaxHolderHints
	// maxSuggestionCount bounds what false suggestions cost a fetch: a manifest's hint and one answer.
	maxSuggestionCount = 2 * wire.MaxPredictedHolders
)

// holderHints keeps the wire.HolderHint of recent manifests until their chunks are fetched.
type holderHints struct {
	byKeyPrefix *simplelru.LRU[uint64, wire.Contacts]
}

func newHolderHints() holderHints {
	return holderHints{newLRU[uint64, wire.Contacts](maxHolderHintCount)}
}

func (h holderHints) addHints(hints []wire.HolderHint) {
	for _, added := range hints[:min(len(hints), wire.MaxHolderHints)] {
		h.byKeyPrefix.Add(added.KeyPrefix, slices.Clone(added.Holders[:min(len(added.Holders), wire.MaxPredictedHolders)]))
	}
}

func (h holderHints) takeHolders(key chunk.Key) wire.Contacts {
	holders, _ := h.byKeyPrefix.Peek(wire.GetKeyPrefix(key))
	h.byKeyPrefix.Remove(wire.GetKeyPrefix(key))
	return holders
}

// suggestions are the holders that other nodes have predicted for a reader without a wide routing table. They are
// asked before the search goes on, and count for nothing else.
type suggestions struct {
	contacts wire.Contacts
	// askedCount is the number of contacts that have had their turn.
	askedCount int
}

func (s *suggestions) addContacts(contacts wire.Contacts) {
	if s.askedCount < len(s.contacts) {
		return
	}
	for _, contact := range contacts[:min(len(contacts), wire.MaxPredictedHolders)] {
		if contact.Address.IsValid() && len(s.contacts) < maxSuggestionCount {
			contact.Replica = false
			contact.Cache = false
			s.contacts = append(s.contacts, contact)
		}
	}
}

// addSuggestionRequest returns probe with the fields that ask for suggestions.
func (l *locator) addSuggestionRequest(probe wire.Get) wire.Get {
	switch size := l.demand.statedSize; {
	case l.hasFoundHolder || len(l.replicas) > 0 && size >= placement.MinLargeChunkSize || l.network.directory.coversKey(l.key):
	case size >= placement.MinLargeChunkSize:
		probe.ExpectedSize = uint32(size)
	case size <= chunk.BlockSize && !l.demand.isCopy:
		probe.HolderHints = true
	}
	return probe
}

// probeSuggested sends up to count probes. It reports whether the search should wait for the suggested holders.
func (l *locator) probeSuggested(now time.Time, count int) bool {
	s := &l.suggestions
	for ; count > 0 && s.askedCount < len(s.contacts); s.askedCount++ {
		contact := s.contacts[s.askedCount]
		if contact.ID == l.network.self || l.findSource(contact) != nil {
			continue
		}
		if !l.mayDial(now, contact) {
			return true
		}
		if l.probeLikelyHolder(now, contact) {
			count--
		}
	}
	return l.hasExchange(func(x *exchange) bool {
		isSuggested := slices.ContainsFunc(s.contacts, func(contact wire.Contact) bool { return contact.ID == x.source.contact.ID })
		return isSuggested && x.source.state == sourceProbing && !x.isOverdue
	})
}
