package node_test

import (
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
)

func TestReaderDoesNotSearchForSlowHolders(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const nodeCount = 20
		cluster := nodetest.NewCluster(t, nodeCount, func(int) nodetest.Options { return nodetest.Options{} })
		data := cluster.MakeData(chunk.BlockSize)
		result, signers := cluster.Save(cluster.AddClient(nodetest.Options{}), data)
		var counter peersCounter
		reader := cluster.AddClient(nodetest.Options{Config: node.Config{Observer: &counter}})
		time.Sleep(5 * time.Second)
		reader.DropSessions()
		for _, signer := range signers {
			if err := signer.Host.SetLink(netem.NewLink(50*netem.Mbit, 50*netem.Mbit, 3*time.Second, 0)); err != nil {
				t.Fatal(err)
			}
		}
		counter.Store(0)
		assertFetched(t, <-reader.StartFetch(t.Context(), download.Request{Key: result.Key, Size: len(data)}), data)
		if count := counter.Load(); count > nodeCount {
			t.Errorf("%d PEERS answers, expected at most %d", count, nodeCount)
		}
	})
}
