package membership

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/nat"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// testNetwork runs membership alone, so that no other service's traffic can hide a fault.
type testNetwork struct {
	t       *testing.T
	version int
	links   *netem.TestNetwork
	file    *identity.Network
	nodes   []*testNode
}

type testNode struct {
	addHandlers func(*rpc.Endpoint)
	*Service
	host     *netem.Host
	key      identity.KeyPair
	isClient bool
	relay    *nat.Relay
	stop     func()
}

// newTestNetwork starts nodeCount reachable nodes, of which the first bootstrapCount are listed.
func newTestNetwork(t *testing.T, version, nodeCount, bootstrapCount int) *testNetwork {
	n := &testNetwork{t: t, version: version, links: netem.NewTestNetwork(t)}
	n.file, _ = identity.CreateNetwork(true)
	for index := range nodeCount {
		if node := n.createNode(netem.NATNone); index < bootstrapCount {
			n.file.Bootstrap = append(n.file.Bootstrap, node.describe())
		}
	}
	for _, node := range n.nodes {
		n.start(node)
		time.Sleep(100 * time.Millisecond)
	}
	time.Sleep(time.Minute)
	return n
}

func (n *testNetwork) createNode(natType netem.NATType) *testNode {
	host := n.links.MustAddHost(netem.HostConfig{Link: netem.NewLink(100e6, 100e6, 40*time.Millisecond, 0), NAT: netem.NAT{Type: natType}})
	node := &testNode{host: host, key: identity.NewKeyPair([32]byte{byte(len(n.nodes)), byte(len(n.nodes) >> 8)})}
	n.nodes = append(n.nodes, node)
	return node
}

func (node *testNode) describe() identity.BootstrapPeer {
	return identity.BootstrapPeer{Key: node.key.Public(), Address: node.host.LocalAddress().String()}
}

func (node *testNode) getID() identity.NodeID { return node.Endpoint.Self.ID }

// hasLive reports whether other is live in the table of node.
func (node *testNode) hasLive(other *testNode) bool {
	peer, isKnown := node.Endpoint.Table.Find(other.getID())
	return isKnown && peer.IsLive()
}

func (n *testNetwork) start(node *testNode, options ...func(*Config)) *testNode {
	config := Config{
		Network: n.file, Conn: node.host, FS: disk.OS, Directory: n.t.TempDir(),
		IsIdle: func() bool { return true }, OnPong: func(context.Context, wire.Contact, *wire.Pong) {},
		Random: rand.New(rand.NewPCG(1, uint64(slices.Index(n.nodes, node)))), Logger: slog.New(slog.DiscardHandler),
	}
	for _, option := range options {
		option(&config)
	}
	record := identity.Record{Capabilities: uint64(wire.GetTypes(n.version))}
	if !node.isClient {
		record.Weight = 1
		record.Epoch = uint64(time.Now().UnixMicro())
	}
	self := rpc.NewSelf(n.file.ID, node.key, record, time.Now())
	table := routing.NewTable(self.ID, routing.NeighborhoodSize)
	if n.version >= 3 {
		table = routing.NewTable(self.ID, routing.WideBucketWidth)
	}
	endpoint, err := rpc.NewEndpoint(self, table, n.version, transport.Config{Conn: config.Conn})
	if err != nil {
		n.t.Fatal(err)
	}
	config.Endpoint = endpoint
	config.Finder = lookup.NewFinder(endpoint)
	node.Service = New(config)
	node.relay = nat.NewRelay(endpoint, lookup.NewFinder(endpoint).Map)
	rpc.Handle(endpoint, func(request *rpc.Request, ping *wire.Ping) { endpoint.AnswerPing(request, ping, wire.Pong{}) })
	rpc.Handle(endpoint, func(request *rpc.Request, findNode *wire.FindNode) {
		closest := table.FindClosest(routing.Query{Target: findNode.Target, After: findNode.After, Count: routing.NeighborhoodSize})
		request.Reply(&wire.Peers{Contacts: append(closest, node.relay.ListAttached(findNode.Target, 4)...)})
	})
	if node.addHandlers != nil {
		node.addHandlers(endpoint)
	}
	endpoint.Serve()

	ctx, cancel := context.WithCancel(n.t.Context())
	var running sync.WaitGroup
	running.Go(func() { node.Run(ctx) })
	node.stop = func() {
		cancel()
		running.Wait()
		_ = endpoint.Close()
	}
	n.t.Cleanup(node.stop)
	return node
}

// listClosest returns the count started nodes that are closest to node.
func (n *testNetwork) listClosest(node *testNode, count int) []*testNode {
	others := slices.DeleteFunc(slices.Clone(n.nodes), func(other *testNode) bool { return other == node || other.Service == nil })
	slices.SortFunc(others, func(a, b *testNode) int { return routing.CompareDistance(node.getID(), a.getID(), b.getID()) })
	return others[:min(count, len(others))]
}

// setSplit cuts, or restores, the links between the nodes of even and of odd index.
func (n *testNetwork) setSplit(isSplit bool) {
	sides := make(map[netip.Addr]int)
	for index, node := range n.nodes {
		sides[node.host.GetPublicAddress()] = index % 2
	}
	for index, node := range n.nodes {
		node.host.SetPartition(netem.Partition{Contains: func(peer netip.Addr) bool { return sides[peer] != index%2 }, Inbound: isSplit})
	}
}

// waitUntil fails the test unless condition holds within timeout.
func waitUntil(t *testing.T, timeout time.Duration, description string, condition func() bool) {
	t.Helper()
	startTime := time.Now()
	for ; !condition(); time.Sleep(timeout / 100) {
		if time.Since(startTime) > timeout {
			t.Fatalf("expected within %v: %s", timeout, description)
		}
	}
	t.Logf("after %v: %s", time.Since(startTime), description)
}
