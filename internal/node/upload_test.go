package node_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/diskem"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

func getContact(member *nodetest.Member) wire.Contact {
	return wire.Contact{Key: member.Key.Public(), ID: member.Key.Public().ID(), Address: member.GetAddress()}
}

func assertFiveDistinctSigners(t *testing.T, signers []*nodetest.Member) {
	t.Helper()
	isSigner := make(map[identity.PublicKey]bool)
	for _, signer := range signers {
		isSigner[signer.Key.Public()] = true
	}
	if len(signers) != 5 || len(isSigner) != 5 {
		t.Fatalf("%d receipts from %d nodes, expected 5 from 5", len(signers), len(isSigner))
	}
}

// A first holder at 1 Mbit/s would need 135 s for its four copies.
func TestSlowForwarderIsReplacedOnceAndThenAvoided(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 6, func(index int) nodetest.Options {
			if index == 0 {
				return nodetest.Options{Link: netem.NewLink(1e6, 100e6, 40*time.Millisecond, 0), Config: node.Config{AlwaysOn: true}}
			}
			return nodetest.Options{}
		})
		writer := cluster.AddClient(nodetest.Options{})
		for _, maxCopies := range []float64{2.3, 1.2} {
			sentBefore := writer.Host.GetStats().SentBytes
			result, signers := cluster.Save(writer, cluster.MakeData(chunk.MaxSize))
			assertFiveDistinctSigners(t, signers)
			if copies := float64(writer.Host.GetStats().SentBytes-sentBefore) / float64(result.Size); copies > maxCopies {
				t.Errorf("the writer sent %.2f copies, expected at most %.1f", copies, maxCopies)
			}
		}
	})
}

func TestTargetThatWithholdsItsReceiptIsHedgedAndCanceled(t *testing.T) {
	for name, size := range map[string]int{"direct": 1000, "forwarded": 1_000_000} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				cluster := nodetest.NewCluster(t, 5, nil)
				openTimes := make(chan time.Duration, 64)
				_, peer := startScriptedPeer(t, cluster, func(endpoint *rpc.Endpoint) {
					rpc.Handle(endpoint, func(r *rpc.Request, _ *wire.FindNode) { r.Reply(&wire.Peers{}) })
					rpc.Handle(endpoint, func(r *rpc.Request, _ *wire.Store) {
						r.Go(func() {
							startTime := time.Now()
							<-r.Context().Done()
							openTimes <- time.Since(startTime)
						})
					})
				})
				network := *cluster.Network
				network.Bootstrap = append(network.Bootstrap, peer)
				cluster.Network = &network
				writer := cluster.AddClient(nodetest.Options{})
				for range 6 {
					_, signers := cluster.Save(writer, cluster.MakeData(size))
					assertFiveDistinctSigners(t, signers)
				}
				time.Sleep(time.Second)
				if len(openTimes) == 0 {
					t.Fatal("no STORE to the withholding peer has ended")
				}
				for len(openTimes) > 0 {
					if openTime := <-openTimes; openTime > 10*time.Second {
						t.Errorf("a STORE stayed open for %v, expected a hedge to cancel it before its timeout", openTime)
					}
				}
			})
		})
	}
}

func TestCopyToANATNodeTakesItsFastestRelay(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const natIndex, fastIndex = 5, 2
		cluster := nodetest.NewCluster(t, 6, func(index int) nodetest.Options {
			options := nodetest.Options{Config: node.Config{Version: 1}}
			if index != fastIndex {
				options.Link = netem.NewLink(10e6, 100e6, 40*time.Millisecond, 0)
			}
			if index == natIndex {
				options.NAT = netem.NATStrict
			}
			return options
		})
		writer, relay := cluster.AddClient(nodetest.Options{Config: node.Config{Version: 1}}), cluster.Nodes[fastIndex]
		const size, chunkCount = 500_000, 4
		for range chunkCount {
			if _, signers := cluster.Save(writer, cluster.MakeData(size)); !slices.Contains(signers, cluster.Nodes[natIndex]) {
				t.Fatal("the NAT node is not among the signers")
			}
		}
		if sent := relay.Host.GetStats().SentBytes; sent < size*chunkCount {
			t.Errorf("the fastest relay sent %d bytes, expected all %d", sent, size*chunkCount)
		}
	})
}

func TestForwardChecksEachAuthorizationOfASharedChunk(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 7, nil)
		result, signers := cluster.Save(cluster.AddClient(nodetest.Options{}), cluster.MakeData(chunk.MaxSize))
		caller, _ := startScriptedPeer(t, cluster, func(*rpc.Endpoint) {})
		holder := getContact(signers[0])
		if err := caller.Call(t.Context(), holder, &wire.Ping{}, &wire.Pong{}); err != nil {
			t.Fatal(err)
		}
		others := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(member *nodetest.Member) bool { return slices.Contains(signers, member) })
		buildRequest := func(target *nodetest.Member, authorization identity.Authorization) *wire.Forward {
			return &wire.Forward{Store: wire.Store{Key: result.Key, Authorization: authorization}, Route: wire.Contacts{getContact(target)}}
		}
		authorized := make(chan error, 1)
		message := wire.Encode(buildRequest(others[0], cluster.Publisher.Authorize(cluster.Network.ID, result.Key)))
		caller.Start(holder, transport.Call{Message: message, OnDone: func(response transport.Response, err error) {
			authorized <- rpc.Decode(response, err, &wire.Receipt{})
		}})
		time.Sleep(100 * time.Millisecond)
		// The target would answer unauthorized. The holder must refuse before it dials.
		if err := caller.Call(t.Context(), holder, buildRequest(others[1], nil), &wire.Receipt{}); !rpc.IsRejected(err, wire.ReasonBusy) {
			t.Errorf("FORWARD without an authorization: %v, expected the holder's own rejection", err)
		}
		if err := <-authorized; err != nil {
			t.Errorf("authorized FORWARD: %v", err)
		}
	})
}

func TestChunkIsNotSentBeforeItIsReady(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 6, nil)
		writer, data := cluster.AddClient(nodetest.Options{}), cluster.MakeData(1000)
		for _, readyErr := range []error{errors.New("a child was refused"), nil} {
			_, err := writer.SaveChunkWhenReady(t.Context(), data, cluster.Publisher, func() error {
				time.Sleep(time.Minute)
				if err := writer.Fetch(chunk.Sum(data)).Err; !errors.Is(err, download.ErrNotFound) {
					t.Errorf("fetch before the chunk is ready: %v, expected not-found", err)
				}
				return readyErr
			})
			if !errors.Is(err, readyErr) {
				t.Fatalf("error %v, expected %v", err, readyErr)
			}
		}
		assertFetched(t, writer.Fetch(chunk.Sum(data)), data)
	})
}

func TestFullDiskTakesNoBodyAndRecovers(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		disk, err := diskem.Open(diskem.Config{})
		if err != nil {
			t.Fatal(err)
		}
		cluster := nodetest.NewCluster(t, 6, func(index int) (options nodetest.Options) {
			if index == 0 {
				options.Config = node.Config{FS: disk, AlwaysOn: true}
			}
			return options
		})
		writer, full := cluster.AddClient(nodetest.Options{}), cluster.Nodes[0]
		for _, step := range []struct {
			isFull         bool
			expectedBodies int64
		}{{true, 0}, {true, 0}, {false, 1}} {
			if err := disk.SetConditions(diskem.Conditions{Full: step.isFull}); err != nil {
				t.Fatal(err)
			}
			time.Sleep(2 * time.Minute)
			const size = 1_000_000
			receivedBefore := full.Host.GetStats().ReceivedBytes
			_, signers := cluster.Save(writer, cluster.MakeData(size))
			bodyCount := (full.Host.GetStats().ReceivedBytes - receivedBefore) / size
			if hasSigned := slices.Contains(signers, full); bodyCount != step.expectedBodies || hasSigned == step.isFull {
				t.Fatalf("step %+v: the node received %d bodies, signed %t", step, bodyCount, hasSigned)
			}
		}
	})
}
