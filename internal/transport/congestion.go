package transport

import (
	"cmp"
	"fmt"
	"time"
)

// Values of Controls.Controller. Their results are in journal/transport-congestion-control.md.
const (
	// ControllerModel, the default, paces all sessions by one estimate of the node's uplink. A
	// session gets an estimate of its own only after it meets a slower bottleneck.
	ControllerModel = "model"
	// ControllerReno is the loss-based controller of RFC 9002, for control runs. It collapses under
	// random loss.
	ControllerReno = "reno"
)

func checkController(name string) error {
	if name != "" && name != ControllerModel && name != ControllerReno {
		return fmt.Errorf("transport: unknown Controls.Controller %q: expected %q or %q", name, ControllerModel, ControllerReno)
	}
	return nil
}

const (
	initialWindow = 10 * maxDatagramSize
	// controlWindow is what control traffic may have in flight beyond the congestion window.
	controlWindow = 32 << 10
	// pathEstimateTTL is the idle time after which a session forgets its bottleneck.
	pathEstimateTTL = 10 * time.Second
	// rateLimitTTL is how long the limit that a peer has asked for applies.
	rateLimitTTL = 30 * time.Second
)

// congestion is one session's congestion state.
type congestion struct {
	delay      delayEstimator
	dispersion dispersionMeter
	// delayedAt is when a packet last met a queue, or might have unnoticed.
	delayedAt instant
	// trend belongs to the uplink's queueDetector, and losses to its lossDetector.
	trend  delayTrend
	losses sessionLosses
	// path paces the session while path.isMeasured. Otherwise it only watches for a bottleneck.
	path      estimator
	overflow  overflowLimiter
	transient transientLoss
	// rateLimit is the peer's, and applies until rateLimitUntil.
	rateLimit      float64
	rateLimitUntil instant
	pacer          pacer
	// burstLeft is what remains of the burst that pacer last allowed.
	burstLeft int
	// isWaiting is set while data waits for pacer.
	isWaiting bool
	reno      *reno
	// readShare is the session's part of readQueue.flowCount.
	readShare timeAverage
}

func (s *session) resetCongestion() {
	randomLoss := lossAverage{ratio: s.endpoint.uplink.randomLoss.ratio, weight: fullIntervalPackets}
	s.congestion = congestion{delayedAt: s.endpoint.now, path: newEstimator(unlimitedRate, randomLoss)}
	if s.endpoint.config.Controls.Controller == ControllerReno {
		s.congestion.reno = newReno()
	}
}

func (c *congestion) getDeadline() instant {
	if !c.isWaiting {
		return never
	}
	return c.pacer.next
}

func (c *congestion) getRateLimit(now instant) float64 {
	if now >= c.rateLimitUntil {
		return unlimitedRate
	}
	return c.rateLimit
}

// getCapacity returns unlimitedRate unless the session has a limit of its own.
func (c *congestion) getCapacity(now instant) float64 {
	return min(c.path.capacity, c.getRateLimit(now), c.overflow.getRate())
}

// hasBottleneck reports whether the session has met a queue or heavy loss.
func (c *congestion) hasBottleneck() bool { return c.path.isMeasured || c.overflow.isActive() }

func (c *congestion) getBurstSize(rate float64) int {
	if c.overflow.isActive() {
		return int(rate * time.Millisecond.Seconds()) // The queue may be too short for a longer burst.
	}
	return c.path.getBurstSize(rate)
}

// isPaced reports whether the session's own pacer applies.
func (s *session) isPaced() bool {
	e, c := s.endpoint, &s.congestion
	return c.path.isMeasured || c.getCapacity(e.now) < e.uplink.getPacingRate(e.now)
}

// LimitRate paces the request's session at no more than rate IP bytes per second, because the peer has
// asked for that. 0 ends the limit.
func (r *Request) LimitRate(rate uint32) {
	e, c := r.session.endpoint, &r.session.congestion
	e.lock()
	defer e.mutex.Unlock()
	if rate == 0 && c.rateLimitUntil == 0 {
		return
	}
	c.rateLimit = max(cmp.Or(float64(rate), unlimitedRate), minCapacity)
	c.rateLimitUntil = e.now + rateLimitTTL
	c.overflow.raiseLimit(c.rateLimit / 2)
	// At a few packets a second each probe takes seconds, and the peer knows its link better.
	if floor := min(c.rateLimit/2, timingNoiseRate); c.path.capacity < floor {
		c.path.apply(e.now, evidence{kind: evidenceDelivery, rate: floor})
		c.path.scheduleProbe(e.now, 0.5)
	}
}

// getWindow bounds the bytes in flight when ACKs stop. In normal operation the pacers limit first.
func (s *session) getWindow() int {
	c, u, rtt := &s.congestion, &s.endpoint.uplink, &s.recovery.rtt
	if c.reno != nil {
		return c.reno.window
	}
	rate := min(c.getCapacity(s.endpoint.now), u.getCapacity())
	window := rate * (max(rtt.minimum, rtt.smoothed-c.delay.queue)*2 + 4*maxAckDelay).Seconds()
	if !u.isMeasured {
		window = min(window, unmeasuredWindow)
	}
	return int(min(max(window, initialWindow), maxNumber))
}

// isWindowOpen reports whether the session's own window and pacer allow a packet of class. If
// only the pacer refuses, it arranges a timer.
func (s *session) isWindowOpen(class Class) bool {
	c, excess := &s.congestion, s.recovery.bytesInFlight-s.getWindow()
	if class == ClassControl {
		return excess < controlWindow || s.recovery.isProbeQueued
	}
	if excess >= 0 {
		return false
	}
	if c.burstLeft <= 0 && c.pacer.next > s.endpoint.now && s.isPaced() {
		c.isWaiting = true
		c.pacer.isBacklogged = true
		return false
	}
	return true
}

// recordSend charges p to the pacers, and reports whether it begins a probe, whose measurement
// needs a timestamp from its start.
func (s *session) recordSend(p *sentPacket, class Class) (isProbeStart bool) {
	e, c, u := s.endpoint, &s.congestion, &s.endpoint.uplink
	rtt := s.recovery.rtt.smoothed
	u.recover(e.now)
	if class != ClassControl {
		u.recordBulkSender(e.now, s.localID)
	}
	s.expirePathEstimate()
	previousPath, previousUplink, isPaced := c.path.current, u.current, s.isPaced()
	// Intervals are in virtual time, so that a sender that makes up for a late timer shows no gap.
	start := min(u.pacer.getStart(e.now), e.now)
	if isPaced {
		start = max(start, min(c.pacer.getStart(e.now), e.now))
	}
	isProbeStart = u.advanceInterval(start, rtt, s.getUplinkBacklog()) && u.current.gain > 1
	pathBacklog := 0
	if c.path.isMeasured {
		pathBacklog = s.getQueuedBytes()
	}
	isPathProbeStart := c.path.advanceInterval(start, rtt, pathBacklog) && c.path.current.gain > 1
	s.chargePacers(p, isPaced)
	// On a short path, an interval is acknowledged in full before this packet ends it.
	s.evaluateIntervals(previousPath, previousUplink)
	return isProbeStart || isPathProbeStart
}

// chargePacers shortens a run to what fits into the session's burst and the current intervals.
func (s *session) chargePacers(p *sentPacket, isPaced bool) {
	e, c, u := s.endpoint, &s.congestion, &s.endpoint.uplink
	uplinkCost := getDuration(p.size, u.getPacingRate(e.now))
	var pathCost time.Duration
	if isPaced {
		rate := min(c.path.getRate(e.now), c.getRateLimit(e.now), c.overflow.getRate())
		if c.burstLeft <= 0 && c.pacer.next <= e.now {
			c.burstLeft = c.getBurstSize(rate)
		}
		pathCost = getDuration(p.size, rate)
		p.count = min(p.count, max(divideUp(c.burstLeft, p.size), 1))
	}
	cost := max(uplinkCost, pathCost)
	if rtt := s.recovery.rtt.smoothed; p.count > 1 {
		p.count = min(p.count, u.current.getRoom(cost, u.getIntervalDuration(rtt)), c.path.current.getRoom(cost, c.path.getIntervalDuration(rtt)))
	}
	p.pacedAt = u.pacer.charge(e.now, time.Duration(p.count)*uplinkCost)
	uplinkEnd, lastPacedAt := u.pacer.next, u.pacer.next-uplinkCost
	if isPaced {
		c.burstLeft -= p.getByteCount()
		p.pacedAt = max(p.pacedAt, c.pacer.charge(e.now, time.Duration(p.count)*pathCost))
		c.pacer.isBacklogged = false
		lastPacedAt = max(lastPacedAt, c.pacer.next-pathCost)
		uplinkEnd = max(uplinkEnd, lastPacedAt+min(cost, intervalGap))
	}
	p.spacing = (lastPacedAt - p.pacedAt) / time.Duration(max(p.count-1, 1))
	p.uplinkInterval = u.addPackets(s.localID, p, uplinkEnd)
	p.pathInterval = c.path.addPackets(s.localID, p, lastPacedAt+cost)
}

// getUplinkBacklog returns the bytes available for a probe of the uplink that starts with s.
func (s *session) getUplinkBacklog() (byteCount int) {
	if s.accept != nil || s.congestion.getCapacity(s.endpoint.now) < s.endpoint.uplink.capacity/2 {
		return 0
	}
	for _, queued := range s.endpoint.scheduler.queuedBytes {
		byteCount += int(min(queued, MaxBodySize))
	}
	return byteCount
}

// expirePathEstimate ends a session's own estimate once its bottleneck is no slower than the uplink.
func (s *session) expirePathEstimate() {
	e, path := s.endpoint, &s.congestion.path
	minRatio := 0.8
	switch {
	case path.collapsedAt <= e.uplink.collapsedAt:
		minRatio = 0.2 // The session has probably measured its share of the uplink.
	case e.uplink.soleSession == s.localID && e.now < e.uplink.collapsedAt+limitTTL:
		minRatio = 0.5 // The session's intervals will correct the uplink's new estimate.
	}
	isExplained := path.capacity >= minRatio*e.uplink.getCapacity()
	if path.isMeasured && (isExplained || e.now-s.recovery.lastSentAt > pathEstimateTTL) {
		path.apply(e.now, evidence{kind: evidenceExpiry})
	}
}

// recordArrival handles the receive timestamp of the newest of the packets that an ACK acknowledges.
func (s *session) recordArrival(acked packetList, ack *ackFrame) {
	e, c, p := s.endpoint, &s.congestion, acked.last
	c.delay.addSample(p.sentAt, ack.receivedAt)
	if p.train != nil {
		p.train.addArrivals(acked, ack.receivedAt)
	}
	if p.isPadding {
		return
	}
	c.dispersion.addArrivals(acked, ack.receivedAt)
	s.recovery.packetSpacing = getDuration(maxDatagramSize, min(c.getCapacity(e.now), e.uplink.capacity))

	// A packet late in a burst waits for the earlier ones even if no queue stands.
	burstDelay := max(p.getLastPacedAt()-p.sentAt, 0)
	point := delayPoint{p.getLastPacedAt(), max(c.delay.queue-burstDelay, 0)}
	for _, v := range [...]*interval{p.uplinkInterval, p.pathInterval} {
		v.addDelay(s.localID, point)
		v.isShared = ack.isShared
	}
	c.path.addQueueDelay(e.now, p.sentAt, point.delay, c.delay.queue)
	hasBase := e.now-s.createdAt > minBaseAge
	if point.delay > sharedQueueLimit || !hasBase {
		c.delayedAt = e.now
	}
	e.uplink.addWitness(s.localID)
	if !s.isOwnBottleneck() {
		e.uplink.addQueueDelay(e.now, p.sentAt, point.delay-e.uplink.getReaderQueue(ack.isShared), c.delay.queue)
		e.uplink.addDelaySample(e.now, &c.trend, delaySample{p.sentAt, c.delay.oneWay - burstDelay, point.delay, ack.isShared, hasBase})
	}
}

// addQueueDelay takes a packet's delay against the pacing schedule, and against the time it was sent.
func (m *estimator) addQueueDelay(now, sentAt instant, pacedDelay, delay time.Duration) {
	m.maxQueueDelay = max(m.maxQueueDelay, delay)
	if sentAt >= m.delayValidAt {
		m.apply(now, m.standing.addDelay(now, pacedDelay, getDuration(maxDatagramSize, m.capacity)))
	}
}

// recordDelivery handles the acknowledgement or loss of p. Only an acknowledged p can be a run.
func (s *session) recordDelivery(p *sentPacket, isAcked bool) {
	e, c := s.endpoint, &s.congestion
	if p.train != nil {
		p.train.resolvePacket(isAcked)
	}
	if p.isPadding {
		return
	}
	if c.reno != nil && (isAcked || !p.isMTUProbe) {
		c.reno.recordDelivery(e.now, p, isAcked)
	}
	s.recordUplinkDelivery(p, isAcked)
	if p.number < c.transient.endNumber {
		return
	}
	hadBottleneck := c.hasBottleneck()
	s.recordPathDelivery(p, isAcked)
	if !hadBottleneck && c.hasBottleneck() {
		s.dismissBottleneck()
	}
}

func (s *session) recordPathDelivery(p *sentPacket, isAcked bool) {
	e, c := s.endpoint, &s.congestion
	if isAcked {
		c.overflow.addDelivery(e.now, p.count, p.getByteCount(), s.recovery.rtt.smoothed, e.uplink.capacity)
	} else if p.size >= baseDatagramSize && !p.isMTUProbe && !e.uplink.isSlow() {
		c.overflow.addLoss(e.now, p.size, &s.recovery, min(c.getCapacity(e.now), e.uplink.capacity))
	}
	if !isAcked && p.number < s.recovery.outageEnd {
		return
	}
	c.path.resolvePackets(e.now, p.pathInterval, p.count, isAcked)
	e.uplink.resolvePackets(e.now, p.uplinkInterval, p.count, isAcked)
	s.evaluateIntervals(p.pathInterval, p.uplinkInterval)
}

func (s *session) evaluateIntervals(pathInterval, uplinkInterval *interval) {
	e, path := s.endpoint, &s.congestion.path
	switch result, isComplete := path.takeSample(pathInterval); {
	case !isComplete:
	case path.isMeasured:
		path.updateProbing(e.now, pathInterval, result, e.config.Random)
		path.apply(e.now, path.classifySample(result, true))
	case pathInterval.start >= e.uplink.collapsedAt:
		path.apply(e.now, classifyUnpacedSample(pathInterval, result))
	}
	if result, isComplete := e.uplink.takeSample(uplinkInterval); isComplete {
		e.applyUplinkSample(uplinkInterval, result)
	}
}
