package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestOutdatedPeersAreNoEvidenceThatNothingIsTakenDown(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 5, nil)
		takedownErr, _ := announceBoth(t, cluster)
		requireNoError(t, takedownErr)
		network := *cluster.Network // The running nodes read the original.
		for range 3 {
			endpoint, peer := startScriptedPeerOfVersion(t, cluster, wire.LatestVersion, func(endpoint *rpc.Endpoint) {
				rpc.Handle(endpoint, func(r *rpc.Request, ping *wire.Ping) {
					endpoint.AnswerPing(r, ping, wire.Pong{TakedownDigest: new(uint64)})
				})
				rpc.Handle(endpoint, func(r *rpc.Request, _ *wire.FindNode) { r.Reply(&wire.Peers{}) })
				rpc.Handle(endpoint, func(r *rpc.Request, _ *wire.Get) { r.Reply(&wire.Peers{}) })
			})
			endpoint.Self.UpdateRecord(func(record *identity.Record) { record.Capabilities &^= 1 << wire.TypeDepartures })
			network.Bootstrap = append([]identity.BootstrapPeer{peer}, network.Bootstrap...)
		}
		cluster.Network = &network
		for _, member := range cluster.Nodes {
			member.SetCutOff(true)
		}
		reader := cluster.AddClient(nodetest.Options{})
		go reader.Fetch(chunk.Key{1})
		time.Sleep(10 * time.Second)
		if blocked, err := reader.GetBlocked(t.Context()); !errors.Is(err, download.ErrTimeout) || reader.GetStatus().OutdatedPeerCount != 3 {
			t.Errorf("blocklist %v with error %v among %d outdated peers, expected a timeout among 3", blocked, err, reader.GetStatus().OutdatedPeerCount)
		}
		cluster.Nodes[0].SetCutOff(false)
		time.Sleep(time.Minute)
		if blocked, err := reader.GetBlocked(t.Context()); len(blocked) == 0 {
			t.Errorf("no blocklist after a current node has returned: %v", err)
		}
	})
}
