package download

import (
	"math"
	"testing"
	"time"
)

func assertCapacity(t *testing.T, m *model) {
	t.Helper()
	if capacity := m.engine.downlink.capacity; math.Abs(capacity/m.downlinkRate-1) > 0.1 {
		t.Errorf("the capacity is %.2f Mbit/s, expected %.2f", capacity/megabit, m.downlinkRate/megabit)
	}
}

func TestCapacityFollowsTheLinkDownAndUp(t *testing.T) {
	m := newModel(t, 0, newHolder(200*megabit), newHolder(200*megabit), newHolder(200*megabit))
	m.startFile(24, true)
	for _, step := range []struct {
		rate     float64
		duration time.Duration
	}{{50 * megabit, time.Second}, {5 * megabit, 6 * time.Second}, {0.128 * megabit, 40 * time.Second}, {100 * megabit, 3 * time.Second}} {
		m.downlinkRate = step.rate
		m.runFor(step.duration)
		assertCapacity(t, m)
	}
}

func TestQueueOfAFullDownlinkStaysShort(t *testing.T) {
	m := newModel(t, 20*megabit, newHolder(100*megabit), newHolder(100*megabit), newHolder(100*megabit))
	m.startFile(5, true)
	m.runFor(2 * time.Second)
	m.maxQueueDelay = 0
	m.finishWithin(6700 * time.Millisecond) // The bytes alone take 8.39 s in all.
	if m.maxQueueDelay > 80*time.Millisecond {
		t.Errorf("the queue reached %v, expected at most 80 ms", m.maxQueueDelay)
	}
}

func TestSlowOrUnresponsiveHoldersDoNotLowerTheCapacity(t *testing.T) {
	m := newModel(t, 50*megabit, newHolder(100*megabit), newHolder(100*megabit), newHolder(100*megabit))
	m.startFile(6, true)
	m.runFor(2 * time.Second)
	m.nodes[0].isUnresponsive = true
	m.nodes[1].isUnresponsive = true
	m.nodes[2].uplinkRate = 0.5 * megabit
	m.runFor(25 * time.Second)
	assertCapacity(t, m)
	m.nodes[2].uplinkRate = 100 * megabit
	m.finishWithin(4 * time.Second)
}

func TestBatchedArrivalsAreNotTakenForCapacity(t *testing.T) {
	// The link carries 1.5 MB/s, and releases it every 40 ms in one batch, as wireless links do.
	d, now, current := newDownlink(), time.Unix(0, 0), arrivals{}
	d.resume(now, current, testRoundTrip)
	d.chargedRate = 2e6
	paths := [2]*path{new(path), new(path)}
	for batch := range 100 {
		for packet := range 40 {
			current.byteCount += 1500
			current.packetCount++
			current.lastAt = time.Duration(batch)*40*time.Millisecond + time.Duration(packet)*20*time.Microsecond
			d.addQueueSample(paths[packet%2], 2*maxQueueDelay)
			d.observeArrivals(now.Add(current.lastAt), current)
			if batch > 30 && d.capacity > 1.6e6 {
				t.Fatalf("the capacity is %.0f bytes/s in batch %d, expected about 1.44e6", d.capacity, batch)
			}
		}
	}
}

func TestLossAmongFewPacketsDoesNotLowerTheCapacity(t *testing.T) {
	d, now, current := newDownlink(), time.Unix(0, 0), arrivals{}
	d.resume(now, current, testRoundTrip)
	initialCapacity := d.capacity
	d.chargedRate = initialCapacity
	for _, missedCount := range []int64{2, 2, 0, 4, 0, 2} {
		current.byteCount += 6 * 1500
		current.packetCount += 8 - missedCount
		current.missedCount += missedCount
		current.lastAt += minIntervalDuration
		d.observeArrivals(now.Add(current.lastAt), current)
	}
	if d.capacity != initialCapacity {
		t.Errorf("the capacity is %.0f bytes/s, expected %.0f", d.capacity, initialCapacity)
	}
}

func TestOneLossySourceDoesNotLowerAProvenCapacity(t *testing.T) {
	d, now, current := newDownlink(), time.Unix(0, 0), arrivals{}
	d.resume(now, current, testRoundTrip)
	d.chargedRate = 1e8
	for _, counts := range [][2]int64{{8000, 0}, {8000, 0}, {8, 60}, {8, 60}, {8, 60}} {
		current.byteCount += 1500 * counts[0]
		current.packetCount += counts[0]
		current.missedCount += counts[1]
		current.lastAt += minIntervalDuration
		d.observeArrivals(now.Add(current.lastAt), current)
	}
	if d.capacity < 1e8 {
		t.Errorf("the capacity is %.0f bytes/s, expected 1.15e8", d.capacity)
	}
}

func TestHeavyLossAtALowRateIsForgottenOnceItEnds(t *testing.T) {
	d, now, current := newDownlink(), time.Unix(0, 0), arrivals{}
	d.resume(now, current, testRoundTrip)
	d.chargedRate = 1e5
	d.chargedBytes = 2e4
	for _, missedCount := range []int64{40, 40, 40, 0, 0} {
		current.byteCount += 8 * 1500
		current.packetCount += 8
		current.missedCount += missedCount
		current.lastAt += 2 * time.Second
		d.observeArrivals(now.Add(current.lastAt), current)
	}
	if tolerance := d.getBurstTolerance(); tolerance < 1 || d.gain < 1 {
		t.Errorf("the burst tolerance is %.2f and the gain %.2f, expected at least 1", tolerance, d.gain)
	}
}

func TestSourceWithABacklogLearnsThatItsLimitHasEnded(t *testing.T) {
	d := newDownlink()
	if p := (&path{maxRate: 6000, outstandingBytes: initialWindow}); !d.needsNewLimit(p) {
		t.Errorf("a source keeps its limit of %d bytes/s after the congestion", p.maxRate)
	}
}

func TestOverloadedSourceEndsTheLossLimit(t *testing.T) {
	d, now := newDownlink(), time.Unix(0, 0)
	d.updateLossLimit(now, 100, 90, minCapacity, time.Second)
	d.observeSourceLoad(now, &path{flowCount: 1})
	if !d.lossLimiter.isActive() {
		t.Fatal("90% of loss set no limit")
	}
	d.observeSourceLoad(now, &path{flowCount: 10})
	d.updateLossLimit(now.Add(time.Second), 100, 90, minCapacity, time.Second)
	if d.lossLimiter.isActive() {
		t.Errorf("the loss of an overloaded source limits the downlink to %.0f bytes/s", d.lossLimiter.linkRate)
	}
}

func TestProlongedLossIsForgottenSoonOnlyOnALinkWithAQueue(t *testing.T) {
	for _, queueDelay := range []time.Duration{0, 2 * minQueueDelay} {
		d, now, current := newDownlink(), time.Unix(0, 0), arrivals{}
		d.resume(now, current, testRoundTrip)
		d.chargedRate = 1e5
		d.chargedBytes = 2e4
		d.lossyCount = 1000
		d.jitter = maxPolicerBurst
		for range 3 {
			current.byteCount += 32 * 1500
			current.packetCount += 32
			current.lastAt += time.Second
			d.addQueueSample(new(path), queueDelay)
			d.observeArrivals(now.Add(current.lastAt), current)
		}
		if actual, expected := d.jitter <= maxJitter, queueDelay > 0; actual != expected {
			t.Errorf("with a queue delay of %v, jitter %v <= %v is %v, expected %v", queueDelay, d.jitter, maxJitter, actual, expected)
		}
	}
}

func TestQueueLowersTheGainOnlyAfterTwoFullIntervals(t *testing.T) {
	for _, previousShare := range []float64{0.7, 1} {
		d := newDownlink()
		d.capacity = 1e6
		d.queueDelay = 2 * maxQueueDelay
		d.interval.isLimited = true
		d.previousRate = previousShare * d.capacity
		d.updateGain(d.capacity, minIntervalDuration)
		if actual, expected := d.gain < 1, previousShare == 1; actual != expected {
			t.Errorf("after an interval at %v of the capacity, gain %.2f < 1 is %v, expected %v", previousShare, d.gain, actual, expected)
		}
	}
}

func TestOldQueueSampleOfAnotherPathBoundsTheDelayOnlyIfItMetNoQueue(t *testing.T) {
	const ownDelay = 2 * maxQueueDelay
	for otherDelay, expected := range map[time.Duration]time.Duration{0: 0, (minQueueDelay + maxQueueDelay) / 2: ownDelay} {
		d, soleSource := newDownlink(), new(path)
		d.addQueueSample(new(path), otherDelay)
		for range 100 {
			d.addQueueSample(soleSource, ownDelay)
		}
		if first, last := d.interval.queueDelays[1], d.interval.queueDelays[100]; first != otherDelay || last != expected {
			t.Errorf("after a sample of %v, the first and last delays are %v and %v, expected %[1]v and %[4]v", otherDelay, first, last, expected)
		}
	}
}
