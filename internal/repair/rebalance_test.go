package repair_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/takedown"
)

func TestJoinersTakeOverReplicasFromFullNodesOnly(t *testing.T) {
	t.Run("one founder behind NAT", func(t *testing.T) { checkJoiners(t, 1) })
	t.Run("no founder behind NAT", func(t *testing.T) { checkJoiners(t, 0) })
}

func TestJoinerBehindNATStartsAPass(t *testing.T) {
	runNetwork(t, 5, 0, repair.Config{}, func(n *network) {
		const chunkCount = 20
		for range chunkCount {
			n.Save(n.client, n.MakeData(30_000))
		}
		n.restartAsFull(n.Nodes)
		time.Sleep(12 * time.Minute)
		joiner := n.AddNode(nodetest.Options{NAT: netem.NATStrict})
		time.Sleep(2 * time.Minute)
		if count, total := joiner.GetStatus().ChunkCount, countReplicas(n.Nodes); count < chunkCount/2 || total != 5*chunkCount {
			n.t.Errorf("the joiner has %d of %d replicas, expected at least %d of %d", count, total, chunkCount/2, 5*chunkCount)
		}
	})
}

func TestRebalancingMovesNoReplicaToTheHostOfACoholder(t *testing.T) {
	runNetwork(t, 5, 0, fastSettings, func(n *network) {
		var keys []chunk.Key
		for range 30 {
			saved, _ := n.Save(n.client, n.MakeData(30_000))
			keys = append(keys, saved.Key)
		}
		// These displace founders from the preferred nodes of keys.
		for range 4 {
			n.AddNode(nodetest.Options{Config: node.Config{Repair: fastSettings}})
		}
		time.Sleep(time.Minute)
		for range 30 {
			n.Save(n.client, n.MakeData(30_000))
		}
		n.restartAsFull(n.Nodes)
		firstDisk, secondDisk := n.Nodes[0], n.AddSecondDisk(n.Nodes[0])
		time.Sleep(3 * time.Minute)
		for _, key := range keys {
			if holders := n.listHolders(key); slices.Contains(holders, firstDisk) && slices.Contains(holders, secondDisk) {
				n.t.Errorf("chunk %s is on both disks of one host, expected at most one", key)
			}
		}
		if secondDisk.GetStatus().ChunkCount == 0 {
			n.t.Error("the second disk has 0 chunks, expected at least 1")
		}
	})
}

func TestRebalancingPassesManyDenylistedChunks(t *testing.T) {
	runNetwork(t, 5, 0, repair.Config{}, func(n *network) {
		const deniedCount, servedCount = 150, 20
		var keys []chunk.Key
		for range deniedCount + servedCount {
			saved, _ := n.Save(n.client, n.MakeData(1000))
			keys = append(keys, saved.Key)
		}
		slices.SortFunc(keys, func(a, b chunk.Key) int { return slices.Compare(a[:], b[:]) }) // A pass begins with the lowest keys.
		var ranges []takedown.Range
		for _, key := range keys[:deniedCount] {
			ranges = append(ranges, takedown.NewRange(key, 0, chunk.MaxSize))
		}
		denied := takedown.NewRanges(ranges)
		n.restartAsFull(n.Nodes)
		time.Sleep(12 * time.Minute)
		joiner := n.AddNode(nodetest.Options{NAT: netem.NATStrict})
		joiner.SetDenylist(func() takedown.Ranges { return denied })
		time.Sleep(10 * time.Minute)
		if count := joiner.GetStatus().ChunkCount; count < servedCount/2 || count > servedCount {
			n.t.Errorf("the joiner has %d chunks, expected %d to %d", count, servedCount/2, servedCount)
		}
	})
}

// restartAsFull lowers the quota of each of members to its usage.
func (n *network) restartAsFull(members []*nodetest.Member) {
	for _, member := range members {
		member.Options.Config.Quota = member.GetStatus().UsedBytes
		member.Options.Config.ProviderLimit = 1000
		n.Start(member)
	}
}

func TestChunksOfSlowHoldersMoveToFastJoiners(t *testing.T) {
	runNetwork(t, 6, 0, fastSettings, func(n *network) {
		const chunkCount, expectedPrimaryCount = 4, 2
		for range chunkCount {
			n.Save(n.client, n.MakeData(placement.MinLargeChunkSize))
		}
		for _, founder := range n.Nodes {
			founder.Options.Config.UploadRate = 500_000
			n.Start(founder)
		}
		var joiners []*nodetest.Member
		for range 3 {
			joiners = append(joiners, n.AddNode(nodetest.Options{Config: node.Config{Repair: fastSettings}}))
		}
		time.Sleep(3 * time.Minute)
		if count, total := countReplicas(joiners), countReplicas(n.Nodes); count != expectedPrimaryCount*chunkCount || total != 5*chunkCount {
			n.t.Errorf("the joiners have %d of %d replicas, expected %d of %d", count, total, expectedPrimaryCount*chunkCount, 5*chunkCount)
		}
	})
}

func checkJoiners(t *testing.T, natFounderCount int) {
	runNetwork(t, 6, natFounderCount, fastSettings, func(n *network) {
		var contents [][]byte
		for range 30 {
			contents = append(contents, n.MakeData(30_000))
			n.Save(n.client, contents[len(contents)-1])
		}
		founders := slices.Clone(n.Nodes)
		joiner := n.AddNode(nodetest.Options{Config: node.Config{Repair: fastSettings}})
		natJoiner := n.AddNode(nodetest.Options{NAT: netem.NATStrict, Config: node.Config{Repair: fastSettings}})
		time.Sleep(90 * time.Second)
		if count := countReplicas(founders); count != 5*len(contents) {
			n.t.Fatalf("nodes with room kept only %d replicas", count)
		}
		n.restartAsFull(founders)
		time.Sleep(2 * time.Minute)
		reachableCount, natCount := joiner.GetStatus().ChunkCount, natJoiner.GetStatus().ChunkCount
		if total := countReplicas(n.Nodes); reachableCount < 10 || natCount < 5 || total > 5*len(contents)+2 {
			n.t.Errorf("the joiners have %d and %d of %d replicas", reachableCount, natCount, total)
		}
		for _, data := range contents {
			key := chunk.Sum(data)
			if health := n.check(key); !health.IsHealthy() {
				n.t.Errorf("health is %+v", health)
			}
			n.assertFetchable(data)
		}
	})
}
