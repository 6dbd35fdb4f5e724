package node_test

import (
	"context"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

// relayedNetwork has a reader, a direct holder, and a holder behind NAT whose relay is the only
// bootstrap peer. Both holders have every chunk, of 2 blocks each.
type relayedNetwork struct {
	reader *nodetest.Member
	chunks [][]byte
	// unrouted is relayed without its relay.
	direct, relayed, unrouted wire.Contact
	// The direct holder rejects ranges that end after directBlockCount blocks.
	directBlockCount atomic.Int32
	// searchCount counts the FIND_NODE requests for the holder behind NAT.
	relayedCount, searchCount atomic.Int32
}

func makeReplicaContact(peer identity.BootstrapPeer) wire.Contact {
	return wire.Contact{Key: peer.Key, ID: peer.Key.ID(), Address: netip.MustParseAddrPort(peer.Address), Version: 1, Weight: 1, Replica: true}
}

func createRelayedNetwork(t *testing.T, chunkCount int) *relayedNetwork {
	cluster, n, contents := nodetest.NewCluster(t, 0, nil), &relayedNetwork{}, make(map[chunk.Key][]byte)
	for range chunkCount {
		data := cluster.MakeData(2 * chunk.BlockSize)
		n.chunks, contents[chunk.Sum(data)] = append(n.chunks, data), data
	}
	serveRange := func(request *rpc.Request, get *wire.Get) {
		_, hashes := chunk.HashBlocks(contents[get.Key])
		sendRange(request, get, contents[get.Key], hashes)
	}
	holderKey := cluster.CreateMember(nodetest.Options{}).Key.Public()
	n.unrouted = wire.Contact{Key: holderKey, ID: holderKey.ID(), Version: 1, Weight: 1, Replica: true}
	_, direct := startScriptedPeer(t, cluster, func(endpoint *rpc.Endpoint) {
		rpc.Handle(endpoint, func(request *rpc.Request, get *wire.Get) {
			if int32(get.FirstBlock+get.BlockCount) <= n.directBlockCount.Load() {
				serveRange(request, get)
			} else {
				request.Reply(wire.NewBusy(time.Second))
			}
		})
	})
	_, relay := startScriptedPeer(t, cluster, func(endpoint *rpc.Endpoint) {
		rpc.Handle(endpoint, func(request *rpc.Request, _ *wire.Get) { request.Reply(&wire.Peers{}) })
		rpc.Handle(endpoint, func(request *rpc.Request, find *wire.FindNode) {
			var peers wire.Peers
			if find.Target == n.unrouted.ID {
				n.searchCount.Add(1)
				peers.Contacts = wire.Contacts{{Key: holderKey, Version: 1, Weight: 1, Attached: true}}
			}
			request.Reply(&peers)
		})
		rpc.Handle(endpoint, func(request *rpc.Request, relayed *wire.Relay) {
			var get wire.Get
			if err := wire.Decode(relayed.InnerType, relayed.Header, &get); err != nil {
				request.Reply(wire.NewReject(wire.ReasonInvalid, err))
				return
			}
			n.relayedCount.Add(1)
			serveRange(request, &get)
		})
	})
	via := makeReplicaContact(relay)
	n.direct, n.relayed = makeReplicaContact(direct), n.unrouted
	n.relayed.Via = &via
	cluster.Network.Bootstrap = []identity.BootstrapPeer{relay}
	n.reader = cluster.AddClient(nodetest.Options{})
	return n
}

func (n *relayedNetwork) startFetch(ctx context.Context, data []byte, providers ...wire.Contact) <-chan download.Result {
	return n.reader.StartFetch(ctx, download.Request{Key: chunk.Sum(data), Size: len(data), Providers: providers})
}

func (n *relayedNetwork) startFetches(ctx context.Context, chunks [][]byte, providers ...wire.Contact) (results []<-chan download.Result) {
	for _, data := range chunks {
		results = append(results, n.startFetch(ctx, data, providers...))
	}
	return results
}

func TestRelayBudgetDelaysFetchesButCausesNoTimeout(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n := createRelayedNetwork(t, 60)
		// The 60 direct blocks earn 12 relayed ones, and each of those a fifth of another.
		n.directBlockCount.Store(1)
		results := n.startFetches(t.Context(), n.chunks, n.direct, n.relayed)
		time.Sleep(4 * time.Second) // The initial budget is then spent.
		earlierCount := n.relayedCount.Load()
		time.Sleep(time.Second)
		if count := n.relayedCount.Load(); count < 4 || count > 10 {
			t.Errorf("%d relayed requests in 5 s, expected 4 to 10", count)
		}
		time.Sleep(2 * time.Second)
		count := n.relayedCount.Load()
		budgetedRate := float64(count-earlierCount) / 3
		if budgetedRate*2*download.DefaultTimeout.Seconds() >= float64(len(n.chunks)-int(count)) {
			t.Fatalf("the budget allows %.1f blocks a second; expected that the rest would take over twice the timeout", budgetedRate)
		}
		for index, result := range results {
			assertFetched(t, <-result, n.chunks[index])
		}
	})
}

func TestHintOfARelayedFetchKeepsTheBusyReplica(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n := createRelayedNetwork(t, 1)
		data := n.chunks[0]
		assertFetched(t, <-n.startFetch(t.Context(), data, n.direct, n.relayed), data)
		n.directBlockCount.Store(2)
		time.Sleep(2 * time.Second)
		n.relayedCount.Store(0)
		assertFetched(t, <-n.startFetch(t.Context(), data), data)
		if count := n.relayedCount.Load(); count != 0 {
			t.Errorf("%d relayed requests after the direct holder recovered, expected 0", count)
		}
	})
}

func TestFetchesShareOneRouteSearch(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n := createRelayedNetwork(t, 10)
		later, concurrent := n.chunks[0], n.chunks[1:]
		for index, result := range n.startFetches(t.Context(), concurrent, n.unrouted) {
			assertFetched(t, <-result, concurrent[index])
		}
		if count := n.searchCount.Load(); count != 1 {
			t.Fatalf("%d searches for %d concurrent fetches, expected 1", count, len(concurrent))
		}
		assertFetched(t, <-n.startFetch(t.Context(), later, n.unrouted), later)
		if count := n.searchCount.Load(); count != 1 {
			t.Errorf("%d searches after a later fetch, expected 1", count)
		}
	})
}

func TestCanceledFetchReleasesTheSharedRouteSearch(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n := createRelayedNetwork(t, 2)
		ctx, cancel := context.WithCancel(t.Context())
		n.startFetch(ctx, n.chunks[0], n.unrouted)
		result := n.startFetch(t.Context(), n.chunks[1], n.unrouted)
		cancel()
		assertFetched(t, <-result, n.chunks[1])
	})
}

// rejectingHolder serves the first block of a chunk, and rejects other ranges after 400 ms, like a
// holder whose disk has stalled.
type rejectingHolder struct {
	reader                  *nodetest.Member
	request                 download.Request
	openCount, maxOpenCount atomic.Int32
}

func createRejectingHolder(t *testing.T) *rejectingHolder {
	const diskReadTimeout = 400 * time.Millisecond
	cluster := nodetest.NewCluster(t, 0, nil)
	data := cluster.MakeData(300_000)
	key, hashes := chunk.HashBlocks(data)
	h := &rejectingHolder{request: download.Request{Key: key, Size: len(data)}}
	setScriptedBootstrap(t, cluster, func(request *rpc.Request, get *wire.Get) {
		if get.FirstBlock == 0 {
			sendRange(request, get, data, hashes)
			return
		}
		h.maxOpenCount.Store(max(h.maxOpenCount.Load(), h.openCount.Add(1)))
		time.AfterFunc(diskReadTimeout, func() {
			h.openCount.Add(-1)
			request.Reply(wire.NewBusy(diskReadTimeout))
		})
	})
	h.reader = cluster.AddClient(nodetest.Options{})
	return h
}

func (h *rejectingHolder) startFetches(ctx context.Context, fetchCount int) (results []<-chan download.Result) {
	for range fetchCount {
		results = append(results, h.reader.StartFetch(ctx, h.request))
	}
	return results
}

func TestRejectingHolderGetsOneRequestPerKey(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		h := createRejectingHolder(t)
		h.startFetches(t.Context(), 4)
		time.Sleep(5 * time.Second)
		h.maxOpenCount.Store(0)
		time.Sleep(10 * time.Second)
		if count := h.maxOpenCount.Load(); count != 1 {
			t.Errorf("the holder had up to %d open requests, expected 1", count)
		}
	})
}
