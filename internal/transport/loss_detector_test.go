package transport

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/netem"
)

// runShortFlows measures a holder's uplink of 100 Mbit/s, and then runs test while readerCount
// readers request one segment after another.
func runShortFlows(t *testing.T, seed uint64, readerCount int, test func(t *testing.T, holder *testNode)) {
	t.Helper()
	runEmulated(t, seed, func(t *testing.T, n testNetwork) {
		holder := n.addNode(newLink(100, 0.03))
		n.addNode(newLink(100, 0.03)).mustCall(t, holder.peer, newGet(MaxBodySize))
		var isStopped atomic.Bool
		var readers sync.WaitGroup
		for range readerCount {
			reader := n.addNode(newLink(50, 0.03))
			readers.Go(func() {
				for !isStopped.Load() {
					reader.runCall(holder.peer, newGet(SegmentSize))
				}
			})
			time.Sleep(7 * time.Millisecond)
		}
		time.Sleep(time.Second)
		test(t, holder)
		isStopped.Store(true)
		readers.Wait()
	})
}

func TestHeavyLossInShortFlowsLowersTheUplinkEstimate(t *testing.T) {
	for seed := range uint64(5) {
		runShortFlows(t, seed, 40, func(t *testing.T, holder *testNode) {
			setLink(t, holder, func(l *netem.Link) { l.Up.Rate = netem.Mbit })
			time.Sleep(3 * time.Second)
			if megabits := float64(holder.GetLoad().UplinkRate) * 8 / netem.Mbit; megabits > 2 {
				t.Errorf("seed %d: UplinkRate is %.1f Mbit/s, expected about 1", seed, megabits)
			}
		})
	}
}

func TestOutageIsNotTakenForHeavyLoss(t *testing.T) {
	for _, duration := range []time.Duration{300 * time.Millisecond, time.Second, 3 * time.Second} {
		runShortFlows(t, 1, 40, func(t *testing.T, holder *testNode) {
			initialRate := holder.GetLoad().UplinkRate
			holder.host.SetPartition(netem.Partition{Outbound: true})
			time.Sleep(duration)
			holder.host.SetPartition(netem.Partition{})
			time.Sleep(2 * time.Second)
			if rate := holder.GetLoad().UplinkRate; rate < initialRate/2 {
				t.Errorf("UplinkRate fell from %d to %d in an outage of %v", initialRate, rate, duration)
			}
		})
	}
}

func TestSlowUplinkCollapsesOnlyWithHeavyLossOrALongQueue(t *testing.T) {
	const capacity, acknowledgedRate = 300e3 / 8, 100e3 / 8
	for name, c := range map[string]struct {
		lostCount    int
		queueDelay   time.Duration
		expectedRate float64
	}{
		"light loss": {lostCount: 5},
		"heavy loss": {lostCount: 15, expectedRate: capacity * 9 / minLossWindowPackets},
		"long queue": {queueDelay: 2 * maxTimingNoise, expectedRate: acknowledgedRate},
	} {
		var detector lossDetector
		var observed evidence
		sessions := make([]congestion, minLossWindowPackets)
		for now := time.Second; now <= collapseWindowCount*time.Second; now += time.Second {
			detector.startWindow(now)
			detector.addBytes(now, acknowledgedRate)
			for index := range sessions {
				sessions[index].delay.queue = c.queueDelay
				detector.addPackets(now, &sessions[index], 1, index >= c.lostCount, false)
			}
			observed = detector.endWindow(now+time.Second, capacity, 0)
		}
		var collapsedRate float64
		if observed.kind == evidenceCollapse {
			collapsedRate = observed.rate
		}
		if collapsedRate != c.expectedRate {
			t.Errorf("%s: the rate of the collapse is %.0f, expected %.0f (0 is no collapse)", name, collapsedRate, c.expectedRate)
		}
	}
}
