package download

import (
	"math"
	"time"

	"github.com/lumen-archive/lumen/internal/transport"
)

// On a WebSocket, TCP holds back everything behind a lost segment and then delivers it at once. Arrival times and delays
// therefore show neither the link's rate nor its queue, and no loss is visible. TCP avoids congestion itself, so the
// reader only has to keep enough outstanding. journal/tcp-fallback.md has the measurements behind these constants.
const (
	// streamGain times the capacity is outstanding for one latency. More overflows the link's queue under BBR.
	// Slow connections, as under CUBIC with loss, need maxGain to stay busy.
	streamGain = 1.4
	// streamRateWeight is that of one round trip in the mean rate.
	streamRateWeight  = 0.25
	minStreamInterval = 20 * time.Millisecond
	// The capacity decays toward a lower mean rate with streamDecayTime. Slow sources lower that rate as a slow link
	// does, and a capacity that followed at once would admit fewer of them, and fall further.
	streamDecayTime = 30 * time.Second
)

// observeStreamArrivals is observeArrivals while the node reads over TCP.
func (d *downlink) observeStreamArrivals(now time.Time, current arrivals) {
	elapsed := now.Sub(d.interval.startedAt)
	byteCount := float64(current.byteCount - d.interval.start.byteCount)
	if elapsed < max(d.roundTrip, minStreamInterval) || byteCount < minIntervalPackets*fullPacketSize {
		return
	}
	d.streamRate += streamRateWeight * (transport.PayloadRatio*byteCount/elapsed.Seconds() - d.streamRate)
	if d.interval.isLimited {
		d.capacity *= math.Exp(-elapsed.Seconds() / streamDecayTime.Seconds())
	}
	d.capacity = max(d.capacity, d.streamRate, minCapacity)
	d.gain = streamGain
	if areSourcesSlow := d.outstandingBytes > 2*d.chargedBytes; areSourcesSlow {
		d.gain = maxGain
	}
	d.interval = newInterval(now, current)
}

// selectPath keeps only the capacity when the node changes between UDP and TCP.
func (d *downlink) selectPath(isStream bool) {
	if isStream == d.isStream {
		return
	}
	d.isStream = isStream
	d.streamRate = d.capacity
	d.gain = 1
	d.jitter = minJitter
	d.queueDelay, d.standingDelay = 0, 0
	d.lastSample, d.otherSample = queueSample{}, queueSample{}
	d.lossLimiter = lossLimiter{}
}
