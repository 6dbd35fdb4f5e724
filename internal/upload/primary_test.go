package upload_test

import (
	"sync"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/placement"
)

// A node takes 12 bodies at once, so the fast nodes first reject some of these as busy.
func TestBurstOfWritesWaitsForTheFastNodesOfANewNetwork(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const writerCount = 16
		cluster := nodetest.NewCluster(t, 10, func(index int) nodetest.Options {
			if index < placement.PrimaryCount {
				return nodetest.Options{Link: netem.NewLink(200e6, 1000e6, 40*time.Millisecond, 0)}
			}
			return nodetest.Options{Link: netem.NewLink(5e6, 1000e6, 40*time.Millisecond, 0)}
		})
		var writers []*nodetest.Member
		for range writerCount {
			writers = append(writers, cluster.AddClient(nodetest.Options{Config: node.Config{Version: 1}}))
		}
		time.Sleep(15 * time.Second)
		var group sync.WaitGroup
		for _, writer := range writers {
			data := cluster.MakeData(chunk.MaxSize)
			group.Go(func() {
				if _, err := writer.SaveChunk(t.Context(), data, cluster.Publisher); err != nil {
					t.Error(err)
				}
			})
		}
		group.Wait()
		for index, member := range cluster.Nodes[:placement.PrimaryCount] {
			if count := member.GetStatus().ChunkCount; count != writerCount {
				t.Errorf("fast node %d has %d chunks, expected %d", index, count, writerCount)
			}
		}
	})
}
