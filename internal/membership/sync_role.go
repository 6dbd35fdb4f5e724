package membership

import (
	"sync/atomic"

	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// From minLargeTableSize live nodes on, passing signed changes on would cost a home node over 1 kB/s each way,
	// and thousands of signature checks when a provider's nodes return.
	minLargeTableSize = 8 << 10
	// Only its 20 closest neighbors report a node's departure. With one distributor in maxNodesPerDistributor, 97% of
	// nodes have one among those, and with the archive's share 99.9%.
	maxNodesPerDistributor = 6
	roleSampleSize         = 1024
	// minDistributorRate is an uplink in bytes per second.
	minDistributorRate = 50_000_000 / 8
)

// syncRole decides who passes changes on. In a large network only the always-on nodes with fast uplinks do: the
// distributors. Every other node is a leaf, which pulls unsigned changes from one of them. It is safe for concurrent use.
type syncRole struct {
	// hasDistributors means that the network is large, and has enough of them.
	hasDistributors atomic.Bool
}

// isDistributor gives a node whose uplink has never been busy the benefit of the doubt.
func isDistributor(contact wire.Contact) bool {
	return contact.AlwaysOn && (contact.UplinkRate == 0 || contact.UplinkRate >= minDistributorRate)
}

// updateRole need not give all nodes the same result: a leaf rejects a pull, and its caller chooses another partner.
func (r *syncRole) updateRole(table *routing.Table) {
	if table.CountLive() < minLargeTableSize {
		r.hasDistributors.Store(false)
		return
	}
	distributorCount, sample := 0, table.Sample(roleSampleSize, routing.Peer.IsLive)
	for _, peer := range sample {
		if isDistributor(peer.Contact) {
			distributorCount++
		}
	}
	r.hasDistributors.Store(distributorCount*maxNodesPerDistributor >= len(sample))
}

// isPartner reports whether to pull changes from peer.
func (r *syncRole) isPartner(peer routing.Peer) bool {
	return isWidePeer(peer) && (!r.hasDistributors.Load() || isDistributor(peer.Contact))
}
