package voter

import (
	"slices"
	"testing"
	"time"
)

// runPartition splits a network with the product's quorum sizes, which random runs are too small for. Nodes
// then join, restart, reboot and drain on both sides, and unconfirmed repairs run.
func runPartition(seed uint64) error {
	const joinerCount = 8
	voterCount := 8 + int(seed%13)
	c := newChecker(seed, voterCount+joinerCount, QuorumSize)
	defer c.stopAll()
	c.isRebooted = func() bool { return c.random.IntN(2) == 0 }
	c.startHosts(c.hosts[:voterCount], true)
	voters, joiners := shuffleCopy(c.random, c.hosts[:voterCount]), c.hosts[voterCount:]
	firstCount := chooseOne(c.random, voterCount/2, 1+c.random.IntN(voterCount-1))
	c.splitNetwork(slices.Concat(voters[:firstCount], joiners[:joinerCount/2]))
	// The first and the last of voters keep running, on different sides.
	others := slices.Concat(voters[1:voterCount-1], joiners)
	for range 12 {
		switch h := chooseOne(c.random, others...); c.random.IntN(8) {
		case 0:
			c.startRepairAt(h, false)
		case 1:
			h.role = RoleIneligible
		case 2, 3:
			c.startHost(h, false)
		default:
			c.startHost(chooseOne(c.random, joiners...), false)
		}
		c.advanceTime(chooseOne(c.random, time.Second, probeInterval))
		c.checkWorstReader()
	}
	c.checkNamesOfSides(voters[0], voters[voterCount-1])
	return c.failure
}

func TestPartitionsUnderRandomFaults(t *testing.T) { runSeeds(t, runPartition) }
