package moderation_test

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen"
	"github.com/lumen-archive/lumen/internal/backend/archivetest"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/moderation"
	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/takedown"
)

func TestNodeSignsNoHandoffBeforeItsDenylistIsResolved(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": 2 << 20}, func(t *testing.T, a *archivetest.Archive) {
		resolver := a.AddClient(nodetest.Options{})
		resolver.SetCutOff(true)
		denylist := openDenylist(a, archivetest.NewClient(a.Network, resolver.Node, time.Second), "test/site/a")
		peer := a.AddNode(nodetest.Options{})
		moderation.ApplyDenylist(peer.Node, denylist)
		a.WaitUntilReady(peer)
		time.AfterFunc(10*time.Second, func() { resolver.SetCutOff(false) })
		if err := a.Nodes[0].Drain(t.Context(), 0); !errors.Is(err, lumen.ErrRefused) {
			t.Errorf("got %v, expected %v", err, lumen.ErrRefused)
		}
	})
}

func TestUnresolvableDenylistLineDelaysHandoffsOnlyForMinutes(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": 100}, func(t *testing.T, a *archivetest.Archive) {
		resolver, peer := a.AddClient(nodetest.Options{}), a.AddNode(nodetest.Options{})
		resolver.SetCutOff(true)
		moderation.ApplyDenylist(peer.Node, openDenylist(a, archivetest.NewClient(a.Network, resolver.Node, time.Second), "test/other"))
		time.Sleep(3 * time.Minute)
		must(0, a.Nodes[0].Drain(t.Context(), 0))
	})
}

func TestRepairSpreadsAChunkUnderASharedDenylist(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		p := &denylistedPack{Archive: &archivetest.Archive{T: t}}
		p.Cluster = nodetest.NewCluster(t, lumen.ReplicaCount, func(index int) nodetest.Options {
			return nodetest.Options{Address: netip.AddrFrom4([4]byte{28, 200, 0, byte(index + 1)})}
		})
		saved, _ := p.Save(p.AddClient(nodetest.Options{}), p.MakeData(1<<20))
		p.key = saved.Key
		for range 7 {
			p.WaitUntilReady(p.AddNode(nodetest.Options{}))
		}
		for _, member := range p.Nodes {
			member.SetDenylist(func() takedown.Ranges { return takedown.Ranges{takedown.NewRange(p.key, 0, 100)} })
		}
		for range 2 {
			_, _ = p.AddClient(nodetest.Options{}).RepairChunk(t.Context(), p.key) // No node serves the first block.
			p.requireReplicaCount(lumen.ReplicaCount + 2)
		}
	})
}

func TestPartialDrainPassesManyDenylistedChunks(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": 100}, func(t *testing.T, a *archivetest.Archive) {
		var ranges []takedown.Range
		for writer := a.AddClient(nodetest.Options{}); len(ranges) < 100; {
			if data := a.MakeData(100); chunk.Sum(data)[0] == 0 && chunk.Sum(data)[1] < 16 { // A drain begins with the lowest keys.
				saved, _ := a.Save(writer, data)
				ranges = append(ranges, takedown.NewRange(saved.Key, 0, len(data)))
			}
		}
		peer, withheld := a.AddNode(nodetest.Options{}), takedown.NewRanges(ranges)
		peer.SetDenylist(func() takedown.Ranges { return withheld })
		a.WaitUntilReady(peer)
		leaving := a.Nodes[0].Node
		if err := a.Nodes[0].Drain(t.Context(), leaving.GetStatus().UsedBytes-1); err != nil {
			t.Error(err)
		}
	})
}

// addReplicaInPlaceOf leaves the pack with a surplus replica.
func (p *denylistedPack) addReplicaInPlaceOf(holder *nodetest.Member) {
	holder.SetCutOff(true)
	must(p.AddClient(nodetest.Options{}).RepairChunk(p.T.Context(), p.key))
	p.waitForOptionalReplicas(p.replicaCount + 1)
	holder.SetCutOff(false)
}

func (p *denylistedPack) drainDamagedReplica(leaving *nodetest.Member) {
	p.T.Helper()
	must(0, os.Truncate(p.findReplicaPaths(leaving)[0], 1000))
	time.Sleep(time.Minute)
	if err := leaving.Drain(p.T.Context(), 0); err != nil {
		p.T.Fatal(err)
	}
}

func TestDrainHandsOffADamagedReplicaOfADenylistedChunk(t *testing.T) {
	runDenylistedPack(t, func(t *testing.T, p *denylistedPack) {
		leaving := p.requireReplicaCount(p.replicaCount)[0]
		p.addReplicaInPlaceOf(leaving)
		p.WithholdChunks(p.key)
		p.drainDamagedReplica(leaving)
		if slices.Contains(p.requireReplicaCount(p.replicaCount), leaving) {
			t.Error("the drained node has kept its replica")
		}
	})
}

func TestDrainDuringATakedownHandsOffADamagedReplica(t *testing.T) {
	for _, isDeniedEverywhere := range []bool{false, true} {
		t.Run(fmt.Sprint("isDeniedEverywhere=", isDeniedEverywhere), func(t *testing.T) {
			runDenylistedPack(t, func(_ *testing.T, p *denylistedPack) {
				holders := p.requireReplicaCount(p.replicaCount)
				p.addReplicaInPlaceOf(holders[0])
				p.TakeDown("")
				p.applyDenylist(holders[1:]...)
				if isDeniedEverywhere {
					p.applyDenylist(p.Nodes...)
				}
				p.drainDamagedReplica(holders[0])
			})
		})
	}
}

func TestDrainDuringATakedownCountsNoDenylistedReplica(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": 2 << 20}, func(t *testing.T, a *archivetest.Archive) {
		a.WaitUntilReady(a.AddNode(nodetest.Options{}))
		a.TakeDown("a")
		time.Sleep(time.Minute)
		key := chunk.Sum(a.Contents["a"])
		a.WithholdChunks(key)
		a.Nodes[0].SetDenylist(func() takedown.Ranges { return nil })
		if err := a.Nodes[0].Drain(t.Context(), 0); !errors.Is(err, lumen.ErrRefused) {
			t.Fatalf("got %v, expected %v", err, lumen.ErrRefused)
		}
		a.WithholdChunks(key)
		must(0, a.Nodes[0].Drain(t.Context(), 0))
	})
}

func TestSingleChunkThatItsHoldersDenyCanBeRepairedAndTakenDown(t *testing.T) {
	archivetest.Run(t, 10, map[string]int{"a": 100}, func(t *testing.T, a *archivetest.Archive) {
		for _, checksCatalog := range []bool{false, true} {
			saved, signers := a.Save(a.AddClient(nodetest.Options{}), a.MakeData(100_000))
			cid := lumen.CID{Key: saved.Key}
			must(a.NewClient().AddToCatalog(t.Context(), cid, "", a.Publisher))
			for _, signer := range signers {
				signer.SetDenylist(func() takedown.Ranges { return takedown.Ranges{takedown.NewRange(cid.Key, 0, chunk.MaxSize)} })
			}
			if plan, err := a.NewClient().PlanTakedown(t.Context(), cid, ""); err != nil || !plan.GetRanges().CoversBlock(cid.Key, 0, 100_000) {
				t.Errorf("got the plan %+v and %v, expected a takedown of the whole chunk", plan, err)
			}
			var err error
			if checksCatalog {
				err = a.NewClient().CheckCatalog(t.Context(), new(lumen.CatalogCheck), lumen.CatalogCheckOptions{Repair: true})
			} else {
				_, err = a.NewClient().Check(t.Context(), cid, lumen.CheckOptions{Repair: true})
			}
			if err := errors.Join(err, a.AddClient(nodetest.Options{}).Fetch(cid.Key).Err); err != nil {
				t.Errorf("checksCatalog is %t: %v", checksCatalog, err)
			}
		}
	})
}

// Holders of the second release withhold the root manifest of a denied tree.
func TestTreeWhoseHoldersDenyItsRootCanBeRepairedAndTakenDown(t *testing.T) {
	for name, run := range map[string]func(*archivetest.Archive) error{
		"check": func(a *archivetest.Archive) error {
			_, err := a.NewClient().Check(a.T.Context(), a.CID, lumen.CheckOptions{Repair: true})
			return err
		},
		"takedown": func(a *archivetest.Archive) error {
			plan, err := a.NewClient().PlanTakedown(a.T.Context(), a.CID, "")
			if err == nil && plan.Size < 100_000 {
				err = fmt.Errorf("the plan covers %d bytes, expected both files", plan.Size)
			}
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			archivetest.RunWithSignersOnly(t, 10, map[string]int{"a": 50_000, "b": 50_000}, func(t *testing.T, a *archivetest.Archive) {
				for _, signer := range a.Signers[a.CID.Key] {
					signer.SetDenylist(func() takedown.Ranges { return takedown.Ranges{takedown.NewRange(a.CID.Key, 0, chunk.MaxSize)} })
				}
				if err := run(a); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

func TestDenylistLineOfATakenDownTreePreventsHandoffs(t *testing.T) {
	for _, linePath := range []string{"", "/a"} {
		t.Run("linePath="+linePath, func(t *testing.T) {
			archivetest.Run(t, 5, map[string]int{"a": 2 << 20}, func(t *testing.T, a *archivetest.Archive) {
				peer := a.AddNode(nodetest.Options{})
				a.TakeDown("")
				setDenylistLine(a, peer, linePath)
				requireRefusedDrain(a)
				setDenylistLine(a, a.Nodes[0], "")
				must(0, a.Nodes[0].Drain(t.Context(), 0))
			})
		})
	}
}

func TestDenylistLineOfAnotherPathPreventsHandoffsOnlyUntilTheUndo(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": 2 << 20, "b": 2 << 20}, func(t *testing.T, a *archivetest.Archive) {
		peer, undo := a.AddNode(nodetest.Options{}), a.TakeDown("")
		setDenylistLine(a, peer, "/a")
		setDenylistLine(a, a.Nodes[0], "/b")
		requireRefusedDrain(a)
		undo()
		setDenylistLine(a, a.Nodes[0], "/a")
		must(0, a.Nodes[0].Drain(t.Context(), 0))
	})
}

func TestTakedownDuringADenylistLookupPreventsHandoffs(t *testing.T) {
	archivetest.Run(t, 5, map[string]int{"a": 2 << 20}, func(_ *testing.T, a *archivetest.Archive) {
		peer, resolver := a.AddNode(nodetest.Options{}), a.AddClient(nodetest.Options{})
		resolver.SetCutOff(true)
		moderation.ApplyDenylist(peer.Node, openDenylist(a, archivetest.NewClient(a.Network, resolver.Node, 0), a.CID.String()))
		a.TakeDown("")
		time.Sleep(time.Minute)
		resolver.SetCutOff(false)
		time.Sleep(moderation.DenylistResolutionTimeout)
		requireRefusedDrain(a)
	})
}

// setDenylistLine gives member a denylist with linePath of a.cid, and waits until no lookup is pending.
func setDenylistLine(a *archivetest.Archive, member *nodetest.Member, linePath string) {
	time.Sleep(time.Minute)
	moderation.ApplyDenylist(member.Node, openDenylist(a, a.NewClient(), a.CID.String()+linePath))
	time.Sleep(time.Minute)
}

func requireRefusedDrain(a *archivetest.Archive) {
	a.T.Helper()
	if err := a.Nodes[0].Drain(a.T.Context(), 0); !errors.Is(err, lumen.ErrRefused) {
		a.T.Fatalf("Drain returned %v, expected %v", err, lumen.ErrRefused)
	}
}
