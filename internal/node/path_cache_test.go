package node_test

import (
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
)

// The signers are never congested, so they offer no copy. Readers with wide tables ask no other node
// for closer peers.
func TestPopularRootOutlivesItsSignersOnPathCaches(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 24, func(int) nodetest.Options {
			return nodetest.Options{Config: node.Config{CacheSize: chunk.MaxSize}}
		})
		data := cluster.MakeData(8 << 10)
		result, signers := cluster.Save(cluster.AddClient(nodetest.Options{}), data)
		var options nodetest.Options
		options.Config.Controls.Download.DisableHints = true
		readers := make([]*nodetest.Member, 12)
		for index := range readers {
			readers[index] = cluster.AddClient(options)
		}
		time.Sleep(30 * time.Second) // The readers fetch their tables.
		for range 20 {
			for _, reader := range readers {
				assertFetched(t, reader.Fetch(result.Key), data)
			}
		}
		for _, signer := range signers {
			signer.SetCutOff(true)
		}
		assertFetched(t, cluster.AddClient(nodetest.Options{}).Fetch(result.Key), data)
	})
}
