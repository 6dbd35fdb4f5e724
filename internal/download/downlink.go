package download

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/transport"
)

const (
	// initialWindow per latency is the capacity before anything has been measured. It covers the first
	// range after a seek, of 256 KiB, and its hashes.
	initialWindow = 18 * chunk.BlockSize
	// The queue in front of the downlink is kept between minQueueDelay and maxQueueDelay.
	minQueueDelay = 15 * time.Millisecond
	maxQueueDelay = 35 * time.Millisecond
	// A queue that another path has met is out of date after maxSameOriginSamples, which take a few intervals.
	maxSameOriginSamples = 16
	// Requests are paced, in bursts of at most pacingBurst. They may exceed the capacity by up to
	// maxPacingGain, but by no more than would build a queue of pacingQueueDelay in one latency.
	pacingBurst      = 30 * time.Millisecond
	maxPacingGain    = 2
	pacingQueueDelay = 75 * time.Millisecond
	// One source may deliver at senderGain times the capacity.
	senderGain = 1.1
	// The link is full from fullRatio of the capacity on.
	fullRatio = 0.9
	// gainStep is the share of the error of the gain that is corrected in one latency.
	gainStep = 0.5

	// maxCapDebt is the debt of the download cap that ordinary pacing causes.
	maxCapDebt = 200 * time.Millisecond

	// fullPacketSize is the payload of a full packet.
	fullPacketSize = 1500 * transport.PayloadRatio
	// minCapacity, in bytes per second, is one block in 4 s.
	minCapacity = chunk.BlockSize / 4

	// An interval has at least minIntervalDuration and minIntervalPackets.
	minIntervalDuration = 100 * time.Millisecond
	minIntervalPackets  = 8
	// These bound the error that is assumed of arrival times.
	minJitter, maxJitter = time.Millisecond, 64 * time.Millisecond
	// A policer passes bursts of up to maxPolicerBurst at any rate, so heavy loss raises the jitter that far.
	maxPolicerBurst = time.Second
	// minGain is below 1 because the RTT of a session that began behind a queue includes that queue.
	// Above maxGain, the requests that have waited at holders overflow the link once their turns come.
	minGain, maxGain = 0.5, 1.8
)

// arrivals are the host's cumulative counters of received packets.
type arrivals struct {
	byteCount, packetCount, missedCount int64
	// lastAt is when the latest packet reached the host, however late the process read it.
	lastAt time.Duration
}

// computeRate returns the payload bytes per second since start, had they taken extraTime longer.
func (a arrivals) computeRate(start arrivals, extraTime time.Duration) float64 {
	return transport.PayloadRatio * float64(a.byteCount-start.byteCount) / max(a.lastAt-start.lastAt+extraTime, 1).Seconds()
}

// downlink estimates the capacity of the node's downlink, and decides when a request may be sent.
//
// The capacity rises whenever bytes arrive faster than it allows. It falls only while a queue or heavy
// loss shows that the link is the bottleneck, so slow, busy or dead sources do not lower it.
type downlink struct {
	// capacity is in payload bytes per second.
	capacity float64
	// isStream selects the estimate of stream_link.go, whose mean rate is streamRate.
	isStream   bool
	streamRate float64
	rampUp     rampUp
	overflow   overflowMeter
	reads      readMeter
	// priorCapacity is the capacity before the first of the overflow's samples.
	priorCapacity float64
	flightLimit
	// roundTrip is the expected RTT to a source.
	roundTrip time.Duration
	// provenRates are the rates of the latest intervals in which the link was the bottleneck, or the higher
	// ones that it has sustained since.
	provenRates    [12]float64
	congestedCount int
	// hasOverflowed is set once the loss has been above what a lossy link explains.
	hasOverflowed bool
	// lossyCount counts the packets that have arrived in lossy intervals since the jitter was last at its minimum.
	lossyCount int64
	// jitter is added to the duration of a burst. It grows with congestion, so that a link that
	// delivers in batches is not overestimated again and again.
	jitter time.Duration
	burst  burstMeter
	// queueDelay is the median of the last interval's samples, and standingDelay their lower quartile.
	queueDelay, standingDelay time.Duration
	// otherSample is the latest of another path than lastSample.
	lastSample, otherSample queueSample
	// sameOriginCount counts the samples since otherSample.
	sameOriginCount int

	// Each outstanding byte is charged one byte per latency of its path. chargedRate is their sum,
	// which may reach gain times the capacity.
	chargedRate float64
	// chargedBytes is outstandingBytes, with those that are overdue discounted.
	outstandingBytes, chargedBytes int
	gain                           float64
	// progressAt is when bytes of a body last arrived, or when idle time ended.
	progressAt time.Time
	// limitedTime is how long the charges have held back requests.
	limitedTime time.Duration

	// rateLimit is the configured cap in payload bytes per second, or 0.
	rateLimit  float64
	tokens     float64
	refilledAt time.Time
	// heldUntil is set while the node's other traffic has used up the cap.
	heldUntil time.Time

	interval    interval
	losses      lossWindow
	lossLimiter lossLimiter
	sourceLoss  sourceLoss
	// sourceOverloadedAt is the latest sign that a source is overloaded.
	sourceOverloadedAt time.Time
	// previousRate and wasCongested describe the last interval.
	previousRate float64
	wasCongested bool
}

type queueSample struct {
	origin *path
	delay  time.Duration
}

// interval collects the evidence for one update of the capacity and the gain.
type interval struct {
	startedAt   time.Time
	start       arrivals
	queueDelays []time.Duration
	// isLimited is set if the charges held back a request.
	isLimited bool
	// hasOverflowSample is set if the link has been measured while it overflowed.
	hasOverflowSample bool
	// excludedCount is its part of the missed packets that sourceLoss attributes to their sources.
	excludedCount int64
	pathCounts    pathPacketCounts
}

func newInterval(now time.Time, start arrivals) interval {
	return interval{startedAt: now, start: start, pathCounts: pathPacketCounts{}}
}

func newDownlink() downlink {
	return downlink{gain: 1, jitter: minJitter, losses: lossWindow{baseRatio: maxRandomLossRatio / 2, heavyRatio: maxRandomLossRatio}}
}

// observeCap holds requests back until debt is paid, and then admits them for one tick whatever others
// have charged since.
func (d *downlink) observeCap(now time.Time, rate int64, debt time.Duration) {
	// The factor allows for the header and the short last packet of a range.
	if rateLimit := 0.99 * transport.PayloadRatio * float64(rate); rateLimit != d.rateLimit {
		d.rateLimit, d.heldUntil = rateLimit, time.Time{}
	}
	if d.heldUntil.IsZero() && debt > maxCapDebt {
		d.heldUntil = now.Add(debt)
	} else if !now.Before(d.heldUntil) {
		d.heldUntil = time.Time{}
	}
}

// isHeldByCap reports whether the download cap allows no further block for now.
func (d *downlink) isHeldByCap() bool {
	return d.rateLimit > 0 && (d.tokens < 0 || !d.heldUntil.IsZero())
}

// resume starts an interval after idle time. roundTrip is the expected RTT to a source.
func (d *downlink) resume(now time.Time, current arrivals, roundTrip time.Duration) {
	if d.capacity == 0 {
		d.capacity = initialWindow / (roundTrip + sourceQueueDelay).Seconds()
		d.capacity = min(d.capacity, cmp.Or(d.rampUp.rememberedRate, d.capacity))
	}
	d.interval = newInterval(now, current)
	d.burst = burstMeter{current, current}
	d.rampUp.burst = d.burst
	d.roundTrip = roundTrip
	d.progressAt = now
	d.chargedRate = 0 // This drops the rounding errors.
	d.queueDelay = 0
	d.standingDelay = 0
	d.lastSample = queueSample{}
	d.gain = min(d.gain, 1)
}

// getRate returns the rate at which the node can download.
func (d *downlink) getRate() float64 {
	if d.rateLimit > 0 {
		return min(d.getExpectedCapacity(), d.rateLimit)
	}
	return d.getExpectedCapacity()
}

// getSpareRate returns the rate that may justify redundant bytes: none during what may be a policer's burst, whose end
// takes the rest of the send ratio.
func (d *downlink) getSpareRate() float64 {
	if d.receivedBytes < maxBurstBytes && !d.rampUp.isLinkSteady() {
		return 0
	}
	return d.getRate()
}

// getExpectedCapacity exceeds the measured capacity only during the ramp-up.
func (d *downlink) getExpectedCapacity() float64 {
	var firstRate float64
	if firstWindow := min(firstWindowShare*d.getTotalDemand(), maxFirstWindow); d.receivedBytes < firstWindow {
		firstRate = firstWindow / (d.roundTrip + sourceQueueDelay).Seconds()
	}
	if d.isStream {
		return max(d.capacity, firstRate)
	}
	return max(d.capacity, d.rampUp.predictCapacity(firstRate, d.sustainedRate > 0))
}

// getTransferTime returns how long size bytes occupy the downlink.
func (d *downlink) getTransferTime(size int64) time.Duration {
	return toDuration(float64(size) / d.getRate())
}

// getLatency returns the mean latency of the charged bytes, in seconds.
func (d *downlink) getLatency() float64 {
	if d.chargedBytes == 0 {
		return sourceQueueDelay.Seconds()
	}
	return float64(d.chargedBytes) / d.chargedRate
}

// admitRequest reports whether the charges and the pacing allow another request.
func (d *downlink) admitRequest(now time.Time) bool {
	capacity := d.getExpectedCapacity()
	if d.chargedRate >= d.gain*capacity {
		d.interval.isLimited = true
		return false
	}
	if float64(d.countFlightBytes(now)) >= min(d.getUnprovenLimit(), d.reads.getFlightLimit(now, d.capacity)) {
		return false
	}
	rate := capacity * (1 + min(pacingQueueDelay.Seconds()/d.getLatency(), maxPacingGain-1)*min(d.getBurstTolerance(), 1))
	if d.isStream {
		rate = maxPacingGain * capacity
	}
	burst := d.getRate() * pacingBurst.Seconds()
	if d.lossLimiter.isActive() {
		rate = min(rate, safeRateShare*d.lossLimiter.linkRate)
		burst = min(burst, rate*pacingBurst.Seconds())
	}
	if d.rateLimit > 0 {
		rate = min(rate, d.rateLimit)
	} else if d.congestedCount == 0 && !d.lossLimiter.isActive() {
		burst = max(burst, initialWindow) // The capacity is only a lower bound yet.
	}
	d.tokens = min(d.tokens+rate*now.Sub(d.refilledAt).Seconds(), burst)
	d.refilledAt = now
	return d.tokens > 0 && !d.isHeldByCap()
}

// countFlightBytes returns what counts toward getUnprovenLimit. Overdue bytes count less as far as others
// have arrived, or once nothing arrives, so that the ranges of a slow or stalled source can be hedged.
func (d *downlink) countFlightBytes(now time.Time) int {
	if now.Sub(d.progressAt) > stallThreshold/2+toDuration(d.getLatency()) {
		return d.chargedBytes
	}
	return max(d.chargedBytes, d.outstandingBytes/2, d.outstandingBytes-int(d.receivedBytes))
}

// getUnprovenLimit stops growing with the first sign of a queue, two intervals before the capacity can fall.
func (d *downlink) getUnprovenLimit() float64 {
	if d.congestedCount > 0 && !d.hasOverflowed {
		return math.MaxInt32
	}
	sustainedRate := min(d.sustainedRate, d.capacity)
	if min(d.lastSample.delay, d.otherSample.delay) > maxQueueDelay {
		return max(d.getFirstWindow(), maxGain*max(slices.Max(d.provenRates[:]), sustainedRate)*d.getLatency())
	}
	return d.getRiskedBytes(d.hasOverflowed, d.rampUp.rememberedRate > 0) + maxPacingGain*sustainedRate*d.getLatency()
}

// isOvercommitted reports whether far more is outstanding than the link can carry, as after a fall of
// its capacity. Those senders would overflow it, and then slow down for long.
func (d *downlink) isOvercommitted() bool {
	return d.wasCongested && float64(d.outstandingBytes-2*chunk.BlockSize) > 16*d.capacity*d.getLatency()
}

// addQueueSample takes the queueing delay that one packet from origin met. The downlink's queue is
// common to all paths, so it is at most the latest delay of another one.
func (d *downlink) addQueueSample(origin *path, delay time.Duration) {
	if d.isStream {
		return
	}
	if origin != d.lastSample.origin {
		d.otherSample = d.lastSample
		d.sameOriginCount = 0
	}
	d.sameOriginCount++
	// A sample without a queue still shows that the delays of origin are its own. One with a queue does not bound its present length.
	if d.sameOriginCount > maxSameOriginSamples && d.otherSample.delay > minQueueDelay {
		d.otherSample = queueSample{}
	}
	d.lastSample = queueSample{origin, delay}
	if d.otherSample.origin != nil {
		delay = min(delay, d.otherSample.delay)
		d.rampUp.isOver = d.rampUp.isOver || delay > minQueueDelay
	}
	d.interval.queueDelays = append(d.interval.queueDelays, max(delay, 0))
}

// getBurstTolerance is 1 while the link has a queue, less while it overflows, and grows while it does neither.
func (d *downlink) getBurstTolerance() float64 { return float64(maxJitter) / float64(d.jitter) }

// getSenderLimit returns wire.Get.MaxRate for p. Once the capacity is known, a source that sent a range much
// faster would overflow a short queue, and after an overflow the sources divide the capacity. The limit
// fades with the congestion, or it would hide a faster link.
func (d *downlink) getSenderLimit(p *path) uint32 {
	if p.isOnTrial() {
		return 0
	}
	share := float64(p.outstandingBytes) / float64(max(d.outstandingBytes, 1))
	if p.outstandingBytes == 0 {
		share = 1 // The limit of a probe also applies to the ranges that its receiver relays.
	}
	if l := &d.lossLimiter; l.isActive() {
		rate := l.linkRate / transport.PayloadRatio / (1 - l.baseRatio)
		if float64(d.outstandingBytes) > 2*l.linkRate*p.getLatency().Seconds()+2*chunk.BlockSize {
			rate = safeRateShare * l.linkRate // The sources have a backlog, so the pace of requests does not limit them.
		}
		return uint32(min(rate*max(share, minSenderShare), math.MaxUint32))
	}
	if d.jitter == minJitter {
		return 0
	}
	return uint32(min(d.capacity*max(senderGain*d.getBurstTolerance(), share)/(1-d.losses.baseRatio), math.MaxUint32))
}

// needsNewLimit reports whether the limit of p, which gets no new request for now, keeps the link
// overflowing or idle.
func (d *downlink) needsNewLimit(p *path) bool {
	limit, stated := cmp.Or(d.getSenderLimit(p), math.MaxUint32), cmp.Or(p.maxRate, math.MaxUint32)
	if limit < stated/2 {
		return d.losses.level == lossHeavy && p.outstandingBytes > 2*chunk.BlockSize
	}
	return limit/2 > stated && float64(p.outstandingBytes) > 2*float64(stated)*p.getLatency().Seconds()+chunk.BlockSize
}

func toDuration(seconds float64) time.Duration {
	return time.Duration(min(seconds, 1e6) * float64(time.Second))
}
