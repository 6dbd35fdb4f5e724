package node_test

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestSaveEndsIfItsOnlyPeerWithholdsAnswers(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 0, nil)
		_, peer := startScriptedPeer(t, cluster, func(endpoint *rpc.Endpoint) {
			rpc.Handle(endpoint, func(*rpc.Request, *wire.FindNode) {})
		})
		cluster.Network.Bootstrap = []identity.BootstrapPeer{peer}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		_, err := cluster.AddClient(nodetest.Options{}).SaveChunk(ctx, cluster.MakeData(100), cluster.Publisher)
		assertRefused(t, err, lookup.ErrNoPeers.Error())
	})
}

func TestResolveWaitsForASlowTargetThatItsNeighborsList(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 25, nil)
		target := cluster.Nodes[24]
		if err := target.Host.SetLink(netem.NewLink(100*netem.Mbit, 100*netem.Mbit, 3*time.Second, 0)); err != nil {
			t.Fatal(err)
		}
		endpoint, _ := startScriptedPeer(t, cluster, func(*rpc.Endpoint) {})
		// Nobody dials a node that has no address.
		endpoint.Self.UpdateRecord(func(record *identity.Record) { record.Address = netip.AddrPort{} })
		finder, bootstrap := lookup.NewFinder(endpoint), getContact(cluster.Nodes[0])
		bootstrap.Weight = 1
		finder.SetBootstrapPeers([]wire.Contact{bootstrap})
		route, err := finder.Resolve(t.Context(), target.Key.Public().ID(), nil)
		if count := endpoint.Transport.GetStats().Handshakes; route.Address != target.GetAddress() || count > 2+lookup.Parallelism {
			t.Errorf("Resolve = %v, %v after %d handshakes, expected %v after at most %d", route.Address, err, count, target.GetAddress(), 2+lookup.Parallelism)
		}
	})
}
