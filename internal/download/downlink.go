package download

import (
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/transport"
)

const (
	// initialCapacity is assumed, in bytes per second, until the first measurement.
	initialCapacity = 4e6
	minCapacity     = 64e3

	sampleInterval = 100 * time.Millisecond
	// capacitySamples is the length of the maximum filter. Only intervals in which the budget was
	// used up can push a sample out, so slow holders and idle time do not erode the estimate.
	capacitySamples = 30
	startupSamples  = 10
	averageTime     = 400 * time.Millisecond

	// minGain is below 1 because a holder first contacted behind a queue has that queue in its RTT.
	minGain, initialGain, maxGain = 0.5, 1.7, 2.2
	gainIncrease, gainDecrease    = 0.1, 0.05
	// The gain rises below lowRatio of the estimated capacity, and falls above fullRatio.
	lowRatio, fullRatio = 0.94, 0.98
	// Timing noise can keep a full link below fullRatio, so it is also full with minFullQueue at
	// queuedRatio. A queue at a lower rate is another flow's. See journal/link-estimates.md.
	minFullQueue = 20 * time.Millisecond
	queuedRatio  = 0.85
	// gainDecrease applies at a queue of targetQueue, and is proportional to it within these factors.
	targetQueue                          = 60 * time.Millisecond
	minDecreaseFactor, maxDecreaseFactor = 0.3, 3

	// pieceDuration is the time that one range takes on the downlink.
	pieceDuration  = 30 * time.Millisecond
	maxPieceBlocks = 32
	// rangePayloadRatio converts the cap on IP bytes. It allows for a range's header and short last packet.
	rangePayloadRatio = 0.99 * transport.PayloadRatio

	// Short of CPU, more outstanding bytes would only wait longer to be read, and smaller ranges
	// would cost more per byte (journal/cpu-overload.md).
	cpuBoundGain        = 1.3
	cpuBoundPieceBlocks = 8
)

// downlink decides how much may be requested at once. Each outstanding byte uses a rate of one
// byte per round trip to its holder, and the sum is kept at gain × capacity. The gain rises while
// the link is not full and falls while it is, the faster the longer the queue in front of it.
type downlink struct {
	capacity float64
	gain     float64
	queue    queueMeter
	// limit is the configured cap in bytes per second, or 0, and tokens its bucket.
	limit, tokens float64
	refilledAt    time.Time

	samples     [capacitySamples]float64
	sampleCount int

	intervalStart             time.Time
	intervalBytes             int
	previousRate, averageRate float64
	// getStats returns the transport's counters, which were startStats at intervalStart.
	getStats   func() transport.Stats
	startStats transport.Stats
	// isLimited is set if the budget held back a request in this interval.
	isLimited bool
	// holdersBusyAt is the last sign that requests wait at their holders. Unless the link has a queue,
	// they then use up the budget without filling it, which says nothing about its capacity.
	holdersBusyAt time.Time
	// fullAt is the end of the last interval in which the link was nearly full.
	fullAt time.Time
	// timeoutMargin is the transport's. While it is positive, the CPU limits the rate.
	timeoutMargin time.Duration
}

func (d *downlink) isShortOfCPU() bool { return d.timeoutMargin > 0 }

func newDownlink(limit int64, getStats func() transport.Stats) downlink {
	return downlink{capacity: initialCapacity, gain: initialGain, limit: float64(limit), getStats: getStats}
}

// resume starts a new interval after idle time.
func (d *downlink) resume(now time.Time) {
	d.intervalStart, d.intervalBytes, d.previousRate, d.isLimited = now, 0, 0, false
	d.queue, d.averageRate = queueMeter{}, d.capacity/2
}

// getBudget returns the rate that outstanding requests may use, in bytes per second.
func (d *downlink) getBudget() float64 { return d.capacity * d.gain }

// getPieceBlocks returns the largest range to request, in blocks.
func (d *downlink) getPieceBlocks() int {
	rate := d.capacity
	if d.limit > 0 {
		rate = min(rate, d.limit)
	} else if d.isShortOfCPU() {
		rate = max(rate, cpuBoundPieceBlocks*chunk.BlockSize/pieceDuration.Seconds())
	}
	return min(max(int(rate*pieceDuration.Seconds()/chunk.BlockSize), 1), maxPieceBlocks)
}

// hasTokens reports whether the configured cap allows another request.
func (d *downlink) hasTokens(now time.Time) bool {
	if d.limit == 0 {
		return true
	}
	d.tokens = min(d.tokens+rangePayloadRatio*d.limit*now.Sub(d.refilledAt).Seconds(), d.limit*2*tickInterval.Seconds())
	d.refilledAt = now
	return d.tokens > 0
}

func (d *downlink) recordRequest(size int) { d.tokens -= float64(size) }

func (d *downlink) recordBytes(count int) { d.intervalBytes += count }

// measureRate returns the rate of the interval that ends now. A process that wakes up late reads
// faster than its link delivers, so the rate is bounded by that at which the packets arrived.
func (d *downlink) measureRate(elapsed time.Duration) float64 {
	start, end := d.startStats, d.getStats()
	d.startStats = end
	rate := float64(d.intervalBytes) / elapsed.Seconds()
	if d.previousRate == 0 {
		return rate // The previous arrival precedes idle time.
	}
	arrivalRate := float64(end.ReceivedBytes-start.ReceivedBytes) / max(end.ReceivedAt-start.ReceivedAt, 1).Seconds()
	return min(rate, transport.PayloadRatio*arrivalRate)
}

// update closes the current interval if it is over.
func (d *downlink) update(now time.Time) {
	elapsed := now.Sub(d.intervalStart)
	if elapsed < sampleInterval {
		return
	}
	rate := d.measureRate(elapsed)
	// A burst must not pass for capacity. Two intervals smooth it out at the start, when the estimate
	// has to grow quickly, and about five later.
	smoothedRate := (rate + d.previousRate) / 2
	d.averageRate += (rate - d.averageRate) * min(elapsed.Seconds()/averageTime.Seconds(), 1)
	if d.sampleCount >= startupSamples {
		smoothedRate = min(smoothedRate, 1.05*d.averageRate)
	}
	queueDelay := d.queue.getDelay()
	hasQueue := queueDelay > minFullQueue
	areHoldersBusy := now.Sub(d.holdersBusyAt) < time.Second && !hasQueue
	// A link far below initialCapacity fills before the budget is used up.
	isBottleneck := d.isLimited && !areHoldersBusy || hasQueue && d.sampleCount < startupSamples
	if isBottleneck || smoothedRate > d.capacity {
		d.addSample(smoothedRate)
	}
	gainLimit := maxGain
	if d.isShortOfCPU() {
		gainLimit = cpuBoundGain
	} else if areHoldersBusy && smoothedRate < 0.7*d.capacity {
		gainLimit *= 2
	}
	d.gain = min(max(d.gain+d.computeGainChange(rate, queueDelay), minGain), gainLimit)
	if d.isLimited && rate > 0.8*d.capacity {
		d.fullAt = now
	}
	d.intervalStart, d.intervalBytes, d.previousRate, d.isLimited = now, 0, rate, false
}

func (d *downlink) computeGainChange(rate float64, queueDelay time.Duration) float64 {
	isQueued := queueDelay > minFullQueue && d.averageRate > queuedRatio*d.capacity
	switch {
	case isQueued || rate >= fullRatio*d.capacity && rate < 1.1*d.previousRate:
		return -gainDecrease * min(max(float64(queueDelay)/float64(targetQueue), minDecreaseFactor), maxDecreaseFactor)
	case d.isLimited && rate < lowRatio*d.capacity:
		return gainIncrease
	}
	return 0
}

func (d *downlink) addSample(rate float64) {
	d.samples[d.sampleCount%capacitySamples] = rate
	d.sampleCount++
	d.capacity = minCapacity
	// The first samples only show the round trips before any data.
	if d.sampleCount < startupSamples {
		d.capacity = initialCapacity
	}
	for _, sample := range d.samples {
		d.capacity = max(d.capacity, sample)
	}
}
