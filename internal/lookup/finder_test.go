package lookup

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// scriptedNode answers FIND_NODE with the closest nodes, as changed by editAnswer.
type scriptedNode struct {
	contact    wire.Contact
	host       *netem.Host
	endpoint   *rpc.Endpoint
	editAnswer func(*wire.FindNode, *wire.Peers)
}

func startScriptedNode(t *testing.T, links *netem.TestNetwork, seed byte, weight uint8) *scriptedNode {
	host := links.MustAddHost(netem.HostConfig{Link: netem.NewLink(100e6, 100e6, 40*time.Millisecond, 0)})
	record := identity.Record{Capabilities: uint64(wire.GetTypes(1)), Weight: weight, Address: host.LocalAddress()}
	self := rpc.NewSelf(identity.NetworkID{}, identity.NewKeyPair([32]byte{seed}), record, time.Now())
	endpoint, err := rpc.NewEndpoint(self, routing.NewTable(self.ID, routing.WideBucketWidth), 1, transport.Config{Conn: host})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = endpoint.Close() })
	record, _ = self.GetRecord()
	n := &scriptedNode{contact: wire.NewContact(record), host: host, endpoint: endpoint, editAnswer: func(*wire.FindNode, *wire.Peers) {}}
	rpc.Handle(endpoint, func(request *rpc.Request, message *wire.FindNode) {
		peers := &wire.Peers{Contacts: endpoint.Table.FindClosest(routing.Query{Target: message.Target, After: message.After, Count: routing.NeighborhoodSize})}
		n.editAnswer(message, peers)
		request.Reply(peers)
	})
	endpoint.Serve()
	return n
}

func (n *scriptedNode) addPeer(peer *scriptedNode) {
	record, signed := peer.endpoint.Self.GetRecord()
	n.endpoint.Table.ReportAlive(record, signed, 0)
}

func (n *scriptedNode) cutOff() { n.host.SetPartition(netem.Partition{Inbound: true, Outbound: true}) }

// startScriptedNetwork returns nodes that all know each other, closest to the zero ID first, and a client
// that knows none of them.
func startScriptedNetwork(t *testing.T, nodeCount byte) (nodes []*scriptedNode, client *scriptedNode) {
	links := netem.NewTestNetwork(t)
	for seed := range nodeCount {
		added := startScriptedNode(t, links, seed, 1)
		for _, other := range nodes {
			added.addPeer(other)
			other.addPeer(added)
		}
		nodes = append(nodes, added)
	}
	slices.SortFunc(nodes, func(a, b *scriptedNode) int {
		return routing.CompareDistance(identity.NodeID{}, a.contact.ID, b.contact.ID)
	})
	return nodes, startScriptedNode(t, links, nodeCount, 0)
}

func (n *scriptedNode) createFinder(bootstrapPeers []*scriptedNode) *Finder {
	finder := NewFinder(n.endpoint)
	finder.SetBootstrapPeers(listContacts(bootstrapPeers))
	return finder
}

func listContacts(nodes []*scriptedNode) (contacts []wire.Contact) {
	for _, n := range nodes {
		contacts = append(contacts, n.contact)
	}
	return contacts
}

func TestWideLookupReturnsExactlyTheClosestLiveNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes, client := startScriptedNetwork(t, 90)
		for _, failed := range nodes[:4] {
			failed.cutOff()
		}
		neighborhood, err := client.createFinder(nodes[85:]).FindClosest(t.Context(), identity.NodeID{}, 60)
		if err != nil || len(neighborhood.Closest) != 60 || !slices.Equal(neighborhood.Closest[:56], listContacts(nodes[4:60])) {
			t.Errorf("found %d nodes (error %v), expected 60 that start with those of ranks 4 to 59", len(neighborhood.Closest), err)
		}
	})
}

func TestLookupPassesDeadBootstrapPeersInParallel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes, client := startScriptedNetwork(t, 30)
		for _, dead := range nodes[:29] {
			dead.cutOff()
		}
		startTime := time.Now()
		neighborhood, err := client.createFinder(nodes).FindClosest(t.Context(), identity.NodeID{}, routing.NeighborhoodSize)
		if elapsed := time.Since(startTime); err != nil || len(neighborhood.Closest) != 1 || elapsed > 5*time.Second {
			t.Errorf("found %d nodes after %v (error %v), expected the live one within 5s", len(neighborhood.Closest), elapsed, err)
		}
	})
}

func TestLookupUsesAPeerThatEntersTheTableMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes, client := startScriptedNetwork(t, 3)
		finder := client.createFinder(nil)
		if _, err := finder.FindClosest(t.Context(), identity.NodeID{}, routing.NeighborhoodSize); !errors.Is(err, ErrNoPeers) {
			t.Fatalf("error = %v, expected ErrNoPeers", err)
		}
		time.AfterFunc(2*time.Second, func() { client.addPeer(nodes[0]) })
		if neighborhood, err := finder.FindClosest(t.Context(), identity.NodeID{}, routing.NeighborhoodSize); len(neighborhood.Closest) != len(nodes) {
			t.Errorf("found %d nodes (error %v), expected %d", len(neighborhood.Closest), err, len(nodes))
		}
	})
}

func TestFindHoldersPassesFullTables(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes, client := startScriptedNetwork(t, 70)
		for _, full := range nodes[:45] {
			full.editAnswer = func(_ *wire.FindNode, peers *wire.Peers) { peers.SpillBits = new(uint8(0)) }
		}
		holder := identity.NewKeyPair([32]byte{1, 1}).Public()
		nodes[47].editAnswer = func(request *wire.FindNode, peers *wire.Peers) {
			peers.Contacts = append(peers.Contacts, wire.Contact{Key: holder, Replica: request.Providers})
		}
		neighborhood, err := client.createFinder(nodes[69:]).FindHolders(t.Context(), chunk.Key{})
		if err != nil || len(neighborhood.Replicas) != 1 || neighborhood.Replicas[0].Key != holder {
			t.Errorf("replicas = %v (error %v), expected the one that rank 47 lists", neighborhood.Replicas, err)
		}
	})
}

func TestResolvePrefersTheAddressToARelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes, client := startScriptedNetwork(t, 2)
		relay, target := nodes[0], nodes[1]
		relay.editAnswer = func(_ *wire.FindNode, peers *wire.Peers) {
			peers.Contacts = append(peers.Contacts, wire.Contact{Key: target.contact.Key, Attached: true})
		}
		finder := client.createFinder(nodes[:1])
		if route, err := finder.Resolve(t.Context(), target.contact.ID, nil); route.Address != target.contact.Address {
			t.Errorf("route = %+v (error %v), expected the address", route, err)
		}
		target.cutOff()
		if route, err := finder.Resolve(t.Context(), target.contact.ID, nil); route.Via == nil {
			t.Errorf("route = %+v (error %v), expected the relay", route, err)
		}
	})
}
