package download

import (
	"math/rand/v2"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

// network is what all fetches know of other nodes, and the I/O that they have asked the driver for.
type network struct {
	self      identity.NodeID
	directory directory
	random    *rand.Rand
	// listRecordedReplicas is Config.ListRecordedReplicas.
	listRecordedReplicas func(chunk.Key) wire.Contacts

	host hostState
	// arePeersOverloaded is set from very late or rejected probes on, until a holder answers one promptly.
	arePeersOverloaded bool
	paths              *simplelru.LRU[route, *path]
	routes             routeFinder
	holderHints        holderHints
	dials              dialAllowance

	actions []action
}

func newNetwork(self identity.NodeID, directory directory, config Config) network {
	return network{
		self: self, directory: directory, random: config.Random, listRecordedReplicas: config.ListRecordedReplicas,
		paths: newLRU[route, *path](maxPathCount), routes: newRouteFinder(), dials: newDialAllowance(), holderHints: newHolderHints(),
	}
}

func newLRU[K comparable, V any](size int) *simplelru.LRU[K, V] {
	cache, _ := simplelru.NewLRU[K, V](size, nil) // It fails only if size is not positive.
	return cache
}

// isThrottled reports whether further probes would cost more than a chunk of size bytes, or of UnknownSize,
// and only wait with the others.
func (n *network) isThrottled(size int) bool { return n.arePeersOverloaded && size <= chunk.BlockSize }

func (n *network) ensurePath(contact wire.Contact) *path {
	p, isKnown := n.paths.Get(getRoute(contact))
	if isKnown {
		p.isStream = n.directory.UsesStreams()
		return p
	}
	p = &path{roundTrip: n.directory.estimateRoundTrip(contact.ID), isStream: n.directory.UsesStreams()}
	if contact.Via != nil {
		// The first request also waits for the handshake with the relay.
		p.roundTrip += 2 * n.directory.estimateRoundTrip(contact.Via.ID)
	}
	p.rate = initialWindow / 2 / p.getLatency().Seconds()
	n.paths.Add(getRoute(contact), p)
	return p
}

// drawDuration returns a random duration up to limit.
func (n *network) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(n.random.Float64() * float64(limit))
}

func (n *network) emit(a action) { n.actions = append(n.actions, a) }
