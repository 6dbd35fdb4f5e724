package membership

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/nat"
)

func TestNodeBehindNATReturnsToTheClosestRelaysAfterAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, 3, 120, 3)
		node := network.start(network.createNode(netem.NATStrict))
		for _, outage := range []time.Duration{12 * time.Second, 16 * time.Second} {
			time.Sleep(20 * time.Second)
			node.host.SetPartition(netem.Partition{Inbound: true, Outbound: true})
			time.Sleep(outage)
			node.host.SetPartition(netem.Partition{})
			time.Sleep(8 * time.Second)
			for rank, relay := range network.listClosest(node, nat.RelayCount) {
				if _, isAttached := relay.relay.FindAttached(node.getID()); !isAttached {
					t.Fatalf("after an outage of %v, the node is not attached to its neighbor of rank %d", outage, rank)
				}
			}
		}
	})
}
