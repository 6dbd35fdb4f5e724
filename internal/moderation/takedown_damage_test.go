package moderation_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/backend/archivetest"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
)

// No holder serves the blocks that a rewrite needs.
func TestDamagedReplicaOfABlockedChunkIsReplaced(t *testing.T) {
	archivetest.Run(t, 7, map[string]int{"a": 2 << 20}, func(t *testing.T, a *archivetest.Archive) {
		key := chunk.Sum(a.Contents["a"])
		a.TakeDown("a")
		time.Sleep(time.Minute)
		path := filepath.Join(a.Signers[key][0].Options.Config.DataDirectory, "chunks", fmt.Sprintf("%s-%d", key, len(a.Contents["a"])))
		must(0, os.Truncate(path, 1000))
		client := a.NewClient()
		for _, expectedCount := range []int{lumen.ReplicaCount - 1, lumen.ReplicaCount} {
			if health := must(client.Checker.CheckChunk(t.Context(), key, false)); health.LiveReplicas != expectedCount {
				t.Fatalf("holders %v, expected %d verified", health.Holders, expectedCount)
			}
			time.Sleep(time.Minute)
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
