package voter

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

// startUnconfirmedRepair interrupts all repairs, and starts one that has the links of h.
func (r *randomRun) startUnconfirmedRepair(h *host) {
	r.interruptUnconfirmedRepair(h)
	for _, repair := range r.repairs {
		repair.stop()
	}
	r.unconfirmedRepair = r.startRepairAt(h, false)
}

func (r *randomRun) interruptUnconfirmedRepair(*host) {
	if r.unconfirmedRepair != nil {
		r.unconfirmedRepair.stop()
	}
}

// These repairs run in partitions, are interrupted, find no key in any inventory, and see replaced voters return.
func TestUnconfirmedRepairsUnderRandomFaults(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(1000)) // The live heap is small, so collections would dominate.
	var replacedCount, refusalCount atomic.Int64
	runs, ctx := errgroup.WithContext(t.Context())
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+*seedCount && ctx.Err() == nil; seed++ {
		runs.Go(func() error {
			r := newDerivedRun(seed)
			defer r.stopAll()
			r.faults = append(r.faults, fault{0.01, r.startUnconfirmedRepair}, fault{0.005, r.interruptUnconfirmedRepair})
			if r.runFaults(); r.failure != nil {
				return fmt.Errorf("seed %d: %w", seed, r.failure)
			}
			refusalCount.Add(int64(r.counts["refused_repairs"]))
			if len(r.repairs) == 0 && r.mergeAllLists().Epoch > upgradeEpoch {
				replacedCount.Add(1)
			}
			return nil
		})
	}
	if err := runs.Wait(); err != nil {
		t.Fatal(err)
	}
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
	for cutOffCount, isRefused := range map[int]bool{5: false, 9: false, 10: true, 16: true, 20: true} {
		t.Run(fmt.Sprint(cutOffCount), func(t *testing.T) {
			c := startVotersAndCandidates(t, seatCount+6)
			c.splitNetwork(c.hosts[:cutOffCount])
			for range 2 {
				c.startRepairAt(c.hosts[seatCount], false)
				c.checkReadQuorums(30 * time.Second)
			}
			if epoch := c.mergeAllLists().Epoch; (epoch == foundingEpoch) != isRefused {
				t.Errorf("the epoch is %x, expected the refusal of the repair to be %t", epoch, isRefused)
			}
			c.splitNetwork(nil)
			c.startRepair()
			c.expectAvailable()
		})
	}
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
	c := startVotersAndCandidates(t, 2*seatCount)
	voters := c.hosts[:seatCount]
	c.stopHosts(voters)
	c.startRepair()
	c.expectAvailable()
	c.startHosts(voters, false)
	for _, h := range voters {
		if h.getShard().list.Epoch == foundingEpoch {
			t.Fatal("a voter still has the list that the repair replaced")
		}
	}
	c.expectAvailable()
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
