package repair_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/lab/knownbug"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/placement"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/store"
)

func (n *network) restartWithoutChunks(holder *nodetest.Member) {
	directory := holder.Options.Config.DataDirectory
	requireSuccess(n.t, holder.Close())
	requireSuccess(n.t, os.RemoveAll(filepath.Join(directory, "chunks")))
	requireSuccess(n.t, os.Remove(filepath.Join(directory, "store.toml")))
	n.Start(holder)
}

// runAtEachReplicaCount runs test on 14 nodes, for a member of a large parity group and for a chunk without parity.
func runAtEachReplicaCount(t *testing.T, test func(n *network, replicaCount int)) {
	for _, replicaCount := range []int{placement.ReplicaCount, placement.MaxReplicaCount} {
		t.Run(fmt.Sprintf("replicas=%d", replicaCount), func(t *testing.T) {
			runNetwork(t, 14, 1, repair.Config{MaxReplicaCount: replicaCount}, func(n *network) { test(n, replicaCount) })
		})
	}
}

// This is a limit of docs/maintenance.md. With one loss every 5 s, the chunk survives in most runs, but not in all.
// With one every second, it survives in about 1 run of 250, so the promise holds only if each of several chunks does.
func TestRepairOutrunsTheLossOfOneDiskEverySecond(t *testing.T) {
	const chunkCount = 4
	runAtEachReplicaCount(t, func(n *network, replicaCount int) {
		var violation error
		for index := 0; index < chunkCount && violation == nil; index++ {
			n.WaitUntilReady(n.Nodes...)
			saved, _ := n.Save(n.client, n.MakeData(1000))
			n.waitForReplicas(saved.Key, replicaCount, 5*time.Minute)
			for _, holder := range n.listHolders(saved.Key) {
				n.restartWithoutChunks(holder)
				time.Sleep(time.Second)
			}
			if len(n.listHolders(saved.Key)) == 0 {
				violation = errors.New("the chunk has no replica left")
			}
		}
		knownbug.ExpectFailure(n.t, "K5", violation)
	})
}

func TestRepairOutrunsTheLossOfTwoDisksEvery45Seconds(t *testing.T) {
	runAtEachReplicaCount(t, func(n *network, replicaCount int) {
		saved, _ := n.Save(n.client, n.MakeData(1000))
		for range 4 {
			for _, holder := range n.listHolders(saved.Key)[:2] {
				n.restartWithoutChunks(holder)
			}
			time.Sleep(45 * time.Second)
			n.waitForReplicas(saved.Key, placement.ReplicaCount, 0)
		}
		n.waitForReplicas(saved.Key, replicaCount, 5*time.Minute)
	})
}

func TestCommandsEndWhileTheLocalDiskHangs(t *testing.T) {
	for name, run := range map[string]func(context.Context, *nodetest.Member, chunk.Key) (isExpected bool){
		"check": func(ctx context.Context, local *nodetest.Member, key chunk.Key) bool {
			health, err := local.CheckChunk(ctx, key)
			return err == nil && health.CountHolders(repair.Verified) == 4
		},
		"repair": func(ctx context.Context, local *nodetest.Member, key chunk.Key) bool {
			_, err := local.RepairChunk(ctx, key)
			return err == nil
		},
		"drain": func(ctx context.Context, local *nodetest.Member, _ chunk.Key) bool {
			return errors.Is(local.Drain(ctx, 0), store.ErrUnavailable)
		},
		"cancel drain": func(ctx context.Context, local *nodetest.Member, _ chunk.Key) bool {
			return errors.Is(local.CancelDrain(ctx), store.ErrUnavailable)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 7, 0, repair.Config{}, func(n *network) {
				saved, signers := n.Save(n.client, n.MakeData(1000))
				getFaultFS(signers[0]).isHung.Store(true)
				results := make(chan bool, 1)
				go func() { results <- run(n.t.Context(), signers[0], saved.Key) }()
				time.Sleep(50 * time.Second)
				if len(results) == 0 || !<-results {
					n.t.Error("the command has not ended with the expected result after 50 s")
				}
				getFaultFS(signers[0]).isHung.Store(false)
				time.Sleep(5 * time.Minute)
				if path := findChunkPath(signers[0], saved.Key); !signers[0].GetStatus().AcceptsChunks || filepath.Ext(path) == ".retired" {
					n.t.Errorf("after its disk has recovered, the node accepts no chunks or has not restored %s", path)
				}
			})
		})
	}
}
