package hotkey_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// The chunk takes 0.35 s of the copy's downlink, and a round trip 0.1 s.
func TestFirstCopyOfANodeNeedsNoSlowStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxCopyTime = 800 * time.Millisecond
		cluster := nodetest.NewCluster(t, 6, func(int) nodetest.Options {
			return nodetest.Options{Link: netem.NewLink(100e6, 100e6, 100*time.Millisecond, 0), Config: node.Config{CacheSize: 64 << 20}}
		})
		result, signers := cluster.Save(cluster.AddClient(nodetest.Options{}), cluster.MakeData(chunk.MaxSize))
		copier := cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(m *nodetest.Member) bool { return !slices.Contains(signers, m) })]
		getContact := func(m *nodetest.Member) wire.Contact {
			return wire.Contact{Key: m.Key.Public(), ID: m.Key.Public().ID(), Address: m.GetAddress()}
		}
		member := cluster.CreateMember(nodetest.Options{})
		self := rpc.NewSelf(cluster.Network.ID, member.Key, identity.Record{Capabilities: uint64(wire.GetTypes(3))}, time.Now())
		caller, err := rpc.NewEndpoint(self, routing.NewTable(self.ID, 20), 3, transport.Config{Conn: member.Host})
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = caller.Close() }()
		caller.Serve()
		var data wire.Data
		get := wire.Get{Key: result.Key, BlockCount: 1, Authorization: true}
		if _, err := caller.CallWithBody(t.Context(), getContact(signers[0]), wire.Encode(&get), &data, get.GetMaxBodySize()); err != nil {
			t.Fatal(err)
		}
		time.Sleep(10 * time.Second)

		receivedBefore := copier.Host.GetStats().ReceivedBytes
		offer := wire.PushCopy{Key: result.Key, Size: chunk.MaxSize, Authorization: data.Authorization}
		if err := caller.Call(t.Context(), getContact(copier), &offer, &wire.CopyAccept{}); err != nil {
			t.Fatal(err)
		}
		start := time.Now()
		for copier.Host.GetStats().ReceivedBytes-receivedBefore < chunk.MaxSize && time.Since(start) < 10*time.Second {
			time.Sleep(10 * time.Millisecond)
		}
		t.Logf("the copy took %v", time.Since(start))
		if time.Since(start) > maxCopyTime {
			t.Errorf("expected at most %v", maxCopyTime)
		}
	})
}
