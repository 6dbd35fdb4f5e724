package rebuild_test

import (
	"flag"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/parity"
	"github.com/lumen-archive/lumen/internal/repair"
)

var measures = flag.Bool("measure", false, "also run the measurements of journal/rebuild.md, which take minutes")

func runMeasurement(t *testing.T, l layout, measure func(*testNetwork)) {
	if !*measures {
		t.Skip("run with -measure")
	}
	l.urgentDelay = repair.DefaultUrgentDelay
	runNetwork(t, l, measure)
}

func (n *testNetwork) countSentBytes() (sentBytes int64) {
	for _, member := range n.Nodes {
		sentBytes += member.GetStatus().Transport.SentBytes
	}
	return sentBytes
}

func TestMeasureOneRebuild(t *testing.T) {
	runMeasurement(t, layout{nodeCount: 20, groupCount: 1, memberCount: 14, parityCount: 2, memberSize: chunk.MaxSize}, func(n *testNetwork) {
		time.Sleep(15 * time.Minute)
		n.deleteReplicas(n.groups[0].Members[3])
		startBytes := n.countSentBytes()
		n.requireRebuilt(10*time.Minute, n.groups[0].Members[3])
		t.Logf("%.1f MiB sent, of which %.1f MiB served", float64(n.countSentBytes()-startBytes)/(1<<20), float64(n.countServedBytes())/(1<<20))
	})
}

func TestMeasureMassLoss(t *testing.T) {
	runMeasurement(t, layout{nodeCount: 40, groupCount: 30, memberCount: 12, parityCount: 2}, func(n *testNetwork) {
		time.Sleep(10 * time.Minute)
		for _, member := range n.Nodes[20:] {
			must(0, member.Close())
		}
		n.Nodes = n.Nodes[:20]
		for elapsed := time.Duration(0); elapsed <= 40*time.Minute; elapsed += 5 * time.Minute {
			lostCount, hopelessCount := 0, 0
			for _, group := range n.groups {
				count := len(slices.DeleteFunc(group.ListShards(), func(shard parity.Ref) bool { return len(n.listHolders(shard)) > 0 }))
				if lostCount += count; count > len(group.Parity) {
					hopelessCount += count
				}
			}
			t.Logf("%v: %d shards without a replica, %d of them beyond parity; %d rebuilds", elapsed, lostCount, hopelessCount, n.countRebuilds())
			time.Sleep(5 * time.Minute)
		}
	})
}

func TestMeasureSmallPartition(t *testing.T) {
	runMeasurement(t, layout{nodeCount: 40, groupCount: 10, memberCount: 12, parityCount: 2}, func(n *testNetwork) {
		time.Sleep(10 * time.Minute)
		minority := n.listHolders(n.lists[0])[:4]
		isolateMembers(minority)
		time.Sleep(time.Hour)
		for _, member := range minority {
			t.Logf("%+v", member.GetRebuildStats())
		}
		t.Logf("%d rebuilds in all", n.countRebuilds())
	})
}

// isolateMembers lets each of members reach only the others.
func isolateMembers(members []*nodetest.Member) {
	var addresses []netip.Addr
	for _, member := range members {
		addresses = append(addresses, member.Host.GetPublicAddress())
	}
	isOutside := func(peer netip.Addr) bool { return !slices.Contains(addresses, peer) }
	for _, member := range members {
		member.Host.SetPartition(netem.Partition{Contains: isOutside, Inbound: true, Outbound: true})
	}
}
