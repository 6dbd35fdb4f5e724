package upload_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/upload"
)

func TestFullNodesGetNoBody(t *testing.T) {
	for _, freeCount := range []int{0, placement.ReplicaCount} {
		t.Run(fmt.Sprint(freeCount, " nodes with space"), func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				const nodeCount, reachableCount = 36, 20
				cluster := nodetest.NewCluster(t, nodeCount, func(index int) (options nodetest.Options) {
					if index >= reachableCount {
						options.NAT = netem.NATStrict
					}
					if index < nodeCount-freeCount {
						options.Config.Quota = chunk.MaxSize
					}
					return options
				})
				writer, startTime := cluster.AddClient(nodetest.Options{NAT: netem.NATStrict}), time.Now()
				_, err := writer.SaveChunk(t.Context(), cluster.MakeData(chunk.MaxSize), cluster.Publisher)
				copies := float64(writer.Host.GetStats().SentBytes) / chunk.MaxSize
				t.Logf("%.2f copies in %v: %v", copies, time.Since(startTime), err)
				refusal, _ := errors.AsType[*upload.RefusedError](err)
				if freeCount > 0 && err != nil || freeCount == 0 && (refusal == nil || refusal.Cause != upload.CauseFull) {
					t.Error("expected a refusal as full if no node has space, and otherwise no error")
				}
				if maxCopies := 1.1*float64(freeCount) + 0.05; copies > maxCopies {
					t.Errorf("expected at most %.2f copies", maxCopies)
				}
				// A node that reports itself full can still have space for a smaller chunk.
				cluster.Save(writer, cluster.MakeData(chunk.MaxSize/4))
			})
		})
	}
}

func TestFullNodesThatTheLookupDidNotReportGetFewBodies(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const nodeCount, reachableCount, freeCount = 36, 6, 3
		cluster := nodetest.NewCluster(t, nodeCount, func(index int) (options nodetest.Options) {
			if index >= reachableCount {
				options.NAT = netem.NATStrict
			}
			if index >= freeCount {
				options.Config.Quota = chunk.MaxSize
			}
			return options
		})
		writer := cluster.AddClient(nodetest.Options{NAT: netem.NATStrict, Config: node.Config{Version: 1}})
		_, err := writer.SaveChunk(t.Context(), cluster.MakeData(chunk.MaxSize), cluster.Publisher)
		copies := float64(writer.Host.GetStats().SentBytes) / chunk.MaxSize
		t.Logf("%.2f copies: %v", copies, err)
		if refusal, _ := errors.AsType[*upload.RefusedError](err); refusal == nil || copies > freeCount+0.5 {
			t.Errorf("expected a refusal after at most %.1f copies", freeCount+0.5)
		}
	})
}
