package membership

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/netem"
)

func TestShortRunRemembersPeersBeyondTheNetworkFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, directory := newTestNetwork(t, 3, 6, 2), t.TempDir()
		withDirectory := func(config *Config) { config.Directory = directory }
		// A small read can end before the client joins, with answers from bootstrap peers alone.
		first := network.startClient(withDirectory)
		time.Sleep(minClientAge / 2)
		first.stop()
		network.nodes[0].stop()
		network.nodes[1].stop()

		second := network.startClient(withDirectory)
		waitUntil(t, 5*time.Second, "the client has a live peer", func() bool { return second.Endpoint.Table.CountLive() > 0 })
	})
}

func TestStorageNodeRemembersPeersAfterAShortFirstRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, 3, 6, 2)
		node := network.start(network.createNode(netem.NATNone))
		waitUntil(t, checkInterval, "the node has joined", node.IsJoined)
		node.stop()
		if count := len(node.loadRememberedPeers()); count != 6 {
			t.Errorf("the node remembers %d peers, expected 6", count)
		}
	})
}
