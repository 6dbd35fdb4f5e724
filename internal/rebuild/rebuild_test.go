package rebuild_test

import (
	"context"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/parity"
	"github.com/lumen-archive/lumen/internal/takedown"
)

func TestEachKindOfLostChunkIsRebuiltOnce(t *testing.T) {
	for name, selectChunks := range map[string]func(*testNetwork) []parity.Ref{
		"member":            func(n *testNetwork) []parity.Ref { return n.groups[0].Members[2:3] },
		"member and parity": func(n *testNetwork) []parity.Ref { return []parity.Ref{n.groups[0].Members[0], n.groups[0].Parity[0]} },
		"manifest":          func(n *testNetwork) []parity.Ref { return []parity.Ref{n.manifest} },
		"copy of the list":  func(n *testNetwork) []parity.Ref { return n.lists[1:] },
		// The member's authorization then comes from its provider records.
		"member and metadata": func(n *testNetwork) []parity.Ref { return []parity.Ref{n.groups[0].Members[5], n.groups[0].Metadata} },
	} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, defaultLayout, func(n *testNetwork) {
				lost := selectChunks(n)
				n.deleteReplicas(lost...)
				n.requireRebuilt(time.Duration(len(lost))*detectionTime, lost...)
			})
		})
	}
}

// On these links a rebuild takes over a minute, in which the watcher of the list's other copy finds the chunk too.
func TestSlowRebuildIsNotDuplicated(t *testing.T) {
	slow := layout{nodeCount: 10, groupCount: 1, memberCount: 4, parityCount: 1, memberSize: 1 << 20, link: netem.NewLink(1e6, 1e6, 40*time.Millisecond, 0)}
	runNetwork(t, slow, func(n *testNetwork) {
		n.deleteReplicas(n.groups[0].Members[0])
		n.requireRebuilt(2*detectionTime, n.groups[0].Members[0])
	})
}

func TestGroupOfAPageAndTheCopyOfThePageAreRebuilt(t *testing.T) {
	runNetwork(t, layout{nodeCount: 8, groupCount: 64, memberCount: 1, parityCount: 1}, func(n *testNetwork) {
		list := must(parity.DecodeList(n.Nodes[0].Fetch(n.lists[0].Key).Data))
		lost := []parity.Ref{list.Pages[0][0], n.groups[40].Members[0]}
		n.deleteReplicas(lost...)
		n.requireRebuilt(2*detectionTime, lost...)
	})
}

func TestOfflineHoldersCauseARebuildOnlyAfterTheUrgentDelay(t *testing.T) {
	runNetwork(t, layout{nodeCount: 14, groupCount: 1, memberCount: 4, parityCount: 2}, func(n *testNetwork) {
		lost := n.groups[0].Members[1]
		holders := n.listHolders(lost)
		setCutOff := func(isCutOff bool) {
			for _, holder := range holders {
				holder.SetCutOff(isCutOff)
			}
		}
		setCutOff(true)
		time.Sleep(urgentDelay * 9 / 10)
		setCutOff(false)
		time.Sleep(urgentDelay)
		if count := n.countRebuilds(); count != 0 {
			t.Fatalf("%d rebuilds after a short outage, expected none", count)
		}
		setCutOff(true)
		n.requireRebuilt(urgentDelay+detectionTime, lost)
	})
}

func TestGroupBeyondRepairCostsNoReads(t *testing.T) {
	runNetwork(t, defaultLayout, func(n *testNetwork) {
		n.deleteReplicas(n.groups[0].Members[:3]...)
		time.Sleep(3 * detectionTime)
		if servedBytes := n.countServedBytes(); servedBytes >= memberSize || n.countRebuilds() != 0 {
			t.Errorf("%d served bytes and %d rebuilds, expected less than one member and none", servedBytes, n.countRebuilds())
		}
	})
}

func TestChunkOfARevokedPublisherIsRebuilt(t *testing.T) {
	runNetwork(t, defaultLayout, func(n *testNetwork) {
		revoking := *n.Network
		must(0, revoking.Revoke(n.Root, n.Publisher.Public()))
		must(0, n.AddClient(nodetest.Options{}).PublishRevocations(context.Background(), revoking.Revocations))
		time.Sleep(time.Minute)
		n.deleteReplicas(n.groups[0].Members[3])
		n.requireRebuilt(detectionTime, n.groups[0].Members[3])
	})
}

func TestTakenDownChunkIsRebuiltAndStaysWithheld(t *testing.T) {
	runNetwork(t, defaultLayout, func(n *testNetwork) {
		lost := n.groups[0].Members[0]
		n.takeDown(lost)
		n.takeDown(n.groups[0].Members[1])
		n.deleteReplicas(lost)
		n.requireRebuilt(detectionTime, lost)
		if result := n.AddClient(nodetest.Options{}).Fetch(lost.Key); result.Err == nil {
			t.Error("the rebuilt chunk is served, expected its takedown to apply")
		}
	})
}

func TestChunkThatEveryHolderDeniesIsNotRebuilt(t *testing.T) {
	runNetwork(t, defaultLayout, func(n *testNetwork) {
		denied := n.groups[0].Members[0]
		for _, member := range n.Nodes {
			member.SetDenylist(func() takedown.Ranges { return takedown.Ranges{takedown.NewRange(denied.Key, 0, denied.Size)} })
		}
		time.Sleep(urgentDelay + detectionTime)
		if count := n.countRebuilds(); count != 0 {
			t.Errorf("%d rebuilds, expected none", count)
		}
	})
}
