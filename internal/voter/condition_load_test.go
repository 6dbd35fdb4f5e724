package voter

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/wire"
)

var loadHostCount = flag.Int("load-nodes", 640, "number of nodes of the larger network of TestVoterLoadIsIndependentOfTheNetworkSize")

// startLargeNetwork has nodes without seats that start at random times. 30% are behind NAT, and get no alert.
func startLargeNetwork(seed uint64, hostCount int) *checker {
	c := newChecker(seed, hostCount, QuorumSize)
	c.timeouts = []time.Duration{callTimeout}
	c.isRebooted = func() bool { return false }
	c.startHosts(c.hosts[:seatCount], true)
	for index, h := range c.hosts[seatCount:] {
		h.role, h.isBehindNAT, h.hasStaleRoutes = RoleIneligible, index%10 < 3, true
		c.schedule(time.Duration(c.random.Int64N(int64(probeInterval))), func() { c.startHost(h, false) })
	}
	c.advanceTime(3 * probeInterval)
	return c
}

func (c *checker) countOtherConditions(expected Condition) int {
	return len(c.listHosts(func(h *host) bool { return h.isRunning() && h.getShard().getCondition() != expected }))
}

// measureOutageLoad cuts off lostCount voters and a tenth of the other nodes for 2 minutes. It returns the
// requests that a remaining voter gets in that time and in the next 2 minutes.
func measureOutageLoad(t *testing.T, hostCount, lostCount int, expected Condition) int {
	c := startLargeNetwork(1, hostCount)
	defer c.stopAll()
	for _, h := range c.hosts {
		h.receivedCount = 0
	}
	cutOff := slices.Concat(c.hosts[:lostCount], c.hosts[hostCount*9/10:])
	c.splitNetwork(cutOff)
	c.advanceTime(2 * time.Minute)
	if unaware := c.listHosts(func(h *host) bool { return !slices.Contains(cutOff, h) && h.getShard().getCondition() != expected }); len(unaware) > 0 {
		t.Errorf("%d of %d nodes do not report %v after 2 minutes", len(unaware), hostCount, expected)
	}
	c.splitNetwork(nil)
	c.advanceTime(2 * time.Minute)
	if count := c.countOtherConditions(ConditionHealthy); count > 0 {
		t.Errorf("%d of %d nodes report a problem 2 minutes after its end", count, hostCount)
	}
	requestCount := 0
	for _, h := range c.hosts[lostCount:seatCount] {
		requestCount += h.receivedCount
	}
	return requestCount / (seatCount - lostCount)
}

// F905
func TestVoterLoadIsIndependentOfTheNetworkSize(t *testing.T) {
	const smallHostCount = 160
	for lostCount, expected := range map[int]Condition{2: ConditionHealthy, 6: ConditionNoReadQuorum, 17: ConditionNoWriteQuorum} {
		t.Run(expected.String(), func(t *testing.T) {
			t.Parallel()
			small, large := measureOutageLoad(t, smallHostCount, lostCount, expected), measureOutageLoad(t, *loadHostCount, lostCount, expected)
			if t.Logf("a voter gets %d requests among %d nodes, and %d among %d", small, smallHostCount, large, *loadHostCount); large > 3*small/2 {
				t.Error("expected at most half as many again in the larger network")
			}
		})
	}
}

func TestFlappingAlertsCauseOneCallForEachTargetAndInterval(t *testing.T) {
	c := startLargeNetwork(1, 3*seatCount)
	defer c.stopAll()
	receiver := c.hosts[len(c.hosts)-1]
	receiver.isolatedUntil = noDeadline
	c.advanceTime(probeInterval - (c.now-receiver.process.startTime)%probeInterval + probeInterval/2 + time.Second) // The gossip has ended.
	receiver.process.requestCount = 0
	for _, condition := range []Condition{ConditionHealthy, ConditionNoReadQuorum, ConditionNoWriteQuorum, ConditionHealthy} {
		c.advanceTime(3 * time.Second / 2)
		receiver.process.applyEvent(func() {
			receiver.getShard().receiveAlert(caller{}, wire.ShardRequest{AlertCondition: uint8(condition)})
		})
	}
	if count := receiver.process.requestCount; count != alertCount {
		t.Errorf("%d requests within alertInterval, expected %d", count, alertCount)
	}
}
