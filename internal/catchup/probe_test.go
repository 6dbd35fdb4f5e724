package catchup

import (
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/wire"
)

func TestClaimantOfKeysWithoutAQuorumIsAskedForItsMembers(t *testing.T) {
	now, halves := time.Unix(1e9, 0), keyspace.All.Split(2)
	v := newView(identity.NodeID{}, time.Hour, tableState{}, now)
	// Three neighbors claim the node's own half, and only one claims the other half.
	for _, firstByte := range []byte{1, 2, 3, 0x80} {
		status := &wire.NeighborStatus{Active: keyspace.Set{halves[firstByte>>7]}}
		v.receive(wire.Contact{ID: identity.NodeID{firstByte}, Weight: 1}, &wire.Neighbor{Version: 1, Status: status}, now)
	}
	now = now.Add(2 * time.Second)
	v.step(now, tableState{})
	probes := slices.DeleteFunc(v.collectProbes(now), func(due probe) bool { return !due.request.ListMembers })
	if len(probes) != 1 || probes[0].contact.ID[0] != 0x80 {
		t.Errorf("the requests for members are %+v, expected one to the claimant of the other half", probes)
	}
}
