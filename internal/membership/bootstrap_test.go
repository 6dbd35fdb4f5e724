package membership

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/nat"
)

func (n *testNetwork) startClient(options ...func(*Config)) *testNode {
	client := n.createNode(netem.NATStrict)
	client.isClient = true
	return n.start(client, options...)
}

func withBootstrapPeers(peers []identity.BootstrapPeer) func(*Config) {
	return func(config *Config) { config.Network = &identity.Network{ID: config.Network.ID, Bootstrap: peers} }
}

func TestClientFindsOneLiveBootstrapPeerIn30(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, 3, 1, 1)
		peers := []identity.BootstrapPeer{network.nodes[0].describe()}
		for range 29 {
			peers = append(peers, network.createNode(netem.NATNone).describe())
		}
		for range 10 {
			client := network.startClient(withBootstrapPeers(peers), func(config *Config) { config.IsIdle = func() bool { return false } })
			waitUntil(t, 2*time.Second, "the client has the live peer", func() bool { return client.hasLive(network.nodes[0]) })
		}
	})
}

// testResolver hangs for a name that it does not have.
type testResolver map[string]netip.Addr

func (r testResolver) LookupNetIP(ctx context.Context, _, host string) ([]netip.Addr, error) {
	if address, isKnown := r[host]; isKnown {
		return []netip.Addr{address}, nil
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestHangingNamesDoNotDelayAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, 3, 1, 1)
		live := network.nodes[0]
		var peers []identity.BootstrapPeer
		for index := range 5 {
			peers = append(peers, identity.BootstrapPeer{Key: live.key.Public(), Address: fmt.Sprintf("node%d.test:%d", index, netem.DefaultPort)})
		}
		client := network.startClient(withBootstrapPeers(peers), func(config *Config) {
			config.Resolver = testResolver{"node4.test": live.host.GetPublicAddress()}
		})
		waitUntil(t, time.Second, "the client has the live peer", func() bool { return client.hasLive(live) })
	})
}

func TestClientJoinsThroughRememberedPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, 3, 6, 2)
		directory := filepath.Join(t.TempDir(), "missing")
		withDirectory := func(config *Config) { config.Directory = directory }
		runClient := func() *testNode {
			client := network.startClient(withDirectory)
			waitUntil(t, 5*time.Second, "the client has joined", func() bool { return client.Endpoint.Table.CountLive() >= 4 })
			client.stop()
			return client
		}
		if err := os.WriteFile(runClient().getPeersPath(), []byte{peersFormatVersion, 1, 2}, 0o600); err != nil {
			t.Fatal(err)
		}
		runClient()
		network.nodes[0].stop()
		network.nodes[1].stop()

		// A run without a link must not erase the file.
		offline := network.startClient(withDirectory)
		offline.host.SetPartition(netem.Partition{Outbound: true})
		time.Sleep(time.Minute)
		offline.stop()
		runClient()
	})
}

func TestRelaysAreReplacedAfterMostNeighborsFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, 1, 20, 2)
		attached := network.start(network.createNode(netem.NATStrict))
		waitUntil(t, 10*time.Second, "the node has its relays", func() bool { return attached.CountRelays() == nat.RelayCount })
		neighbors := network.listClosest(attached, 20)
		for _, neighbor := range neighbors[:19] {
			neighbor.host.SetPartition(netem.Partition{Inbound: true, Outbound: true})
		}
		waitUntil(t, 7*time.Second, "the farthest neighbor relays", func() bool {
			_, isAttached := neighbors[19].relay.FindAttached(attached.getID())
			return isAttached
		})
	})
}

// lateResolver fails until readyTime.
type lateResolver struct {
	testResolver
	readyTime time.Time
}

func (r lateResolver) LookupNetIP(ctx context.Context, network, host string) ([]netip.Addr, error) {
	if time.Now().Before(r.readyTime) {
		return nil, os.ErrDeadlineExceeded
	}
	return r.testResolver.LookupNetIP(ctx, network, host)
}

func TestNodeJoinsOnceItsOnlyBootstrapNameResolves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, 3, 1, 1)
		live := network.nodes[0]
		peers := []identity.BootstrapPeer{{Key: live.key.Public(), Address: fmt.Sprintf("node.test:%d", netem.DefaultPort)}}
		joiner := network.start(network.createNode(netem.NATNone), withBootstrapPeers(peers), func(config *Config) {
			config.Resolver = lateResolver{testResolver{"node.test": live.host.GetPublicAddress()}, time.Now().Add(5 * time.Second)}
		})
		time.Sleep(4 * time.Second)
		if joiner.IsJoined() {
			t.Error("the node reports that it has joined, with no peer")
		}
		waitUntil(t, 2*resolveInterval, "the node has the bootstrap peer", func() bool { return joiner.hasLive(live) })
	})
}
