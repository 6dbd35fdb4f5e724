package node_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestBusyAnswersOfARelayDoNotHideADepartedHolder(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 6, func(index int) nodetest.Options {
			options := nodetest.Options{Config: node.Config{Repair: repair.Config{AbsenceTimeout: 30 * time.Second, UrgentDelay: 12 * time.Second}}}
			if index == 5 {
				options.NAT = netem.NATStrict
			}
			return options
		})
		cluster.Save(cluster.AddClient(nodetest.Options{}), cluster.MakeData(100))
		var relayedCount atomic.Int32
		addFalseRelay(t, cluster, cluster.Nodes[5], func(r *rpc.Request, _ *wire.Relay) {
			relayedCount.Add(1)
			r.Reply(wire.NewBusy(time.Second))
		})
		cluster.Nodes[5].SetCutOff(true)
		for _, member := range cluster.Nodes[:5] {
			cluster.Start(member)
		}
		time.Sleep(3 * time.Minute)
		isShort := slices.ContainsFunc(cluster.Nodes[:5], func(member *nodetest.Member) bool { return member.GetStatus().ChunkCount == 0 })
		if isShort || relayedCount.Load() == 0 {
			t.Errorf("after %d busy answers, the chunk is still short: %t", relayedCount.Load(), isShort)
		}
	})
}
