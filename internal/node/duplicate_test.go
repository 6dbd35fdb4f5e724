package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/repair"
)

// saveOnACopy saves a chunk while one of 5 nodes is cut off, and a second process has its key. It then
// stops that process and reconnects the original.
func saveOnACopy(t *testing.T) (cluster *nodetest.Cluster, key chunk.Key, err error) {
	cluster = nodetest.NewCluster(t, 5, nil)
	for range 2 {
		cluster.AddNode(nodetest.Options{Config: node.Config{Quota: 1}})
	}
	time.Sleep(2 * time.Minute)
	original := cluster.Nodes[4]
	original.SetCutOff(true)
	duplicate := cluster.CreateMember(nodetest.Options{Config: node.Config{DataDirectory: t.TempDir()}})
	duplicate.Key = original.Key
	cluster.Start(duplicate)
	time.Sleep(time.Minute)
	saved, err := cluster.AddClient(nodetest.Options{}).SaveChunk(t.Context(), cluster.MakeData(1000), cluster.Publisher)
	time.Sleep(10 * time.Second)
	requireNoError(t, duplicate.Close())
	original.SetCutOff(false)
	return cluster, saved.Key, err
}

func TestCopyOfAnUnreachableNodeSignsNothing(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		var violation error
		if _, key, err := saveOnACopy(t); err == nil {
			violation = fmt.Errorf("a second running copy of a node has signed for chunk %s", key)
		}
		knownbug.ExpectFailure(t, "K6", violation)
	})
}

func TestReplicaOfAStoppedCopyIsReplaced(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster, key, err := saveOnACopy(t)
		requireNoError(t, err)
		time.Sleep(5 * time.Minute)
		if health, err := cluster.AddClient(nodetest.Options{}).CheckChunk(t.Context(), key); !health.IsHealthy() {
			t.Errorf("%d verified replicas, expected 5: %v", health.CountHolders(repair.Verified), err)
		}
	})
}
