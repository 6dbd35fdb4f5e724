package download

import (
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/transport"
)

// linkDriver passes packets to a downlink, without an engine.
type linkDriver struct {
	downlink
	current arrivals
}

func newLinkDriver(demandBytes float64) *linkDriver {
	d := &linkDriver{downlink: newDownlink()}
	d.resume(d.getTime(), d.current, testRoundTrip)
	d.demandBytes = demandBytes
	return d
}

func (d *linkDriver) getTime() time.Time { return time.Unix(0, 0).Add(d.current.lastAt) }

// receiveTrain passes size bytes of p at rate IP bytes per second. Each packet follows missedCount lost ones.
func (d *linkDriver) receiveTrain(p *path, size int, rate float64, missedCount int64) {
	for range size / 1500 {
		d.current.byteCount += 1500
		d.current.packetCount++
		d.current.missedCount += missedCount
		d.current.lastAt += toDuration(1500 / rate)
		d.observePathLoss(d.getTime(), p, 1+missedCount, missedCount)
		d.observeArrivals(d.getTime(), d.current)
		p.receivedBytes += 1500
		d.receivedBytes += fullPacketSize
	}
}

func assertRateWithin(t *testing.T, name string, rate, minRate, maxRate float64) {
	t.Helper()
	if rate /= transport.PayloadRatio; rate < minRate || rate > maxRate {
		t.Errorf("%s is %.3f Mbit/s, expected %.3f to %.3f", name, rate/megabit, minRate/megabit, maxRate/megabit)
	}
}

func TestFirstTrainsMeasureALinkThatIsSlowerThanTheSource(t *testing.T) {
	for _, rate := range []float64{0.128 * megabit, 2 * megabit, 50 * megabit} {
		d := newLinkDriver(50e6)
		d.current.lastAt += time.Second
		d.receiveTrain(&path{uplinkRate: 100 * megabit}, 4*chunk.BlockSize, rate, 0)
		assertRateWithin(t, "the expected rate", d.getRate(), 0.85*rate, 1.01*rate)
	}
}

func TestTrainAtItsSourcesRateIsOnlyALowerBound(t *testing.T) {
	d, paths := newLinkDriver(50e6), [2]*path{{uplinkRate: 100 * megabit}, {}}
	d.current.lastAt += time.Second
	d.receiveTrain(paths[0], 4*chunk.BlockSize, 100*megabit, 0)
	assertRateWithin(t, "the expected rate", d.getRate(), 200*megabit, 300*megabit)
	for _, p := range paths {
		d.addQueueSample(p, 2*minQueueDelay)
	}
	assertRateWithin(t, "the expected rate after a queue", d.getRate(), 80*megabit, 100*megabit)
}

func TestFlightLimitEndsOnlyAfterTheLongestBurst(t *testing.T) {
	const demandBytes = 20e6
	d, p := newLinkDriver(demandBytes), new(path)
	d.chargedBytes, d.chargedRate = 1e6, 1e7 // The latency is 100 ms.
	d.receiveTrain(p, maxBurstBytes-chunk.BlockSize, 1000*megabit, 0)
	if limit := d.getUnprovenLimit(); limit < 0.2*demandBytes || limit > demandBytes/3 {
		t.Errorf("%.0f bytes may be outstanding within a burst, expected a fifth to a third of %.0f", limit, demandBytes)
	}
	d.receiveTrain(p, 2*chunk.BlockSize, 1000*megabit, 0)
	if limit := d.getUnprovenLimit(); limit < 100*megabit {
		t.Errorf("%.0f bytes may be outstanding after a burst, expected the bandwidth-delay product of %.0f", limit, 100*megabit)
	}
}

func TestOnlyLossOnThePathsOfMostPacketsIsAnOverflow(t *testing.T) {
	for lossyCount, isExpected := range []bool{false, false, true, true} {
		d := newLinkDriver(50e6)
		for index := range 3 {
			missedCount := int64(0)
			if index < lossyCount {
				missedCount = 10
			}
			d.receiveTrain(new(path), chunk.BlockSize, 100*megabit, missedCount)
		}
		d.observeArrivals(d.getTime().Add(minIntervalDuration), d.current)
		if d.hasOverflowed != isExpected {
			t.Errorf("hasOverflowed is %t with %d of 3 paths lossy", d.hasOverflowed, lossyCount)
		}
	}
}

func TestPacketPairsRaiseOnlyALowerBound(t *testing.T) {
	for _, c := range []struct{ trainRate, pairRate, minRate, maxRate float64 }{
		{100, 100, 200, 300},
		{100, 600, 590, 610},
		{100, 1e5, 700, 1000}, // The host delivers in batches.
		{20, 1e5, 17, 21},
	} {
		d := newLinkDriver(50e6)
		d.current.lastAt += time.Second
		d.rampUp.pairRate = transport.PayloadRatio * c.pairRate * megabit
		d.receiveTrain(&path{uplinkRate: 100 * megabit}, 4*chunk.BlockSize, c.trainRate*megabit, 0)
		assertRateWithin(t, "the expected rate", d.getRate(), c.minRate*megabit, c.maxRate*megabit)
	}
}

func TestRampUpResumesOnlyIfTheLinkCarriesMoreThanAtItsEnd(t *testing.T) {
	for laterRate, isExpected := range map[float64]bool{110 * megabit: false, 200 * megabit: true} {
		d, p := newLinkDriver(500e6), &path{uplinkRate: 100 * megabit}
		d.receiveTrain(p, 4*chunk.BlockSize, 100*megabit, 0)
		d.rampUp.isOver = true
		d.receiveTrain(p, chunk.MaxSize, 100*megabit, 0)
		d.receiveTrain(p, 2*chunk.MaxSize, laterRate, 0)
		if hasResumed := !d.rampUp.isOver; hasResumed != isExpected {
			t.Errorf("the ramp-up has resumed at %.0f Mbit/s: %t, expected %t", laterRate/megabit, hasResumed, isExpected)
		}
	}
}
