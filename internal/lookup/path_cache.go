package lookup

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// The path caches of a key are among its closest maxPathWidth nodes, or at least half as many. With
	// more, each would see too few requests to keep the chunk.
	maxPathWidth = 1024
	// assumedQueueBytes wait at a node, so a slow uplink costs time.
	assumedQueueBytes = 128 << 10
)

// ChoosePathCache returns a node that keeps a small chunk named target if many readers ask it. A wide
// table leads straight to the holders, so without it all readers of a hot key would depend on those.
// It is the best of a random neighborhood, which spreads the readers over hundreds of nodes.
func (f *Finder) ChoosePathCache(target identity.NodeID, random *rand.Rand) (_ wire.Contact, isFound bool) {
	table := f.endpoint.Table
	if !table.Covers(target) || table.CountEntries() <= routing.NeighborhoodSize {
		return wire.Contact{}, false
	}
	prefixBits := bits.Len(uint(table.CountEntries() / maxPathWidth))
	binary.BigEndian.PutUint64(target[:], binary.BigEndian.Uint64(target[:])^random.Uint64()>>prefixBits)
	contacts := table.FindClosest(routing.Query{Target: target, Count: routing.NeighborhoodSize})
	contacts = slices.DeleteFunc(contacts, func(contact wire.Contact) bool { return contact.Version < 3 })
	if len(contacts) == 0 {
		return wire.Contact{}, false
	}
	estimateDelay := func(contact wire.Contact) time.Duration {
		return table.EstimateRoundTrip(contact.ID) + assumedQueueBytes*time.Second/time.Duration(estimateUplinkRate(contact))
	}
	return slices.MinFunc(contacts, func(a, b wire.Contact) int { return cmp.Compare(estimateDelay(a), estimateDelay(b)) }), true
}
