package repair_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/upload"
)

var testSettings = repair.Config{AbsenceTimeout: 90 * time.Second, UrgentDelay: 20 * time.Second, Rate: 8 << 20}

type network struct {
	*nodetest.Cluster
	t      *testing.T
	client *nodetest.Member
}

// runNetwork runs test on nodeCount nodes, of which the last natCount are behind strict NAT. Chunks stand for
// the members of a large parity group, and keep 5 replicas, unless settings has another MaxReplicaCount.
func runNetwork(t *testing.T, nodeCount, natCount int, settings repair.Config, test func(*network)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.NewFiveReplicaCluster(t, nodeCount, func(index int) nodetest.Options {
			options := nodetest.Options{Config: node.Config{Repair: settings, FS: &faultFS{FS: disk.OS}}}
			if index >= nodeCount-natCount {
				options.NAT = netem.NATStrict
			}
			return options
		})
		test(&network{Cluster: cluster, t: t, client: cluster.AddClient(nodetest.Options{})})
	})
}

func (n *network) check(key chunk.Key) repair.Health {
	n.t.Helper()
	health, err := n.client.CheckChunk(context.Background(), key)
	if err != nil {
		n.t.Fatal(err)
	}
	return health
}

func (n *network) assertHolders(key chunk.Key, expectedVerified, expectedTotal int) {
	n.t.Helper()
	if health := n.check(key); health.CountHolders(repair.Verified) != expectedVerified || len(health.Holders) != expectedTotal {
		var statuses []repair.HolderStatus
		for _, holder := range health.Holders {
			statuses = append(statuses, holder.Status)
		}
		n.t.Fatalf("holders are %v, expected %d verified of %d", statuses, expectedVerified, expectedTotal)
	}
}

func (n *network) assertFetchable(data []byte) {
	n.t.Helper()
	if result := n.client.Fetch(chunk.Sum(data)); !bytes.Equal(result.Data, data) {
		n.t.Fatalf("fetch: %v", result.Err)
	}
}

func TestAbsentHolderIsReplacedOnlyAfterTimeoutAndKeptOnReturn(t *testing.T) {
	runNetwork(t, 10, 0, testSettings, func(n *network) {
		saved, signers := n.Save(n.client, n.MakeData(40_000))
		if health := n.check(saved.Key); !health.IsHealthy() || health.Size != 40_000 {
			n.t.Fatalf("health after saving: %+v", health)
		}
		signers[0].SetCutOff(true)
		time.Sleep(60 * time.Second)
		n.assertHolders(saved.Key, 4, 5)
		// The timers survive a restart of every owner.
		for _, member := range n.Nodes {
			if member != signers[0] {
				n.Start(member)
			}
		}
		time.Sleep(75 * time.Second)
		n.assertHolders(saved.Key, 5, 6)
		signers[0].SetCutOff(false)
		time.Sleep(30 * time.Second)
		n.assertHolders(saved.Key, 6, 6)
	})
}

func TestOnlySurvivorBehindNATRepairsUrgently(t *testing.T) {
	runNetwork(t, 13, 2, repair.Config{UrgentDelay: 20 * time.Second, Rate: 8 << 20}, func(n *network) {
		saved, signers := n.Save(n.client, n.MakeData(40_000))
		for _, signer := range signers {
			signer.SetCutOff(signer.Options.NAT == netem.NATNone)
		}
		// All of the survivor's co-holders are gone, which is a mass loss to it.
		time.Sleep(90 * time.Second)
		n.assertHolders(saved.Key, 5, 9)
	})
}

func TestScrubbedLossOfAFileIsWithdrawnAndRepaired(t *testing.T) {
	settings := testSettings
	settings.ScrubInterval = 20 * time.Second
	runNetwork(t, 8, 0, settings, func(n *network) {
		saved, signers := n.Save(n.client, n.MakeData(100_000))
		requireSuccess(n.t, os.Remove(findChunkPath(signers[0], saved.Key)))
		time.Sleep(70 * time.Second)
		n.assertHolders(saved.Key, 5, 5)
		createdCount := int64(0)
		for _, member := range n.Nodes {
			createdCount += member.GetStatus().Repair.CreatedReplicas
		}
		if createdCount != 1 {
			n.t.Errorf("%d replicas were created, expected 1", createdCount)
		}
	})
}

func TestHolderWithMissingDirectoryIsReplaced(t *testing.T) {
	runNetwork(t, 7, 0, repair.Config{AbsenceTimeout: 20 * time.Second, UrgentDelay: 8 * time.Second}, func(n *network) {
		saved, signers := n.Save(n.client, n.MakeData(1000))
		directory := filepath.Join(signers[0].Options.Config.DataDirectory, "chunks")
		requireSuccess(n.t, os.Rename(directory, directory+".unmounted"))
		time.Sleep(2 * time.Minute)
		n.assertHolders(saved.Key, 5, 6)
	})
}

func TestRestoredHoldersCorrectTheirRecords(t *testing.T) {
	// At this rate no replica is copied, which would hide a missing correction.
	restoreHolder(t, repair.Config{Rate: 1}, 4, 0)
}

func TestRestoredHoldersGetTheirReplicasAgain(t *testing.T) {
	restoreHolder(t, repair.Config{}, 5, 90*time.Second)
}

// restoreHolder starts a holder with an empty disk, and then with an old one. It expects holderCount holders of each chunk that it lacks.
func restoreHolder(t *testing.T, config repair.Config, holderCount int, repairDelay time.Duration) {
	runNetwork(t, 6, 1, config, func(n *network) {
		older, olderSigners := n.Save(n.client, n.MakeData(1000))
		holder := n.Nodes[5]
		if !slices.Contains(olderSigners, holder) {
			n.t.Fatal("the NAT node holds no replica")
		}
		directory, backup := holder.Options.Config.DataDirectory, n.t.TempDir()
		requireSuccess(n.t, errors.Join(holder.Close(), os.CopyFS(backup, os.DirFS(directory))))
		n.Start(holder)
		n.WaitUntilReady(holder)
		newer, _ := n.Save(n.client, n.MakeData(1000))

		requireSuccess(n.t, holder.Close())
		holder.Options.Config.DataDirectory, holder.Options.Config.Founder = n.t.TempDir(), false
		n.Start(holder)
		time.Sleep(30 * time.Second)
		n.assertHolders(older.Key, holderCount, holderCount)
		n.assertHolders(newer.Key, holderCount, holderCount)

		// The old disk has the older chunk again, and the clock has gone back before its withdrawal.
		holder.Options.Config.DataDirectory = backup
		holder.Options.Config.Now = func() time.Time { return time.Now().Add(-24 * time.Hour) }
		n.Start(holder)
		time.Sleep(30 * time.Second)
		n.assertHolders(older.Key, 5, 5)
		time.Sleep(repairDelay)
		n.assertHolders(newer.Key, holderCount, holderCount)
	})
}

func TestHoldersRestoreRecordsThatEveryOwnerLost(t *testing.T) {
	runNetwork(t, 7, 0, repair.Config{}, func(n *network) {
		data := n.MakeData(1000)
		saved, _ := n.Save(n.client, data)
		for _, member := range n.Nodes[1:] {
			requireSuccess(n.t, errors.Join(member.Close(), os.RemoveAll(getTablePath(member))))
		}
		for _, member := range n.Nodes[1:] {
			n.Start(member)
		}
		time.Sleep(10 * time.Second)
		if result := n.client.Fetch(saved.Key); errors.Is(result.Err, download.ErrNotFound) {
			n.t.Fatal("a saved chunk was not found")
		}
		n.WaitUntilReady(n.Nodes...)
		n.assertHolders(saved.Key, 5, 5)
		n.assertFetchable(data)
	})
}

func TestRepairChunkOnRequest(t *testing.T) {
	runNetwork(t, 9, 0, repair.Config{}, func(n *network) {
		saved, signers := n.Save(n.client, n.MakeData(1000))
		signers[0].SetCutOff(true)
		signers[1].SetCutOff(true)
		health, err := n.client.RepairChunk(context.Background(), saved.Key)
		if err != nil || !health.IsHealthy() || health.CountHolders(repair.Unreachable) != 2 {
			n.t.Errorf("RepairChunk = %+v, %v", health, err)
		}
		if health, err := n.client.RepairChunk(context.Background(), chunk.Key{1}); !errors.Is(err, repair.ErrUnrepairable) || len(health.Holders) != 0 {
			n.t.Errorf("RepairChunk of an absent key = %+v, %v", health, err)
		}
	})
}

func TestConcurrentDrainsLoseNothing(t *testing.T) {
	runNetwork(t, 14, 2, repair.Config{}, func(n *network) {
		var chunks [][]byte
		for range 8 {
			chunks = append(chunks, n.MakeData(5000))
			n.Save(n.client, chunks[len(chunks)-1])
		}
		var group sync.WaitGroup
		for _, member := range n.Nodes[6:13] {
			group.Go(func() {
				if err := member.Drain(context.Background(), 0); err != nil || member.GetStatus().ChunkCount != 0 {
					n.t.Errorf("Drain left %d chunks: %v", member.GetStatus().ChunkCount, err)
				}
				member.SetCutOff(true)
			})
		}
		group.Wait()
		startTime := time.Now()
		n.Save(n.client, n.MakeData(1000))
		if elapsed := time.Since(startTime); elapsed > 15*time.Second {
			n.t.Errorf("the first save after the drain took %v", elapsed)
		}
		for _, data := range chunks {
			if health := n.check(chunk.Sum(data)); !health.IsHealthy() || len(health.Holders) != health.CountHolders(repair.Verified) {
				n.t.Errorf("health after the drain: %+v", health)
			}
			n.assertFetchable(data)
		}
	})
}

func TestDrainKeepsChunksThatHaveNowhereToGo(t *testing.T) {
	runNetwork(t, 5, 0, repair.Config{}, func(n *network) {
		saved, signers := n.Save(n.client, n.MakeData(1000))
		if err := signers[0].Drain(context.Background(), 0); !errors.Is(err, upload.ErrRefused) {
			n.t.Errorf("Drain with 4 other nodes: %v", err)
		}
		n.assertHolders(saved.Key, 5, 5)
		n.Save(n.client, n.MakeData(1000))
	})
}

func TestPartialDrainStopsAtTarget(t *testing.T) {
	runNetwork(t, 6, 0, repair.Config{}, func(n *network) {
		for range 12 {
			n.Save(n.client, n.MakeData(100_000))
		}
		member := n.Nodes[0]
		before := member.GetStatus()
		requireSuccess(n.t, member.Drain(context.Background(), before.UsedBytes/2))
		if after := member.GetStatus(); after.UsedBytes > before.UsedBytes/2 || after.ChunkCount < before.ChunkCount/2-1 || !after.CaughtUp {
			n.t.Errorf("%d of %d chunks remain, caught up: %t", after.ChunkCount, before.ChunkCount, after.CaughtUp)
		}
	})
}

func TestScrubFindsAndRepairsAFlippedBit(t *testing.T) {
	settings := testSettings
	settings.ScrubInterval = 20 * time.Second
	runNetwork(t, 8, 0, settings, func(n *network) {
		data := n.MakeData(100_000)
		saved, signers := n.Save(n.client, data)
		path := filepath.Join(signers[0].Options.Config.DataDirectory, "chunks", fmt.Sprintf("%s-%d", saved.Key, len(data)))
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		requireSuccess(n.t, err)
		_, err = file.WriteAt([]byte{data[50_000] ^ 1}, 50_000)
		requireSuccess(n.t, errors.Join(err, file.Close()))
		time.Sleep(70 * time.Second)
		if stored, err := os.ReadFile(path); !bytes.HasPrefix(stored, data) {
			n.t.Errorf("the replica was not rewritten: %v", err)
		}
		n.assertHolders(saved.Key, 5, 5)
	})
}
