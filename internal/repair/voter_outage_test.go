package repair_test

import (
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/node/nodetest"
	"github.com/lumen-archive/lumen/internal/repair"
)

func TestRepairDoesNotWaitForVoters(t *testing.T) {
	runNetwork(t, 5, 0, repair.Config{}, func(n *network) {
		holder := n.Nodes[0]
		key := n.addUnsavedChunk(holder, n.MakeData(1000))
		// Two voters are no quorum, so the new nodes get no seats.
		for _, member := range n.Nodes[2:] {
			member.SetCutOff(true)
		}
		for range 4 {
			n.AddNode(nodetest.Options{})
		}
		for deadline := time.Now().Add(10 * time.Minute); len(n.listHolders(key)) < 5; time.Sleep(250 * time.Millisecond) {
			if time.Now().After(deadline) {
				n.t.Fatalf("the chunk has %d holders, expected 5", len(n.listHolders(key)))
			}
		}
		time.Sleep(6 * time.Second) // The write of the mark times out after 8 s.
		for _, member := range n.Nodes {
			if stats := member.GetStatus().Repair; stats.CreatedReplicas > 0 && stats.QueuedChunks > 0 {
				n.t.Errorf("a repair is still running 6 s after its last copy: %+v", stats)
			}
		}
	})
}
