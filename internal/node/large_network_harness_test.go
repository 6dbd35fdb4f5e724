package node_test

import (
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/lookup"
	"github.com/lumen-archive/lumen/internal/membership"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/udp"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	// These are the reachable nodes, and the rented ones among them, of an archive of 25,000.
	largeReachableCount, largeRentedCount = 17_500, 5_000
	// largeNetworkLoss is that of one link.
	largeNetworkLoss = 0.015
)

// largeNetwork shows a real reader a network of the target size. A storage node starts at the first packet
// for it, has a real transport, and answers from one shared routing table and one map of chunks.
type largeNetwork struct {
	t       *testing.T
	links   *netem.TestNetwork
	network *identity.Network
	table   *routing.Table
	random  *rand.ChaCha8
	// content has every chunk, each at its own offset.
	content []byte

	mu        sync.Mutex
	unstarted map[netip.AddrPort]largeNetworkNode
	chunks    map[chunk.Key]largeNetworkChunk
}

type largeNetworkNode struct {
	key    identity.KeyPair
	record identity.Record
	link   netem.Link
}

type largeNetworkChunk struct {
	data, hashes []byte
	holders      wire.Contacts
}

func newLargeNetwork(t *testing.T) *largeNetwork {
	n := &largeNetwork{
		t: t, links: netem.NewTestNetwork(t), table: routing.NewTable(identity.NodeID{}, routing.WideBucketWidth),
		random: rand.NewChaCha8([32]byte{}), content: make([]byte, 2*chunk.MaxSize),
		unstarted: make(map[netip.AddrPort]largeNetworkNode), chunks: make(map[chunk.Key]largeNetworkChunk),
	}
	n.network, _ = identity.CreateNetwork(false)
	_, _ = n.random.Read(n.content) // ChaCha8.Read never fails.
	port := n.links.MustAddHost(netem.HostConfig{}).LocalAddress().Port()
	var page wire.SnapshotPage
	for index := range largeReachableCount {
		address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{byte(20 + index>>8), byte(index), 0, 1}), port)
		added := n.createNode(address, index < largeRentedCount)
		n.unstarted[address] = added
		page.Contacts = append(page.Contacts, wire.NewContact(added.record))
		page.Sequences = append(page.Sequences, 1)
		if index < 10 {
			n.network.Bootstrap = append(n.network.Bootstrap, identity.BootstrapPeer{Key: added.key.Public(), Address: address.String()})
		}
	}
	n.table.MergeSnapshot([]wire.SnapshotPage{page}, func(wire.Contact) bool { return true })
	return n
}

func (n *largeNetwork) createNode(address netip.AddrPort, isRented bool) largeNetworkNode {
	var seed [32]byte
	_, _ = n.random.Read(seed[:])
	key, uplinkRate, quota := identity.NewKeyPair(seed), int64(20*netem.Mbit), int64(100e9)
	if isRented {
		uplinkRate, quota = 100*netem.Mbit, 500e9
	}
	link := netem.NewLink(uplinkRate, 100*netem.Mbit, time.Duration(20+rand.New(n.random).IntN(300))*time.Millisecond, 2*largeNetworkLoss)
	return largeNetworkNode{key: key, link: link, record: identity.Record{
		Key: key.Public(), Address: address, Capabilities: uint64(wire.GetTypes(wire.LatestVersion)),
		Weight: placement.GetWeight(quota), AlwaysOn: isRented, UplinkRate: uint32(uplinkRate / 8),
	}}
}

// addFile places the chunks of a new file on their 4 reachable holders.
func (n *largeNetwork) addFile(chunkCount, chunkSize int) (keys []chunk.Key) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for range chunkCount {
		data := n.content[len(n.chunks):][:chunkSize]
		key, hashes := chunk.HashBlocks(data)
		closest := n.table.FindClosest(routing.Query{Target: identity.NodeID(key), Count: placement.SearchWidth})
		holders := placement.PlanCopies(placement.Input{
			Key: key, Size: chunkSize, Goal: placement.Goal{Count: placement.ReplicaCount},
			Reachable: closest[:routing.NeighborhoodSize], Farther: closest[routing.NeighborhoodSize:],
		}).Targets[:placement.ReplicaCount-1]
		for index := range holders {
			holders[index].Replica = true
		}
		n.chunks[key] = largeNetworkChunk{data: data, hashes: hashes, holders: holders}
		keys = append(keys, key)
	}
	return keys
}

// addReader starts a client, and waits until it has the routing table.
func (n *largeNetwork) addReader(downlinkRate int64, router netem.NAT) *nodetest.Member {
	link := netem.NewLink(40*netem.Mbit, downlinkRate, 20*time.Millisecond, 2*largeNetworkLoss)
	host := n.links.MustAddHost(netem.HostConfig{Link: link, NAT: router})
	started, err := node.Start(node.Config{Network: n.network, Conn: nodeStartingConn{Conn: host, network: n}, Seed: 1})
	if err != nil {
		n.t.Fatal(err)
	}
	n.t.Cleanup(func() { _ = started.Close() }) // A client has no state to save.
	time.Sleep(10 * time.Second)
	if peerCount := started.GetStatus().PeerCount; peerCount < largeReachableCount {
		n.t.Fatalf("the reader knows %d peers, expected %d", peerCount, largeReachableCount)
	}
	return &nodetest.Member{Node: started, Host: host}
}

// nodeStartingConn starts the destinations of its packets.
type nodeStartingConn struct {
	udp.Conn
	network *largeNetwork
}

func (c nodeStartingConn) Write(trains []udp.Train) error {
	for _, train := range trains {
		c.network.startNode(train.Address)
	}
	return c.Conn.Write(trains)
}

func (n *largeNetwork) startNode(address netip.AddrPort) {
	n.mu.Lock()
	defer n.mu.Unlock()
	started, isUnstarted := n.unstarted[address]
	if !isUnstarted {
		return
	}
	delete(n.unstarted, address)
	host := n.links.MustAddHost(netem.HostConfig{Address: address.Addr(), Link: started.link})
	self := rpc.NewSelf(n.network.ID, started.key, started.record, time.Now())
	endpoint, err := rpc.NewEndpoint(self, n.table, wire.LatestVersion, transport.Config{Conn: host, UploadRate: int64(started.record.UplinkRate)})
	if err != nil {
		n.t.Error(err)
		return
	}
	n.t.Cleanup(func() { _ = endpoint.Close() }) // The emulator's Close never fails.
	// The service only answers SYNC_TABLE, since it is not run.
	membership.New(membership.Config{
		Endpoint: endpoint, Finder: lookup.NewFinder(endpoint), Network: n.network, Conn: host, Advertise: address,
		Random: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler),
	})
	rpc.Handle(endpoint, func(request *rpc.Request, ping *wire.Ping) { endpoint.AnswerPing(request, ping, wire.Pong{}) })
	rpc.Handle(endpoint, func(request *rpc.Request, get *wire.Get) { n.handleGet(self.ID, request, get) })
	endpoint.Serve()
}

func (n *largeNetwork) handleGet(self identity.NodeID, request *rpc.Request, get *wire.Get) {
	n.mu.Lock()
	stored := n.chunks[get.Key]
	n.mu.Unlock()
	others := slices.DeleteFunc(slices.Clone(stored.holders), func(holder wire.Contact) bool { return holder.ID == self })
	if len(others) == len(stored.holders) {
		request.Reply(&wire.Peers{Contacts: others, Wide: true})
		return
	}
	data := &wire.Data{Size: uint32(len(stored.data)), LoadReport: wire.NewLoadReport(request.GetReadPosition(get.GetPriority()))}
	if get.Providers {
		data.Providers = others
	}
	blockBytes, hashBytes := get.GetBodyLayout(len(stored.data))
	body := stored.data[int(get.FirstBlock)*chunk.BlockSize:][:blockBytes]
	if hashBytes > 0 {
		body = slices.Concat(body, stored.hashes)
	}
	message := wire.EncodeWithBody(data, body, transport.ClassRead)
	message.RemainingBytes = get.GetPriority()
	request.Send(message)
}
