//go:build !race

// Each of these tests takes minutes under the race detector, and the others run the same goroutines.

package records_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/routing"
)

func TestSpilledRecordsLeadToTheLastSigner(t *testing.T) {
	runNetwork(t, 34, putLastTwoBehindNAT(34), func(n *network) {
		c := n.saveSpilledChunk(24)
		n.stopAllExcept(c.signers, c.survivor)
		n.assertFetchable(c.data)
	})
}

func TestSpilledRecordsAreRenewed(t *testing.T) {
	runNetwork(t, 34, putLastTwoBehindNAT(34), func(n *network) {
		c := n.saveSpilledChunk(routing.NeighborhoodSize - 1)
		isRenewed := func() bool { return len(n.listSpillTargets(c)) >= routing.NeighborhoodSize/2 }
		n.wipeTables(n.listSpillTargets(c))
		n.waitUntil(15*time.Minute, "the holder has spilled its record again", isRenewed)

		// A join is the change of neighbors that starts a handover.
		n.stopNodes(c.survivor)
		targets := n.listSpillTargets(c)
		n.wipeTables(targets[:len(targets)-1])
		n.addNodesNear(chunk.Key{^c.key[0]}, 1, node.Config{})
		n.waitUntil(15*time.Minute, "the farthest table has passed on the record of a stopped holder", isRenewed)

		n.wipeTables(n.listSpillTargets(c)[1:])
		n.addNodesNear(chunk.Key{^c.key[0]}, 1, node.Config{})
		n.waitUntil(15*time.Minute, "the only close table with room has passed it on", isRenewed)
	})
}

func TestDistantRecordsArePrunedOnlyOnceCloserTablesHaveThem(t *testing.T) {
	configure := func(index int, options *nodetest.Options) {
		putLastTwoBehindNAT(7)(index, options)
		options.Config.Repair.AuditInterval = 40 * time.Second // It bounds the time between handovers.
	}
	runNetwork(t, 7, configure, func(n *network) {
		data := n.MakeData(100)
		key, founders := chunk.Sum(data), n.listTables(chunk.Key{})
		holder := n.findNATSigner(n.saveChunk(data))
		n.stopNodes(holder)
		countFounders := func() int { return len(n.selectTables(founders, key, holder.Key.Public())) }

		added := n.addNodesNear(key, 30, node.Config{ProviderLimit: 1})
		time.Sleep(time.Minute)
		if count := countFounders(); count != len(founders) {
			n.t.Fatalf("%d of %d founders kept a record that no closer table has", count, len(founders))
		}
		for _, member := range added {
			member.Options.Config.ProviderLimit = 0
		}
		n.restartNodes(added...)
		n.waitUntil(5*time.Minute, "the founders have pruned the record", func() bool { return countFounders() == 0 })
		if closest := n.listTables(key)[:routing.NeighborhoodSize]; len(n.selectTables(closest, key, holder.Key.Public())) < len(closest)/2 {
			n.t.Error("the record was pruned before half of the closest tables had it")
		}
	})
}

func TestWritesContinueAfterHalfOfTheClosestNodesFail(t *testing.T) {
	runNetwork(t, 26, putLastTwoBehindNAT(26), func(n *network) {
		data := n.MakeData(100)
		key := chunk.Sum(data)
		failed := n.listTables(key)[:routing.NeighborhoodSize/2]
		for _, member := range failed {
			member.SetCutOff(true)
		}
		signers := n.saveChunk(data)
		for _, member := range failed {
			member.SetCutOff(false)
		}
		n.assertFetchable(data)
		n.stopNodes(signers...)
		n.waitUntil(10*time.Minute, "the nodes that missed the write have copied it", func() bool {
			return len(n.selectTables(failed, key, signers[0].Key.Public())) == len(failed)
		})
	})
}

func TestTablesDoNotGrowWithDepartedHolders(t *testing.T) {
	configure := func(_ int, options *nodetest.Options) { options.Config.Repair = shortTimers }
	runNetwork(t, 10, configure, func(n *network) {
		const chunkCount = 10
		for range chunkCount {
			n.saveChunk(n.MakeData(100))
		}
		// Nodes join more often than a holder takes to depart, so each copies receipts of absent holders.
		for _, replaced := range slices.Clone(n.Nodes[:6]) {
			n.stopNodes(replaced)
			n.updateBootstrapPeers(chunk.Key{})
			n.AddNode(n.makeOptions(node.Config{Repair: shortTimers}))
			time.Sleep(90 * time.Second)
		}
		n.waitUntil(10*time.Minute, "every table has exactly the replicas that exist", func() bool {
			replicaCount := 0
			for _, member := range n.listTables(chunk.Key{}) {
				replicaCount += member.GetStatus().ChunkCount
			}
			return replicaCount >= 5*chunkCount && n.getMaxRecordCount() == replicaCount
		})
	})
}

func TestMadeUpRecordsBlockNoWriteAndAreCollected(t *testing.T) {
	const limit = 100
	configure := func(_ int, options *nodetest.Options) {
		options.Config.ProviderLimit = limit
		options.Config.Repair = shortTimers
		options.Config.Repair.MaxReplicaCount = 5 // The uploads below then fill each table exactly.
	}
	runNetwork(t, 12, configure, func(n *network) {
		for range 10 {
			n.pushToAll(n.signReceipts(identity.NewKeyPair([32]byte(n.MakeData(32))), limit/4))
		}
		if count := n.getMaxRecordCount(); count != limit/2 {
			n.t.Fatalf("a table has %d made-up records, expected %d", count, limit/2)
		}
		for range limit / 5 {
			n.saveChunk(n.MakeData(100))
		}
		n.waitUntil(10*time.Minute, "only authorized records remain", func() bool { return n.getMaxRecordCount() == limit })
	})
}
