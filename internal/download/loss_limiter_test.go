package download

import (
	"testing"
	"time"
)

func assertLinkRate(t *testing.T, d *downlink, expectedRate float64) {
	t.Helper()
	if linkRate := d.lossLimiter.linkRate; linkRate < 0.95*expectedRate || linkRate > 1.05*expectedRate {
		t.Errorf("linkRate is %.0f bytes/s, expected %.0f", linkRate, expectedRate)
	}
}

// addLossInterval passes minIntervalDuration of full packets to the lossLimiter, and returns their rate.
func addLossInterval(d *downlink, receivedCount, missedCount int64) float64 {
	byteCount := float64(receivedCount) * fullPacketSize
	d.updateLossLimit(time.Unix(0, 0), receivedCount+missedCount, missedCount, byteCount, minIntervalDuration)
	d.previousRate = byteCount / minIntervalDuration.Seconds()
	return d.previousRate
}

func TestLossLimitMeasuresUnevenArrivalsWithoutBias(t *testing.T) {
	d, startTime, current := newDownlink(), time.Unix(0, 0), arrivals{}
	d.resume(startTime, current, testRoundTrip)
	for index := range 40 {
		elapsed := time.Duration(index+1) * minIntervalDuration
		current.byteCount += 2 * 1500
		current.packetCount += 2
		current.missedCount += 10
		current.lastAt = elapsed - time.Duration(index%2)*minIntervalDuration/2
		d.observeArrivals(startTime.Add(elapsed), current)
	}
	assertLinkRate(t, &d, 2*fullPacketSize/minIntervalDuration.Seconds())
}

func TestLossLimitDiscardsARateThatABurstRaised(t *testing.T) {
	d := newDownlink()
	addLossInterval(&d, 100, 500)
	policerRate := addLossInterval(&d, 100, 500)
	addLossInterval(&d, 150, 0)
	addLossInterval(&d, 150, 0)
	addLossInterval(&d, 100, 50)
	assertLinkRate(t, &d, policerRate)
}

func TestHeavyRandomLossDoesNotLowerTheLossLimitRepeatedly(t *testing.T) {
	d := newDownlink()
	addLossInterval(&d, 300, 100)
	linkRate := addLossInterval(&d, 300, 100)
	for range 20 {
		receivedCount := int64(safeRateShare * d.lossLimiter.linkRate * minIntervalDuration.Seconds() / fullPacketSize)
		addLossInterval(&d, receivedCount, receivedCount/3)
	}
	assertLinkRate(t, &d, linkRate)
}
