package node_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
)

var slowWriterOptions = nodetest.Options{Config: node.Config{UploadRate: 128_000 / 8}}

func TestSlowWritersDoNotBlockAFastOne(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 5, nil)
		ctx, cancel := context.WithCancel(t.Context())
		var writers sync.WaitGroup
		defer writers.Wait()
		defer cancel()
		const writerCount = 60
		data := cluster.MakeData(chunk.MaxSize + writerCount)
		for index := range writerCount {
			writer := cluster.AddClient(slowWriterOptions)
			writers.Go(func() { _, _ = writer.SaveChunk(ctx, data[index:][:chunk.MaxSize], cluster.Publisher) })
		}
		time.Sleep(20 * time.Second)
		startTime := time.Now()
		cluster.Save(cluster.AddClient(nodetest.Options{}), cluster.MakeData(chunk.MaxSize))
		if duration := time.Since(startTime); duration > 10*time.Second {
			t.Errorf("the fast upload took %v, expected at most 10 s", duration)
		}
		t.Log("the fast upload took", time.Since(startTime))
	})
}

func TestLargestChunkIsStoredAtTheLowestRate(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 5, nil)
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		startTime := time.Now()
		_, err := cluster.AddClient(slowWriterOptions).SaveChunk(ctx, cluster.MakeData(chunk.MaxSize), cluster.Publisher)
		requireNoError(t, err)
		t.Log("the upload took", time.Since(startTime))
	})
}
