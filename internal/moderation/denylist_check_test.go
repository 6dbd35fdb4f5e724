package moderation_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/backend/archivetest"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/moderation"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/placement"
)

func TestCheckCountsNoHolderThatDeniesPartOfAPack(t *testing.T) {
	for _, denyingCount := range []int{1, 6} {
		t.Run(fmt.Sprint("denyingCount=", denyingCount), func(t *testing.T) {
			sizes := map[string]int{"a": 100, "b": 50_000, "c": 50_000, "d": 50_000, "e": 50_000}
			for index := range 15 {
				sizes[fmt.Sprint("f", index)] = 50_000
			}
			archivetest.Run(t, 5, sizes, func(t *testing.T, a *archivetest.Archive) {
				a.AddNode(nodetest.Options{})
				denylist := openDenylist(a, a.NewClient(), a.CID.String()+"/a")
				denylist.WaitUntilLoaded()
				for _, member := range a.Nodes[:denyingCount] {
					moderation.ApplyDenylist(member.Node, denylist)
				}
				var expectedUnreadable []string
				if denyingCount == len(a.Nodes) {
					expectedUnreadable = []string{"a", "b"} // They share a block.
				}
				client := a.NewClient()
				for _, repairs := range []bool{false, false, false, true} {
					var unreadable []string
					result := must(client.Check(t.Context(), a.CID, lumen.CheckOptions{Repair: repairs, OnFile: func(file lumen.FileHealth) {
						if file.Margin < 0 {
							unreadable = append(unreadable, file.Path)
						}
					}}))
					expectedCount := max(lumen.ReplicaCount-denyingCount, 0)
					if repairs && expectedUnreadable == nil {
						expectedCount = lumen.ReplicaCount
					}
					if slices.Sort(unreadable); result.MinLiveReplicas != expectedCount || !slices.Equal(unreadable, expectedUnreadable) {
						t.Fatalf("repairs is %t: got %+v with %q unreadable, expected %d live replicas and %q", repairs, result, unreadable, expectedCount, expectedUnreadable)
					}
				}
			})
		})
	}
}

// denylistedPack is the only pack of an archive on 12 nodes, with a denylist for its file "a".
type denylistedPack struct {
	*archivetest.Archive
	key      lumen.ChunkKey
	denylist *lumen.Denylist
	// replicaCount is how many replicas the holders keep.
	replicaCount int
}

// runDenylistedPack runs test for a member of a large parity group and for a pack without parity.
func runDenylistedPack(t *testing.T, test func(*testing.T, *denylistedPack)) {
	sizes := map[string]int{"a": 100}
	for index := range 20 {
		sizes[fmt.Sprint("f", index)] = 50_000
	}
	t.Parallel()
	for _, replicaCount := range []int{placement.ReplicaCount, placement.MaxReplicaCount} {
		t.Run(fmt.Sprint("replicas=", replicaCount), func(t *testing.T) {
			archivetest.RunWithMaxReplicaCount(t, 12, replicaCount, sizes, func(t *testing.T, a *archivetest.Archive) {
				p := &denylistedPack{Archive: a, denylist: openDenylist(a, a.NewClient(), a.CID.String()+"/a"), replicaCount: replicaCount}
				p.denylist.WaitUntilLoaded()
				p.key = getFileCID(a, "a").Key // All files are in one pack.
				p.waitForOptionalReplicas(p.replicaCount)
				test(t, p)
			})
		})
	}
}

// waitForOptionalReplicas gives the holders up to 10 minutes to make the replicas beyond the fifth.
func (p *denylistedPack) waitForOptionalReplicas(expectedCount int) {
	if p.replicaCount == lumen.ReplicaCount {
		return
	}
	for deadline := time.Now().Add(10 * time.Minute); len(p.listHolders()) < expectedCount && time.Now().Before(deadline); {
		time.Sleep(5 * time.Second)
	}
	time.Sleep(10 * time.Second) // The holders learn of each other, and any surplus copy arrives.
}

func (p *denylistedPack) applyDenylist(members ...*nodetest.Member) {
	for _, member := range members {
		moderation.ApplyDenylist(member.Node, p.denylist)
	}
}

func (p *denylistedPack) findReplicaPaths(member *nodetest.Member) []string {
	return must(filepath.Glob(filepath.Join(member.Options.Config.DataDirectory, "chunks", p.key.String()+"-*")))
}

func (p *denylistedPack) listHolders() []*nodetest.Member {
	return slices.DeleteFunc(slices.Clone(p.Nodes), func(member *nodetest.Member) bool { return len(p.findReplicaPaths(member)) == 0 })
}

func (p *denylistedPack) requireReplicaCount(expectedCount int) []*nodetest.Member {
	p.T.Helper()
	holders := p.listHolders()
	if len(holders) != expectedCount {
		p.T.Fatalf("the pack has %d replicas, expected %d", len(holders), expectedCount)
	}
	return holders
}

func TestDrainCountsNoHolderThatWithholdsAServedBlock(t *testing.T) {
	runDenylistedPack(t, func(t *testing.T, p *denylistedPack) {
		holders := p.requireReplicaCount(p.replicaCount)
		p.applyDenylist(holders[1:]...)
		must(0, holders[0].Drain(t.Context(), 0))
		if result := must(p.NewClient().Check(t.Context(), p.CID, lumen.CheckOptions{})); result.MinLiveReplicas != lumen.ReplicaCount {
			t.Errorf("got %d live replicas after the drain, expected %d", result.MinLiveReplicas, lumen.ReplicaCount)
		}
	})
}

func TestDrainKeepsTheLastServedReplicaUntilItIsDenylisted(t *testing.T) {
	runDenylistedPack(t, func(t *testing.T, p *denylistedPack) {
		leaving := p.requireReplicaCount(p.replicaCount)[0]
		p.applyDenylist(slices.DeleteFunc(slices.Clone(p.Nodes), func(member *nodetest.Member) bool { return member == leaving })...)
		if err := leaving.Drain(t.Context(), 0); !errors.Is(err, lumen.ErrRefused) {
			t.Fatalf("got %v, expected %v", err, lumen.ErrRefused)
		}
		p.applyDenylist(leaving)
		must(0, leaving.Drain(t.Context(), 0))
		p.requireReplicaCount(p.replicaCount)
	})
}

func TestRepairUnderASharedDenylistMakesOnlyMissingReplicas(t *testing.T) {
	runDenylistedPack(t, func(t *testing.T, p *denylistedPack) {
		p.applyDenylist(p.Nodes...)
		for _, lostCount := range []int{0, p.replicaCount - 3} {
			for _, holder := range p.requireReplicaCount(p.replicaCount)[:lostCount] {
				must(0, os.Remove(p.findReplicaPaths(holder)[0]))
			}
			time.Sleep(30 * time.Second) // The stores close their descriptors.
			must(p.NewClient().Check(t.Context(), p.CID, lumen.CheckOptions{Repair: true}))
			p.waitForOptionalReplicas(p.replicaCount)
			p.requireReplicaCount(p.replicaCount)
		}
	})
}

func TestPartialDrainPassesAChunkThatNoOtherNodeTakes(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": 100}, func(t *testing.T, a *archivetest.Archive) {
		data := a.MakeData(100)
		for key := chunk.Sum(data); key[0]|key[1] != 0; key = chunk.Sum(data) { // A drain begins with the lowest key.
			data = a.MakeData(100)
		}
		saved, _ := a.Save(a.AddClient(nodetest.Options{}), data)
		peer, denylist := a.AddNode(nodetest.Options{}), openDenylist(a, a.NewClient(), lumen.CID{Key: saved.Key}.String())
		a.WaitUntilReady(peer)
		denylist.WaitUntilLoaded()
		moderation.ApplyDenylist(peer.Node, denylist)
		if err := a.Nodes[0].Drain(t.Context(), a.Nodes[0].GetStatus().UsedBytes-1); err != nil {
			t.Error(err)
		}
	})
}

func TestRepairOfAWhollyDenylistedChunkMakesOnlyMissingReplicas(t *testing.T) {
	runDenylistedPack(t, func(t *testing.T, p *denylistedPack) {
		p.denylist = openDenylist(p.Archive, p.NewClient(), lumen.CID{Key: p.key}.String())
		p.denylist.WaitUntilLoaded()
		p.applyDenylist(p.Nodes...)
		must(0, os.Remove(p.findReplicaPaths(p.requireReplicaCount(p.replicaCount)[0])[0]))
		time.Sleep(30 * time.Second) // The stores close their descriptors.
		_, _ = p.AddClient(nodetest.Options{}).RepairChunk(t.Context(), p.key)
		p.waitForOptionalReplicas(p.replicaCount)
		p.requireReplicaCount(p.replicaCount)
	})
}
