package upload_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/lab/diskem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/placement"
)

func TestWriterStopsHedgingWhileAllNodesAreSlow(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const chunkCount = 5
		fileSystem, err := diskem.Open(diskem.Config{SkipHostSync: true})
		if err != nil {
			t.Fatal(err)
		}
		cluster := nodetest.NewCluster(t, 9, func(int) nodetest.Options { return nodetest.Options{Config: node.Config{FS: slowChunkFS{fileSystem}}} })
		writer := cluster.AddClient(nodetest.Options{})
		saveChunks := func(count int) int {
			for range count {
				cluster.Save(writer, cluster.MakeData(slowChunkSize))
			}
			time.Sleep(5 * time.Second)
			return countReplicas(cluster)
		}
		initialCount := saveChunks(1)
		if count := saveChunks(chunkCount) - initialCount; count != chunkCount*placement.ReplicaCount {
			t.Errorf("%d chunks have %d replicas, expected %d", chunkCount, count, chunkCount*placement.ReplicaCount)
		}
	})
}

const slowChunkSize = 12_345

// slowChunkFS delays the commit of each chunk of slowChunkSize bytes.
type slowChunkFS struct{ disk.FS }

func (f slowChunkFS) Rename(oldPath, newPath string) error {
	if strings.Contains(filepath.Base(newPath), fmt.Sprint("-", slowChunkSize)) {
		time.Sleep(2500 * time.Millisecond)
	}
	return f.FS.Rename(oldPath, newPath)
}
