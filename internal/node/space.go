package node

import (
	"context"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/store"
)

const (
	// The store's space is compared with the peer record every spaceInterval. After a change, which goes to all nodes, a
	// small network can afford to do so sooner.
	spaceInterval, spaceIntervalPerNode = 20 * time.Second, 30 * time.Millisecond
	// A node counts as empty from emptyFreeRatio on, and a network as filled once a third of its capacity is on nodes
	// below filledFreeRatio. Below that, the usual reserve covers the urgent repairs after a loss of 40% of the nodes.
	emptyFreeRatio, filledFreeRatio = 0.9, 0.5
	// joinerSampleSize nodes of the table stand for the network.
	joinerSampleSize = 256
)

// spaceAnnouncer keeps the store's space current in the peer record.
type spaceAnnouncer struct {
	store          *store.Store
	self           *rpc.Self
	table          *routing.Table
	absenceTimeout time.Duration
}

func (a spaceAnnouncer) announceSpace(space identity.Space) (isChanged bool) {
	// A later record would void the handover of a drained node, and one that says full would outlast a canceled drain.
	if a.store.GetUsage().Quota == 0 || a.store.IsDrained() {
		return false
	}
	return a.self.UpdateRecord(func(record *identity.Record) {
		if !space.IsCloseTo(record.Space) {
			record.Space = space
		}
	})
}

func (a spaceAnnouncer) runAnnouncements(ctx context.Context) {
	// Every repair that a loss makes necessary is due by then.
	joinDeadline := time.Now().Add(a.absenceTimeout)
	for delay := time.Second / 4; rpc.Sleep(ctx, delay); delay = min(delay*3/2, spaceInterval) {
		space := a.store.DescribeSpace()
		if time.Now().Before(joinDeadline) && space.GetFreeRatio() >= emptyFreeRatio && isFilled(a.table) {
			// The others have little room, so the repairs after a loss depend on the nodes that replace the lost ones.
			a.store.ExtendReserve(time.Until(joinDeadline))
			joinDeadline = time.Time{}
		}
		if a.announceSpace(space) {
			delay = max(time.Duration(a.table.CountEntries())*spaceIntervalPerNode, time.Second)
		}
	}
}

func isFilled(table *routing.Table) bool {
	peers := table.Sample(joinerSampleSize, func(peer routing.Peer) bool { return peer.IsLive() && peer.Space.IsKnown() })
	var totalBytes, filledBytes float64
	for _, peer := range peers {
		totalBytes += peer.Space.GetCapacity()
		if peer.Space.GetFreeRatio() < filledFreeRatio {
			filledBytes += peer.Space.GetCapacity()
		}
	}
	return 3*filledBytes > totalBytes
}
