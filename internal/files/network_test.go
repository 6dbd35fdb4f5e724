package files_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files/contenttest"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/ingest"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/output"
	"github.com/lumen-archive/lumen/internal/parity"
	"github.com/lumen-archive/lumen/internal/upload"
)

// Every node that was there at the upload is replaced, so the link has moved only as chunks and records do.
func TestParityIsFoundAfterEveryNodeIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 6, nil)
		data, writer := contenttest.GetProtectedData()[:parity.MinFileSize], cluster.AddClient(nodetest.Options{})
		var saved chunkList
		result := must(ingest.PutReader(t.Context(), writer, bytes.NewReader(data), ingest.PutOptions{Publisher: cluster.Publisher, Network: cluster.Network.ID, OnChunk: saved.add}))
		must(0, result.ParityErr)

		founders := slices.Clone(cluster.Nodes)
		for index := range 9 {
			cluster.AddNode(nodetest.Options{Config: node.Config{Version: 1 + index%3}})
		}
		cluster.WaitUntilReady(cluster.Nodes...)
		for _, founder := range founders {
			must(0, errors.Join(founder.Drain(t.Context(), 0), founder.Close()))
		}
		newest := cluster.Nodes[len(cluster.Nodes)-1]
		network := *cluster.Network
		network.Bootstrap = []identity.BootstrapPeer{{Key: newest.Key.Public(), Address: newest.GetAddress().String()}}
		cluster.Network = &network

		for _, lost := range []upload.Result{saved[0], saved[len(saved)-1]} {
			start, destination := time.Now(), make(filestest.MemoryFile, len(data))
			reader := hidingFetcher{Member: cluster.AddClient(nodetest.Options{}), hidden: lost.Key}
			if _, err := output.GetTo(t.Context(), reader, result.CID, filestest.ReadableFile{MemoryFile: destination}, output.GetOptions{}); err != nil || !bytes.Equal(destination, data) {
				t.Fatalf("without chunk %s, the download failed or differs: %v", lost.Key, err)
			}
			t.Logf("without a chunk of %d bytes: %v", lost.Size, time.Since(start))
		}
	})
}

// hidingFetcher cannot fetch one chunk. Cutting off its five holders would also take other chunks from
// a network this small.
type hidingFetcher struct {
	*nodetest.Member
	hidden chunk.Key
}

func (f hidingFetcher) StartFetch(ctx context.Context, request download.Request) <-chan download.Result {
	if request.Key == f.hidden {
		return filestest.NewFailingStore().StartFetch(ctx, request)
	}
	return f.Member.StartFetch(ctx, request)
}
