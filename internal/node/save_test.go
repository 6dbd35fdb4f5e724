package node_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/upload"
)

func assertRefused(t *testing.T, err error, expectedCause string) {
	t.Helper()
	if !errors.Is(err, upload.ErrRefused) || !strings.Contains(err.Error(), expectedCause) {
		t.Fatalf("save gave %v, expected a refusal that mentions %q", err, expectedCause)
	}
}

func TestSaveNeedsFiveOtherNodes(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 5, nil)
		_, err := cluster.Nodes[0].SaveChunk(t.Context(), cluster.MakeData(100), cluster.Publisher)
		assertRefused(t, err, "4 of 5 receipts")
		cluster.Save(cluster.AddClient(nodetest.Options{}), cluster.MakeData(100))
	})
}

func TestSaveOnFullNodesIsRefused(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 6, func(int) nodetest.Options { return nodetest.Options{Config: node.Config{Quota: 50_000}} })
		_, err := cluster.AddClient(nodetest.Options{}).SaveChunk(t.Context(), cluster.MakeData(100_000), cluster.Publisher)
		assertRefused(t, err, "full (6 nodes)")
	})
}

func TestSaveIsRefusedRatherThanSignedByTwoDisksOfOneHost(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const hostsWithRoom = 4
		cluster := nodetest.NewCluster(t, 12, func(index int) nodetest.Options {
			if index < hostsWithRoom {
				return nodetest.Options{}
			}
			return nodetest.Options{Config: node.Config{Quota: 50_000}}
		})
		secondDisk, data := cluster.AddSecondDisk(cluster.Nodes[0]), cluster.MakeData(100_000)
		time.Sleep(30 * time.Second)
		writer := cluster.AddClient(nodetest.Options{})
		_, err := writer.SaveChunk(t.Context(), data, cluster.Publisher)
		assertRefused(t, err, "full (8 nodes)")

		// The holders try to complete the upload meanwhile.
		time.Sleep(5 * time.Minute)
		cluster.AddNode(nodetest.Options{})
		time.Sleep(30 * time.Second)
		_, signers := cluster.Save(writer, data)
		if slices.Contains(signers, cluster.Nodes[0]) && slices.Contains(signers, secondDisk) {
			t.Error("both disks of one host have signed, expected at most one")
		}
	})
}

func TestSaveNeedsAnUnrevokedPublisher(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 30, nil)
		writer := cluster.AddClient(nodetest.Options{})
		_, err := writer.SaveChunk(t.Context(), cluster.MakeData(100), nil)
		assertRefused(t, err, "unauthorized")

		revoked := *cluster.Network
		if err := revoked.Revoke(cluster.Root, cluster.Publisher.Public()); err != nil {
			t.Fatal(err)
		}
		if err := writer.PublishRevocations(t.Context(), revoked.Revocations); err != nil {
			t.Fatal(err)
		}
		time.Sleep(30 * time.Second)
		for range 5 {
			_, err = writer.SaveChunk(t.Context(), cluster.MakeData(100), cluster.Publisher)
			assertRefused(t, err, "revoked")
		}
	})
}

func TestSpilledChunksAndRecordsAreFound(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 48, nil)
		data := cluster.MakeData(50_000)
		target := identity.NodeID(chunk.Sum(data))
		nodes := slices.SortedFunc(slices.Values(cluster.Nodes), func(a, b *nodetest.Member) int {
			return routing.CompareDistance(target, a.Key.Public().ID(), b.Key.Public().ID())
		})
		closest := nodes[:routing.NeighborhoodSize]
		for _, member := range closest {
			member.Options.Config.Quota, member.Options.Config.ProviderLimit = 1, 1
			cluster.Start(member)
		}
		time.Sleep(20 * time.Second)
		cluster.WaitUntilReady(closest...)

		result, signers := cluster.Save(cluster.AddClient(nodetest.Options{}), data)
		for _, signer := range signers {
			if slices.Contains(closest, signer) {
				t.Fatal("a full node signed a receipt")
			}
		}
		for _, signer := range signers[:4] {
			signer.SetCutOff(true)
		}
		for version := 1; version <= 3; version++ {
			assertFetched(t, cluster.AddClient(nodetest.Options{Config: node.Config{Version: version}}).Fetch(result.Key), data)
		}
	})
}
