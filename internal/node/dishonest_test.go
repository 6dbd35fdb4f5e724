package node_test

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// startScriptedPeer starts a peer that has only the handlers that register adds.
func startScriptedPeer(t *testing.T, cluster *nodetest.Cluster, register func(*rpc.Endpoint)) (*rpc.Endpoint, identity.BootstrapPeer) {
	return startScriptedPeerOfVersion(t, cluster, 1, register)
}

func startScriptedPeerOfVersion(t *testing.T, cluster *nodetest.Cluster, version int, register func(*rpc.Endpoint)) (*rpc.Endpoint, identity.BootstrapPeer) {
	member := cluster.CreateMember(nodetest.Options{})
	record := identity.Record{Capabilities: uint64(wire.GetTypes(version)), Weight: 1, Address: member.GetAddress()}
	self := rpc.NewSelf(cluster.Network.ID, member.Key, record, time.Now())
	endpoint, err := rpc.NewEndpoint(self, routing.NewTable(self.ID, 20), version, transport.Config{Conn: member.Host})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = endpoint.Close() })
	register(endpoint)
	endpoint.Serve()
	return endpoint, identity.BootstrapPeer{Key: member.Key.Public(), Address: member.GetAddress().String()}
}

func sendRange(request *rpc.Request, get *wire.Get, data, hashes []byte) {
	blockBytes, hashBytes := get.GetBodyLayout(len(data))
	start := min(int(get.FirstBlock)*chunk.BlockSize, len(data))
	body := append(bytes.Clone(data[start:start+blockBytes]), hashes[:hashBytes]...)
	request.Send(wire.EncodeWithBody(&wire.Data{Size: uint32(len(data))}, body, transport.ClassRead))
}

func TestDishonestPeersCostOnlyTime(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 24, nil)
		data := cluster.MakeData(300_000)
		result, _ := cluster.Save(cluster.AddClient(nodetest.Options{}), data)
		_, hashes := chunk.HashBlocks(data)
		forged := cluster.MakeData(len(data))
		_, forgedHashes := chunk.HashBlocks(forged)
		behaviors := map[string]func(*rpc.Request, *wire.Get){
			"wrong blocks":        func(r *rpc.Request, get *wire.Get) { sendRange(r, get, forged, hashes) },
			"wrong hashes":        func(r *rpc.Request, get *wire.Get) { sendRange(r, get, forged, forgedHashes) },
			"size one byte short": func(r *rpc.Request, get *wire.Get) { sendRange(r, get, data[:len(data)-1], hashes) },
			"first block only":    func(r *rpc.Request, get *wire.Get) { sendRange(r, get, data[:chunk.BlockSize], nil) },
			"empty chunk":         func(r *rpc.Request, get *wire.Get) { sendRange(r, get, nil, nil) },
			"stalls after one block": func(r *rpc.Request, get *wire.Get) {
				if get.FirstBlock == 0 {
					sendRange(r, get, data[:len(data)-1], hashes)
				}
			},
			"claims to know no other node": func(r *rpc.Request, _ *wire.Get) { r.Reply(&wire.Peers{Wide: true}) },
			"names false providers": func(r *rpc.Request, _ *wire.Get) {
				var contacts wire.Contacts
				for index := range wire.MaxContacts {
					address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 168, 0, byte(index)}), 4001)
					contacts = append(contacts, wire.Contact{Key: identity.GenerateKeyPair().Public(), Address: address, Weight: 1, Replica: true})
				}
				r.Reply(&wire.Peers{Contacts: contacts})
			},
		}
		honestPeers := cluster.Network.Bootstrap
		for name, behavior := range behaviors {
			t.Log(name)
			_, faultyPeer := startScriptedPeer(t, cluster, func(endpoint *rpc.Endpoint) { rpc.Handle(endpoint, behavior) })
			network := *cluster.Network
			network.Bootstrap = []identity.BootstrapPeer{faultyPeer, honestPeers[0]}
			reader := cluster.CreateMember(nodetest.Options{})
			var err error
			if reader.Node, err = node.Start(node.Config{Network: &network, Conn: reader.Host}); err != nil {
				t.Fatal(err)
			}
			reader.Host.SetDropHook(func(destination netip.AddrPort, _ []byte) bool {
				if destination.Addr().IsPrivate() {
					t.Errorf("dialed %s, a private address from a public peer", destination)
				}
				return false
			})
			t.Cleanup(func() { _ = reader.Close() })
			assertFetched(t, reader.Fetch(result.Key), data)
		}
	})
}

func TestWriterCountsOnlyReceiptsThatItAskedFor(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 4, nil)
		accomplice := identity.GenerateKeyPair()
		forgeries := []func(own identity.KeyPair, store *wire.Store, size uint32) identity.Receipt{
			func(own identity.KeyPair, store *wire.Store, size uint32) identity.Receipt {
				return own.SignReceipt(cluster.Network.ID, store.Key, size, 1, identity.GenerateNonce())
			},
			func(_ identity.KeyPair, store *wire.Store, size uint32) identity.Receipt {
				return accomplice.SignReceipt(cluster.Network.ID, store.Key, size, 1, store.Nonce)
			},
			func(own identity.KeyPair, store *wire.Store, size uint32) identity.Receipt {
				return own.SignReceipt(identity.NetworkID{}, store.Key, size, 1, store.Nonce)
			},
		}
		network := *cluster.Network
		for _, forge := range forgeries {
			_, peer := startScriptedPeer(t, cluster, func(endpoint *rpc.Endpoint) {
				rpc.Handle(endpoint, func(r *rpc.Request, _ *wire.FindNode) { r.Reply(&wire.Peers{}) })
				rpc.Handle(endpoint, func(r *rpc.Request, store *wire.Store) {
					r.Reply(&wire.Receipt{Receipt: forge(endpoint.Self.KeyPair, store, uint32(r.BodySize))})
				})
			})
			network.Bootstrap = append(network.Bootstrap, peer)
		}
		cluster.Network = &network
		_, err := cluster.AddClient(nodetest.Options{}).SaveChunk(t.Context(), cluster.MakeData(100), cluster.Publisher)
		assertRefused(t, err, "4 of 5 receipts")
		assertRefused(t, err, "invalid receipt")
	})
}

func TestFloodingPeerDoesNotStarveOthers(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 6, getLossyOptions)
		data := cluster.MakeData(1 << 20)
		result, signers := cluster.Save(cluster.AddClient(nodetest.Options{}), data)
		for _, signer := range signers[1:] {
			signer.SetCutOff(true)
		}
		flooder, _ := startScriptedPeer(t, cluster, func(*rpc.Endpoint) {})
		target := wire.Contact{Key: signers[0].Key.Public(), Address: signers[0].GetAddress()}
		const requestCount = 3000
		outcomes := make(chan error, requestCount)
		go func() {
			for range requestCount {
				get := &wire.Get{Key: result.Key, BlockCount: wire.MaxRangeBlocks}
				flooder.Start(target, transport.Call{
					Message: wire.Encode(get), MaxResponseBody: get.GetMaxBodySize(),
					OnDone: func(response transport.Response, err error) { outcomes <- rpc.Decode(response, err, &wire.Data{}) },
				})
				time.Sleep(4 * time.Millisecond)
			}
		}()
		time.Sleep(2 * time.Second)
		fetched := cluster.AddClient(nodetest.Options{}).Fetch(result.Key)
		assertFetched(t, fetched, data)
		if fetched.Trace.Finish > 8*time.Second {
			t.Errorf("the fetch took %v of virtual time, expected it to end during the flood", fetched.Trace.Finish)
		}
		rejectionCount := 0
		for range requestCount {
			if err := <-outcomes; err != nil {
				if _, isBusy := rpc.GetRetryAfter(err); !isBusy {
					t.Fatalf("a flooding request gave %v, expected data or a busy rejection", err)
				}
				rejectionCount++
			}
		}
		if rejectionCount < requestCount/2 {
			t.Errorf("%d of %d requests were rejected, so the node was not overloaded", rejectionCount, requestCount)
		}
	})
}
