package transport

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/netem"
)

// readInTurns keeps two ranges open at holder, on a new session every sessionDuration, until the test ends.
func readInTurns(t *testing.T, reader, holder *testNode, sessionDuration time.Duration) {
	for range 2 {
		go func() {
			for t.Context().Err() == nil {
				reader.runCall(holder.peer, newGet(rangeSize))
			}
		}()
	}
	for {
		select {
		case <-t.Context().Done():
			return
		case <-time.After(sessionDuration):
			reader.dropSession(holder.peer.Key)
		}
	}
}

// addHostNoise delays all of node's packets by 2 to 12 ms, and now and then by up to 40 ms, as a busy
// hypervisor does. It returns after duration.
func addHostNoise(t *testing.T, node *testNode, duration time.Duration) {
	random := rand.New(rand.NewPCG(*seedFlag, 0))
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); {
		jitter, holdTime := 2+random.IntN(10), 20+random.IntN(150)
		if random.IntN(12) == 0 {
			jitter = 20 + random.IntN(20)
			holdTime = jitter
		}
		setLink(t, node, func(l *netem.Link) { l.Jitter = time.Duration(jitter) * time.Millisecond })
		time.Sleep(time.Duration(holdTime) * time.Millisecond)
	}
}

// measureSaturatedUplink has 16 readers, whose downlinks also carry other flows, wait for one uplink.
func measureSaturatedUplink(t *testing.T, n testNetwork, megabits int64, isNoisy bool) (utilization float64, queueDelayP95 time.Duration) {
	const duration = 30 * time.Second
	holder := n.addNode(netem.NewLink(megabits*netem.Mbit, 100*netem.Mbit, 20*time.Millisecond, 0.03), func(c *Config) { c.IsDedicated = megabits >= 100 })
	holder.SetNominalRate(holder.measureUplink(t, n.addNode(newLink(1000, 0.03))))
	for index := range 16 {
		reader := n.addNode(netem.NewLink(10*netem.Mbit, 50*netem.Mbit, time.Duration(20+30*index)*time.Millisecond, 0.03))
		go readInTurns(t, reader, holder, time.Duration(3000+200*index)*time.Millisecond)
		startDownload(t, reader, n.addNode(newLink(8, 0.03)).peer, 2)
	}
	time.Sleep(2 * time.Second)
	before := holder.host.GetStats()
	if isNoisy {
		addHostNoise(t, holder, duration)
	} else {
		time.Sleep(duration)
	}
	after := holder.host.GetStats()
	sentBytes := after.SentBytes - before.SentBytes - maxDatagramSize*(after.Up.QueueDrops-before.Up.QueueDrops)
	return float64(8*sentBytes) / duration.Seconds() / float64(megabits*netem.Mbit), after.Up.QueueDelay.Subtract(before.Up.QueueDelay).GetPercentile(0.95)
}

func TestSweepSaturatedUplink(t *testing.T) {
	for _, megabits := range []int64{5, 10, 20, 40, 100} {
		for _, isNoisy := range []bool{false, true} {
			runMeasurement(t, fmt.Sprintf("noisy=%v,%03dM", isNoisy, megabits), func(t *testing.T, n testNetwork) string {
				utilization, queueDelay := measureSaturatedUplink(t, n, megabits, isNoisy)
				return fmt.Sprintf("utilization %.3f  queue p95 %v", utilization, queueDelay.Round(time.Millisecond))
			})
		}
	}
}

func TestReadersQueuesDoNotIdleAMeasuredUplink(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		const megabits = 10
		holder := n.addNode(newLink(megabits, 0))
		holder.SetNominalRate(megabits * netem.Mbit / 8)
		var readers []*testNode
		var downloads []*download
		for range 2 {
			reader := n.addNode(newLink(50, 0))
			readers = append(readers, reader)
			startDownload(t, reader, n.addNode(newLink(20, 0)).peer, 4)
			downloads = append(downloads, startDownload(t, reader, holder.peer, 4))
		}
		time.Sleep(2 * time.Second)
		// Each reader's delay rises and falls by 30 ms, as its queue would.
		const stepCount = 600
		var goodput float64
		for step := range stepCount {
			for index, reader := range readers {
				queueDelay := (time.Duration((step+10*index)%60-30) * time.Millisecond).Abs()
				setLink(t, reader, func(l *netem.Link) { l.Delay = testRTT/4 + queueDelay })
			}
			goodput += measureGoodput(10*time.Millisecond, downloads...) / stepCount
		}
		t.Logf("goodput %.1f Mbit/s", goodput)
		if goodput < 0.89*megabits {
			t.Errorf("expected at least 89%% of %d Mbit/s", megabits)
		}
	})
}
