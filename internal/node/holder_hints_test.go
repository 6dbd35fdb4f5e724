package node_test

import (
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/placement"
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
