package upload_test

import (
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/placement"
)

// The small nodes alone have room for all replicas. An equal share would be a tenth of the chunks.
func TestLargeDisksTakeChunksFromAnywhereInTheKeySpace(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const smallCount, largeCount, chunkCount = 48, 5, 48
		cluster := nodetest.NewCluster(t, smallCount+largeCount, func(index int) nodetest.Options {
			options := nodetest.Options{Config: node.Config{Quota: 2 << 20, ProviderLimit: 10_000}}
			if index >= smallCount {
				options.Config.Quota = 100 << 20
			}
			if index >= smallCount+3 {
				options.NAT = netem.NATStrict
			}
			return options
		})
		writers := []*nodetest.Member{cluster.AddClient(nodetest.Options{}), cluster.AddClient(nodetest.Options{Config: node.Config{Version: 1}})}
		time.Sleep(40 * time.Second)
		for index := range chunkCount {
			cluster.Save(writers[index%2], cluster.MakeData(placement.MinLargeChunkSize))
			time.Sleep(time.Second)
		}
		for _, member := range cluster.Nodes[smallCount:] {
			if count := member.GetStatus().ChunkCount; count < chunkCount*2/5 {
				t.Errorf("a large node with NAT %q has %d of %d chunks, expected two fifths", member.Options.NAT, count, chunkCount)
			}
		}
	})
}
