package upload_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/lab/diskem"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/routing"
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

func TestSlowTargetsBeyondTheFirstHedgesDoNotDecideAnUpload(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const nodeCount, fastCount, slowRate = 20, 7, 64e3
		cluster := nodetest.NewCluster(t, nodeCount, nil)
		writer := cluster.AddClient(nodetest.Options{Config: node.Config{Version: 1}})
		data := cluster.MakeData(2 << 20)
		key := identity.NodeID(chunk.Sum(data))
		closest := slices.SortedFunc(slices.Values(cluster.Nodes), func(a, b *nodetest.Member) int {
			return routing.CompareDistance(key, a.Key.Public().ID(), b.Key.Public().ID())
		})
		for _, member := range closest[:nodeCount-fastCount] {
			if err := member.Host.SetLink(netem.NewLink(100e6, slowRate, 100*time.Millisecond, 0)); err != nil {
				t.Fatal(err)
			}
		}
		startTime := time.Now()
		cluster.Save(writer, data)
		slowCopyTime := time.Duration(len(data)) * 8 * time.Second / slowRate
		if elapsed := time.Since(startTime); elapsed > slowCopyTime/2 {
			t.Errorf("the upload took %v, expected at most half of a slow copy's %v", elapsed, slowCopyTime)
		}
	})
}
