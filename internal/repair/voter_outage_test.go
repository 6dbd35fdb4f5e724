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

func TestDrainPassesAnUnsavedChunkThatWasRepairedWithoutVoters(t *testing.T) {
	runNetwork(t, 5, 0, repair.Config{}, func(n *network) {
		setCutOff := func(members []*nodetest.Member, isCutOff bool) {
			for _, member := range members {
				member.SetCutOff(isCutOff)
			}
		}
		voters := n.Nodes[:5]
		setCutOff(voters[2:], true) // Two voters cannot add seats.
		for range 5 {
			n.AddNode(nodetest.Options{})
		}
		holder := n.Nodes[5]
		key := n.restartWithUnsavedChunk(holder, n.MakeData(1000))
		time.Sleep(30 * time.Second)
		setCutOff(voters, true)
		time.Sleep(5 * time.Minute)
		_, err := holder.RepairChunk(n.t.Context(), key)
		requireSuccess(n.t, err)
		time.Sleep(time.Minute)
		setCutOff(voters, false)
		time.Sleep(5 * time.Minute)
		n.revokePublisher()
		requireSuccess(n.t, holder.Drain(n.t.Context(), 0))
		n.assertHolders(key, 5, 5)
	})
}
