package repair_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/repair"
)

func TestSubstituteTargetsAreInDistinctSubnets(t *testing.T) {
	const subnetCount, nodesPerSubnet = 5, 3
	runNetwork(t, 5, 0, repair.Config{}, func(n *network) {
		for _, founder := range n.Nodes {
			getFaultFS(founder).directorySyncLatency.Store(int64(10 * time.Second)) // Its STOREs are rejected as busy.
		}
		for index := range subnetCount * nodesPerSubnet {
			member := n.CreateMember(nodetest.Options{Config: node.Config{DataDirectory: n.t.TempDir(), FS: disk.OS}})
			address := netip.AddrFrom4([4]byte{99, byte(index % subnetCount), 9, byte(1 + index)})
			member.Host = n.Links.MustAddHost(netem.HostConfig{Address: address, Link: member.Options.Link})
			n.Start(member)
			n.Nodes = append(n.Nodes, member)
		}
		time.Sleep(time.Minute)
		for index := range 20 {
			_, signers := n.Save(n.client, n.MakeData(1000+index%2*150_000))
			subnets := make(map[netip.Prefix]bool)
			for _, signer := range signers {
				subnets[netip.PrefixFrom(signer.GetAddress().Addr(), 24).Masked()] = true
			}
			if len(subnets) != subnetCount {
				n.t.Errorf("the signers of chunk %d are in %d subnets, expected %d", index, len(subnets), subnetCount)
			}
		}
	})
}
