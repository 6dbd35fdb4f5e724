package transport

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/netem"
)

func runEmulatedCase(t *testing.T, name string, test func(*testing.T, testNetwork)) {
	t.Helper()
	t.Run(name, func(t *testing.T) { runEmulated(t, *seedFlag, test) })
}

// startSlowReaders has readerCount readers at 1 Mbit/s keep one range open at each holder.
func startSlowReaders(n testNetwork, holders []*testNode, readerCount int) (stop func()) {
	var isStopped atomic.Bool
	var group sync.WaitGroup
	for range readerCount {
		reader := n.addNode(newLink(1, 0))
		for _, holder := range holders {
			group.Go(func() {
				for !isStopped.Load() {
					reader.runCall(holder.peer, newGet(SegmentSize))
				}
			})
		}
		time.Sleep(37 * time.Millisecond)
	}
	return func() {
		isStopped.Store(true)
		group.Wait()
	}
}

// timeFastReader has a new reader fetch 2 MiB from each holder at once.
func timeFastReader(t *testing.T, n testNetwork, holders []*testNode) (elapsed time.Duration) {
	reader := n.addNode(newLink(1000, 0))
	var results []<-chan callResult
	for _, holder := range holders {
		exchange, result := reader.startCall(holder.peer, newGet(2<<20))
		time.AfterFunc(10*time.Second, exchange.Cancel)
		results = append(results, result)
	}
	for _, done := range results {
		result := <-done
		if result.err != nil {
			t.Error(result.err)
		}
		elapsed = max(elapsed, result.elapsed)
	}
	return elapsed
}

func TestSlowReadersDoNotSlowHoldersForAFastOne(t *testing.T) {
	var undisturbed time.Duration
	for _, readerCount := range []int{0, 3, 8, 24} {
		runEmulatedCase(t, fmt.Sprint(readerCount), func(t *testing.T, n testNetwork) {
			holders := make([]*testNode, 8)
			for index := range holders {
				holders[index] = n.addNode(newLink(0, 0))
			}
			timeFastReader(t, n, holders)
			defer startSlowReaders(n, holders, readerCount)()
			time.Sleep(10 * time.Second)
			elapsed := timeFastReader(t, n, holders)
			t.Logf("%d slow readers: %v", readerCount, elapsed)
			if readerCount == 0 {
				undisturbed = elapsed
			} else if elapsed > undisturbed*3/2 {
				t.Errorf("the fast reader took %v beside %d slow ones, and %v alone", elapsed, readerCount, undisturbed)
			}
		})
	}
}

func TestExtremeLinksAreUsedWithLittleWaste(t *testing.T) {
	for _, test := range []struct {
		kilobits   int64
		rtt, queue time.Duration
	}{
		{128, testRTT, 200 * time.Millisecond},
		{128, testRTT, 3 * time.Second},
		{128, 2 * time.Second, time.Second},
		{512, 600 * time.Millisecond, 100 * time.Millisecond},
		{5000, 600 * time.Millisecond, 100 * time.Millisecond},
		{5000, 2 * time.Second, 200 * time.Millisecond},
	} {
		for _, isUplink := range []bool{true, false} {
			runEmulatedCase(t, fmt.Sprintf("%dk,%v,queue=%v,uplink=%v", test.kilobits, test.rtt, test.queue, isUplink), func(t *testing.T, n testNetwork) {
				holderLink, readerLink := netem.NewLink(0, 0, test.rtt, 0.03), netem.NewLink(0, 0, test.rtt, 0.03)
				bottleneck := &readerLink.Down
				if isUplink {
					bottleneck = &holderLink.Up
				}
				bottleneck.Rate = 1000 * test.kilobits
				bottleneck.Queue = test.queue
				holder, reader := n.addNode(holderLink), n.addNode(readerLink)
				d := startDownload(t, reader, holder.peer, path{megabits: test.kilobits / 1000, rtt: test.rtt}.getDepth())
				time.Sleep(20 * time.Second)
				efficiency := measureGoodput(40*time.Second, d) * 1000 / float64(test.kilobits)
				sendRatio := float64(n.GetStats().SentBytes) / float64(d.getReceivedBytes())
				t.Logf("efficiency %.2f, send ratio %.2f", efficiency, sendRatio)
				if efficiency < 0.7 || sendRatio > 1.5 {
					t.Errorf("efficiency %.2f and send ratio %.2f, expected at least 0.7 and at most 1.5", efficiency, sendRatio)
				}
			})
		}
	}
}

// measureUplink returns the median of three measurements of the path to peer.
func (n *testNode) measureUplink(t *testing.T, peer *testNode) int64 {
	t.Helper()
	n.mustCall(t, peer.peer, newGet(1))
	var rates []int64
	for range 3 {
		rate, _ := n.MeasurePath(t.Context(), peer.peer.Key) // A failure counts as a rate of 0.
		rates = append(rates, rate)
		time.Sleep(testRTT)
	}
	return getPercentile(rates, 0.5)
}

func TestMeasurePathFindsTheSlowestLink(t *testing.T) {
	for _, kilobits := range []int64{128, 1000, 5000, 40_000, 300_000, 1_000_000} {
		runEmulatedCase(t, fmt.Sprint(kilobits), func(t *testing.T, n testNetwork) {
			link := netem.NewLink(1000*kilobits, 0, testRTT, 0.03)
			link.Up.Queue = max(20*time.Millisecond, getDuration(4*maxDatagramSize, float64(125*kilobits)))
			holder := n.addNode(link)
			if actual := holder.measureUplink(t, n.addNode(newLink(0, 0.03))) / 125; actual < kilobits*85/100 || actual > kilobits*105/100 {
				t.Errorf("measured %d kbit/s, expected %d", actual, kilobits)
			}
		})
	}
}

// An estimate must rise again without the backlog that a probe needs.
func TestLoweredEstimateReturnsToTheNominalRate(t *testing.T) {
	runShortFlows(t, 1, 1, func(t *testing.T, holder *testNode) {
		const nominalRate = 100 * netem.Mbit / 8
		holder.SetNominalRate(nominalRate)
		holder.host.SetPartition(netem.Partition{Inbound: true})
		holder.lock()
		holder.uplink.apply(holder.now, evidence{kind: evidenceCollapse, weight: fullWeight})
		holder.unlock()
		for _, expected := range []int64{minCapacity, nominalRate} {
			time.Sleep(maxLimitTTL * 2 / 3)
			if actual := holder.GetLoad().UplinkRate; actual < expected*99/100 || actual > expected {
				t.Errorf("UplinkRate = %d, expected %d", actual, expected)
			}
		}
	})
}

func TestPeerRateLimitPacesOnlyItsSession(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		limited, other := n.addNode(newLink(100, 0)), n.addNode(newLink(100, 0))
		holder := n.addNode(newLink(40, 0), func(c *Config) {
			c.Handler = func(r *Request) {
				if r.Session.Key == limited.peer.Key {
					r.LimitRate(2 * netem.Mbit / 8)
				}
				handleTestRequest(r)
			}
		})
		downloads := map[float64]*download{2: startDownload(t, limited, holder.peer, 4), 38: startDownload(t, other, holder.peer, 8)}
		time.Sleep(2 * time.Second)
		for expected, d := range downloads {
			if actual := measureGoodput(3*time.Second, d); actual < 0.85*expected || actual > expected {
				t.Errorf("a session got %.1f Mbit/s, expected %v", actual, expected)
			}
		}
	})
}

func TestUplinkRisesAboveANominalRateThatIsOnlyALowerBound(t *testing.T) {
	runEmulated(t, 1, func(t *testing.T, n testNetwork) {
		const megabits, nominalMegabits, rtt = 4000, 1500, 2 * time.Millisecond
		holder := n.addNode(netem.NewLink(megabits*netem.Mbit, 0, rtt, 0))
		holder.SetNominalRate(nominalMegabits * netem.Mbit / 8)
		for range 3 {
			startDownload(t, n.addNode(netem.NewLink(0, 0, rtt, 0)), holder.peer, 16)
		}
		time.Sleep(100 * time.Millisecond)
		if rate := holder.GetLoad().UplinkRate * 8 / netem.Mbit; rate < megabits*3/4 || rate > megabits*5/4 {
			t.Errorf("UplinkRate = %d Mbit/s, expected about %d", rate, megabits)
		}
	})
}
