package records_test

import (
	"testing"

	"github.com/lumen-archive/lumen/internal/wire"
)

func TestLegacyNodeCountsACurrentNeighborOnlyWhileItLeaves(t *testing.T) {
	runNetwork(t, 5, nil, func(n *network) {
		for _, isLeaving := range []bool{false, true} {
			var answer wire.Neighbor
			request := &wire.Neighbor{Version: 1, Status: &wire.NeighborStatus{Leaving: isLeaving}}
			requireSuccess(t, n.inspector.Call(n.t.Context(), getContact(n.Nodes[0]), request, &answer))
			if (answer.Version != 0) != isLeaving {
				t.Errorf("a legacy node with the leaving flag %t got version %d", isLeaving, answer.Version)
			}
		}
	})
}
