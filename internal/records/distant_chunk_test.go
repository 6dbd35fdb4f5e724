package records_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/reconcile"
)

func TestRestartedHolderWithdrawsALostChunkThatIsFarFromItsID(t *testing.T) {
	const nodeCount = 64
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
			_, err := reconcile.Peer{Caller: n.inspector, Contact: getContact(table), IsLegacy: true}.PushGroups(n.t.Context(), groups)
			requireSuccess(n.t, err)
		}
		time.Sleep(time.Minute)
		n.waitForTableCount(time.Second, key, holder, 20)
		requireSuccess(n.t, holder.Key.Save(filepath.Join(holder.Options.Config.DataDirectory, node.KeyFileName)))
		n.restartNodes(holder)
		n.waitForTableCount(2*time.Minute, key, holder, 0)
	})
}
