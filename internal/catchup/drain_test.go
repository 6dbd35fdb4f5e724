package catchup

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// A bucket that a drain leaves with too few members needs owners from the full bucket beside it.
func TestDrainOfMostOfABucketEnds(t *testing.T) {
	const remainingCount, timeout = 9, 20 * time.Second
	t.Parallel()
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			m := newModel(t, seed, 56)
			m.run(time.Minute)
			leaving := slices.DeleteFunc(slices.Clone(m.nodes), func(n *modelNode) bool { return n.contact.ID[0] >= 0x80 })[remainingCount:]
			for _, n := range leaving {
				n.view.isLeaving = true
			}
			for deadline := m.now.Add(timeout); slices.ContainsFunc(leaving, (*modelNode).isRunning); {
				if m.run(modelTick); m.now.After(deadline) {
					t.Fatalf("the drain has not ended after %v, and %.2f of the keys are writable", timeout, m.measureWritableRatio(0))
				}
				for _, n := range leaving {
					if n.isRunning() && n.view.isHandedOver(m.now) {
						m.stop(n)
					}
				}
			}
			m.run(5 * time.Second)
			m.assertSettled()
		})
	}
}
