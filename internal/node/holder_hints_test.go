package node_test

import (
	"math"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/rpc"
	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// saveHintedFile saves a file of large chunks among nodes of which few are primary, so that most holders are not
// among the closest nodes. It returns the manifest's key and the chunks.
func saveHintedFile(t *testing.T, chunkCount int) (*nodetest.Cluster, chunk.Key, []manifest.Content) {
	cluster := nodetest.NewCluster(t, 60, func(index int) nodetest.Options {
		return nodetest.Options{Config: node.Config{AlwaysOn: index < 12}}
	})
	writer, file := cluster.AddClient(nodetest.Options{}), &manifest.Manifest{Type: manifest.TypeFile}
	time.Sleep(10 * time.Second)
	for range chunkCount {
		data := cluster.MakeData(placement.MinLargeChunkSize)
		cluster.Save(writer, data)
		link := manifest.Link{CID: manifest.CID{Key: chunk.Sum(data)}, Size: len(data)}
		file.Parts = append(file.Parts, manifest.Content{Link: link, Size: int64(len(data))})
	}
	encoded, err := manifest.Encode(file)
	if err != nil {
		t.Fatal(err)
	}
	cluster.Save(writer, encoded)
	return cluster, chunk.Sum(encoded), file.Parts
}

func TestNewReaderReachesTheHoldersOfTheFirstChunksInOneRoundTrip(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster, manifestKey, parts := saveHintedFile(t, 8)
		reader := cluster.AddClient(nodetest.Options{})
		if result := reader.Fetch(manifestKey); result.Err != nil || result.Trace.Finish > 90*time.Millisecond {
			t.Fatalf("the manifest took %v with error %v, expected two round trips of 40 ms", result.Trace.Finish, result.Err)
		}
		var results []<-chan download.Result
		for _, part := range parts {
			results = append(results, reader.StartFetch(t.Context(), download.Request{Key: part.Link.CID.Key, Size: part.Link.Size}))
		}
		for index, pending := range results {
			if result := <-pending; result.Err != nil || result.Trace.RoundTripCount != 1 {
				t.Errorf("chunk %d: %d round trips and error %v, expected 1", index, result.Trace.RoundTripCount, result.Err)
			}
		}
	})
}

func TestLaterRunOfAClientAsksItsNearestPeersFirst(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const nodeCount, farRoundTrip, nearRoundTrip = 40, 200 * time.Millisecond, 10 * time.Millisecond
		nearLink := netem.NewLink(100e6, 100e6, nearRoundTrip, 0)
		cluster := nodetest.NewCluster(t, nodeCount, func(index int) nodetest.Options {
			if index == nodeCount-1 {
				return nodetest.Options{Link: nearLink}
			}
			return nodetest.Options{Link: netem.NewLink(100e6, 100e6, 2*farRoundTrip-nearRoundTrip, 0)}
		})
		options, writer := nodetest.Options{Link: nearLink, Config: node.Config{PeerDirectory: t.TempDir()}}, cluster.AddClient(nodetest.Options{})
		// The lookups of absent keys stand for the chunks of a download, which meet most nodes of this network.
		firstRun := cluster.AddClient(options)
		for index := range 8 {
			firstRun.Fetch(chunk.Sum([]byte{byte(index)}))
		}
		_ = firstRun.Close() // The cluster's cleanup reports the error.
		for range 5 {
			data := cluster.MakeData(100)
			cluster.Save(writer, data)
			reader := cluster.AddClient(options)
			if result := reader.Fetch(chunk.Sum(data)); result.Err != nil || result.Trace.Finish > farRoundTrip+3*nearRoundTrip {
				t.Errorf("the fetch took %v with error %v, expected one near and one far round trip", result.Trace.Finish, result.Err)
			}
			_ = reader.Close()
		}
	})
}

func TestWideNodePredictsTheHoldersOfALargeChunk(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 8, nil)
		self := rpc.NewSelf(cluster.Network.ID, identity.GenerateKeyPair(), identity.Record{}, time.Now())
		caller, err := rpc.NewEndpoint(self, routing.NewTable(self.ID, 1), 1, transport.Config{Conn: cluster.Links.MustAddHost(netem.HostConfig{})})
		if err != nil {
			t.Fatal(err)
		}
		defer caller.Close()
		caller.Serve()
		asked := cluster.Nodes[0]
		target := wire.Contact{Key: asked.Key.Public(), ID: asked.Key.Public().ID(), Address: asked.GetAddress()}
		for size, expected := range map[uint32]int{0: 0, 1000: 0, chunk.MaxSize: wire.MaxPredictedHolders, math.MaxUint32: 0} {
			var peers wire.Peers
			if err := caller.Call(t.Context(), target, &wire.Get{ExpectedSize: size}, &peers); err != nil || len(peers.Predicted) != expected {
				t.Errorf("size %d: %d predicted holders and error %v, expected %d", size, len(peers.Predicted), err, expected)
			}
		}
	})
}
