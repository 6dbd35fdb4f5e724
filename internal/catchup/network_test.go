package catchup_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/node"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/repair"
	"github.com/lumen-archive/lumen/internal/routing"
)

func TestRecordsOutliveEveryOriginalOwner(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 5, nil)
		client := cluster.AddClient(nodetest.Options{})
		saved, _ := cluster.Save(client, cluster.MakeData(100))
		for _, founder := range cluster.Nodes[:5] {
			startTime, added := time.Now(), cluster.AddNode(nodetest.Options{})
			cluster.WaitUntilReady(added)
			if count := added.GetStatus().ProviderRecordCount; count != 5 || time.Since(startTime) > 5*time.Second {
				t.Fatalf("a new node had %d records after %v", count, time.Since(startTime))
			}
			founder.SetCutOff(true)
			time.Sleep(30 * time.Second)
		}
		// The holders are silent, so the saved chunk times out, but the quorums have moved on.
		reader := cluster.Nodes[9]
		if err := reader.Fetch(saved.Key).Err; !errors.Is(err, download.ErrTimeout) {
			t.Errorf("fetch of the saved chunk: %v, expected a timeout", err)
		}
		if err := reader.Fetch(chunk.Key{1}).Err; !errors.Is(err, download.ErrNotFound) {
			t.Errorf("fetch of an absent chunk: %v, expected not found", err)
		}
	})
}

func TestMinorityAnswersNothingUntilMassLossTimeout(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 11, func(int) nodetest.Options {
			return nodetest.Options{Config: node.Config{Repair: repair.Config{MassLossTimeout: 2 * time.Minute}}}
		})
		for _, member := range cluster.Nodes[5:] {
			member.SetCutOff(true)
		}
		time.Sleep(time.Minute)
		if err := cluster.AddClient(nodetest.Options{}).Fetch(chunk.Key{1}).Err; !errors.Is(err, download.ErrTimeout) {
			t.Errorf("fetch from a minority: %v, expected a timeout", err)
		}
		time.Sleep(time.Minute)
		cluster.Save(cluster.AddClient(nodetest.Options{}), cluster.MakeData(100))
		if cluster.Nodes[10].GetStatus().CaughtUp {
			t.Error("a node that is cut off alone acts as a network")
		}
	})
}

func TestSpillFlagsFollowMembership(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 36, nil)
		data := cluster.MakeData(100)
		nodes := slices.SortedFunc(slices.Values(cluster.Nodes), func(a, b *nodetest.Member) int {
			return routing.CompareDistance(identity.NodeID(chunk.Sum(data)), a.Key.Public().ID(), b.Key.Public().ID())
		})
		owners := nodes[:routing.NeighborhoodSize]
		for _, member := range owners {
			member.Options.Config.ProviderLimit, member.Options.Config.Quota = 1, 1
			cluster.Start(member)
		}
		cluster.WaitUntilReady(cluster.Nodes...)
		cluster.Save(cluster.AddClient(nodetest.Options{}), data)

		// Every owner loses its disk, so only flags from catch-up lead to the records.
		for batch := range slices.Chunk(owners, 5) {
			for _, member := range batch {
				member.Options.Config.DataDirectory, member.Options.Config.Founder = t.TempDir(), false
				cluster.Start(member)
			}
			cluster.WaitUntilReady(batch...)
		}
		if result := cluster.AddClient(nodetest.Options{}).Fetch(chunk.Sum(data)); !bytes.Equal(result.Data, data) {
			t.Errorf("fetch of the spilled chunk: %v", result.Err)
		}
	})
}

func TestWritesResumeAfterHalfOfTheOwnersCrash(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.NewCluster(t, 40, func(index int) nodetest.Options {
			return nodetest.Options{Config: node.Config{Version: 1 + index%3}}
		})
		time.Sleep(30 * time.Second) // Nodes sample their witnesses.
		data := cluster.MakeData(100)
		owners := slices.Clone(cluster.Nodes)
		slices.SortFunc(owners, func(a, b *nodetest.Member) int {
			return routing.CompareDistance(identity.NodeID(chunk.Sum(data)), a.Key.Public().ID(), b.Key.Public().ID())
		})
		for _, member := range owners[:10] {
			member.SetCutOff(true)
		}
		time.Sleep(20 * time.Second)
		saved, _ := cluster.Save(cluster.AddClient(nodetest.Options{}), data)

		// The owners that missed the write return, and must catch up before they answer.
		for _, member := range owners[:10] {
			member.SetCutOff(false)
		}
		for range 20 {
			if result := cluster.AddClient(nodetest.Options{}).Fetch(saved.Key); !bytes.Equal(result.Data, data) {
				t.Fatalf("fetch after the owners returned: %v", result.Err)
			}
			time.Sleep(time.Second)
		}
		cluster.WaitUntilReady(owners...)
	})
}
