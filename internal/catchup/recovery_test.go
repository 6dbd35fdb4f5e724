package catchup

import (
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/keyspace"
)

// Eight owners are replaced during a partition. A second one puts them together with some of the
// owners that went on, who have not evicted them if they lack a quorum for another key.
func TestReplacedOwnersFormNoSecondQuorum(t *testing.T) {
	runModels(t, []int{30, 60}, func(m *model) {
		key, owners := m.selectOwners()
		for _, currentCount := range []int{4, 8} {
			m.splitNetwork(owners, 8, len(m.nodes)/3)
			// The second split follows the takeover at once, before the new claims have been probed.
			var current []*modelNode
			for deadline := m.now.Add(evictionDelay); len(current) < 20 && m.now.Before(deadline); m.run(modelTick) {
				current, _ = m.findOwners(0, key)
			}
			if len(current) != 20 {
				m.t.Fatalf("key %s has %d owners after the first split, expected 20", key, len(current))
			}
			for _, n := range current[:currentCount] {
				n.side = 1
			}
			for range time.Minute / modelTick {
				m.tick()
				if slices.ContainsFunc(owners[:8], func(n *modelNode) bool { return n.view.active.Contains(keyspace.GetPosition(key)) }) {
					m.t.Fatalf("a replaced owner claims key %s again beside %d current ones", key, currentCount)
				}
			}
			m.healNetwork()
			m.run(witnessSampleAge)
		}
	})
}

// Partitions last long enough for takeovers, and change their sides without healing.
func TestChangingPartitionsNeverDenySavedKey(t *testing.T) {
	runModels(t, []int{26, 40, 70}, func(m *model) {
		m.useDefaultMassLossTimeout()
		m.run(witnessSampleAge)
		for range 10 {
			minorityPercent := []int{0, 25, 33, 36, 50}[m.random.IntN(5)]
			for _, n := range m.nodes {
				if n.side = 0; m.random.IntN(100) < minorityPercent {
					n.side = 1
				}
				if draw := m.random.IntN(100); n.view == nil && draw < 50 {
					m.start(n)
				} else if n.view != nil && draw < 3 {
					m.stop(n)
				}
			}
			m.run(time.Duration(10+m.random.IntN(60)) * time.Second)
		}
		for _, n := range m.nodes {
			if n.view == nil {
				m.start(n)
			}
		}
		m.healNetwork()
		m.run(time.Minute)
	})
}
