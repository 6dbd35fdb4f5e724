package transport

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/netem"
)

func getPercentile[T int64 | float64 | time.Duration](values []T, ratio float64) T {
	return slices.Sorted(slices.Values(values))[int(math.Ceil(ratio*float64(len(values))))-1]
}

// measureShortTransfers times count transfers of size bytes, each on a new session.
func measureShortTransfers(t *testing.T, n testNetwork, size, count int, isHolderCold bool) (times []time.Duration, sendRatio float64) {
	holder := n.addNode(newLink(100, 0.03), withControllerFlag)
	fetch := func() time.Duration {
		reader := n.addNode(newLink(100, 0.03), withControllerFlag)
		defer reader.Close()
		defer time.Sleep(time.Second)
		return reader.mustCall(t, holder.peer, newGet(size)).elapsed
	}
	fetch()
	sentBytes := n.GetStats().SentBytes
	for range count {
		if isHolderCold {
			holder = n.restartNode(holder, withControllerFlag)
		}
		times = append(times, fetch())
	}
	return times, float64(n.GetStats().SentBytes-sentBytes) / float64(size*count)
}

func TestSweepShortTransfers(t *testing.T) {
	for _, size := range []int{16 << 10, rangeSize, 4 << 20} {
		for _, isHolderCold := range []bool{false, true} {
			runMeasurement(t, fmt.Sprintf("%dKiB,cold=%v", size>>10, isHolderCold), func(t *testing.T, n testNetwork) string {
				times, sendRatio := measureShortTransfers(t, n, size, *transferCountFlag, isHolderCold)
				return fmt.Sprintf("p50 %.3f s  p99 %.3f s  send ratio %.3f", getPercentile(times, 0.5).Seconds(), getPercentile(times, 0.99).Seconds(), sendRatio)
			})
		}
	}
}

// measureCubicShare returns the fractions of the link that a Cubic flow and our flow get.
func measureCubicShare(t *testing.T, n testNetwork, p path, queue time.Duration, isCubicFirst bool) (cubic, own float64) {
	const duration = 60 * time.Second
	holder, reader := p.addNodes(n, withControllerFlag)
	startCubic := func(l *netem.Link) { l.Up.Queue, l.Up.CubicFlows, l.Up.CubicRTT = queue, 1, p.rtt }
	if isCubicFirst {
		setLink(t, holder, startCubic)
		time.Sleep(10 * time.Second)
	}
	d := startDownload(t, reader, holder.peer, p.getDepth())
	time.Sleep(5 * time.Second)
	setLink(t, holder, startCubic)
	time.Sleep(10 * time.Second)
	cubicBytes := holder.host.GetStats().Up.CubicBytes
	defer reader.Close()
	defer d.stop()
	own = measureGoodput(duration, d) / float64(p.megabits)
	return float64(holder.host.GetStats().Up.CubicBytes-cubicBytes) * 8 / duration.Seconds() / float64(p.megabits*netem.Mbit), own
}

// measureCubicPair returns the fraction of the link that each of two Cubic flows gets.
func measureCubicPair(n testNetwork, megabits int64, rtt, queue time.Duration) float64 {
	const duration = 60 * time.Second
	host := n.addHost(netem.HostConfig{Link: netem.Link{Up: netem.Direction{Rate: megabits * netem.Mbit, Queue: queue, CubicFlows: 2, CubicRTT: rtt}}})
	time.Sleep(duration)
	return float64(host.GetStats().Up.CubicBytes) * 8 / 2 / duration.Seconds() / float64(megabits*netem.Mbit)
}

func TestSweepCubic(t *testing.T) {
	for _, megabits := range []int64{5, 40} {
		for _, rtt := range []time.Duration{20 * time.Millisecond, testRTT} {
			for _, queue := range []time.Duration{20 * time.Millisecond, 50 * time.Millisecond, 200 * time.Millisecond} {
				for _, isCubicFirst := range []bool{false, true} {
					runMeasurement(t, fmt.Sprintf("%dM,%v,queue=%v,first=%v", megabits, rtt, queue, isCubicFirst), func(t *testing.T, n testNetwork) string {
						cubic, own := measureCubicShare(t, n, path{megabits: megabits, rtt: rtt}, queue, isCubicFirst)
						return fmt.Sprintf("cubic %.2f  own %.2f  beside-cubic %.2f", cubic, own, measureCubicPair(n, megabits, rtt, queue))
					})
				}
			}
		}
	}
}

// measureIncast has holderCount holders send without limit into one 50 Mbit/s downlink.
func measureIncast(t *testing.T, n testNetwork, holderCount int) (goodput, sendRatio float64) {
	const duration = 20 * time.Second
	reader := n.addNode(netem.NewLink(10*netem.Mbit, 50*netem.Mbit, 20*time.Millisecond, 0.03))
	var downloads []*download
	for index := range holderCount {
		holder := n.addNode(netem.NewLink(40*netem.Mbit, 0, time.Duration(20+460*index/holderCount)*time.Millisecond, 0.03), withControllerFlag)
		downloads = append(downloads, startDownload(t, reader, holder.peer, 4))
	}
	time.Sleep(5 * time.Second)
	sentBytes := n.GetStats().SentBytes
	goodput = measureGoodput(duration, downloads...)
	return goodput, float64(n.GetStats().SentBytes-sentBytes) * 8 / 1e6 / duration.Seconds() / goodput
}

func TestSweepIncast(t *testing.T) {
	for _, holderCount := range []int{2, 10, 40} {
		runMeasurement(t, fmt.Sprintf("%d-holders", holderCount), func(t *testing.T, n testNetwork) string {
			goodput, sendRatio := measureIncast(t, n, holderCount)
			return fmt.Sprintf("goodput %.1f Mbit/s  send ratio %.3f", goodput, sendRatio)
		})
	}
}

// measureRateChange returns how long the uplink estimate takes to follow a change to 1 Mbit/s and back.
func measureRateChange(t *testing.T, n testNetwork, megabits int64, readerCount int) (down, up time.Duration) {
	holder := n.addNode(newLink(megabits, 0.03), withControllerFlag)
	for range readerCount {
		startDownload(t, n.addNode(newLink(1000, 0.03)), holder.peer, 16/readerCount)
	}
	changeRate := func(megabits int64) time.Duration {
		time.Sleep(5 * time.Second)
		setLink(t, holder, func(l *netem.Link) { l.Up.Rate = megabits * netem.Mbit })
		start := time.Now()
		for time.Since(start) < 20*time.Second && math.Abs(float64(8*holder.GetLoad().UplinkRate)/float64(megabits*netem.Mbit)-1) > 0.3 {
			time.Sleep(10 * time.Millisecond)
		}
		return time.Since(start)
	}
	return changeRate(1), changeRate(megabits)
}

func TestSweepRateChange(t *testing.T) {
	for _, megabits := range []int64{5, 20, 100} {
		for _, readerCount := range []int{1, 2, 8} {
			runMeasurement(t, fmt.Sprintf("%dM,%d-readers", megabits, readerCount), func(t *testing.T, n testNetwork) string {
				down, up := measureRateChange(t, n, megabits, readerCount)
				return fmt.Sprintf("down %v  up %v", down, up)
			})
		}
	}
}

// swarmLinks are the rates of a swarm's holders and readers, in Mbit/s, each in equal shares.
type swarmLinks struct{ uplinks, downlinks [5]int64 }

var swarmVariants = map[string]swarmLinks{
	"peak":    {[...]int64{5, 10, 20, 40, 100}, [...]int64{50, 50, 50, 50, 50}},
	"diverse": {[...]int64{1, 5, 20, 100, 300}, [...]int64{5, 20, 20, 50, 200}},
}

// swarm is the transport's share of the peak workload: each reader pulls ranges from a changing
// set of holders on new sessions, and keeps a fixed number of bytes outstanding.
type swarm struct {
	mutex         sync.Mutex
	random        *rand.Rand
	holders       []*testNode
	rangeTimes    []time.Duration
	receivedBytes int64
	isStopped     bool
}

type swarmReader struct {
	*swarm
	node                *testNode
	outstanding, window int
	// sources are the holders in use, with the bytes that each has yet to be asked for.
	sources [12]struct {
		holder                 *testNode
		remaining, outstanding int
	}
}

func (r *swarmReader) requestRanges() {
	const size = 64 << 10
	for r.outstanding+size <= r.window && !r.isStopped {
		source := &r.sources[0]
		for index := range r.sources {
			if r.sources[index].outstanding < source.outstanding {
				source = &r.sources[index]
			}
		}
		for attempt := 0; source.remaining <= 0; attempt++ {
			if holder := r.holders[r.random.IntN(len(r.holders))]; holder.GetLoad().ReadDelay < 250*time.Millisecond || attempt == len(r.holders) {
				source.holder, source.remaining = holder, 1<<20
			}
		}
		source.remaining, source.outstanding, r.outstanding = source.remaining-size, source.outstanding+size, r.outstanding+size
		call, start, missing, key, isLast := newGet(size), time.Now(), size, source.holder.peer.Key, source.remaining == 0
		call.OnSegments = func([]Segment) {}
		call.OnProgress = func(receivedBytes int) {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			newBytes := missing - (size - receivedBytes)
			missing, source.outstanding, r.outstanding = missing-newBytes, source.outstanding-newBytes, r.outstanding-newBytes
			r.receivedBytes += int64(newBytes)
			r.requestRanges()
		}
		call.OnDone = func(Response, error) {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			source.outstanding, r.outstanding = source.outstanding-missing, r.outstanding-missing
			r.rangeTimes = append(r.rangeTimes, time.Since(start))
			if isLast {
				time.AfterFunc(time.Second, func() { r.node.dropSession(key) })
			}
			r.requestRanges()
		}
		r.node.Start(source.holder.peer, call)
	}
}

func measureSwarm(t *testing.T, n testNetwork, links swarmLinks, holderCount int, isMeasured bool) string {
	const readerCount, duration = 10, 20 * time.Second
	s := &swarm{random: rand.New(rand.NewPCG(*seedFlag, 0))}
	addNode := func(upMegabits, downMegabits int64) *testNode {
		link := netem.NewLink(upMegabits*netem.Mbit, downMegabits*netem.Mbit, time.Duration(20+s.random.IntN(180))*time.Millisecond, 0.03)
		link.Up.Queue = time.Duration(50+s.random.IntN(150)) * time.Millisecond
		link.Down.Queue = link.Up.Queue
		return n.addNode(link, withControllerFlag)
	}
	for index := range holderCount {
		s.holders = append(s.holders, addNode(links.uplinks[index%len(links.uplinks)], 100))
	}
	if isMeasured {
		peer := n.addNode(newLink(1000, 0.03))
		for _, holder := range s.holders {
			holder.SetNominalRate(holder.measureUplink(t, peer))
		}
	}
	s.mutex.Lock()
	for index := range readerCount {
		downlink := links.downlinks[index%len(links.downlinks)]
		(&swarmReader{swarm: s, node: addNode(10, downlink), window: int(downlink) * 28 << 10}).requestRanges()
	}
	s.mutex.Unlock()
	time.Sleep(10 * time.Second)
	s.mutex.Lock()
	s.rangeTimes, s.receivedBytes = nil, 0
	sent := n.GetStats()
	var earlierDelays []netem.Histogram
	for _, holder := range s.holders {
		earlierDelays = append(earlierDelays, holder.host.GetStats().Up.QueueDelay)
	}
	s.mutex.Unlock()
	time.Sleep(duration)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isStopped = true
	var estimates [len(links.uplinks)][]int64
	var queueDelays netem.Histogram
	var classDelays [len(links.uplinks)]netem.Histogram
	for index, holder := range s.holders {
		estimates[index%len(estimates)] = append(estimates[index%len(estimates)], 8*holder.GetLoad().UplinkRate/100_000)
		delays := holder.host.GetStats().Up.QueueDelay.Subtract(earlierDelays[index])
		queueDelays.Merge(delays)
		classDelays[index%len(estimates)].Merge(delays)
	}
	var classP95 []int64
	for _, delays := range classDelays {
		classP95 = append(classP95, delays.GetPercentile(0.95).Milliseconds())
	}
	var medians []float64
	for _, values := range estimates {
		medians = append(medians, float64(getPercentile(values, 0.5))/10)
	}
	return fmt.Sprintf("goodput %.1f Mbit/s  send ratio %.3f  range p50 %.2f s p99 %.2f s  median uplink estimates %v  queue p95 %v, by uplink %v  packets per MB %.0f",
		float64(s.receivedBytes)*8/1e6/duration.Seconds()/readerCount, float64(n.GetStats().SentBytes-sent.SentBytes)/float64(s.receivedBytes),
		getPercentile(s.rangeTimes, 0.5).Seconds(), getPercentile(s.rangeTimes, 0.99).Seconds(),
		medians,
		queueDelays.GetPercentile(0.95).Round(time.Millisecond), classP95, float64(n.GetStats().SentPackets-sent.SentPackets)*1e6/float64(s.receivedBytes))
}

func TestSweepSwarm(t *testing.T) {
	for _, holderCount := range []int{20, 100} {
		for variant, links := range swarmVariants {
			runMeasurement(t, fmt.Sprintf("%d-holders,%s", holderCount, variant), func(t *testing.T, n testNetwork) string {
				return measureSwarm(t, n, links, holderCount, !*unmeasuredFlag)
			})
		}
	}
}

// dropSession ends the session with key. Its calls fail with ErrCanceled.
func (n *testNode) dropSession(key [32]byte) {
	n.lock()
	defer n.unlock()
	if s := n.sessionsByKey[key]; s != nil {
		s.sendReset()
		s.close(ErrCanceled)
	}
}
