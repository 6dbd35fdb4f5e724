package lumen

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
)

// No holder serves the blocks that a rewrite needs.
func TestDamagedReplicaOfABlockedChunkIsReplaced(t *testing.T) {
	runEmulatedArchive(t, 7, map[string]int{"a": 2 << 20}, func(t *testing.T, a *emulatedArchive) {
		key := chunk.Sum(a.contents["a"])
		a.takeDown("a")
		time.Sleep(time.Minute)
		path := filepath.Join(a.signers[key][0].Options.Config.DataDirectory, "chunks", fmt.Sprintf("%s-%d", key, len(a.contents["a"])))
		must(0, os.Truncate(path, 1000))
		client := a.addClient()
		for _, expectedCount := range []int{ReplicaCount - 1, ReplicaCount} {
			if health := must(client.checkChunk(t.Context(), key, false)); health.LiveReplicas != expectedCount {
				t.Fatalf("holders %v, expected %d verified", health.Holders, expectedCount)
			}
			time.Sleep(time.Minute)
		}
	})
}

func TestSurveyDoesNotWaitForTheBlocksOfABlockedChunk(t *testing.T) {
	runEmulatedArchive(t, 5, map[string]int{"a": 2 << 20}, func(t *testing.T, a *emulatedArchive) {
		a.takeDown("a")
		time.Sleep(time.Minute)
		startTime := time.Now()
		must(a.AddClient(nodetest.Options{}).SurveyNetwork(t.Context()))
		if elapsed := time.Since(startTime); elapsed > 10*time.Second {
			t.Errorf("the survey took %v", elapsed)
		}
	})
}
