package voter

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/wire"
)

// startUnconfirmedRepair starts a repair that has the links of h. Earlier repairs keep running.
func (r *randomRun) startUnconfirmedRepair(h *host) { r.unconfirmedRepair = r.startRepairAt(h, false) }

func (r *randomRun) interruptUnconfirmedRepair(*host) {
	if r.unconfirmedRepair != nil {
		r.unconfirmedRepair.stop()
	}
}

// These repairs run in partitions, overlap, are interrupted, find no key in any inventory, and see replaced voters return.
func TestUnconfirmedRepairsUnderRandomFaults(t *testing.T) {
	var replacedCount, refusalCount atomic.Int64
	runSeeds(t, func(seed uint64) error {
		r := newDerivedRun(seed)
		defer r.stopAll()
		r.faults = append(r.faults, fault{0.01, r.startUnconfirmedRepair}, fault{0.005, r.interruptUnconfirmedRepair})
		r.runFaults()
		refusalCount.Add(int64(r.counts["refused_repairs"]))
		if len(r.repairs) == 0 && r.mergeAllLists().Epoch > upgradeEpoch {
			replacedCount.Add(1)
		}
		return r.failure
	})
	t.Logf("%d seeds: %d with a replaced list, and %d refusals", *seedCount, replacedCount.Load(), refusalCount.Load())
}

// checkReadQuorums checks all read quorums for duration.
func (c *checker) checkReadQuorums(duration time.Duration) {
	for range duration / faultInterval {
		c.advanceTime(faultInterval)
		c.checkWorstReader()
	}
}

// startVotersAndCandidates makes the first seatCount hosts the voters, although the others outrank them.
func startVotersAndCandidates(t *testing.T, hostCount int) *checker {
	c := newChecker(0, hostCount, QuorumSize)
	t.Cleanup(func() {
		c.stopAll()
		if c.failure != nil {
			t.Error(c.failure)
		}
	})
	for index, h := range c.hosts {
		h.Key[0] = byte(hostCount - index)
	}
	voterCount := min(hostCount, seatCount)
	c.startHosts(c.hosts[:voterCount], true)
	c.startHosts(c.hosts[voterCount:], false)
	c.expectAvailable()
	return c
}

func TestInterruptedRepairKeepsMarksAndWrites(t *testing.T) {
	for _, stoppedCount := range []int{0, QuorumSize} {
		for requestCount, isFinished := 0, false; !isFinished; requestCount += 25 {
			t.Run(fmt.Sprintf("%d stopped voters, %d requests", stoppedCount, requestCount), func(t *testing.T) {
				c := startVotersAndCandidates(t, 2*seatCount)
				c.stopHosts(c.hosts[seatCount-stoppedCount : seatCount])
				first := c.startRepair()
				for first.requestCount < requestCount && len(first.tasks) > 0 {
					c.advanceTime(time.Millisecond)
				}
				isFinished = len(first.tasks) == 0
				first.stop()
				if stoppedCount == 0 {
					c.expectAvailable()
				} else if !c.waitUntilAvailable("writes") {
					c.recordFailure(writeRefused)
				}
				c.hasEmptyInventories = true
				c.startRepair()
				c.expectAvailable()
			})
		}
	}
}

func TestUnconfirmedRepairInAPartitionCausesNoDenial(t *testing.T) {
	for _, cutOffCount := range []int{5, 9, 10, 16, 20} {
		t.Run(fmt.Sprint(cutOffCount), func(t *testing.T) {
			c := startVotersAndCandidates(t, seatCount+6)
			c.splitNetwork(c.hosts[:cutOffCount])
			for range 2 {
				c.startRepairAt(c.hosts[seatCount], false)
				c.checkReadQuorums(30 * time.Second)
			}
			if epoch := c.mergeAllLists().Epoch; epoch != foundingEpoch {
				t.Errorf("the epoch is %x, expected the list to be unchanged", epoch)
			}
			c.splitNetwork(nil)
			c.startRepair()
			c.expectAvailable()
		})
	}
}

// runRepairsOnBothSides splits the voters 7 to 5, and repairs each side.
func runRepairsOnBothSides(c *checker) {
	c.startHosts(c.hosts, true)
	c.splitNetwork(c.hosts[:7])
	c.startRepairAt(c.hosts[0], false)
	c.startRepairAt(c.hosts[7], false)
	c.advanceTime(time.Minute)
	c.checkNamesOfSides(c.hosts[0], c.hosts[7])
	c.splitNetwork(nil)
	c.startRepair()
	c.expectAvailable()
}

// runJoinsOnBothSides splits 16 voters in halves, and adds 2 nodes to each, one after the other.
func runJoinsOnBothSides(c *checker) { c.joinOnBothSides(0, 1) }

// joinOnBothSides starts or restarts the recruits with recruitIndexes, in that order, on each side of a partition.
func (c *checker) joinOnBothSides(recruitIndexes ...int) {
	c.startHosts(c.hosts[2:18], true)
	c.splitNetwork(c.hosts[:10])
	for _, index := range recruitIndexes {
		c.startHosts([]*host{c.hosts[index], c.hosts[18+index]}, false)
		c.advanceTime(2 * probeInterval)
	}
	c.checkNamesOfSides(c.hosts[2], c.hosts[10])
}

// runRestartsAfterJoinsOnBothSides gives each recruit an open seat without a merge at its start, as an upgraded voter has.
func runRestartsAfterJoinsOnBothSides(c *checker) { c.joinOnBothSides(0, 0, 1, 1) }

// runRepairBesideManyVoters has a confirmed repair find 10 of 20 voters unable to sync. Those can still deny names.
func runRepairBesideManyVoters(c *checker) {
	c.startHosts(c.hosts, true)
	for _, h := range c.hosts[:10] {
		h.diskFullUntil = noExpiry
	}
	c.startRepair().isReliable = false // Otherwise it would wait for the disks.
	c.advanceTime(time.Minute)
	if c.mergeAllLists().Epoch != foundingEpoch {
		c.recordFailure("%s: a repair has replaced a list that keeps a read quorum", falseDenial)
	}
}

// runRepairWithoutAWriteQuorum has a repair miss the 5 voters that take a write afterwards.
func runRepairWithoutAWriteQuorum(c *checker) {
	c.startHosts(c.hosts, true)
	c.splitNetwork(c.hosts[:QuorumSize])
	c.startRepairAt(c.hosts[QuorumSize], false)
	c.checkReadQuorums(time.Minute)
}

// runRepairAfterALeaveWithAnOldDisk has 4 holders of a mark lose it, one of them leave, and a repair miss the fifth.
func runRepairAfterALeaveWithAnOldDisk(c *checker) {
	c.startHosts(c.hosts, true)
	c.writeAndRestore(c.hosts[1:QuorumSize], c.hosts[:QuorumSize])
	c.startHosts(c.hosts[1:QuorumSize], false)
	// Only the second release closes its seat as left before it has merged.
	state := c.hosts[1].getShard()
	c.hosts[1].changeList(state.list.updateSeats(func(s seat) bool { return s.Key == state.key }, func(s *seat) { s.State = seatLeft }))
	c.startDrain(c.hosts[1])
	c.advanceTime(probeInterval)
	c.startRepairAt(c.hosts[QuorumSize], false)
	c.checkReadQuorums(time.Minute)
}

// runRepairDuringFounding has the bootstrap peers answer the survey of a repair, and then found the network in a partition.
func runRepairDuringFounding(c *checker) {
	c.startHosts(c.hosts, false)
	c.startClient(c.hosts[QuorumSize], func(p *process, t *task) {
		p.isRepair = true
		r := newShardRepair(&p.machine, 0, true)
		if r.survey(t, listPeers(c.hosts)) == nil {
			c.splitNetwork(c.bootstrapHosts)
			_ = r.reset(t, func(chunk.Key) identity.Authorization { return nil }) // Only the answers of the voters matter.
		}
	})
	c.advanceTime(time.Minute)
	c.startHosts(c.bootstrapHosts, true)
	c.checkWorstReader()
}

// runRepairOfAListWithoutInheritance starts from the list of an earlier release's interrupted repair, whose voters lack a mark.
func runRepairOfAListWithoutInheritance(c *checker) {
	oldVoters, newVoters := c.hosts[:QuorumSize], c.hosts[QuorumSize:]
	c.startHosts(oldVoters, true)
	c.expectAvailable()
	c.stopHosts(oldVoters)
	c.startHosts(newVoters, false)
	interrupted := newList(listContents{Epoch: 1 << epochSuffixBits}).addSeats(listPeers(newVoters), 1)
	newVoters[0].process.applyEvent(func() { newVoters[0].getShard().adoptList(interrupted) })
	c.advanceTime(time.Minute)
	c.startRepairAt(newVoters[0], false)
	c.checkReadQuorums(time.Minute)
}

// checkNamesOfSides fails if the side of one host can write a name that the side of the other can deny.
func (c *checker) checkNamesOfSides(first, second *host) {
	for _, pair := range [][2]*host{{first, second}, {second, first}} {
		key, isWritten := makeKey(c.allocateKey()), false
		c.runClient(pair[0], func(t *task, state *clientShard) {
			isWritten = state.writeDerivedMarks(t, []wire.SavedKey{{Key: key}}) == nil
		})
		c.runClient(pair[1], func(t *task, state *clientShard) {
			if isMarked, err := state.findMark(t, getPosition(key), (*round).hasDerivedReadQuorum); isWritten && err == nil && !isMarked {
				c.recordFailure("%s: one side denies a name that the other has written", falseDenial)
			}
		})
	}
}

// runClient gives operation the links and the list of h, and waits for its timeout.
func (c *checker) runClient(h *host, operation func(*task, *clientShard)) {
	c.startClient(h, func(p *process, t *task) {
		state := newClient(&p.machine, 1, nil).shards[0]
		state.list = h.getShard().list
		operation(t, state)
	})
	c.advanceTime(2 * clientTimeout)
}

// runOvertakenRepair suspends a repair after its last probe. Another then replaces the list, and the
// first resumes without a link to the recruits of that list.
func runOvertakenRepair(c *checker) {
	voters, recruits := c.hosts[:12], c.hosts[12:]
	c.startHosts(voters, true)
	c.expectAvailable()
	c.stopHosts(voters[7:])
	c.splitNetwork(recruits)
	c.startHosts(recruits, false)
	isSuspended := true
	c.startClient(voters[0], func(p *process, t *task) {
		p.isRepair = true
		r := newShardRepair(&p.machine, 0, true)
		r.highestEpoch = 100 << epochSuffixBits // An earlier attempt has failed, so this repair has the higher epoch.
		if r.survey(t, listPeers(c.hosts)) != nil {
			return
		}
		err := r.reset(t, func(statement chunk.Key) identity.Authorization {
			if statement == deriveEpochStatement(r.epoch) {
				t.waitUntil(noDeadline, func() bool { return !isSuspended })
			}
			return nil
		})
		if err == nil {
			_ = r.complete(t) // Only the answers of the voters matter.
		}
	})
	c.advanceTime(time.Minute)
	c.splitNetwork(nil)
	c.startRepair()
	c.advanceTime(time.Minute)
	c.splitNetwork(recruits)
	isSuspended = false
	c.clients[len(c.clients)-2].applyEvent(func() {})
	c.advanceTime(2 * time.Minute)
	c.checkNamesOfSides(voters[0], recruits[0])
	c.splitNetwork(nil)
	c.startRepair()
	c.expectAvailable()
}

func TestRepairOmitsAVoterWhoseDiskFills(t *testing.T) {
	for requestCount := 0; requestCount <= 60; requestCount += 10 {
		t.Run(fmt.Sprint(requestCount), func(t *testing.T) {
			c := startVotersAndCandidates(t, 14)
			c.stopHosts(c.hosts[9:])
			repair := c.startRepair()
			repair.isReliable = false // Otherwise it would wait for the disk.
			for repair.requestCount < requestCount && len(repair.tasks) > 0 {
				c.advanceTime(time.Millisecond)
			}
			c.hosts[8].diskFullUntil = noExpiry
			c.expectAvailable()
		})
	}
}

func TestReturningVotersAdoptTheListOfARepair(t *testing.T) {
	for _, signatureErr := range []error{nil, identity.ErrRevoked} {
		c := startVotersAndCandidates(t, 2*seatCount)
		voters := c.hosts[:seatCount]
		c.stopHosts(voters)
		c.startRepair()
		c.expectAvailable()
		c.signatureErr = signatureErr
		c.startHosts(voters, false)
		for _, h := range voters {
			if h.getShard().list.Epoch == foundingEpoch {
				t.Fatalf("a voter still has the list that the repair replaced, whose signature gives error %v", signatureErr)
			}
		}
		c.expectAvailable()
	}
}

func TestRepairRecoversFromAnyStoredEpoch(t *testing.T) {
	for _, epoch := range []uint64{1 << epochSuffixBits, epochAllowance, 1 << 63, 1<<64 - 1} {
		for _, hostCount := range []int{1, 8} {
			t.Run(fmt.Sprintf("epoch %x on %d nodes", epoch, hostCount), func(t *testing.T) {
				c := startVotersAndCandidates(t, 8)
				for _, h := range c.hosts[:hostCount] {
					h.process.applyEvent(func() { h.getShard().adoptList(newList(listContents{Epoch: epoch})) })
				}
				c.advanceTime(2 * probeInterval)
				c.startRepair()
				c.expectAvailable()
			})
		}
	}
}

// runRepairOfFirstReleaseData upgrades the bootstrap peers in a partition, where they know of no other node.
func runRepairOfFirstReleaseData(c *checker) {
	c.savedKeys = append(c.savedKeys, c.allocateKey())
	for _, h := range c.hosts {
		h.isOldBuild, h.isLegacyDisk = true, true
	}
	c.splitNetwork(c.bootstrapHosts)
	c.startHosts(c.bootstrapHosts, false)
	c.startRepairAt(c.hosts[0], false)
	c.checkReadQuorums(time.Minute)

	// Only the outdated nodes have the chunk and its records.
	c.splitNetwork(nil)
	c.hasEmptyInventories = true
	c.startRepair()
	c.checkReadQuorums(time.Minute)

	c.hasEmptyInventories = false
	c.startHosts(c.hosts, false)
	c.startRepair()
	c.expectAvailable()
}

func TestRevocationLetsARepairExceedTheHighestEpoch(t *testing.T) {
	for _, isReservation := range []bool{false, true} {
		c := startVotersAndCandidates(t, 14)
		c.stopHosts(c.hosts[9:])
		request := wire.ShardRequest{List: newList(listContents{Epoch: epochAllowance - ShardCount}).addSeats(listPeers(c.hosts[9:]), 1).encode()}
		if isReservation {
			request = wire.ShardRequest{Reservation: &wire.EpochReservation{Epoch: epochAllowance - ShardCount}}
		}
		for _, h := range c.hosts[:9] {
			h.process.applyEvent(func() { h.getShard().handleRequest(caller{isRepair: true}, request, func(*wire.ShardAnswer) {}) })
		}
		c.authorization = identity.Authorization("another key")
		c.startRepair()
		c.advanceTime(time.Minute)
		if c.counts["refused_repairs"] != 1 {
			t.Fatalf("%d repairs were refused before the revocation, expected 1", c.counts["refused_repairs"])
		}
		c.signatureErr = identity.ErrRevoked
		c.startRepair()
		c.expectAvailable()
	}
}
