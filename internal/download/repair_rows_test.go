package download_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
)

func TestOnlyAStreamWithAFastLossyLinkToItselfGetsRepairRows(t *testing.T) {
	for _, test := range []struct {
		streamCount int
		loss        float64
		expectsRows bool
	}{{1, 0.03, true}, {1, 0, false}, {64, 0.03, false}} {
		t.Run(fmt.Sprintf("streams=%d,loss=%v", test.streamCount, test.loss), func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				const size = 256 << 10
				cluster := nodetest.NewCluster(t, 6, nil)
				warmUpChunks, data := saveFile(cluster, 3*chunk.MaxSize), saveFile(cluster, chunk.MaxSize)[0]
				link := netem.NewLink(40e6, 300e6, 160*time.Millisecond, 0)
				link.Down.Loss = test.loss
				reader := cluster.AddClient(nodetest.Options{Link: link})
				fetchFile(t, reader, warmUpChunks)
				countRepairBytes := func() (total int64) {
					for _, member := range cluster.Nodes {
						total += member.GetStatus().Transport.RepairBytes
					}
					return total
				}
				bytesBefore := countRepairBytes()
				var results []<-chan download.Result
				for index := range test.streamCount {
					request := download.Request{Key: chunk.Sum(data), Size: len(data), Length: size, Stream: uint64(100 + index)}
					results = append(results, reader.StartFetch(t.Context(), request))
				}
				for _, done := range results {
					if result := <-done; result.Err != nil || !bytes.Equal(result.Data, data[:size]) {
						t.Fatalf("got %d bytes and error %v", len(result.Data), result.Err)
					}
				}
				share := float64(countRepairBytes()-bytesBefore) / float64(test.streamCount*size)
				if hasRows := share > 0.02; hasRows != test.expectsRows {
					t.Errorf("repair rows are %.3f of the data; expected rows: %v", share, test.expectsRows)
				}
			})
		})
	}
}
