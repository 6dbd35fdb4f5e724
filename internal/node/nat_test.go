package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/membership"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
)

// createNATCluster has a NAT node in every third position, and saves a chunk that only such a
// node can still serve.
func createNATCluster(t *testing.T, natType netem.NATType, version int) (cluster *nodetest.Cluster, survivor *nodetest.Member, data []byte) {
	cluster = nodetest.NewCluster(t, 24, func(index int) nodetest.Options {
		options := nodetest.Options{Config: node.Config{Version: version}}
		if index%3 == 2 {
			options.NAT = natType
		}
		return options
	})
	data = cluster.MakeData(2_000_000)
	_, signers := cluster.Save(cluster.AddClient(nodetest.Options{NAT: netem.NATStrict, Config: node.Config{Version: version}}), data)
	index := slices.IndexFunc(signers, func(signer *nodetest.Member) bool { return signer.Options.NAT != netem.NATNone })
	if index < 0 {
		t.Fatal("no NAT node is among the signers")
	}
	for _, signer := range signers {
		signer.SetCutOff(signer != signers[index])
	}
	return cluster, signers[index], data
}

func TestStrictNATReaderFetchesFromStrictNATSigner(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster, survivor, data := createNATCluster(t, netem.NATStrict, 1)
		options := nodetest.Options{NAT: netem.NATStrict, Config: node.Config{Version: 1}}
		assertFetched(t, cluster.AddClient(options).Fetch(chunk.Sum(data)), data)

		survivor.Host.Rebind()
		assertFetched(t, cluster.AddClient(options).Fetch(chunk.Sum(data)), data)
	})
}

func TestNATNodesStayOutOfRoutingTables(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 30, nil)
		natNodes := []*nodetest.Member{cluster.AddNode(nodetest.Options{NAT: netem.NATStrict}), cluster.AddNode(nodetest.Options{NAT: netem.NATCone})}
		time.Sleep(time.Minute)
		for _, natNode := range natNodes {
			status := natNode.GetStatus()
			if status.Reachability != membership.ReachabilityNAT || status.RelayCount != 5 {
				t.Errorf("%s NAT: reachability %s with %d relays, expected nat with 5", natNode.Options.NAT, status.Reachability, status.RelayCount)
			}
			for _, member := range cluster.Nodes {
				if slices.ContainsFunc(member.ListPeers(), func(peer node.PeerStatus) bool { return peer.ID == status.ID }) {
					t.Fatalf("a node behind %s NAT is in a routing table", natNode.Options.NAT)
				}
			}
		}
	})
}

func TestNodeRejoinsAfterOutageWithBootstrapPeersGone(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 16, nil)
		data := cluster.MakeData(1000)
		result, _ := cluster.Save(cluster.AddClient(nodetest.Options{}), data)
		member := cluster.Nodes[15]
		member.Options.Config.Controls.BypassOwnCache = true
		member.SetCutOff(true)
		for _, bootstrapPeer := range cluster.Nodes[:5] {
			bootstrapPeer.SetCutOff(true)
		}
		time.Sleep(3 * time.Minute)
		cluster.Start(member)
		cluster.WaitUntilReady(member)
		assertFetched(t, member.Fetch(result.Key), data)
	})
}

func TestLastRelayReadsFromItsAttachedSigner(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 5, nil)
		reader, survivor := cluster.Nodes[0], cluster.AddNode(nodetest.Options{NAT: netem.NATStrict})
		time.Sleep(time.Minute)
		data := cluster.MakeData(20_000)
		_, signers := cluster.Save(reader, data) // A writer does not sign, so the 5 others do.
		time.Sleep(5 * time.Minute)              // The reader copies the records.
		for _, signer := range signers {
			signer.SetCutOff(signer != survivor)
		}
		assertFetched(t, reader.Fetch(chunk.Sum(data)), data)
	})
}
