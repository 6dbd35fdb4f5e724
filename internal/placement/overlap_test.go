package placement

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/routing"
	"github.com/lumen-archive/lumen/internal/wire"
)

func countHosts(contacts []wire.Contact) int {
	hosts := make(map[wire.HostTag]bool)
	for index := range contacts {
		hosts[getHostTag(&contacts[index])] = true
	}
	return len(hosts)
}

// Each host has disks that are directly reachable and disks behind NAT, at any fill.
func TestDisksOfOneHostShareNoChunkWhileOtherHostsExist(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for keyIndex := range 2000 {
		input, hostCount := makeInput(keyIndex, random.IntN(2*MinLargeChunkSize)), 2+random.IntN(7)
		drawDisk := func(contact *wire.Contact) {
			// The first host has most disks, so the 20 closest nodes often lack some of the others.
			address := makeAddress(10, byte(max(random.IntN(4*hostCount)-3*hostCount, 0)), 0, 1)
			if contact.Via != nil {
				contact.HostTag = wire.NewHostTag(address.Addr())
			} else {
				contact.Address = address
			}
			contact.Space = identity.NewSpace(1<<40, 1<<40-int64(keyIndex%2)*random.Int64N(1<<40))
		}
		for _, contacts := range [][]wire.Contact{input.Reachable, input.Attached} {
			for index := range contacts {
				drawDisk(&contacts[index])
			}
		}
		input.Reachable, input.Farther = input.Reachable[:routing.NeighborhoodSize], input.Reachable[routing.NeighborhoodSize:]
		expected := min(countHosts(slices.Concat(input.Reachable, input.Farther, input.Attached)), ReplicaCount)
		plan := PlanCopies(input)
		if actual := countHosts(plan.Targets[:ReplicaCount]); actual != expected {
			t.Fatalf("key %d: the targets are on %d hosts, expected %d", keyIndex, actual, expected)
		}
		// The first target fails, so that a substitute takes its turn.
		targets := plan.Targets[1:]
		plan.SeparateTargets(nil, targets, ReplicaCount)
		if actual, expected := countHosts(targets[:ReplicaCount]), min(countHosts(targets), ReplicaCount); actual != expected {
			t.Fatalf("key %d: after a failure the targets are on %d hosts, expected %d", keyIndex, actual, expected)
		}
	}
}

// Two holders that move their replicas at once each need two copies.
func TestMoveHasOneTargetOnEachNewHost(t *testing.T) {
	const hostCount, holderCount = 6, 3
	input := makeInput(0, MinLargeChunkSize)
	input.Attached = nil
	for index := range input.Reachable {
		input.Reachable[index].Address = makeAddress(10, byte(index%hostCount), 0, 1)
	}
	for _, contact := range input.Reachable[:holderCount] {
		input.Holders = append(input.Holders, Holder{Contact: contact, State: Verified})
	}
	input.Goal.RequiresNewHost = true
	targets := PlanCopies(input).Targets
	if count := countHosts(slices.Concat(targets, input.Reachable[:holderCount])); len(targets) != hostCount-holderCount || count != hostCount {
		t.Errorf("%d targets and the holders are on %d hosts, expected %d and %d", len(targets), count, hostCount-holderCount, hostCount)
	}
}
