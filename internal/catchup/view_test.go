package catchup

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/provider"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

var seedCount = flag.Int("seeds", 1, "number of seeds for each model test; more than 1 adds the networks of over 30 nodes")

func TestRegionMatchesRankBySorting(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// Positions have only as many bits as the resolution, so the region is exact.
		position := rapid.Map(rapid.Uint64Max(1<<resolutionBits-1), func(cell uint64) uint64 { return cell << (64 - resolutionBits) })
		positions := rapid.SliceOfNDistinct(position, 1, 60, rapid.ID).Draw(t, "positions")
		self, key := positions[0], position.Draw(t, "key")
		var counts bucketCounts
		rank := 0
		for _, other := range positions[1:] {
			if counts[getBucket(self, other)]++; other^key < self^key {
				rank++
			}
		}
		region := counts.computeRegion(self, 0)
		if region.Contains(key) != (rank < routing.NeighborhoodSize) || len(region) > wire.MaxClaimRanges {
			t.Fatalf("rank %d, but the region is %x", rank, region)
		}
	})
}

// runModels runs scenario on networks of each size, after some writes.
func runModels(t *testing.T, sizes []int, scenario func(*model)) {
	t.Parallel()
	for _, size := range sizes {
		if size > 30 && *seedCount == 1 {
			continue
		}
		for seed := range uint64(*seedCount) {
			t.Run(fmt.Sprintf("nodes=%d/seed=%d", size, seed), func(t *testing.T) {
				t.Parallel()
				m := newModel(t, seed, size)
				m.run(10 * time.Second)
				m.assertSettled()
				scenario(m)
				m.assertSettled()
			})
		}
	}
}

func TestCrashedMembersAreReplacedWithin30Seconds(t *testing.T) {
	runModels(t, []int{6, 22, 70}, func(m *model) {
		for range 3 {
			for _, n := range m.sample(min(len(m.nodes)/6, 8)) {
				m.stop(n)
			}
			m.run(30 * time.Second)
			if ratio := m.measureWritableRatio(0); ratio < 1 {
				m.t.Fatalf("%.2f of the keys are writable", ratio)
			}
		}
	})
}

func TestMinorityNeverWidens(t *testing.T) {
	runModels(t, []int{7, 28, 60}, func(m *model) {
		minority := m.sample(len(m.nodes) / 4)
		for _, n := range minority {
			n.side = 1
		}
		m.run(90 * time.Second)
		if ratio := m.measureWritableRatio(1); ratio > 0 || slices.ContainsFunc(minority, func(n *modelNode) bool { return len(n.view.owned) > 0 }) {
			m.t.Fatalf("the minority still owns keys, and %.2f of the keys are writable there", ratio)
		}
		for _, n := range minority {
			n.side = 0
		}
		m.run(20 * time.Second)
	})
}

func TestEvictedNodesCannotCompleteMinorityQuorum(t *testing.T) {
	runModels(t, []int{9, 30, 60}, func(m *model) {
		var evicted []*modelNode
		for range 3 {
			for _, n := range m.sample(len(m.nodes) / 9) {
				m.stop(n)
				evicted = append(evicted, n)
			}
			m.run(35 * time.Second)
		}
		for _, n := range append(m.sample((len(m.nodes)-len(evicted))*2/5), evicted...) {
			if n.side = 1; n.view == nil {
				m.start(n)
			}
		}
		m.run(90 * time.Second)
		for _, n := range m.nodes {
			n.side = 0
		}
		m.run(30 * time.Second)
	})
}

func TestRestartOfEveryNodeDoesNotDeadlock(t *testing.T) {
	runModels(t, []int{1, 5, 28, 70}, func(m *model) {
		for _, n := range m.nodes {
			m.stop(n)
		}
		m.now = m.now.Add(48 * time.Hour)
		for index, n := range m.nodes {
			if m.start(n); index%8 == 0 {
				m.run(time.Second)
			}
		}
		m.run(10 * time.Second)
	})
}

func TestPausedEmptyAndRestoredNodesCatchUp(t *testing.T) {
	runModels(t, []int{9, 20, 60}, func(m *model) {
		affected := m.sample(len(m.nodes) / 3)
		var snapshots []modelDisk
		for _, n := range affected {
			m.stop(n)
			snapshots = append(snapshots, n.disk.clone())
			m.start(n)
		}
		m.run(20 * time.Second)
		for index, n := range affected {
			n.isPaused = index%3 == 0
		}
		m.run(12 * time.Second)
		for index, n := range affected {
			if n.isPaused {
				n.isPaused = false
				continue
			}
			if n.disk = snapshots[index]; index%3 == 1 {
				n.disk = modelDisk{}
			}
			m.start(n)
		}
		m.run(10 * time.Second)
	})
}

func TestNetworkRecoversWhenMostDisksAreWiped(t *testing.T) {
	runModels(t, []int{5, 20, 60}, func(m *model) {
		for _, n := range m.sample(len(m.nodes) * 3 / 5) {
			n.disk = modelDisk{}
			m.start(n)
		}
		// A record whose whole write quorum was wiped is gone.
		m.saved = slices.DeleteFunc(m.saved, func(key identity.NodeID) bool {
			return !slices.ContainsFunc(m.findClosest(0, key, routing.NeighborhoodSize), func(n *modelNode) bool { return n.disk.records[key] })
		})
		m.run(time.Minute)
	})
}

func TestKeysRecoverFromCrashesTogetherWithWipedDisks(t *testing.T) {
	runModels(t, []int{26, 56}, func(m *model) {
		for index, n := range m.findClosest(0, m.saved[0], routing.NeighborhoodSize)[:10] {
			if m.stop(n); index >= 4 {
				n.disk = modelDisk{}
				m.start(n)
			}
		}
		m.run(time.Minute)
	})
}

func TestMassLossBlocksUntilTimeout(t *testing.T) {
	runModels(t, []int{12, 36}, func(m *model) {
		for _, n := range m.sample(len(m.nodes) * 7 / 12) {
			m.stop(n)
		}
		m.saved = slices.DeleteFunc(m.saved, func(key identity.NodeID) bool {
			return !slices.ContainsFunc(m.findClosest(0, key, routing.NeighborhoodSize), func(n *modelNode) bool { return n.disk.records[key] })
		})
		m.run(modelMassLossTimeout - time.Minute)
		if ratio := m.measureWritableRatio(0); ratio > 0.5 {
			m.t.Fatalf("%.2f of the keys are writable before the timeout", ratio)
		}
		m.run(3 * time.Minute)
	})
}

func TestGrowthAndDrain(t *testing.T) {
	runModels(t, []int{5}, func(m *model) {
		for _, count := range []int{1, 3, 30, 2, 15, 4} {
			for range count {
				m.addNode()
			}
			m.run(time.Second)
		}
		m.run(15 * time.Second)
		m.assertSettled()
		for _, remainingCount := range []int{30, 12, 5} {
			leaving := m.sample(len(m.findClosest(0, identity.NodeID{}, len(m.nodes))) - remainingCount)
			for _, n := range leaving {
				n.view.isLeaving = true
			}
			for range 10 {
				m.run(time.Second)
				leaving = slices.DeleteFunc(leaving, func(n *modelNode) bool {
					if n.view.isHandedOver(m.now) {
						m.stop(n)
					}
					return n.view == nil
				})
			}
			if len(leaving) > 0 {
				m.t.Fatalf("%d nodes have not left after 10 s, on the way to %d", len(leaving), remainingCount)
			}
			m.run(5 * time.Second)
			m.assertSettled()
		}
	})
}

func TestRandomFaultsNeverDenySavedKey(t *testing.T) {
	runModels(t, []int{8, 24, 50}, func(m *model) {
		for range 40 {
			for _, n := range m.nodes {
				switch draw := m.random.IntN(100); {
				case n.view == nil && draw < 25:
					m.start(n)
				case n.view == nil:
				case draw < 3:
					m.stop(n)
				case draw < 6 || (n.isPaused && draw < 30):
					n.isPaused = !n.isPaused
				}
			}
			if draw := m.random.IntN(10); draw < 2 {
				for _, n := range m.nodes {
					n.side = m.random.IntN(2) * draw
				}
			}
			m.run(time.Duration(1+m.random.IntN(12)) * time.Second)
		}
		for _, n := range m.nodes {
			if n.side, n.isPaused = 0, false; n.view == nil {
				m.start(n)
			}
		}
		m.run(time.Minute)
	})
}

func TestFounderOfExistingNetworkCatchesUp(t *testing.T) {
	runModels(t, []int{6}, func(m *model) {
		late := m.addNode()
		late.view.claimAllKeys()
		m.run(3 * time.Second)
		if missing := slices.IndexFunc(m.saved[:10], func(key identity.NodeID) bool { return !late.disk.records[key] }); missing >= 0 || !late.view.owned.Covers(keyspace.Set{keyspace.All}) {
			m.t.Fatalf("the late founder owns %x and lacks saved key %d", late.view.owned, missing)
		}
	})
}

func TestFlagsAreKeptOnlyWhereRecordsMayBeMissing(t *testing.T) {
	everything := keyspace.Set{keyspace.All}
	r := &round{region: everything, memberCount: routing.NeighborhoodSize}
	for flaggedCount, expected := range map[int]int{1: 0, 3: 0, 4: 4, 12: 12} {
		merged := make([]source, routing.GetReadQuorum(r.memberCount))
		for index := range merged {
			if merged[index].usable = everything; index < flaggedCount {
				merged[index].flags = provider.SpillFlags{{Range: keyspace.NewPrefix(0, 4), Bits: 2}}
			}
		}
		if flags := r.selectFlags(merged); len(flags) != expected {
			t.Errorf("with %d of %d sources flagged, %d flags are kept, expected %d", flaggedCount, len(merged), len(flags), expected)
		}
	}
}

func FuzzAnswerNeighbor(f *testing.F) {
	f.Add(wire.Encode(&wire.Neighbor{Version: 1, ListMembers: true, Status: &wire.NeighborStatus{Active: keyspace.Set{keyspace.All}, MemberCount: 1}}).Header)
	f.Fuzz(func(t *testing.T, header []byte) {
		var request wire.Neighbor
		if wire.Decode(wire.TypeNeighbor, header, &request) != nil || validateMessage(&request) != nil {
			return
		}
		now := time.Now()
		v := newView(identity.NodeID{1}, time.Hour, tableState{}, now)
		v.answer(wire.Contact{ID: identity.NodeID{2}, Weight: 1}, &request, now, tableState{})
		v.step(now, tableState{})
		if v.planRound(now); len(v.active) > 0 {
			t.Fatalf("a message alone made the node claim %x", v.active)
		}
	})
}

func TestReturnFromOutageFetchesOnlyTheNodesOwnKeys(t *testing.T) {
	runModels(t, []int{30}, func(m *model) {
		n := m.nodes[0]
		target := n.view.target
		// Neighbors fall silent one by one, so the node's probes of them are due at different times.
		for _, other := range m.nodes[1:] {
			other.side = 1
			m.tick()
		}
		m.run(3 * time.Minute)
		for _, other := range m.nodes[1:] {
			other.side = 0
		}
		for range time.Minute / modelTick {
			if m.tick(); n.round != nil && !target.Covers(n.round.region) {
				m.t.Fatalf("the round covers %x, expected only keys in %x", n.round.region, target)
			}
		}
	})
}
