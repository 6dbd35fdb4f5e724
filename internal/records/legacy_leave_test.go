package records_test

import (
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestLegacyNodesCountACurrentNeighborOnlyWhileOneLeaves(t *testing.T) {
	runNetwork(t, 5, nil, func(n *network) {
		for index, step := range []struct {
			delay                time.Duration
			isLeaving, isCounted bool
		}{{0, false, false}, {0, true, true}, {time.Second, false, true}, {time.Minute, false, false}} {
			time.Sleep(step.delay)
			var answer wire.Neighbor
			request := &wire.Neighbor{Version: 1, Status: &wire.NeighborStatus{Leaving: step.isLeaving}}
			requireSuccess(n.t, n.inspector.Call(n.t.Context(), getContact(n.Nodes[0]), request, &answer))
			if (answer.Version != 0) != step.isCounted {
				n.t.Errorf("step %d (%+v) got version %d", index, step, answer.Version)
			}
		}
	})
}

// A leaving node of the first release takes a claim for the handover of its records.
func TestLegacyNodesGetNoClaimOfUncopiedKeys(t *testing.T) {
	runNetwork(t, 26, nil, func(n *network) {
		for _, isLeaving := range []bool{true, false} {
			claimCount := 0
			for _, member := range n.Nodes {
				var answer wire.Neighbor
				request := &wire.Neighbor{Version: 1, Status: &wire.NeighborStatus{Leaving: isLeaving}}
				requireSuccess(n.t, n.inspector.Call(n.t.Context(), getContact(member), request, &answer))
				if answer.Status.Active.Covers(keyspace.Set{keyspace.All}) {
					claimCount++
				}
			}
			if claimCount == len(n.Nodes) {
				n.t.Errorf("leaving %t: %d of %d nodes claim all keys", isLeaving, claimCount, len(n.Nodes))
			}
		}
	})
}
