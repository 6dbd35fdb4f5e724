package voter

import (
	"slices"
	"testing"
	"time"
)

func (c *checker) startHosts(hosts []*host, isFounder bool) {
	for _, h := range hosts {
		c.startHost(h, isFounder)
	}
	c.advanceTime(20 * time.Second)
}

func (c *checker) stopHosts(hosts []*host) {
	for _, h := range hosts {
		c.stopHost(h)
	}
}

func (c *checker) splitNetwork(side []*host) {
	c.cutLinks = make(map[[2]*host]bool)
	for _, source := range c.hosts {
		for _, target := range c.hosts {
			c.cutLinks[[2]*host{source, target}] = slices.Contains(side, source) != slices.Contains(side, target)
		}
	}
}

func (c *checker) startDrain(h *host) {
	p := h.process
	p.applyEvent(func() {
		p.startTask(func(t *task) {
			if p.member.leaveSeats(t, p.now+leaveTimeout) > 0 {
				c.recordFailure("%s: a drain timed out", deadlock)
			}
			c.schedule(0, func() { c.stopHost(h) })
		})
	})
}

func (h *host) expireVoter(target *host) {
	isTarget := func(s seat) bool { return s.Key == target.Key && s.isActive() }
	h.changeList(h.getShard().list.updateSeats(isTarget, func(s *seat) { s.State = seatExpired }))
}

func (c *checker) runCompaction(h *host) {
	h.process.applyEvent(func() { h.process.startTask(h.getShard().compact) })
	c.advanceTime(2 * probeInterval)
}

func (c *checker) expectAvailable() {
	if !c.waitUntilAvailable("writes") {
		c.recordFailure(writeRefused)
	} else if !c.waitUntilAvailable("reads", "not_found") {
		c.recordFailure(deadlock)
	}
}

func (c *checker) expectWritesOnly() {
	if !c.waitUntilAvailable("writes") {
		c.recordFailure(writeRefused)
	} else if c.waitUntilAvailable("not_found") {
		c.recordFailure("not-found without a read quorum")
	}
}

func runEmptiedFoundersInPartition(c *checker) {
	c.startHosts(c.hosts[:9], true)
	c.expectAvailable()
	c.splitNetwork(c.hosts[4:9])
	c.stopHosts(c.hosts[:4])
	for _, h := range c.hosts[:4] {
		h.disk = nil
	}
	c.startHosts(c.hosts[:4], true)
	c.startHosts(c.hosts[9:], false)
	c.expectAvailable()
	c.splitNetwork(nil)
	c.expectAvailable()
}

// runEmptiedBootstrapPeersWithNewNodes has 5 nodes without a list, all bootstrap peers among them.
func runEmptiedBootstrapPeersWithNewNodes(c *checker) {
	c.bootstrapHosts = c.hosts[:3]
	c.startHosts(c.hosts[:10], true)
	c.expectAvailable()
	c.splitNetwork(c.hosts[3:10])
	c.stopHosts(c.bootstrapHosts)
	for _, h := range c.bootstrapHosts {
		h.disk = nil
	}
	c.startHosts(c.bootstrapHosts, true)
	c.startHosts(c.hosts[10:], false)
	c.checkWorstReader()
	c.splitNetwork(nil)
	c.expectAvailable()
}

func runRepairBeforeFounding(c *checker) {
	c.startHosts(c.hosts[5:], false)
	c.startRepair()
	c.advanceTime(time.Minute)
	c.splitNetwork(c.hosts[:5])
	c.startHosts(c.hosts[:5], true)
	c.expectAvailable()
}

// runFounderAfterARepair starts the founder, cut off with new nodes, after a repair has founded the network without it.
func runFounderAfterARepair(c *checker) {
	side := append([]*host{c.hosts[0]}, c.hosts[6:]...)
	c.startHosts(c.hosts[1:6], false)
	c.startRepair()
	c.expectAvailable()
	c.splitNetwork(side)
	c.startHosts(side, true)
	c.checkReadQuorums(time.Minute)
}

// runRepairWithDisjointVoters has only the repair connect the old voters and the new ones.
func runRepairWithDisjointVoters(c *checker) {
	c.seatCount = QuorumSize
	c.splitNetwork(c.hosts[:5])
	for _, h := range c.hosts[5:] {
		h.AlwaysOn = true
	}
	c.startHosts(c.hosts, true)
	c.startRepair().maxExtraDelay = time.Second
	for range 1000 {
		c.advanceTime(50 * time.Millisecond)
		c.checkWorstReader()
	}
	c.expectAvailable()
}

// runConcurrentFoundings has two first lists that share one bootstrap peer, which one of them expires.
func runConcurrentFoundings(c *checker) {
	c.startHosts(c.hosts, false)
	c.splitNetwork(c.hosts[:5])
	first := newList(listContents{Epoch: foundingEpoch, IsComplete: true})
	c.hosts[0].getShard().adoptList(first.addSeats(listPeers(c.hosts[:6]), foundingEpoch))
	c.hosts[10].getShard().adoptList(first.addSeats(listPeers(c.hosts[5:]), foundingEpoch))
	c.hosts[0].expireVoter(c.hosts[5])
	c.runCompaction(c.hosts[0])
	c.expectAvailable()
}

// runConcurrentCompactions has a voter return with a generation of its own, after the others removed it.
func runConcurrentCompactions(c *checker) {
	c.startHosts(c.hosts, true)
	c.afterEvent = func(h *host) {
		if h == c.hosts[0] && uint32(h.getShard().proposal.Generation) > 0 && c.cutLinks == nil {
			c.splitNetwork(c.hosts[:1])
		}
	}
	c.runCompaction(c.hosts[0])
	c.hosts[1].expireVoter(c.hosts[0])
	c.runCompaction(c.hosts[1])
	c.runCompaction(c.hosts[1])
	c.splitNetwork(c.hosts[:5])
	c.advanceTime(2 * probeInterval)
	c.checkWorstReader()
	c.splitNetwork(nil)
	c.expectAvailable()
}

func runFiveSurvivorsRestart(c *checker) {
	c.startHosts(c.hosts, true)
	c.expectAvailable()
	c.stopHosts(c.hosts[5:])
	c.startHosts(c.hosts[:5], false)
	c.expectWritesOnly()
	c.startRepair()
	c.expectAvailable()
}

func runDrainWithFailedDisks(c *checker) {
	c.startHosts(c.hosts, true)
	c.hosts[0].diskFullUntil = noExpiry
	c.hosts[1].diskDelay = noExpiry
	c.startDrain(c.hosts[0])
	c.startDrain(c.hosts[1])
	c.advanceTime(leaveTimeout)
	if voters := c.mergeAllLists().listVoters(); len(voters) != QuorumSize {
		c.recordFailure("%d voters remain, expected %d", len(voters), QuorumSize)
	}
	c.expectAvailable()
}

func runSplitBeyondExpiry(c *checker) {
	c.startHosts(c.hosts, true)
	c.splitNetwork(c.hosts[:5])
	c.setExpiryTimeout(time.Second)
	c.expectWritesOnly()
	c.setExpiryTimeout(noExpiry)
	c.stopHosts(c.hosts[:1])
	c.splitNetwork(nil)
	c.advanceTime(2 * probeInterval)
	c.expectAvailable()
}

// runGrowthAndDrain adds 195 nodes in a minute, then drains half of all nodes at once.
func runGrowthAndDrain(c *checker) {
	c.startHosts(c.hosts[:5], true)
	for index, h := range c.hosts[5:] {
		h.AlwaysOn = index%5 == 4
		c.startHost(h, false)
		c.startWrite()
		c.advanceTime(300 * time.Millisecond)
	}
	// The first 100 nodes include nearly all voters.
	for _, h := range c.hosts[1:101] {
		c.startDrain(h)
	}
	for range 100 {
		c.startWrite()
		c.advanceTime(300 * time.Millisecond)
	}
	c.advanceTime(leaveTimeout)
	if c.counts["writes"] != c.keyCount {
		c.recordFailure("%s: %d of %d writes succeeded", writeRefused, c.counts["writes"], c.keyCount)
	}
	c.advanceTime(2 * probeInterval)
	countAlwaysOn := func(peers []peer) int { return len(slices.DeleteFunc(peers, func(p peer) bool { return !p.AlwaysOn })) }
	voters, expectedCount := c.mergeAllLists().listVoters(), min(seatCount, countAlwaysOn(listPeers(c.listHosts((*host).isRunning))))
	if voterCount, count := len(voters), countAlwaysOn(voters); voterCount != seatCount || count != expectedCount {
		c.recordFailure("%d of %d voters are always on, expected %d of %d", count, voterCount, expectedCount, seatCount)
	}
	for range 100 {
		c.startRead(true)
	}
	c.expectAvailable()
}

// runGrowthToManyAlwaysOnNodes expects a shard to leave its first voters, which all shards have in common.
func runGrowthToManyAlwaysOnNodes(c *checker) {
	for index, h := range c.hosts {
		h.AlwaysOn = true
		h.Key[0] |= 0x10
		if index >= seatCount {
			h.Key[0] &= 0x0f
		}
	}
	c.startHosts(c.hosts[:seatCount], true)
	c.expectAvailable()
	c.startHosts(c.hosts[seatCount:], false)
	if count := len(c.mergeAllLists().listNodes(func(s seat) bool { return s.isListed() && s.Key[0] > 0x0f })); count > 0 {
		c.recordFailure("%d voters have keys of other shards, expected 0", count)
	}
	c.expectAvailable()
}

func runOfferAfterADecline(c *checker) {
	candidate := c.hosts[QuorumSize]
	candidate.role = RoleUndetermined
	c.startHosts(c.hosts, true)
	candidate.role = RoleEligible
	c.advanceTime(2 * probeInterval)
	if !candidate.getShard().hasJoined() {
		c.recordFailure("a node that declined one offer has not filled a vacancy")
	}
}

// TestScriptedFaults covers what random faults seldom reach, with the product's quorum size.
func TestScriptedFaults(t *testing.T) {
	for _, script := range []struct {
		name      string
		hostCount int
		run       func(*checker)
	}{
		{"emptied_founders_in_partition", 12, runEmptiedFoundersInPartition},
		{"emptied_bootstrap_peers_with_new_nodes", 12, runEmptiedBootstrapPeersWithNewNodes},
		{"repair_before_founding", 10, runRepairBeforeFounding},
		{"repair_with_disjoint_voters", 10, runRepairWithDisjointVoters},
		{"repairs_on_both_sides", 12, runRepairsOnBothSides},
		{"repair_beside_many_voters", 20, runRepairBesideManyVoters},
		{"repair_without_a_write_quorum", 12, runRepairWithoutAWriteQuorum},
		{"repair_after_a_leave_with_an_old_disk", 12, runRepairAfterALeaveWithAnOldDisk},
		{"joins_on_both_sides", 20, runJoinsOnBothSides},
		{"restarts_after_joins_on_both_sides", 20, runRestartsAfterJoinsOnBothSides},
		{"repair_during_founding", 10, runRepairDuringFounding},
		{"repair_of_a_list_without_inheritance", 10, runRepairOfAListWithoutInheritance},
		{"repair_of_first_release_data", 12, runRepairOfFirstReleaseData},
		{"retirements_on_both_sides", 32, runRetirementsOnBothSides},
		{"loss_after_recruits_in_a_minority", 36, runLossAfterRecruitsInAMinority},
		{"forgeries_of_one_voter", 12, runForgeriesOfOneVoter},
		{"forgeries_of_one_subnet", 16, runForgeriesOfOneSubnet},
		{"voter_that_never_confirms", 12, runVoterThatNeverConfirms},
		{"endless_changes", 12, runEndlessChanges},
		{"idle_leader", 12, runIdleLeader},
		{"founder_after_a_repair", 10, runFounderAfterARepair},
		{"retirement_of_most_holders", 20, runRetirementOfMostHolders},
		{"voting_recruits_in_a_minority", 18, runVotingRecruitsInAMinority},
		{"overtaken_repair", 25, runOvertakenRepair},
		{"concurrent_foundings", 11, runConcurrentFoundings},
		{"concurrent_compactions", 12, runConcurrentCompactions},
		{"five_survivors_restart", 20, runFiveSurvivorsRestart},
		{"drain_with_failed_disks", 7, runDrainWithFailedDisks},
		{"split_beyond_expiry", 10, runSplitBeyondExpiry},
		{"growth_and_drain", 200, runGrowthAndDrain},
		{"offer_after_a_decline", 6, runOfferAfterADecline},
		{"growth_to_many_always_on_nodes", 50, runGrowthToManyAlwaysOnNodes},
	} {
		t.Run(script.name, func(t *testing.T) {
			t.Parallel()
			c := newChecker(*firstSeed, script.hostCount, QuorumSize)
			script.run(c)
			c.stopAll()
			if c.failure != nil {
				t.Errorf("script %s: %v", script.name, c.failure)
			}
		})
	}
}
