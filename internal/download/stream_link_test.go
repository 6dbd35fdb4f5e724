package download

import (
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/transport"
)

// deliverInBursts passes rate IP bytes a second to d for duration, as TCP does after each loss: all at once, every 200 ms.
func deliverInBursts(d *downlink, now *time.Time, total *arrivals, rate int64, duration time.Duration) {
	const stallTime, packetSize = 200 * time.Millisecond, 1500
	for range duration / stallTime {
		*now = now.Add(stallTime)
		total.lastAt += stallTime
		for range rate / int64(time.Second/stallTime) / packetSize {
			total.byteCount += packetSize
			total.packetCount++
			d.interval.isLimited = true
			d.observeArrivals(*now, *total)
		}
	}
}

func TestStreamCapacityFollowsTheMeanRate(t *testing.T) {
	const rate = 6_000_000
	d, now, total := newDownlink(), time.Now(), arrivals{}
	d.resume(now, total, 100*time.Millisecond)
	d.selectPath(true)
	requireCapacity := func(minRate, maxRate float64) {
		t.Helper()
		if capacity := d.getRate() / transport.PayloadRatio; capacity < minRate || capacity > maxRate {
			t.Fatalf("capacity of %.0f bytes a second, expected %.0f to %.0f", capacity, minRate, maxRate)
		}
	}
	deliverInBursts(&d, &now, &total, rate, 4*time.Second)
	requireCapacity(0.95*rate, 1.05*rate)
	// Slow sources do not lower it at once, and a slow link does in the end.
	deliverInBursts(&d, &now, &total, rate/10, 4*time.Second)
	requireCapacity(0.8*rate, rate)
	deliverInBursts(&d, &now, &total, rate/10, 2*time.Minute)
	requireCapacity(0.095*rate, 0.105*rate)
}
