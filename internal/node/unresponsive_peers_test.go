package node_test

import (
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestFetchReachesTheLastOfManyUnresponsivePeers(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 0, nil)
		data := cluster.MakeData(chunk.BlockSize)
		key, hashes := chunk.HashBlocks(data)
		_, holder := startScriptedPeer(t, cluster, func(endpoint *rpc.Endpoint) {
			rpc.Handle(endpoint, func(request *rpc.Request, get *wire.Get) { sendRange(request, get, data, hashes) })
		})
		providers := wire.Contacts{makeReplicaContact(holder)}
		for len(providers) < routing.NeighborhoodSize {
			member := cluster.CreateMember(nodetest.Options{})
			member.SetCutOff(true)
			unresponsive := makeReplicaContact(identity.BootstrapPeer{Key: member.Key.Public(), Address: member.GetAddress().String()})
			// Always-on caches are asked before the holder, and cause no search for a route.
			unresponsive.Replica, unresponsive.Cache, unresponsive.AlwaysOn = false, true, true
			providers = append(providers, unresponsive)
		}
		setScriptedBootstrap(t, cluster, func(*rpc.Request, *wire.Get) {})
		request := download.Request{Key: key, Size: len(data), Providers: providers}
		result := <-cluster.AddClient(nodetest.Options{}).StartFetch(t.Context(), request)
		assertFetched(t, result, data)
	})
}
