package moderation_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/backend/archivetest"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/placement"
)

// damageBlockedReplicas takes down the file "a", whose blocks no holder then serves for a rewrite. Once it has
// replicaCount replicas, it truncates damagedCount of them, and returns the number of intact ones a minute later.
func damageBlockedReplicas(t *testing.T, a *archivetest.Archive, replicaCount, damagedCount int) (liveCount int) {
	t.Helper()
	key := chunk.Sum(a.Contents["a"])
	a.TakeDown("a")
	time.Sleep(time.Minute)
	for deadline := time.Now().Add(10 * time.Minute); len(a.ListReplicaPaths("a")) < replicaCount && time.Now().Before(deadline); {
		time.Sleep(30 * time.Second)
	}
	for _, signer := range a.Signers[key][:damagedCount] {
		must(0, os.Truncate(filepath.Join(signer.Options.Config.DataDirectory, "chunks", fmt.Sprintf("%s-%d", key, len(a.Contents["a"]))), 1000))
	}
	client := a.NewClient()
	if health := must(client.Checker.CheckChunk(t.Context(), key, false)); health.LiveReplicas != replicaCount-damagedCount {
		t.Fatalf("holders %v, expected %d verified", health.Holders, replicaCount-damagedCount)
	}
	time.Sleep(time.Minute)
	return must(client.Checker.CheckChunk(t.Context(), key, false)).LiveReplicas
}

func TestDamagedReplicaOfABlockedChunkIsReplaced(t *testing.T) {
	for _, replicaCount := range []int{placement.ReplicaCount, placement.MaxReplicaCount} {
		t.Run(fmt.Sprint("replicas=", replicaCount), func(t *testing.T) {
			archivetest.RunWithMaxReplicaCount(t, replicaCount+2, replicaCount, map[string]int{"a": 2 << 20}, func(t *testing.T, a *archivetest.Archive) {
				damagedCount := replicaCount - (placement.ReplicaCount - 1)
				if liveCount := damageBlockedReplicas(t, a, replicaCount, damagedCount); liveCount < placement.ReplicaCount || liveCount > replicaCount {
					t.Errorf("%d verified replicas, expected %d to %d", liveCount, placement.ReplicaCount, replicaCount)
				}
			})
		})
	}
}

func TestDamagedOptionalReplicaOfABlockedChunkIsReplaced(t *testing.T) {
	archivetest.Run(t, placement.MaxReplicaCount+2, map[string]int{"a": 2 << 20}, func(t *testing.T, a *archivetest.Archive) {
		if liveCount := damageBlockedReplicas(t, a, placement.MaxReplicaCount, 1); liveCount != placement.MaxReplicaCount {
			t.Errorf("%d verified replicas, expected %d", liveCount, placement.MaxReplicaCount)
		}
	})
}

func TestSurveyDoesNotWaitForTheBlocksOfABlockedChunk(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": 2 << 20}, func(t *testing.T, a *archivetest.Archive) {
		a.TakeDown("a")
		time.Sleep(time.Minute)
		startTime := time.Now()
		must(a.AddClient(nodetest.Options{}).SurveyNetwork(t.Context()))
		if elapsed := time.Since(startTime); elapsed > 10*time.Second {
			t.Errorf("the survey took %v", elapsed)
		}
	})
}
