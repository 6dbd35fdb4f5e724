package node_test

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/voter"
)

// requestTotals is a transport.Observer that many nodes share.
type requestTotals struct{ requestCount atomic.Int64 }

func (*requestTotals) ObserveMessage(transport.MessageType, int, bool) {}

func (r *requestTotals) ObserveRequest(transport.MessageType, func() int) func(transport.Outcome) {
	r.requestCount.Add(1)
	return func(transport.Outcome) {}
}

func TestDrainsYieldOnASaturatedHostAndStillEnd(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const nodeCount, drainCount, maxRequestRate = 16, 8, 5
		var totals requestTotals
		var queueLength atomic.Int64
		config := node.Config{Observer: &totals, MeasureRunQueue: func() float64 { return float64(queueLength.Load()) }}
		cluster := nodetest.NewCluster(t, nodeCount, func(int) nodetest.Options { return nodetest.Options{Config: config} })
		client := cluster.AddClient(nodetest.Options{})
		contents := saveSmallChunks(cluster, client, 40)

		queueLength.Store(rpc.SaturatedQueueLength)
		time.Sleep(2 * time.Second)
		totals.requestCount.Store(0)
		var drains sync.WaitGroup
		for _, member := range cluster.Nodes[nodeCount-drainCount:] {
			drains.Go(func() {
				if err := member.Drain(t.Context(), 0); err != nil {
					t.Error(err)
				}
			})
		}
		time.Sleep(20 * time.Second)
		if rate := float64(totals.requestCount.Load()) / nodeCount / 20; rate > maxRequestRate {
			t.Errorf("%.1f requests per node and second, expected at most %d", rate, maxRequestRate)
		}
		assertFullyAvailable(t, cluster)
		drains.Wait()
		stopMembers(t, cluster.Nodes[nodeCount-drainCount:]...)
		for _, data := range contents {
			assertFetched(t, client.Fetch(chunk.Sum(data)), data)
		}
	})
}

func TestNewNodeCatchesUpOnASaturatedHost(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 16, nil)
		saveSmallChunks(cluster, cluster.AddClient(nodetest.Options{}), 10)
		startTime := time.Now()
		cluster.WaitUntilReady(cluster.AddNode(nodetest.Options{Config: node.Config{MeasureRunQueue: func() float64 { return rpc.SaturatedQueueLength }}}))
		if elapsed := time.Since(startTime); elapsed > 10*time.Second {
			t.Errorf("the node caught up after %v, expected at most 10 s", elapsed)
		}
	})
}

func TestRestartedNodeBehindNATCatchesUpOnASaturatedHost(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 12, nil)
		member := cluster.AddNode(nodetest.Options{NAT: netem.NATStrict})
		cluster.WaitUntilReady(member)
		member.Options.Config.MeasureRunQueue = func() float64 { return rpc.SaturatedQueueLength }
		cluster.Start(member)
		time.Sleep(15 * time.Second)
		if status := member.GetStatus(); !status.CaughtUp {
			t.Errorf("CaughtUp is false 15 s after the restart, with %d relays", status.RelayCount)
		}
	})
}

// Only its own probe tells a restarted voter that it cannot merge, because 5 others are down.
func TestRestartedVoterWithoutAMergeQuorumCatchesUpOnASaturatedHost(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 16, nil)
		stopMembers(t, cluster.Nodes[10:]...)
		member := cluster.Nodes[9]
		member.Options.Config.MeasureRunQueue = func() float64 { return rpc.SaturatedQueueLength }
		cluster.Start(member)
		startTime := time.Now()
		cluster.WaitUntilReady(member)
		if elapsed := time.Since(startTime); elapsed > 20*time.Second {
			t.Errorf("the voter caught up after %v, expected at most 20 s", elapsed)
		}
	})
}

// The bootstrap peers start after the other nodes have dialed them, with records that had no address yet.
func TestNetworkIsFoundedOnASaturatedHost(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const nodeCount = 12
		cluster := nodetest.NewCluster(t, 0, nil)
		var members []*nodetest.Member
		for index := range nodeCount {
			member := cluster.CreateMember(nodetest.Options{Config: node.Config{
				Founder: true, DataDirectory: t.TempDir(), MeasureRunQueue: func() float64 { return rpc.SaturatedQueueLength },
			}})
			members = append(members, member)
			if index < voter.QuorumSize {
				peer := identity.BootstrapPeer{Key: member.Key.Public(), Address: member.GetAddress().String()}
				cluster.Network.Bootstrap = append(cluster.Network.Bootstrap, peer)
			}
		}
		for _, member := range slices.Backward(members) {
			cluster.Start(member)
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(10 * time.Second)
		for index, member := range members {
			if status := member.GetStatus(); !status.CaughtUp || status.PeerCount != nodeCount-1 {
				t.Errorf("node %d has CaughtUp %t and %d peers after 10 s, expected true and %d", index, status.CaughtUp, status.PeerCount, nodeCount-1)
			}
		}
	})
}
