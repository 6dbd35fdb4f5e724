package node_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// connectScriptedWriter returns an endpoint that has a session with the first node, and that node.
func connectScriptedWriter(t *testing.T, cluster *nodetest.Cluster) (*rpc.Endpoint, wire.Contact) {
	t.Helper()
	caller, _ := startScriptedPeer(t, cluster, func(*rpc.Endpoint) {})
	holder := getContact(cluster.Nodes[0])
	if err := caller.Call(t.Context(), holder, &wire.Ping{}, &wire.Pong{}); err != nil {
		t.Fatal(err)
	}
	return caller, holder
}

func buildStoreRequest(cluster *nodetest.Cluster, data []byte) *wire.Store {
	key := chunk.Sum(data)
	return &wire.Store{Key: key, Nonce: identity.GenerateNonce(), Authorization: cluster.Publisher.Authorize(cluster.Network.ID, key)}
}

func sendStore(ctx context.Context, caller *rpc.Endpoint, target wire.Contact, request *wire.Store, body []byte) error {
	_, err := caller.CallWithBody(ctx, target, wire.EncodeWithBody(request, body, transport.ClassUpload), &wire.Receipt{}, 0)
	return err
}

func TestInvalidWritesAreRejected(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 5, nil)
		caller, holder := connectScriptedWriter(t, cluster)
		oversized := cluster.MakeData(chunk.MaxSize + 1)
		store := buildStoreRequest(cluster, oversized)
		for name, err := range map[string]error{
			"oversized body":  sendStore(t.Context(), caller, holder, store, oversized),
			"mismatched body": sendStore(t.Context(), caller, holder, store, oversized[:1000]),
			"empty route":     caller.Call(t.Context(), holder, &wire.Forward{Store: *store}, &wire.Receipt{}),
		} {
			if !rpc.IsRejected(err, wire.ReasonInvalid) {
				t.Errorf("%s: %v, expected a rejection as invalid", name, err)
			}
		}
	})
}

func TestStoredChunkIsSignedWithoutItsBody(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 5, nil)
		writer, data := cluster.AddClient(nodetest.Options{}), cluster.MakeData(1_000_000)
		cluster.Save(writer, data)
		sentBefore := writer.Host.GetStats().SentBytes
		_, signers := cluster.Save(writer, data)
		assertFiveDistinctSigners(t, signers)
		if sent := writer.Host.GetStats().SentBytes - sentBefore; sent > 50_000 {
			t.Errorf("the second save sent %d bytes, expected at most 50000", sent)
		}
	})
}

func TestSaveThatNoProviderTableAcceptsIsRefused(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 6, func(int) nodetest.Options { return nodetest.Options{Config: node.Config{ProviderLimit: 1}} })
		_, err := cluster.AddClient(nodetest.Options{}).SaveChunk(t.Context(), cluster.MakeData(100), cluster.Publisher)
		assertRefused(t, err, "provider records accepted by 0 of the 5 nodes required")
	})
}

func TestSaveEndsWhenTheOnlyFifthTargetStalls(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 4, nil)
		_, peer := startScriptedPeer(t, cluster, func(endpoint *rpc.Endpoint) {
			rpc.Handle(endpoint, func(r *rpc.Request, _ *wire.FindNode) { r.Reply(&wire.Peers{}) })
			rpc.Handle(endpoint, func(*rpc.Request, *wire.Store) {})
		})
		network := *cluster.Network
		network.Bootstrap = append(network.Bootstrap, peer)
		cluster.Network = &network
		_, err := cluster.AddClient(nodetest.Options{}).SaveChunk(t.Context(), cluster.MakeData(100), cluster.Publisher)
		assertRefused(t, err, "no progress")
	})
}

func TestCanceledSaveStopsAllCopies(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 5, nil)
		writer := cluster.AddClient(nodetest.Options{Link: netem.NewLink(10e6, 100e6, 40*time.Millisecond, 0)})
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if _, err := writer.SaveChunk(ctx, cluster.MakeData(chunk.MaxSize), cluster.Publisher); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("error %v, expected the context's", err)
		}
		sumReceivedBytes := func() (total int64) {
			for _, member := range cluster.Nodes {
				total += member.Host.GetStats().ReceivedBytes
			}
			return total
		}
		time.Sleep(500 * time.Millisecond)
		receivedBefore := sumReceivedBytes()
		time.Sleep(3 * time.Second)
		if received := sumReceivedBytes() - receivedBefore; received > 100_000 {
			t.Errorf("the nodes received %d bytes after the cancellation, expected at most 100000", received)
		}
	})
}
