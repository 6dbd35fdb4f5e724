package catchup

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/routing"
)

// runRankedModels passes scenario a saved key, and all nodes by distance from it, its owners in random
// order. It adds the seeds of -seeds to seeds.
func runRankedModels(t *testing.T, nodeCount int, seeds []uint64, scenario func(m *model, key identity.NodeID, ranked []*modelNode)) {
	for seed := range uint64(*seedCount) {
		if *seedCount > 1 && !slices.Contains(seeds, seed) {
			seeds = append(seeds, seed)
		}
	}
	if len(seeds) == 0 {
		t.Skip("needs -seeds")
	}
	t.Parallel()
	for _, seed := range seeds {
		t.Run(fmt.Sprintf("nodes=%d/seed=%d", nodeCount, seed), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, seed, nodeCount)
			m.useDefaultMassLossTimeout()
			m.run(35 * time.Second)
			key, _ := m.selectOwners()
			ranked := m.findClosest(0, key, nodeCount)
			m.random.Shuffle(routing.NeighborhoodSize, func(i, j int) { ranked[i], ranked[j] = ranked[j], ranked[i] })
			scenario(m, key, ranked)
		})
	}
}

// useDefaultMassLossTimeout keeps a minority from giving up its silent owners during a test.
func (m *model) useDefaultMassLossTimeout() {
	m.massLossTimeout = DefaultMassLossTimeout
	for _, n := range m.nodes {
		n.view.massLossTimeout = m.massLossTimeout
	}
}

func moveNodes(nodes []*modelNode, side int) {
	for _, n := range nodes {
		n.side = side
	}
}

// advance runs the nodes without reads or writes.
func (m *model) advance(duration time.Duration) {
	for range duration / modelTick {
		m.tick()
	}
}

// swapOwners cuts off replaced until others own key, and then cuts off those instead, and returns them.
func (m *model) swapOwners(key identity.NodeID, replaced []*modelNode) []*modelNode {
	moveNodes(replaced, 1)
	m.run(50 * time.Second)
	current, _ := m.findOwners(0, key)
	moveNodes(m.nodes, 0)
	moveNodes(current, 1)
	m.run(35 * time.Second)
	return current
}

func TestReplacedOwnersInALaterMajorityDenyNoSavedKey(t *testing.T) {
	runRankedModels(t, 60, []uint64{0}, func(m *model, key identity.NodeID, ranked []*modelNode) {
		m.swapOwners(key, ranked[:halfQuorum])
		moveNodes(m.nodes, 0)
		m.advance(30 * time.Second)
		for _, saved := range m.saved {
			m.assertFound(0, saved)
		}
	})
}

func TestReplacedOwnersInALaterMajorityFormNoSecondQuorum(t *testing.T) {
	runRankedModels(t, 60, nil, func(m *model, key identity.NodeID, ranked []*modelNode) {
		moveNodes(m.swapOwners(key, ranked[:halfQuorum])[:3], 0)
		m.advance(40 * time.Second)
		m.run(20 * time.Second)
	})
}

func TestHealthyMinorityKeepsItsWitnesses(t *testing.T) {
	runRankedModels(t, 100, nil, func(m *model, key identity.NodeID, ranked []*modelNode) {
		others := ranked[24:49]
		moveNodes(slices.Concat(ranked[:routing.NeighborhoodSize], others), 1)
		m.advance(90 * time.Second)
		moveNodes(m.nodes, 0)
		m.advance(15 * time.Second)
		moveNodes(slices.Concat(ranked[:halfQuorum], others), 1)
		m.advance(40 * time.Second)
		m.assertOwnerCount(1, key, 0, 0)
	})
}

// One half of the key space does not track the other, so no node there is waiting for a silent member.
func TestPartitionByPrefixDeniesNoSavedKey(t *testing.T) {
	t.Parallel()
	for _, strayCount := range []int{0, 1, 3}[:min(*seedCount, 3)] {
		m := newModel(t, 0, 100)
		m.run(65 * time.Second)
		for _, n := range m.nodes {
			if n.side = int(n.contact.ID[0] >> 7); n.side == 1 && strayCount > 0 {
				n.side, strayCount = 0, strayCount-1
			}
		}
		for range time.Minute / modelTick {
			m.tick()
			for _, key := range m.saved[:20] {
				m.assertFound(0, key)
			}
		}
	}
}

// The members that remain have a smaller quorum than those that return.
func TestWritesResumeWhenAShrunkenNetworkHeals(t *testing.T) {
	runRankedModels(t, 24, []uint64{0}, func(m *model, _ identity.NodeID, ranked []*modelNode) {
		for _, leavingCount := range []int{7, 5, 3} {
			moveNodes(ranked[:leavingCount], 1)
			ranked = ranked[leavingCount:]
			m.run(40 * time.Second)
		}
		// Changing partitions can leave all who return with a view of 20 members.
		for _, n := range m.nodes {
			for _, other := range n.view.neighbors {
				other.isMember = other.isMember || n.side == 1
			}
		}
		m.healNetwork()
		m.run(time.Minute)
		m.assertSettled()
	})
}

func TestWritesResumeAfterGradualPartitions(t *testing.T) {
	runRankedModels(t, 24, []uint64{0, 1}, func(m *model, _ identity.NodeID, _ []*modelNode) {
		for range 8 {
			changePercent, faultPercent := []int{8, 15, 30}[m.random.IntN(3)], []int{0, 0, 5, 20}[m.random.IntN(4)]
			isHealed := m.random.IntN(6) == 0
			for _, n := range m.nodes {
				if m.random.IntN(100) < changePercent {
					n.side = 1 - n.side
				}
				if isHealed {
					n.side = 0
				}
				switch draw := m.random.IntN(100); {
				case n.view == nil && draw < 70:
					m.start(n)
				case n.isPaused && draw < 70:
					n.isPaused = false
				case n.isRunning() && draw < faultPercent/2:
					m.stop(n)
				case n.isRunning() && draw < faultPercent:
					n.isPaused = true
				}
			}
			m.run(time.Duration(10+m.random.IntN(50)) * time.Second)
		}
		for _, n := range m.nodes {
			if n.isPaused = false; n.view == nil {
				m.start(n)
			}
		}
		m.healNetwork()
		m.run(time.Minute)
		if ratio := m.measureWritableRatio(0); ratio < 1 {
			m.t.Errorf("%.2f of the keys are writable 90 s after the heal", ratio)
		}
		m.assertSettled()
	})
}
