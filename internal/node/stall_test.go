package node_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/wire"
)

// setScriptedBootstrap starts a peer for each GET handler, and makes them the only bootstrap peers.
func setScriptedBootstrap(t *testing.T, cluster *nodetest.Cluster, handlers ...func(*rpc.Request, *wire.Get)) {
	network := *cluster.Network
	network.Bootstrap = nil
	for _, handler := range handlers {
		_, peer := startScriptedPeer(t, cluster, func(endpoint *rpc.Endpoint) { rpc.Handle(endpoint, handler) })
		network.Bootstrap = append(network.Bootstrap, peer)
	}
	cluster.Network = &network
}

// fetchWithin cancels the fetch after limit, so that a fetch that never ends fails its test.
func fetchWithin(t *testing.T, reader *nodetest.Member, request download.Request, limit time.Duration) download.Result {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	return <-reader.StartFetch(ctx, request)
}

func TestFetchTimesOutWhenItsHolderKeepsRejecting(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 0, nil)
		data := cluster.MakeData(300_000)
		key, hashes := chunk.HashBlocks(data)
		setScriptedBootstrap(t, cluster, func(request *rpc.Request, get *wire.Get) {
			if get.FirstBlock == 0 {
				sendRange(request, get, data, hashes)
			} else {
				request.Reply(wire.NewBusy(time.Second)) // The answer of a holder whose disk has failed.
			}
		})
		result := fetchWithin(t, cluster.AddClient(nodetest.Options{}), download.Request{Key: key, Size: len(data)}, 2*download.DefaultTimeout)
		if !errors.Is(result.Err, download.ErrTimeout) {
			t.Fatalf("the fetch ended with %v after %v, expected ErrTimeout", result.Err, result.Trace.Finish)
		}
	})
}

func TestWaitForTheDownlinkIsNotATimeout(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 0, nil)
		contents := make(map[chunk.Key][]byte)
		for range 4 {
			data := cluster.MakeData(500_000)
			contents[chunk.Sum(data)] = data
		}
		serve := func(request *rpc.Request, get *wire.Get) {
			_, hashes := chunk.HashBlocks(contents[get.Key])
			sendRange(request, get, contents[get.Key], hashes)
		}
		// The second peer stays alive and never answers, so each fetch has an open request throughout.
		setScriptedBootstrap(t, cluster, serve, func(*rpc.Request, *wire.Get) {})
		reader := cluster.AddClient(nodetest.Options{Config: node.Config{DownloadRate: 100_000}})
		results := make(map[chunk.Key]<-chan download.Result)
		for key, data := range contents {
			results[key] = reader.StartFetch(t.Context(), download.Request{Key: key, Size: len(data), Timeout: 5 * time.Second})
		}
		for key, data := range contents {
			assertFetched(t, <-results[key], data)
		}
	})
}

func TestFalseSizesCannotHideAnHonestHolder(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 0, nil)
		data := cluster.MakeData(300_000)
		key, hashes := chunk.HashBlocks(data)
		// A faulty peer sends the first block, which is valid under every size that has as many blocks.
		makeFaultyPeer := func(getSize func() int) func(*rpc.Request, *wire.Get) {
			return func(request *rpc.Request, get *wire.Get) {
				if get.FirstBlock > 0 {
					request.Reply(wire.NewBusy(0))
					return
				}
				sendRange(request, get, data[:getSize()], hashes)
			}
		}
		serveLate := func(request *rpc.Request, get *wire.Get) {
			time.AfterFunc(100*time.Millisecond, func() { sendRange(request, get, data, hashes) })
		}
		answerCount := 0
		for name, faultyPeers := range map[string][]func(*rpc.Request, *wire.Get){
			"one faulty peer changes its size": {makeFaultyPeer(func() int { answerCount++; return len(data) - 1 - answerCount%1000 })},
			"two faulty peers take turns":      {makeFaultyPeer(func() int { return len(data) - 1 }), makeFaultyPeer(func() int { return len(data) - 2 })},
		} {
			// The order of the sources follows their IDs, so several sets of keys are tried.
			for range 4 {
				t.Log(name)
				setScriptedBootstrap(t, cluster, append(faultyPeers, serveLate)...)
				request := download.Request{Key: key, Size: download.UnknownSize}
				assertFetched(t, fetchWithin(t, cluster.AddClient(nodetest.Options{}), request, time.Minute), data)
			}
		}
	})
}

func TestPeerThatWithholdsAnswersCannotBlockAJoin(t *testing.T) {
	for name, answeredPingCount := range map[string]int{"FIND_NODE": 1000, "PING": 1} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				cluster := nodetest.NewCluster(t, 3, nil)
				honest := wire.Contact{Key: cluster.Nodes[0].Key.Public(), Address: cluster.Nodes[0].GetAddress(), Weight: 1}
				pingCount, findNodeCount := 0, 0
				_, peer := startScriptedPeer(t, cluster, func(endpoint *rpc.Endpoint) {
					rpc.Handle(endpoint, func(request *rpc.Request, ping *wire.Ping) {
						if ping.Record == nil || pingCount < answeredPingCount {
							pingCount++
							endpoint.AnswerPing(request, ping, wire.Pong{})
						}
					})
					rpc.Handle(endpoint, func(request *rpc.Request, _ *wire.FindNode) {
						// The first FIND_NODE is that of the reachability test.
						if findNodeCount++; findNodeCount > 1 || name != "FIND_NODE" {
							request.Reply(&wire.Peers{Contacts: wire.Contacts{honest}})
						}
					})
				})
				network := *cluster.Network
				network.Bootstrap = []identity.BootstrapPeer{peer}
				cluster.Network = &network
				member := cluster.AddNode(nodetest.Options{})
				time.Sleep(time.Minute)
				if status := member.GetStatus(); !status.Joined {
					t.Fatalf("the node has not joined after a minute, with %d peers", status.PeerCount)
				}
			})
		})
	}
}
