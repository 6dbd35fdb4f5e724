package catchup

import (
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

// modelTable is a routing table that has already dropped every unreachable node, which is the worst
// case for a late sample.
type modelTable struct {
	*model
	self *modelNode
}

func (t modelTable) SampleContacts(count int, _ func(routing.Peer) bool) (contacts []wire.Contact) {
	for _, other := range t.findClosest(t.self.side, t.drawKey(), len(t.nodes)) {
		if other != t.self && len(contacts) < count {
			contacts = append(contacts, other.contact)
		}
	}
	return contacts
}

func (t modelTable) Find(id identity.NodeID) (routing.Peer, bool) {
	return routing.Peer{}, slices.ContainsFunc(t.nodes, func(n *modelNode) bool { return n.side == t.self.side && n.isRunning() && n.contact.ID == id })
}

func (m *model) pollWitnesses(n *modelNode) {
	n.view.refreshWitnesses(modelTable{m, n}, m.now)
	for _, contact := range n.view.startPoll(m.now) {
		if witness := m.byKey[contact.Key]; witness.isRunning() && witness.side == n.side {
			n.view.countWitness(m.now, m.now)
		}
	}
}

// selectOwners waits until every node has witnesses, and returns a saved key and its owners in random order.
func (m *model) selectOwners() (identity.NodeID, []*modelNode) {
	m.run(witnessSampleAge)
	for _, key := range m.saved {
		if owners, _ := m.findOwners(0, key); len(owners) == routing.NeighborhoodSize {
			m.random.Shuffle(len(owners), func(i, j int) { owners[i], owners[j] = owners[j], owners[i] })
			return key, owners
		}
	}
	m.t.Fatal("no saved key has exactly 20 owners")
	return identity.NodeID{}, nil
}

func (m *model) assertOwnerCount(side int, key identity.NodeID, minCount, maxCount int) {
	m.t.Helper()
	if owners, _ := m.findOwners(side, key); len(owners) < minCount || len(owners) > maxCount {
		m.t.Fatalf("key %s has %d owners on side %d, expected %d to %d", key, len(owners), side, minCount, maxCount)
	}
}

// splitNetwork moves the first ownerCount of owners to side 1, and other nodes until it has nodeCount.
func (m *model) splitNetwork(owners []*modelNode, ownerCount, nodeCount int) {
	others := slices.DeleteFunc(m.sample(len(m.nodes)), func(n *modelNode) bool { return slices.Contains(owners, n) })
	for _, n := range slices.Concat(owners[:ownerCount], others[:nodeCount-ownerCount]) {
		n.side = 1
	}
}

func (m *model) healNetwork() {
	for _, n := range m.nodes {
		n.side = 0
	}
	m.run(30 * time.Second)
}

func TestHalfOfTheOwnersTakeOverOnlyOnTheMajoritySide(t *testing.T) {
	runModels(t, []int{30, 60}, func(m *model) {
		key, owners := m.selectOwners()
		m.splitNetwork(owners, halfQuorum, len(m.nodes)/3)
		m.run(40 * time.Second)
		m.assertOwnerCount(0, key, routing.GetWriteQuorum(routing.NeighborhoodSize), len(m.nodes))
		// The minority keeps its sample, however long it waits.
		m.run(2 * time.Minute)
		m.assertOwnerCount(1, key, 0, 0)
		m.healNetwork()
	})
}

func TestEvenSplitOfTheNetworkBreaksNoTie(t *testing.T) {
	runModels(t, []int{30, 60}, func(m *model) {
		key, owners := m.selectOwners()
		m.splitNetwork(owners, halfQuorum, len(m.nodes)/2)
		m.run(2 * time.Minute)
		m.assertOwnerCount(0, key, 0, 0)
		m.assertOwnerCount(1, key, 0, 0)
		m.healNetwork()
	})
}

func TestWitnessesDoNotReplaceMostOwners(t *testing.T) {
	runModels(t, []int{30, 60}, func(m *model) {
		key, owners := m.selectOwners()
		m.splitNetwork(owners, halfQuorum+1, halfQuorum+1)
		m.run(2 * time.Minute)
		m.assertOwnerCount(0, key, 0, 0)
		m.assertOwnerCount(1, key, 0, 0)
		m.healNetwork()
	})
}

// A poll also passes when a partition heals, before the silent owners have been heard again.
func TestPollCountsOnlyAfterSilentOwnersFailAnotherProbe(t *testing.T) {
	runModels(t, []int{30}, func(m *model) {
		key, owners := m.selectOwners()
		m.splitNetwork(owners, halfQuorum, len(m.nodes)/3)
		m.run(time.Minute)
		for _, n := range owners[:halfQuorum] {
			v := n.view
			v.witnesses.polledAt = time.Time{}
			for range v.startPoll(m.now) {
				v.countWitness(m.now, m.now)
			}
			witnessed := v.findWitnessedRegion(v.listUsableClaims(nil, m.now), m.now)
			if v.witnesses.passedAt.IsZero() || witnessed.Contains(keyspace.GetPosition(key)) {
				m.t.Fatalf("the poll passed at %v and made a quorum of %x, expected a pass and no quorum", v.witnesses.passedAt, witnessed)
			}
		}
		m.healNetwork()
	})
}

func TestPollAfterAHealedPartitionRevivesNoStaleClaim(t *testing.T) {
	runModels(t, []int{30, 60}, func(m *model) {
		_, owners := m.selectOwners()
		m.splitNetwork(owners, halfQuorum, len(m.nodes)/3)
		m.run(3 * time.Minute)
		// The polls come first, and the probes of silent members as late as their backoff allows.
		for _, n := range m.nodes {
			if n.side == 1 {
				n.view.witnesses.polledAt = time.Time{}
				for _, other := range n.view.neighbors {
					other.probeAt = m.now.Add(idleProbeInterval)
				}
			}
		}
		missed := slices.Clone(m.saved)
		for _, n := range m.nodes {
			n.side = 0
		}
		for range 20 * time.Second / modelTick {
			m.tick()
			for _, key := range missed[len(missed)-200:] {
				owners, _ := m.findOwners(0, key)
				// The writer leaves out at most 6 owners of 20, and rounding adds a few.
				if lacking := slices.DeleteFunc(owners, func(n *modelNode) bool { return n.disk.records[key] }); len(lacking) >= halfQuorum {
					m.t.Fatalf("%d owners lack saved key %s", len(lacking), key)
				}
			}
		}
		m.run(time.Minute)
	})
}
