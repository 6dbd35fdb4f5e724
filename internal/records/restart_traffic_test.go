package records_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/reconcile"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

// Tables beyond a key's 20 closest keep old records and get no new ones, so they always differ from the closest.
func TestRestartComparesNoOutdatedTable(t *testing.T) {
	runNetwork(t, 29, nil, func(n *network) {
		const keyCount, maxAddedBytes = 800, 10_000
		holder := n.startScriptedNode(func(endpoint *rpc.Endpoint) {
			rpc.Handle(endpoint, func(request *rpc.Request, _ *wire.Repair) { request.Reply(&wire.Accept{}) })
		})
		restarted := n.Nodes[len(n.Nodes)-1]
		measureRestart := func() int64 {
			n.stopNodes(restarted)
			n.restartNodes(restarted)
			before := restarted.Host.GetStats().ReceivedBytes
			time.Sleep(time.Minute)
			return restarted.Host.GetStats().ReceivedBytes - before
		}
		groups := n.signReceipts(holder.Key, keyCount)
		var oldGroups, newGroups []provider.Group
		for pair := range slices.Chunk(groups, 2) {
			oldGroups = append(oldGroups, pair[0])
			newGroups = append(newGroups, pair[1])
		}
		n.pushToAll(oldGroups)
		equalTableBytes := measureRestart()

		n.inspector.Transport.DropSessions()
		for _, table := range n.Nodes {
			own := slices.DeleteFunc(slices.Clone(newGroups), func(group provider.Group) bool {
				return slices.Index(n.listTables(group.Key), table) > routing.NeighborhoodSize
			})
			_, err := reconcile.Peer{Caller: n.inspector, Contact: getContact(table)}.PushGroups(n.t.Context(), own)
			requireSuccess(n.t, err)
		}
		addedBytes := measureRestart() - equalTableBytes
		n.t.Logf("outdated tables add %d bytes to the %d of a restart", addedBytes, equalTableBytes)
		if addedBytes > maxAddedBytes {
			n.t.Errorf("expected at most %d added bytes", maxAddedBytes)
		}
	})
}
