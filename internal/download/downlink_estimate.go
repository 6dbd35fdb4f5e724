package download

import (
	"math"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/transport"
)

// observeArrivals takes the counters after some packets have been read.
func (d *downlink) observeArrivals(now time.Time, current arrivals) {
	d.updateSustainedRate(current)
	if d.isStream {
		d.observeStreamArrivals(now, current)
		return
	}
	d.capacity = max(d.capacity, d.burst.measureRate(current, d.capacity, d.jitter))
	if d.congestedCount == 0 {
		d.rampUp.observeArrivals(current)
		if d.rampUp.isLinkMeasured() {
			d.capacity = max(d.rampUp.peakRate, minCapacity)
		}
	}

	if d.overflow.observeArrivals(current, d.isLossExplained(now)) {
		d.applyOverflowSample(current)
	}

	start, elapsed := d.interval.start, now.Sub(d.interval.startedAt)
	missedCount := current.missedCount - start.missedCount - d.interval.excludedCount
	packetCount := current.packetCount - start.packetCount + max(missedCount, 0)
	if elapsed < minIntervalDuration || packetCount < minIntervalPackets || d.isPoliced() && packetCount < lossWindowPackets/2 {
		return
	}
	receivedCount := current.packetCount - start.packetCount
	missedCount = d.interval.pathCounts.limitToCommonLoss(receivedCount, missedCount)
	packetCount = receivedCount + max(missedCount, 0)
	if delays := d.interval.queueDelays; len(delays) > 0 {
		slices.Sort(delays)
		d.queueDelay = delays[len(delays)/2]
		d.standingDelay = delays[len(delays)/4]
	} else {
		d.queueDelay -= d.queueDelay / 8
		d.standingDelay -= d.standingDelay / 8
	}
	d.capacity = max(d.capacity, current.computeRate(start, d.jitter))
	rate := current.computeRate(start, 0)
	if current.lastAt-start.lastAt > 2*elapsed {
		rate = current.computeRate(start, elapsed-(current.lastAt-start.lastAt)) // start precedes idle time.
	}
	if d.interval.hasOverflowSample { // The interval may include the end of a burst.
		rate = min(rate, d.getOverflowCapacity())
		d.capacity = min(d.capacity, d.getOverflowCapacity())
	}
	if d.queueDelay > minQueueDelay {
		d.losses.heavyRatio = maxBurstLossRatio
	}
	d.losses.addInterval(packetCount, missedCount, max(rate, d.previousRate) < 0.75*slices.Max(d.provenRates[:]))
	if d.losses.level != lossRandom {
		d.hasOverflowed = true
		d.lossyCount += packetCount - max(missedCount, 0)
	} else if d.jitter == minJitter {
		d.lossyCount = 0
		d.overflow.samples = nil
	}
	d.rampUp.isOver = d.rampUp.isOver || d.isCongested()
	if d.rampUp.tryResume(d.capacity, d.hasOverflowed || d.queueDelay > minQueueDelay) {
		d.congestedCount = 0
	}
	d.updateJitter(elapsed)
	d.updateCapacity(rate, elapsed)
	d.updateGain(rate, elapsed)
	d.updateLossLimit(now, packetCount, missedCount, transport.PayloadRatio*float64(current.byteCount-start.byteCount), elapsed)
	d.previousRate = rate
	d.interval = newInterval(now, current)
}

// getMeasuredRate returns the link's rate according to the spacing of packets, or 0. A policer
// may be slower than the line that spaces them.
func (d *downlink) getMeasuredRate() float64 {
	isPolicedBelow := len(d.overflow.samples) == overflowSampleCount && d.overflow.getRate() < d.rampUp.peakRate/2
	if d.rampUp.isLinkSteady() && !isPolicedBelow {
		return d.rampUp.peakRate
	}
	return d.overflow.getRate()
}

// getOverflowCapacity keeps a sustained rate, which only several congested intervals disprove.
func (d *downlink) getOverflowCapacity() float64 {
	return max(d.getMeasuredRate(), min(d.sustainedRate, d.capacity), minCapacity)
}

// applyOverflowSample does not wait for the end of the interval, since the sources retransmit at their own rates
// until they get a limit.
func (d *downlink) applyOverflowSample(current arrivals) {
	if len(d.overflow.samples) == 1 {
		d.priorCapacity = d.capacity
	}
	d.restartSustainedRate(current)
	d.interval.hasOverflowSample = true
	d.hasOverflowed = true
	d.wasCongested = true
	d.rampUp.isOver = true
	d.losses.level = lossHeavy
	d.jitter = max(d.jitter, maxJitter)
	d.burst = burstMeter{current, current}

	d.capacity = d.getOverflowCapacity()
	d.lowerCapacity(d.capacity)
	d.congestedCount = max(d.congestedCount, 1)
	d.provenRates[d.congestedCount%len(d.provenRates)] = d.capacity
	d.previousRate = min(d.previousRate, d.capacity)
	d.lossLimiter.lowerLinkRate(d.capacity)
}

// undoOverflow returns to the estimate before an overflow that was not the link's.
func (d *downlink) undoOverflow(now time.Time) {
	d.overflow.samples = nil
	d.hasOverflowed = false
	d.wasCongested = false
	d.jitter = minJitter
	d.capacity = max(d.capacity, d.priorCapacity)
	d.interval = newInterval(now, d.overflow.previous)
}

// isPoliced reports whether the loss has lasted too long to be that of the sources' uplinks, which adapt.
func (d *downlink) isPoliced() bool { return d.lossyCount > 14*lossWindowPackets }

// hasQueue reports whether queueDelay has ever exceeded minQueueDelay. Such a link passes no bursts above its rate.
func (d *downlink) hasQueue() bool { return d.losses.heavyRatio == maxBurstLossRatio }

func (d *downlink) isCongested() bool {
	return d.losses.level != lossRandom || d.standingDelay > maxQueueDelay
}

// getLatencyShare returns the weight of an interval of length elapsed: a change takes one latency to show.
func (d *downlink) getLatencyShare(elapsed time.Duration) float64 {
	return min(elapsed.Seconds()/d.getLatency(), 1)
}

func (d *downlink) updateJitter(elapsed time.Duration) {
	step := time.Duration(d.getLatencyShare(elapsed) * float64(d.jitter))
	switch {
	case d.losses.level == lossHeavy:
		d.jitter = min(max(d.jitter+2*step, maxJitter), maxPolicerBurst)
	case d.losses.level == lossElevated && d.isPoliced() && d.jitter < min(4*d.getTransferTime(chunk.BlockSize), maxPolicerBurst):
		d.jitter = min(d.jitter+step, maxPolicerBurst) // Two overlapping blocks are enough to overflow such a link.
	case d.jitter > maxJitter && d.losses.level == lossRandom && (!d.isPoliced() || d.hasQueue()):
		// The sources' uplinks may have caused the loss, and at the rate that was left an interval takes long.
		d.jitter = max(time.Duration(float64(d.jitter)*math.Pow(0.8, elapsed.Seconds()/d.getLatency())), maxJitter)
		if d.jitter == maxJitter {
			d.gain = 1
		}
	case d.isCongested() || d.jitter > maxJitter:
		d.jitter = max(d.jitter-step/5, min(2*d.jitter, maxJitter))
	case d.queueDelay < minQueueDelay:
		d.jitter = max(d.jitter-step/5, minJitter)
	}
}

func (d *downlink) updateCapacity(rate float64, elapsed time.Duration) {
	isConfirmed := d.wasCongested && d.isCongested() || d.losses.level == lossHeavy
	d.wasCongested = d.isCongested()
	if !isConfirmed || d.chargedRate < rate/2 {
		// Any congestion may be chance, or the work of other flows.
		latest := &d.provenRates[d.congestedCount%len(d.provenRates)]
		*latest = max(*latest, min(rate, d.previousRate))
		return
	}
	// The intervals of a link that has collapsed are long.
	for range min(elapsed/minIntervalDuration, 3) {
		d.congestedCount++
		// The link may have been idle for a part of one of the two intervals.
		d.provenRates[d.congestedCount%len(d.provenRates)] = max(rate, d.previousRate)
	}
	d.capacity = max(slices.Max(d.provenRates[:]), d.lossLimiter.measuredRate, minCapacity)
}

// updateGain lowers the gain while the link is full and has a queue, and raises it while requests
// wait somewhere else. A queue at a rate well below the capacity is another flow's.
func (d *downlink) updateGain(rate float64, elapsed time.Duration) {
	// The ramp-up has a gain of its own.
	if !d.interval.isLimited || d.getExpectedCapacity() > d.capacity {
		d.limitedTime = 0
		return
	}
	latency := d.getLatency()
	isFull := rate >= fullRatio*d.capacity
	// A rate shows the requests of one latency ago.
	isLimited := d.limitedTime.Seconds() >= latency
	d.limitedTime += elapsed
	var change float64
	switch {
	case d.losses.level == lossHeavy:
		d.gain = min(d.gain, 1)
		change = -0.2
	case d.losses.level == lossElevated && (isFull || d.gain > 1):
		change = -0.2
	case isFull && d.queueDelay > maxQueueDelay:
		// This node's own queue keeps the rate steady. Beside another flow the rate varies, and capacity is only its
		// recent maximum, so a decrease for each full interval would cede the link to that flow.
		if d.previousRate >= fullRatio*d.capacity {
			change = max((maxQueueDelay-d.queueDelay).Seconds()/latency, -0.5)
		}
	case isLimited && (!isFull || d.queueDelay < minQueueDelay):
		// The second term probes for more capacity, the faster the longer ago the last congestion was.
		change = max(0.99-rate/d.capacity, 0.5*float64(minJitter)/float64(d.jitter)) * min(d.getBurstTolerance(), 1)
	}
	d.gain = min(max(d.gain*(1+gainStep*d.getLatencyShare(elapsed)*change), minGain), maxGain)
}
