package node_test

import (
	"context"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

// addFalseRelay adds a bootstrap peer that is closer to holder than any node, claims to relay for
// it, and gives relayed requests to handleRelay.
func addFalseRelay(t *testing.T, cluster *nodetest.Cluster, holder *nodetest.Member, handleRelay func(*rpc.Request, *wire.Relay)) {
	attached := getContact(holder)
	attached.Address, attached.Weight, attached.Attached = netip.AddrPort{}, 1, true
	attached.Replica = true
	for {
		_, relay := startScriptedPeer(t, cluster, func(endpoint *rpc.Endpoint) {
			rpc.Handle(endpoint, func(r *rpc.Request, _ *wire.FindNode) {
				// A lookup keeps the last route that it receives.
				time.AfterFunc(100*time.Millisecond, func() { r.Reply(&wire.Peers{Contacts: wire.Contacts{attached}}) })
			})
			rpc.Handle(endpoint, handleRelay)
		})
		isCloser := func(m *nodetest.Member) bool {
			return m != holder && routing.CompareDistance(attached.ID, m.Key.Public().ID(), relay.Key.ID()) < 0
		}
		if !slices.ContainsFunc(cluster.Nodes, isCloser) {
			network := *cluster.Network
			network.Bootstrap = append([]identity.BootstrapPeer{relay}, network.Bootstrap...)
			cluster.Network = &network
			return
		}
	}
}

func TestOneRelayCannotFailTheCheckOfAReplica(t *testing.T) {
	answers := map[string]func(*rpc.Request){
		"denial":      func(r *rpc.Request) { r.Reply(&wire.Peers{}) },
		"wrong bytes": func(r *rpc.Request) { sendRange(r, &wire.Get{BlockCount: 1}, make([]byte, 100), nil) },
		"busy":        func(r *rpc.Request) { r.Reply(wire.NewBusy(time.Second)) },
	}
	for name, answer := range answers {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				cluster := nodetest.NewCluster(t, 5, func(index int) nodetest.Options {
					if index == 4 {
						return nodetest.Options{NAT: netem.NATStrict}
					}
					return nodetest.Options{}
				})
				result, _ := cluster.Save(cluster.AddClient(nodetest.Options{}), cluster.MakeData(100))
				var relayedCount atomic.Int32
				addFalseRelay(t, cluster, cluster.Nodes[4], func(r *rpc.Request, _ *wire.Relay) {
					relayedCount.Add(1)
					answer(r)
				})
				health, err := cluster.AddClient(nodetest.Options{}).CheckChunk(context.Background(), result.Key)
				if err != nil || !health.IsHealthy() || relayedCount.Load() == 0 {
					t.Errorf("holders %+v and error %v after %d requests to the false relay, expected 5 verified holders after at least 1",
						health.Holders, err, relayedCount.Load())
				}
			})
		})
	}
}
