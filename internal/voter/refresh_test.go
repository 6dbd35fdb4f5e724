package voter

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/wire"
)

var (
	reportSeedCount = flag.Int("report-seeds", 4, "number of runs of TestEveryNodeReportsALostQuorumAfterAMassLoss")
	reportHostCount = flag.Int("report-nodes", 200, "number of nodes of TestEveryNodeReportsALostQuorumAfterAMassLoss")
)

func TestClientWithAnotherListCausesNoProbeOfAllVoters(t *testing.T) {
	c := newChecker(0, 2*seatCount, QuorumSize)
	defer c.stopAll()
	c.startHosts(c.hosts[:QuorumSize], true)
	voter, nonVoter := c.hosts[0], c.hosts[len(c.hosts)-1]
	earlierDigest := voter.getShard().list.digest
	c.startHosts(c.hosts[QuorumSize:seatCount], false)
	c.startHosts(c.hosts[seatCount:], false)
	c.advanceTime(10 * probeInterval)
	for _, test := range []struct {
		name          string
		target        *host
		digest        uint64
		expectedCount int
	}{
		{"earlier list at a voter", voter, earlierDigest, 0},
		{"unknown list at a voter", voter, 1, 1},
		{"unknown list at another node", nonVoter, 1, 1},
	} {
		p := test.target.process
		c.advanceTime(probeInterval - (c.now-p.startTime)%probeInterval + time.Second) // Just after a periodic probe.
		p.requestCount = 0
		p.applyEvent(func() {
			test.target.getShard().handleRequest(caller{}, wire.ShardRequest{ListDigest: test.digest, Query: new(uint64)}, func(*wire.ShardAnswer) {})
		})
		c.advanceTime(probeInterval / 2)
		if p.requestCount != test.expectedCount {
			t.Errorf("%s: %d requests, expected %d", test.name, p.requestCount, test.expectedCount)
		}
	}
}

func TestProblemEndsOnEveryNodeSoonAfterItsCause(t *testing.T) {
	c := startVotersAndCandidates(t, 10*seatCount)
	countProblems := func() int {
		return len(c.listHosts(func(h *host) bool { return h.getShard().getCondition() != ConditionHealthy }))
	}
	c.splitNetwork(c.hosts[:QuorumSize])
	c.advanceTime(15 * probeInterval)
	if count := countProblems(); count < len(c.hosts)/2 {
		t.Fatalf("%d of %d nodes report the partition", count, len(c.hosts))
	}
	c.splitNetwork(nil)
	c.advanceTime(2*probeInterval + 10*time.Second)
	if count := countProblems(); count > 0 {
		t.Errorf("%d nodes report a problem 2 probe intervals after the partition", count)
	}
}

// In a large network the shards have different voters, and a sixteenth of the nodes check this one in a probeInterval.
func TestAlertsReachTheNodesThatCheckOtherShards(t *testing.T) {
	c := startVotersAndCandidates(t, 10*seatCount)
	c.timeouts = []time.Duration{callTimeout}
	c.afterEvent = func(h *host) {
		state := h.getShard()
		isPeriodicCheck := state.checking.isRunning() && (state.nextCheckTime-probeInterval/2)%probeInterval < time.Second/4
		if isPeriodicCheck && h.Key[0]%ShardCount != 0 {
			state.checking.isCanceled = true
		}
	}
	c.stopHosts(c.hosts[:seatCount])
	c.advanceTime(2 * time.Minute)
	if unaware := c.listHosts(func(h *host) bool { return h.isRunning() && h.getShard().getCondition() != ConditionNoWriteQuorum }); len(unaware) > 0 {
		t.Errorf("%d nodes report no problem 2 minutes after the loss of all voters", len(unaware))
	}
}

// thinPeriodicChecks undoes 15 of 16 checks that no report has caused, since a node takes the shards in turn.
func (c *checker) thinPeriodicChecks() {
	previous := make(map[*host]conditionState)
	c.afterEvent = func(h *host) {
		state := h.getShard()
		before, exists := previous[h]
		if exists && state.checking != before.checking && !before.isProblemSuspected && c.random.IntN(ShardCount) > 0 {
			state.checking.isCanceled = true
			state.nextCheckTime = before.nextCheckTime
		}
		previous[h] = state.conditionState
	}
}

// measureReportDelay stops all voters and 30% of the other nodes, and returns the time until the rest report that.
// The stopped nodes stay in the routing tables.
func measureReportDelay(seed uint64, hostCount int) time.Duration {
	c := startLargeNetwork(seed, hostCount)
	defer c.stopAll()
	others := c.hosts[seatCount:]
	c.thinPeriodicChecks()
	lost := slices.Concat(c.hosts[:seatCount], shuffleCopy(c.random, others)[:3*len(others)/10])
	for _, h := range lost {
		h.hasStaleRoutes = true
		c.stopHost(h)
	}
	startTime := c.now
	for c.countOtherConditions(ConditionNoWriteQuorum) > 0 && c.now-startTime < conditionLifetime {
		c.advanceTime(time.Second)
	}
	return c.now - startTime
}

// F505
func TestEveryNodeReportsALostQuorumAfterAMassLoss(t *testing.T) {
	for seed := range uint64(*reportSeedCount) {
		delay := measureReportDelay(seed, *reportHostCount)
		if t.Logf("seed %d: %v", seed, delay); delay > 2*time.Minute {
			t.Errorf("seed %d: the last node reports the loss after %v, expected at most 2m", seed, delay)
		}
	}
}

func TestNodeWithABrokenLinkAlarmsNoOther(t *testing.T) {
	c := startVotersAndCandidates(t, 3*seatCount)
	isolated := c.hosts[len(c.hosts)-1]
	c.cutLinks = make(map[[2]*host]bool)
	for _, voter := range c.hosts[:seatCount] {
		c.cutLinks[[2]*host{isolated, voter}] = true
	}
	c.afterEvent = func(h *host) {
		if h != isolated && h.getShard().getCondition() != ConditionHealthy {
			c.recordFailure("a node reports the problem of another")
		}
	}
	c.advanceTime(10 * probeInterval)
}

// Each retirement and reinstatement changes the list, and restarts the merges that cannot finish.
func TestChurnWithoutAReadQuorumCausesFewCalls(t *testing.T) {
	c := startVotersAndCandidates(t, seatCount)
	c.stopHosts(c.hosts[:QuorumSize])
	c.startHosts(c.hosts[QuorumSize:][:3], false)
	c.advanceTime(10 * time.Minute)
	steady, flapping := c.hosts[QuorumSize:seatCount-1], c.hosts[seatCount-1]
	for _, h := range steady {
		h.process.requestCount = 0
	}
	const cycleCount, cycleDuration = 3, 6 * time.Minute
	for range cycleCount {
		flapping.isolatedUntil = c.now + 4*time.Minute
		c.advanceTime(cycleDuration)
	}
	requestCount := 0
	for _, h := range steady {
		requestCount += h.process.requestCount
	}
	probeRequestCount := len(steady) * seatCount * int(cycleCount*cycleDuration/probeInterval)
	t.Logf("%d requests, of which %d are periodic probes", requestCount, probeRequestCount)
	if requestCount > 3*probeRequestCount/2 {
		t.Errorf("%d requests, expected at most half as many again as the %d of the periodic probes", requestCount, probeRequestCount)
	}
}
