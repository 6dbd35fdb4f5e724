package repair_test

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/repair"
)

func TestFinishedDrainSurvivesRestartUntilCanceled(t *testing.T) {
	runNetwork(t, 7, 1, repair.Config{}, func(n *network) {
		// The only node behind NAT is chosen for every chunk.
		member := n.Nodes[6]
		assertSigns := func(expected bool) {
			n.t.Helper()
			if _, signers := n.Save(n.client, n.MakeData(1000)); slices.Contains(signers, member) != expected {
				n.t.Fatalf("the node signed: %t, expected %t", !expected, expected)
			}
		}
		for _, restarts := range []bool{false, true} {
			requireSuccess(n.t, member.Drain(n.t.Context(), 0))
			if restarts {
				n.Start(member)
				time.Sleep(30 * time.Second)
			}
			assertSigns(false)
			requireSuccess(n.t, member.CancelDrain(n.t.Context()))
			assertSigns(true)
		}
	})
}

func TestCancelStopsADrainInProgress(t *testing.T) {
	runNetwork(t, 5, 0, repair.Config{}, func(n *network) {
		saved, signers := n.Save(n.client, n.MakeData(1000))
		result := make(chan error)
		go func() { result <- signers[0].Drain(n.t.Context(), 0) }()
		time.Sleep(3 * time.Second)
		requireSuccess(n.t, signers[0].CancelDrain(n.t.Context()))
		if err := <-result; err == nil || !strings.Contains(err.Error(), "canceled") {
			n.t.Errorf("Drain = %v, expected its cancellation", err)
		}
		n.assertHolders(saved.Key, 5, 5)
		n.Save(n.client, n.MakeData(1000))
	})
}

func TestDrainWaitsForACommitInProgress(t *testing.T) {
	runNetwork(t, 9, 1, repair.Config{}, func(n *network) {
		holder := n.Nodes[8]
		getFaultFS(holder).directorySyncLatency.Store(int64(120 * time.Millisecond))
		initialBytes := holder.GetStatus().Transport.ReceivedBytes
		result := make(chan error)
		go func() {
			for holder.GetStatus().Transport.ReceivedBytes < initialBytes+200_000 {
				time.Sleep(time.Millisecond)
			}
			result <- holder.Drain(n.t.Context(), 0)
		}()
		n.Save(n.client, n.MakeData(chunk.MaxSize))
		requireSuccess(n.t, <-result)
		if ownCount, otherCount := holder.GetStatus().ChunkCount, countReplicas(n.Nodes[:8]); ownCount != 0 || otherCount < 5 {
			n.t.Errorf("the drained node has %d replicas and the others %d, expected 0 and at least 5", ownCount, otherCount)
		}
	})
}

func TestDrainOfAFaultyDisk(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault func(*nodetest.Member, chunk.Key) error
		// repairTime is 0 if the drain has to make the copy itself.
		repairTime time.Duration
	}{
		"read-only": {func(member *nodetest.Member, _ chunk.Key) error {
			getFaultFS(member).isReadOnly.Store(true)
			return nil
		}, 0},
		"missing file": {func(member *nodetest.Member, key chunk.Key) error { return os.Remove(findChunkPath(member, key)) }, noticeTimeout},
		"damaged file": {func(member *nodetest.Member, key chunk.Key) error {
			getFaultFS(member).isReadOnly.Store(true)
			return os.Truncate(findChunkPath(member, key), 20_000)
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 8, 0, repair.Config{}, func(n *network) {
				saved, signers := n.Save(n.client, n.MakeData(40_000))
				requireSuccess(n.t, test.injectFault(signers[0], saved.Key))
				requireSuccess(n.t, signers[0].Drain(n.t.Context(), 0))
				n.destroyNode(signers[0])
				time.Sleep(test.repairTime)
				if count := n.check(saved.Key).CountHolders(repair.Verified); count != 5 {
					n.t.Errorf("%d verified replicas, expected 5", count)
				}
			})
		})
	}
}

func TestDrainKeepsADamagedLastCopy(t *testing.T) {
	runNetwork(t, 11, 0, repair.Config{}, func(n *network) {
		saved, signers := n.Save(n.client, n.MakeData(40_000))
		for _, signer := range signers[1:] {
			n.destroyNode(signer)
		}
		requireSuccess(n.t, os.Truncate(findChunkPath(signers[0], saved.Key), 20_000))
		if err := signers[0].Drain(n.t.Context(), 0); !errors.Is(err, repair.ErrUnrepairable) || findChunkPath(signers[0], saved.Key) == "" {
			n.t.Errorf("Drain = %v, expected ErrUnrepairable and the file to remain", err)
		}
	})
}

func TestDrainAfterGrowthCreatesOneReplicaPerChunk(t *testing.T) {
	runNetwork(t, 8, 0, repair.Config{}, func(n *network) {
		for range 30 {
			n.Save(n.client, n.MakeData(1000))
		}
		for range 18 {
			n.AddNode(nodetest.Options{})
		}
		time.Sleep(time.Minute)
		requireSuccess(n.t, n.Nodes[6].Drain(n.t.Context(), 0))
		if count := countReplicas(n.Nodes); count != 150 {
			n.t.Errorf("%d replicas after the drain, expected 150", count)
		}
	})
}
