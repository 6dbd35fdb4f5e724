package membership

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/netem"
)

func (n *testNetwork) startCopy(original *testNode, natType netem.NATType) *testNode {
	copied := n.createNode(natType)
	copied.key = original.key
	return n.start(copied)
}

func TestTwoProcessesWithOneIdentityDetectEachOther(t *testing.T) {
	for _, natTypes := range [][2]netem.NATType{{netem.NATNone, netem.NATNone}, {netem.NATNone, netem.NATStrict}, {netem.NATStrict, netem.NATStrict}} {
		t.Run(fmt.Sprint(natTypes), func(t *testing.T) {
			runVersions(t, func(t *testing.T, version int) {
				network := newTestNetwork(t, version, 10, 3)
				original := network.start(network.createNode(natTypes[0]))
				time.Sleep(time.Minute)
				copied := network.startCopy(original, natTypes[1])
				isDetected := func() bool { return original.Endpoint.Self.HasDuplicate() && copied.Endpoint.Self.HasDuplicate() }
				waitUntil(t, 45*time.Second, "both processes report a duplicate", isDetected)
				for range 180 {
					if time.Sleep(time.Second); !isDetected() {
						t.Fatal("the state has cleared while both processes run")
					}
				}
				copied.stop()
				waitUntil(t, 90*time.Second, "the state has cleared", func() bool { return !original.Endpoint.Self.HasDuplicate() })
			})
		})
	}
}

func TestRestartWithLowerSequenceIsNoDuplicate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, 3, 10, 3)
		original := network.nodes[9]
		original.Endpoint.Self.UpdateRecord(func(record *identity.Record) { record.Sequence += 86_400 })
		time.Sleep(time.Minute)
		original.stop()
		restarted := network.startCopy(original, netem.NATNone)
		for range 180 {
			if time.Sleep(time.Second); restarted.Endpoint.Self.HasDuplicate() {
				t.Fatal("the records of an exited process confirm a duplicate")
			}
		}
		if peer, _ := network.nodes[0].Endpoint.Table.Find(restarted.getID()); peer.Address != restarted.host.LocalAddress() {
			t.Errorf("a neighbor has the address %v, expected %v", peer.Address, restarted.host.LocalAddress())
		}
	})
}
