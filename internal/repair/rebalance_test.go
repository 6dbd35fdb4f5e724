package repair_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
)

func TestJoinersTakeOverReplicasFromFullNodesOnly(t *testing.T) {
	runNetwork(t, 6, 1, fastSettings, func(n *network) {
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
		for _, founder := range founders {
			founder.Options.Config.Quota = founder.GetStatus().UsedBytes
			founder.Options.Config.ProviderLimit = 1000
			n.Start(founder)
		}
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
