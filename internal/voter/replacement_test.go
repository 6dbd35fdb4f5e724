package voter

import (
	"slices"
	"testing"
	"time"
)

// startAlwaysOnVoters founds shard 0 on seatCount hosts, and returns the stopped hosts that outrank them.
func startAlwaysOnVoters(t *testing.T, seed uint64) (c *checker, candidates []*host) {
	c = newChecker(seed, 50, QuorumSize)
	t.Cleanup(c.stopAll)
	for index, h := range c.hosts {
		h.AlwaysOn = true
		h.Key[0] |= 0x10
		if index >= seatCount {
			h.Key[0] &= 0x0f
		}
	}
	c.startHosts(c.hosts[:seatCount], true)
	return c, c.hosts[seatCount:]
}

func TestReplacementAddsOneBatchOfSeatsAtATime(t *testing.T) {
	for seed := range uint64(6) {
		c, candidates := startAlwaysOnVoters(t, seed)
		for _, h := range c.hosts[:seatCount] {
			h.AlwaysOn = seed%2 == 0
		}
		c.advanceTime(probeInterval)
		c.delays = []time.Duration{20 * time.Millisecond, 50 * time.Millisecond, 200 * time.Millisecond}
		for _, h := range candidates {
			c.startHost(h, false)
		}
		isFirstVoter := func(p peer) bool { return p.Key[0] > 0x0f }
		startTime, maxVoterCount := c.now, 0
		for voters := c.mergeAllLists().listVoters(); slices.ContainsFunc(voters, isFirstVoter); voters = c.mergeAllLists().listVoters() {
			if c.now > startTime+4*probeInterval {
				t.Fatalf("seed %d: the first voters are still listed after %v", seed, c.now-startTime)
			}
			maxVoterCount = max(maxVoterCount, len(voters))
			c.advanceTime(faultInterval)
		}
		t.Logf("seed %d: replaced in %v, with up to %d voters", seed, c.now-startTime, maxVoterCount)
		if limit := seatCount + QuorumSize - 1; maxVoterCount > limit {
			t.Errorf("seed %d: the list had %d voters, expected at most %d", seed, maxVoterCount, limit)
		}
	}
}

func TestNamesKeepTheirQuorumsWhenCandidatesAppearAfterALoss(t *testing.T) {
	for _, lostCount := range []int{1, QuorumSize} {
		c, candidates := startAlwaysOnVoters(t, 0)
		c.stopHosts(c.hosts[seatCount-lostCount : seatCount])
		c.startHosts(candidates, false)
		c.advanceTime(10 * probeInterval)
		probe := c.predictRound(c.mergeAllLists())
		probe.replica.seatCount = seatCount
		countedCount := len(probe.list.listNodes(seat.isCounted))
		if countedCount > seatCount || len(probe.targets) > seatCount+lostCount || !probe.hasDerivedWriteQuorum() || !probe.hasDerivedReadQuorum() {
			t.Errorf("%d lost voters: %d count in a majority, write quorum %t, read quorum %t, expected at most %d, true and true",
				lostCount, countedCount, probe.hasDerivedWriteQuorum(), probe.hasDerivedReadQuorum(), seatCount)
		}
	}
}

func TestRecruitsMergeWhileVotersAreDown(t *testing.T) {
	for lostCount := 1; lostCount < QuorumSize-1; lostCount++ {
		c := newChecker(0, seatCount, QuorumSize)
		c.startHosts(c.hosts[:10], true)
		c.stopHosts(c.hosts[10-lostCount : 10])
		c.startHosts(c.hosts[10:], false)
		c.advanceTime(10 * probeInterval)
		if probe := c.predictRound(c.mergeAllLists()); probe.countAnswers(isMerged) != seatCount-lostCount || !probe.canDeny() {
			t.Errorf("%d lost voters: %d of %d are merged, expected %d and a read quorum",
				lostCount, probe.countAnswers(isMerged), len(probe.targets), seatCount-lostCount)
		}
		c.stopAll()
	}
}
