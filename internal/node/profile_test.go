package node_test

import (
	"math"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestNodesMeasureAdvertiseAndRememberTheirUplinks(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		uplinks := []int64{1e6, 5e6, 20e6, 100e6, 1000e6}
		cluster := nodetest.NewCluster(t, len(uplinks), func(index int) nodetest.Options {
			return nodetest.Options{Link: netem.NewLink(uplinks[index], 1000e6, 40*time.Millisecond, 0.03)}
		})
		observer, _ := startScriptedPeer(t, cluster, func(*rpc.Endpoint) {})
		checkRecord := func(index int) {
			t.Helper()
			var pong wire.Pong
			target := wire.Contact{Key: cluster.Nodes[index].Key.Public(), Address: cluster.Nodes[index].GetAddress()}
			if err := observer.Call(t.Context(), target, &wire.Ping{}, &pong); err != nil {
				t.Fatal(err)
			}
			record, err := pong.Record.Decode()
			if ratio := 8 * float64(record.UplinkRate) / float64(uplinks[index]); err != nil || math.Abs(ratio-1) > 0.2 || record.AlwaysOn {
				t.Errorf("a new node with an uplink of %d bit/s advertises %+v, error %v", uplinks[index], record, err)
			}
		}
		for index, member := range cluster.Nodes {
			checkRecord(index)
			cluster.Start(member)
			checkRecord(index)
		}
	})
}
