package membership

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/routing"
)

var splitNodeCount = flag.Int("split-nodes", 8, "the number of nodes in the tests of a split network")

func runVersions(t *testing.T, test func(t *testing.T, version int)) {
	for _, version := range []int{1, 3} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { test(t, version) })
		})
	}
}

func TestNeighborsNoticeJoinAndDeparture(t *testing.T) {
	runVersions(t, func(t *testing.T, version int) {
		network := newTestNetwork(t, version, 45, 3)
		added := network.start(network.createNode(netem.NATNone))
		observers := slices.DeleteFunc(slices.Clone(network.nodes), func(node *testNode) bool {
			return !slices.Contains(network.listClosest(node, monitoredCount), added)
		})
		waitUntil(t, 5*time.Second, "every neighbor has the new node", func() bool {
			return !slices.ContainsFunc(observers, func(node *testNode) bool { return !node.hasLive(added) })
		})
		added.host.SetPartition(netem.Partition{Inbound: true, Outbound: true})
		waitUntil(t, 30*time.Second, "no neighbor has the departed node", func() bool {
			return !slices.ContainsFunc(observers, func(node *testNode) bool { return node.hasLive(added) })
		})
	})
}

// isMerged reports whether every node has its closest nodes, or with wide tables 95% of all nodes.
func (n *testNetwork) isMerged() bool {
	return !slices.ContainsFunc(n.nodes, func(node *testNode) bool {
		return n.version >= 3 && node.Endpoint.Table.CountLive() < (len(n.nodes)-1)*95/100 ||
			slices.ContainsFunc(n.listClosest(node, routing.NeighborhoodSize), func(other *testNode) bool { return !node.hasLive(other) })
	})
}

func TestTablesMergeAfterLongSplitWithoutBootstrapPeers(t *testing.T) {
	runVersions(t, func(t *testing.T, version int) {
		network := newTestNetwork(t, version, *splitNodeCount+2, 2)
		network.nodes[0].stop()
		network.nodes[1].stop()
		network.nodes = network.nodes[2:]
		network.setSplit(true)
		time.Sleep(40 * time.Minute)
		network.setSplit(false)
		waitUntil(t, 3*time.Minute, "the tables have merged", network.isMerged)
	})
}

func TestSidesThatNeverMetMergeThroughBootstrapPeers(t *testing.T) {
	runVersions(t, func(t *testing.T, version int) {
		// With more than 20 nodes a side, lookups no longer ask bootstrap peers.
		network := newTestNetwork(t, version, 0, 0)
		for index := range max(*splitNodeCount, 44) {
			if node := network.createNode(netem.NATNone); index < 2 {
				network.file.Bootstrap = append(network.file.Bootstrap, node.describe())
			}
		}
		network.setSplit(true)
		for _, node := range network.nodes {
			network.start(node)
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(time.Minute)
		network.setSplit(false)
		waitUntil(t, rejoinInterval, "the tables have merged", network.isMerged)
	})
}

func TestProbesOfUnresponsiveNeighborBackOff(t *testing.T) {
	startTime := time.Now()
	neighbors := []routing.Peer{{UnresponsiveAt: startTime}}
	var schedule probeSchedule
	var actual []int
	for second := range 400 {
		if len(schedule.takeDue(neighbors, startTime.Add(time.Duration(second)*time.Second))) > 0 {
			actual = append(actual, second)
		}
	}
	if expected := []int{20, 40, 80, 160, 320}; !slices.Equal(actual, expected) {
		t.Errorf("probes after %v s, expected %v", actual, expected)
	}
}
