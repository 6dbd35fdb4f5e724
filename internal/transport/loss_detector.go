package transport

import (
	"math"
	"time"
)

const (
	maxRandomLoss = 0.11
	// lossMemory is the number of packets over which the random loss ratio is averaged.
	lossMemory = 1000

	// A window of the lossDetector lasts lossWindowDuration, and until it has minLossWindowPackets.
	lossWindowDuration    = 200 * time.Millisecond
	maxLossWindowDuration = 3 * time.Second
	minLossWindowPackets  = 24
	// collapseWindowCount consecutive windows outlast the losses that the end of an outage reveals.
	overflowWindowCount, collapseWindowCount = 2, 3
)

// lossCount counts the packets whose outcome is known.
type lossCount struct{ packetCount, lostCount int }

func (c *lossCount) addPackets(count int, isAcked bool) {
	c.packetCount += count
	if !isAcked {
		c.lostCount += count
	}
}

// exceedsChance reports whether the losses exceed those of randomLoss by deviationCount standard
// deviations plus margin packets.
func (c lossCount) exceedsChance(randomLoss, deviationCount, margin float64) bool {
	expected := float64(c.packetCount) * randomLoss
	return float64(c.lostCount) > expected+deviationCount*math.Sqrt(expected)+margin
}

// lossAverage is the loss ratio of packets that met no congestion, over weight packets.
type lossAverage struct{ ratio, weight float64 }

// unknownLoss is the middle of the tolerated range, with a weight that the first interval outweighs.
var unknownLoss = lossAverage{ratio: maxRandomLoss / 2, weight: fullIntervalPackets / 2}

func (a *lossAverage) add(losses lossCount) {
	count := float64(losses.packetCount)
	if ratio := float64(losses.lostCount) / count; ratio < 2.5*maxRandomLoss {
		a.weight = min(a.weight, lossMemory) + count
		a.ratio = min(a.ratio+(ratio-a.ratio)*count/a.weight, maxRandomLoss)
	}
}

// lossDetector finds an uplink that carries less than is sent. The losses of one interval are mostly
// chance or one reader's full queue, so they must last, and affect more than one session.
type lossDetector struct {
	window lossWindow
	// deliveredRate is that of the previous window, in bytes per second.
	deliveredRate float64
	// These count the consecutive windows with excess loss, and with signs of a far slower link.
	lossyCount, collapsedCount int
	// soleLossyCount counts those in which one session sent nearly everything, with heavy loss.
	soleLossyCount int
	// validAt is when loss last lowered the capacity to a slow uplink's. Sessions learn for seconds of the
	// losses before that, which say nothing about the new capacity.
	validAt instant
}

// isOverflowing reports whether the absence of a queue may only mean that the uplink has no room for one.
func (d *lossDetector) isOverflowing() bool {
	return d.deliveredRate < timingNoiseRate && d.window.total.exceedsChance(maxRandomLoss, 1, 1)
}

// lossWindow collects the outcomes of the packets of all sessions.
type lossWindow struct {
	startAt    instant
	ackedBytes int
	lossCount

	// The other fields leave out the sessions that have a bottleneck of their own. worst is the count of
	// the session with the most losses.
	total, worst lossCount
	// undelayed counts the packets of sessions that have met no queue lately.
	undelayed lossCount
	minDelay  time.Duration
	hasQueue  bool
	// hasUnpacedSession is set if one of them has met no bottleneck.
	hasUnpacedSession bool
}

// sessionLosses is one session's part of the window that began at startAt.
type sessionLosses struct {
	lossCount
	startAt instant
}

func (d *lossDetector) startWindow(now instant) { d.window = lossWindow{startAt: now, minDelay: never} }

// addBytes counts any packet, and precedes addPackets.
func (d *lossDetector) addBytes(now instant, ackedBytes int) {
	if now > d.window.startAt+maxLossWindowDuration {
		*d = lossDetector{validAt: d.validAt}
		d.startWindow(now)
	}
	d.window.ackedBytes += ackedBytes
}

// addPackets counts full packets of the session that c belongs to, and reports whether the window is over.
func (d *lossDetector) addPackets(now instant, c *congestion, count int, isAcked, isOwnBottleneck bool) (isWindowOver bool) {
	w := &d.window
	w.addPackets(count, isAcked)
	if !isOwnBottleneck {
		w.addOutcome(c, count, isAcked)
	}
	// A session that began behind a full queue sees no delay, but its packets are still dispersed.
	w.hasQueue = w.hasQueue || c.delay.queue > sharedQueueLimit || c.dispersion.getRate() < 4*d.deliveredRate
	return now >= w.startAt+lossWindowDuration && w.packetCount >= minLossWindowPackets
}

func (w *lossWindow) addOutcome(c *congestion, count int, isAcked bool) {
	losses := &c.losses
	if losses.startAt != w.startAt {
		*losses = sessionLosses{startAt: w.startAt}
	}
	w.minDelay = min(w.minDelay, c.delay.queue)
	w.hasUnpacedSession = w.hasUnpacedSession || !c.hasBottleneck()
	w.total.addPackets(count, isAcked)
	if c.delayedAt < w.startAt-lossWindowDuration {
		w.undelayed.addPackets(count, isAcked)
	}
	losses.addPackets(count, isAcked)
	if losses.lostCount >= w.worst.lostCount {
		w.worst = losses.lossCount
	}
}

// computeUndroppedRate returns the part of capacity that a slow uplink without a long queue has not dropped, and 0 for
// any other. The acknowledged bytes understate such a link: in a crowd, half of it carries ACKs, busy datagrams and the
// answers to dials that have timed out. An estimate that follows them delays every handshake, and then stays low.
func (w *lossWindow) computeUndroppedRate(capacity float64) float64 {
	if capacity >= timingNoiseRate || w.minDelay > maxTimingNoise {
		return 0
	}
	return capacity * float64(w.packetCount-w.lostCount) / float64(w.packetCount)
}

func (d *lossDetector) endWindow(now instant, capacity, randomLoss float64) evidence {
	w := d.window
	d.startWindow(now)
	previousRate := d.deliveredRate
	d.deliveredRate = float64(w.ackedBytes) / (now - w.startAt).Seconds() / (1 - randomLoss)
	bestRate := max(previousRate, d.deliveredRate)
	carriedRate := max(d.deliveredRate, w.computeUndroppedRate(capacity))

	// The session with the most losses is left out, since its own path may cause them.
	others := lossCount{w.total.packetCount - w.worst.packetCount, w.total.lostCount - w.worst.lostCount}
	// An uplink drops every session's packets alike, and a reader's full queue only those that it delays.
	halfExcess := (randomLoss + float64(w.total.lostCount)/float64(max(w.total.packetCount, 1))) / 2
	isSelective := w.undelayed.packetCount >= minLossWindowPackets && !w.undelayed.exceedsChance(halfExcess, 1, 0)
	isLossy := others.exceedsChance(randomLoss, 2, 0.5) && !isSelective
	isLimited := isLossy || w.minDelay > maxTimingNoise || !w.hasUnpacedSession
	d.lossyCount = countConsecutive(d.lossyCount, isLossy && bestRate > capacity/3)
	// Sessions that lose nearly everything learn of it one at a time, so a window may show only one.
	isSuspected := others.packetCount > 0 && isLimited || d.collapsedCount > 0 && 2*w.lostCount > w.packetCount
	d.collapsedCount = countConsecutive(d.collapsedCount, isSuspected && carriedRate < capacity/2)
	isSole := others.packetCount <= w.packetCount/8
	d.soleLossyCount = countConsecutive(d.soleLossyCount, isSole && w.worst.exceedsChance(maxRandomLoss, 1, 1))
	switch {
	case d.collapsedCount >= collapseWindowCount:
		d.lossyCount = 0
		return evidence{kind: evidenceCollapse, rate: max(bestRate, carriedRate), weight: fullWeight}
	case d.lossyCount == overflowWindowCount, d.lossyCount > 0 && capacity < timingNoiseRate:
		// On a slow uplink, one window outlasts several raises of the capacity.
		d.lossyCount = 0
		// The packets were paced at the capacity, however few there were.
		lossRatio := float64(others.lostCount) / float64(others.packetCount)
		if w.undelayed.packetCount >= minLossWindowPackets {
			lossRatio = min(lossRatio, float64(w.undelayed.lostCount)/float64(w.undelayed.packetCount))
		}
		return evidence{kind: evidenceOverflow, rate: capacity * min(max(1-lossRatio, 0.5), 1/fineStep)}
	}
	return evidence{}
}

func countConsecutive(count int, isMet bool) int {
	if !isMet {
		return 0
	}
	return count + 1
}
