package density

import (
	"bytes"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/lab/trace"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/placement"
)

func TestFilledNetworkServesItsChunks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount, natCount, chunksPerNode, seed = 30, 5, 10, 1
		run := &trace.Trace{Header: trace.Header{Seed: seed, Density: trace.Density{ChunksPerNode: chunksPerNode}}}
		cluster := nodetest.NewCluster(t, 0, nil)
		cluster.Network, _ = trace.DeriveNetwork(seed)
		if err := trace.PermitFounding(seed, cluster.Network); err != nil {
			t.Fatal(err)
		}
		machines := []map[int]string{{}, {}}
		for id := range nodeCount {
			spec := trace.Node{ID: id, Role: trace.RoleStorage}
			options := nodetest.Options{Config: node.Config{DataDirectory: t.TempDir(), Founder: true}}
			if id >= nodeCount-natCount {
				spec.NAT.Type, options.NAT = trace.NATStrict, netem.NATStrict
			}
			member := cluster.CreateMember(options)
			member.Key, machines[id%2][id] = trace.DeriveNodeKey(seed, id), options.Config.DataDirectory
			run.Nodes, cluster.Nodes = append(run.Nodes, spec), append(cluster.Nodes, member)
		}
		keyCount := nodeCount * chunksPerNode / placement.ReplicaCount
		for _, directories := range machines {
			count, err := Fill(t.Context(), run, func(id int) netip.Addr { return cluster.Nodes[id].GetAddress().Addr() }, directories)
			if err != nil || count != keyCount {
				t.Fatalf("Fill returned %d keys and %v, expected %d keys", count, err, keyCount)
			}
		}
		first := cluster.Nodes[0]
		cluster.Network.Bootstrap = []identity.BootstrapPeer{{Key: first.Key.Public(), Address: first.GetAddress().String()}}
		for _, member := range cluster.Nodes {
			cluster.Start(member)
		}
		time.Sleep(time.Minute) // Every holder has audited its records by then.
		cluster.WaitUntilReady(cluster.Nodes...)

		reader := cluster.AddClient(nodetest.Options{})
		for index := range keyCount {
			data := MakeChunk(seed, index)
			if result := reader.Fetch(chunk.Sum(data)); !bytes.Equal(result.Data, data) {
				t.Fatalf("fetch of chunk %d: %v", index, result.Err)
			}
		}
		// A check verifies the signatures of the records, and asks each holder for a block.
		health, err := reader.CheckChunk(t.Context(), chunk.Sum(MakeChunk(seed, 0)))
		if err != nil || !health.IsHealthy() {
			t.Errorf("health is %+v with error %v, expected %d live replicas", health, err, placement.ReplicaCount)
		}
	})
}
