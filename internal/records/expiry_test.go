package records_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/reconcile"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestNeighborThatKeepsDroppedRecordsCausesNoGrowth(t *testing.T) {
	runNetwork(t, 5, nil, func(n *network) {
		const chunkCount = 20
		table, err := provider.Open(provider.Config{Directory: n.t.TempDir()})
		requireSuccess(n.t, err)
		defer table.Close()
		for range chunkCount {
			data := n.MakeData(100)
			n.saveChunk(data)
			var receipts []identity.Receipt
			for index := range byte(provider.MaxRecordsPerKey - 5) {
				receipts = append(receipts, identity.NewKeyPair([32]byte{index}).SignReceipt(n.Network.ID, chunk.Sum(data), 100, 1, identity.Nonce{}))
			}
			current, err := reconcile.ListKey(n.t.Context(), n.inspector, getContact(n.Nodes[0]), chunk.Sum(data))
			requireSuccess(n.t, errors.Join(err, table.Add(current), table.Add(provider.NewGroup(chunk.Sum(data), nil, receipts...))))
		}
		time.Sleep(6 * time.Minute) // The tables probe the holders.
		stale := n.startScriptedNode(func(endpoint *rpc.Endpoint) {
			(&reconcile.Replica{Table: table, Network: n.Network.ID}).Register(endpoint)
			rpc.Handle(endpoint, func(request *rpc.Request, _ *wire.Neighbor) {
				request.Reply(&wire.Neighbor{Status: &wire.NeighborStatus{Active: keyspace.Set{keyspace.All}, Format: wire.RecordFormat}})
			})
		})
		time.Sleep(20 * time.Minute)
		sentBefore := stale.Host.GetStats().SentBytes
		time.Sleep(10 * time.Minute)
		// Each listing of its table would be 81,000 bytes, and the nodes compare 10 times with it.
		if sent := stale.Host.GetStats().SentBytes - sentBefore; sent > 300_000 || n.getMaxRecordCount() != 5*chunkCount {
			n.t.Errorf("it sent %d bytes, and a table has %d records; expected at most 300000 and %d", sent, n.getMaxRecordCount(), 5*chunkCount)
		}
	})
}
