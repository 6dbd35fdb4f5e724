package records_test

import (
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/reconcile"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestHolderWithdrawsALostChunkThatACoholderExpects(t *testing.T) {
	const nodeCount = 30
	configure := func(_ int, options *nodetest.Options) { options.Config.Version = 3 }
	runNetwork(t, nodeCount, configure, func(n *network) {
		time.Sleep(time.Minute) // The first audit is over.
		key := chunk.Key(n.MakeData(32))
		holders := n.listTables(key)[nodeCount-placement.ReplicaCount:] // With fewer, repair would ask them for the chunk.
		var groups []provider.Group
		for _, holder := range holders {
			groups = append(groups, provider.NewGroup(key, nil, holder.Key.SignReceipt(n.Network.ID, key, 1, 1, identity.Nonce{1})))
		}
		holder := holders[0]
		for _, table := range n.listTables(key)[:20] {
			_, err := reconcile.Peer{Caller: n.inspector, Contact: getContact(table)}.PushGroups(n.t.Context(), groups)
			requireSuccess(n.t, err)
		}
		time.Sleep(30 * time.Second)
		n.waitForTableCount(time.Second, key, holder, 20)
		comparison := &wire.Repair{Sender: new(holders[1].Key.Public()), Shared: []uint64{keyspace.GetPosition(key)}}
		requireSuccess(n.t, n.inspector.Call(n.t.Context(), getContact(holder), comparison, new(wire.Holding)))
		n.waitForTableCount(30*time.Second, key, holder, 0)
	})
}
