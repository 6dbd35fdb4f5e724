package node_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/store"
)

// damageReplicas flips a bit in block i of the replica of holders[i], and returns the intact file.
func damageReplicas(t *testing.T, holders []*nodetest.Member, data []byte) (original []byte) {
	t.Helper()
	original, err := os.ReadFile(getReplicaPath(holders[0], data))
	requireNoError(t, err)
	for index, holder := range holders {
		image := bytes.Clone(original)
		image[index*chunk.BlockSize] ^= 1
		requireNoError(t, os.WriteFile(getReplicaPath(holder, data), image, 0o600))
	}
	return original
}

func TestRepairOnRequestWaitsForDamagedReplicasToBeRewritten(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 7, nil)
		client := cluster.AddClient(nodetest.Options{})
		for _, damagedCount := range []int{5, 2} {
			data := cluster.MakeData(8 * chunk.BlockSize)
			saved, signers := cluster.Save(client, data)
			damageReplicas(t, signers[:damagedCount], data)
			health, err := client.RepairChunk(t.Context(), saved.Key)
			if err != nil || !health.IsHealthy() || !health.WasShort || len(health.Holders) != len(signers) {
				t.Errorf("%d damaged replicas: health %+v, %v; expected the 5 original holders", damagedCount, health, err)
			}
		}
	})
}

func TestDamageInOneReplicaMakesTheOtherHoldersVerifyTheirs(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 5, nil)
		data := cluster.MakeData(8 * chunk.BlockSize)
		saved, signers := cluster.Save(cluster.AddClient(nodetest.Options{}), data)
		original := damageReplicas(t, signers, data)
		assertFetched(t, signers[0].Fetch(saved.Key), data)
		time.Sleep(time.Minute)
		for index, signer := range signers {
			if image, err := os.ReadFile(getReplicaPath(signer, data)); err != nil || !bytes.Equal(image, original) {
				t.Errorf("replica %d is still damaged: %v", index, err)
			}
		}
	})
}

func TestNothingIsWrittenUnderTheMountPointOfAMissingDisk(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows cannot rename a directory with open files")
	}
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 6, nil)
		client, member := cluster.AddClient(nodetest.Options{}), cluster.Nodes[5]
		mountPoint := member.Options.Config.DataDirectory
		requireNoError(t, os.Rename(mountPoint, filepath.Join(t.TempDir(), "disk")))
		requireNoError(t, os.Mkdir(mountPoint, 0o700))
		for range 2 {
			cluster.Save(client, cluster.MakeData(1000))
			time.Sleep(time.Minute)
		}
		_ = member.Close() // It may report the missing disk.
		if entries, err := os.ReadDir(mountPoint); err != nil || len(entries) > 0 {
			t.Errorf("the mount point has %v, %v; expected no files", entries, err)
		}
	})
}

func TestDrainOfOneOfTwoRunningCopiesIsRefused(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 6, nil)
		_, signers := cluster.Save(cluster.AddClient(nodetest.Options{}), cluster.MakeData(1000))
		duplicate := cluster.CreateMember(nodetest.Options{Config: node.Config{DataDirectory: t.TempDir()}})
		duplicate.Key = signers[0].Key
		requireNoError(t, signers[0].Close())
		requireNoError(t, os.CopyFS(duplicate.Options.Config.DataDirectory, os.DirFS(signers[0].Options.Config.DataDirectory)))
		cluster.Start(signers[0])
		cluster.Start(duplicate)
		time.Sleep(time.Minute)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		if err := duplicate.Drain(ctx, 0); !errors.Is(err, store.ErrSuspended) || countStoredChunks(duplicate) != 1 {
			t.Errorf("drain: %v with %d chunks left, expected ErrSuspended and 1", err, countStoredChunks(duplicate))
		}
	})
}
