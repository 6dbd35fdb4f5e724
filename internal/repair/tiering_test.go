package repair_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/chunkfile"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/placement"
)

// runTieredNetwork runs test on 3 always-on nodes, which hold about 14 chunks of placement.MinLargeChunkSize, and 5 home nodes.
func runTieredNetwork(t *testing.T, homeSlotCount int64, test func(*network)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		footprint := chunkfile.GetFootprint(placement.MinLargeChunkSize)
		cluster := nodetest.NewFiveReplicaCluster(t, 8, func(index int) nodetest.Options {
			config := node.Config{Repair: testSettings, FS: &faultFS{FS: disk.OS}, ProviderLimit: 10_000, Quota: homeSlotCount * footprint}
			if index < placement.PrimaryCount {
				config.AlwaysOn = true
				config.Quota = 15 * footprint
			}
			return nodetest.Options{Config: config}
		})
		test(&network{Cluster: cluster, t: t, client: cluster.AddClient(nodetest.Options{})})
	})
}

func (n *network) countFastHolders(key chunk.Key) int {
	return len(slices.DeleteFunc(n.listHolders(key), func(member *nodetest.Member) bool { return !member.Options.Config.AlwaysOn }))
}

func TestSpaceOfFastNodesFollowsDemand(t *testing.T) {
	runTieredNetwork(t, 100, func(n *network) {
		var contents [][]byte
		for index := range 20 {
			contents = append(contents, n.MakeData(placement.MinLargeChunkSize))
			saved, _ := n.Save(n.client, contents[index])
			if count := n.countFastHolders(saved.Key); count != placement.PrimaryCount {
				n.t.Fatalf("new chunk %d has %d fast holders, expected %d", index, count, placement.PrimaryCount)
			}
			n.assertFetchable(contents[0])
			time.Sleep(45 * time.Second)
		}
		time.Sleep(time.Minute)
		if count, total := n.countFastHolders(chunk.Sum(contents[0])), countReplicas(n.Nodes); count < 2 || total != placement.ReplicaCount*len(contents) {
			n.t.Errorf("the chunk that is read has %d fast holders, and all have %d replicas; expected at least 2, and %d", count, total, placement.ReplicaCount*len(contents))
		}
		evicted := slices.MinFunc(contents, func(a, b []byte) int { return n.countFastHolders(chunk.Sum(a)) - n.countFastHolders(chunk.Sum(b)) })
		initialCount := n.countFastHolders(chunk.Sum(evicted))
		for range 20 {
			n.assertFetchable(evicted)
			time.Sleep(5 * time.Second)
		}
		if count := n.countFastHolders(chunk.Sum(evicted)); initialCount > 1 || count <= initialCount {
			n.t.Errorf("an old chunk has %d fast holders and then, once it is popular, %d; expected at most 1, and then more", initialCount, count)
		}
	})
}

func TestHalfFullNodesKeepOneSurplusReplica(t *testing.T) {
	runTieredNetwork(t, 42, func(n *network) {
		saved, _ := n.Save(n.client, n.MakeData(placement.MinLargeChunkSize))
		for _, member := range n.Nodes[:placement.PrimaryCount] {
			member.SetCutOff(true)
		}
		time.Sleep(20 * time.Second)
		n.saveChunks(2, 2_700_000) // These fill the home nodes beyond half.
		n.waitForReplicas(saved.Key, placement.ReplicaCount+placement.PrimaryCount, 10*time.Minute)
		for _, member := range n.Nodes[:placement.PrimaryCount] {
			member.SetCutOff(false)
		}
		time.Sleep(8 * time.Minute)
		if count := len(n.listHolders(saved.Key)); count != placement.ReplicaCount+placement.MaxSurplusCount || n.countFastHolders(saved.Key) != placement.PrimaryCount {
			n.t.Errorf("the chunk has %d replicas, %d of them fast; expected 6 and 3", count, n.countFastHolders(saved.Key))
		}
	})
}
