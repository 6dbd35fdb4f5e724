package transport

import (
	"fmt"
	"time"
)

// Values of Controls.Controller. The alternatives exist for comparisons and control runs; their
// results are in journal/transport-congestion-control.md.
const (
	// ControllerModel, the default, paces all sessions by one model of the node's uplink. A
	// session gets a model of its own only after it meets a slower bottleneck.
	ControllerModel = "model"
	// ControllerSessionModel gives every session its own model, starting from ten packets per
	// round trip. It never overshoots a slow peer, but a short transfer takes twice as long.
	ControllerSessionModel = "session-model"
	// ControllerReno is the loss-based controller of RFC 9002, which collapses under random loss.
	ControllerReno = "reno"
)

func checkController(name string) error {
	switch name {
	case "", ControllerModel, ControllerSessionModel, ControllerReno:
		return nil
	}
	return fmt.Errorf("transport: unknown Controls.Controller %q: expected %q, %q or %q", name, ControllerModel, ControllerSessionModel, ControllerReno)
}

const (
	// initialUplinkRate is a typical home uplink. unmeasuredWindow bounds the damage if it is too high.
	initialUplinkRate = 20e6 / 8
	unmeasuredWindow  = 128 << 10
	unlimitedRate     = 1e12

	initialWindow = 10 * maxDatagramSize
	// controlWindow is what control traffic may have in flight beyond the congestion window.
	controlWindow = 32 << 10
	// pathQueueLimit is the queueing delay at which a slow delivery counts as a bottleneck of the
	// session's path, and not as a reader's downlink absorbing a burst that it asked for.
	pathQueueLimit = 50 * time.Millisecond
	// pathModelLifetime is the idle time after which a session forgets its bottleneck.
	pathModelLifetime = 2 * time.Second
)

// uplink is the congestion state that all sessions share.
type uplink struct {
	model     model
	pacer     pacer
	meter     rateMeter
	headroom  headroom
	growth    queueGrowth
	overflow  lossWindow
	heavyLoss heavyLossDetector
	// isModeled is false under the controllers that know only their own session.
	isModeled bool
	rateLimit float64
	// lastLowSource is the last session whose own bottleneck was counted against the uplink.
	lastLowSource sessionID
}

func newUplink(config Config) uplink {
	name := config.Controls.Controller
	u := uplink{model: newModel(initialUplinkRate, initialRandomLoss), isModeled: name == "" || name == ControllerModel, rateLimit: unlimitedRate}
	if config.UploadRate > 0 {
		u.rateLimit = float64(config.UploadRate)
	}
	return u
}

func (u *uplink) getCapacity() float64 { return min(u.model.capacity, u.rateLimit) }

func (u *uplink) getRate(now instant) float64 {
	if !u.isModeled {
		return u.rateLimit
	}
	return min(u.model.getRate(now), u.rateLimit)
}

func (u *uplink) getDialRate() float64 {
	if u.model.isMeasured {
		return u.getCapacity()
	}
	return min(slowUplinkRate, u.rateLimit)
}

func (u *uplink) isLossy() bool { return u.model.randomLoss > 0.005 }

func (u *uplink) recordUntracked(now instant, size int) {
	// Packets that the pacer cannot delay must not push it out of reach of those that it can.
	if u.pacer.next-now < 2*maxControlDelay {
		u.pacer.charge(now, getDuration(size, u.getRate(now)))
	}
	if v := u.model.current; v != nil && !v.isClosed && now <= v.end+intervalGap {
		v.sentBytes, v.untrackedBytes = v.sentBytes+size, v.untrackedBytes+size
		v.end = max(v.end, u.pacer.next)
	}
}

// congestion is one session's congestion state.
type congestion struct {
	startedAt instant
	delay     delayEstimator
	trend     delayTrend
	// losses belongs to the uplink's overflow, and heavyLosses to its heavyLoss.
	losses, heavyLosses sessionLosses
	// model paces the session while model.isMeasured. Otherwise it only watches for a bottleneck.
	model model
	pacer pacer
	// burstLeft is what remains of the burst that pacer last allowed.
	burstLeft int
	// isWaiting is set while data waits for pacer.
	isWaiting bool
	reno      *reno
	// readShare is the session's part of readQueue.flowCount.
	readShare timeAverage
}

func (s *session) resetCongestion() {
	s.congestion = congestion{startedAt: s.endpoint.now, model: newModel(unlimitedRate, s.endpoint.uplink.model.randomLoss)}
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

// LimitRate paces the request's session at no more than rate bytes per second, because the peer has
// asked for that. 0 means no limit.
func (r *Request) LimitRate(rate uint32) {
	e := r.session.endpoint
	e.lock()
	defer e.mutex.Unlock()
	if rate > 0 {
		r.session.congestion.model.setCapacity(e.now, float64(rate))
	}
}

// getWindow bounds the bytes in flight when ACKs stop. In normal operation the pacers limit first.
func (s *session) getWindow() int {
	c, u, rtt := &s.congestion, &s.endpoint.uplink, &s.recovery.rtt
	if c.reno != nil {
		return c.reno.window
	}
	rate := c.model.capacity
	if u.isModeled {
		rate = min(rate, u.getCapacity())
	}
	window := rate * (max(rtt.minimum, rtt.smoothed-c.delay.queue)*2 + 4*maxAckDelay).Seconds()
	if u.isModeled && !u.model.isMeasured {
		window = min(window, unmeasuredWindow)
	}
	return int(min(max(window, initialWindow), maxNumber))
}

// isWindowOpen reports whether the session's own window and pacer allow a packet of class. If
// only the pacer refuses, it arranges a timer.
func (s *session) isWindowOpen(class Class) bool {
	c, excess := &s.congestion, s.recovery.bytesInFlight-s.getWindow()
	if class == ClassControl {
		return excess < controlWindow
	}
	if excess >= 0 {
		return false
	}
	if c.model.isMeasured && c.burstLeft <= 0 && c.pacer.next > s.endpoint.now {
		c.isWaiting, c.pacer.isBacklogged = true, true
		return false
	}
	return true
}

// recordSend charges p to the pacers, and reports whether it begins a probe, whose measurement
// needs a timestamp from its start.
func (s *session) recordSend(p *sentPacket) (isProbeStart bool) {
	e, c, u := s.endpoint, &s.congestion, &s.endpoint.uplink
	rtt := s.recovery.rtt.smoothed
	s.updatePathModel()
	previousPath, previousUplink := c.model.current, u.model.current
	// Intervals are in virtual time, so that a sender that makes up for a late timer shows no gap.
	start := min(u.pacer.getStart(e.now), e.now)
	if c.model.isMeasured {
		start = max(start, min(c.pacer.getStart(e.now), e.now))
	}
	isProbeStart = u.model.advanceInterval(start, rtt, s.getUplinkBacklog()) && u.model.current.gain > 1
	cost := getDuration(p.size, u.getRate(e.now))
	p.pacedAt = u.pacer.charge(e.now, cost)
	if c.model.isMeasured {
		c.model.advanceInterval(start, rtt, s.getQueuedBytes())
		isProbeStart = isProbeStart || c.model.current.gain > 1 && c.model.current.packetCount == 0
		rate := c.model.getRate(e.now)
		if c.burstLeft <= 0 && c.pacer.next <= e.now {
			c.burstLeft = c.model.getBurstSize(rate)
		}
		c.burstLeft -= p.size
		cost = max(cost, getDuration(p.size, rate))
		p.pacedAt = max(p.pacedAt, c.pacer.charge(e.now, getDuration(p.size, rate)))
		c.pacer.isBacklogged = false
	} else {
		c.model.advanceInterval(start, rtt, 0)
	}
	p.uplinkInterval = u.model.addPacket(s.localID, p.size, p.pacedAt, p.pacedAt+cost)
	p.pathInterval = c.model.addPacket(s.localID, p.size, p.pacedAt, p.pacedAt+cost)
	// On a short path, an interval is acknowledged in full before this packet ends it.
	s.evaluateIntervals(previousPath, previousUplink)
	return isProbeStart
}

// getUplinkBacklog returns the bytes available for a probe of the uplink that starts with s.
func (s *session) getUplinkBacklog() (byteCount int) {
	if s.accept != nil {
		return 0
	}
	for _, queued := range s.endpoint.scheduler.queuedBytes {
		byteCount += int(min(queued, MaxBodySize))
	}
	return byteCount
}

// updatePathModel ends a session's own pacing once its bottleneck is no slower than the uplink.
func (s *session) updatePathModel() {
	e, m := s.endpoint, &s.congestion.model
	switch {
	case e.uplink.isModeled:
		isExplained := m.capacity >= 0.8*e.uplink.getCapacity() || m.collapsedAt <= e.uplink.model.collapsedAt
		if m.isMeasured && (isExplained || e.now-s.recovery.lastSentAt > pathModelLifetime) {
			m.capacity, m.isMeasured = unlimitedRate, false
		}
	case s.congestion.reno == nil && !m.isMeasured && s.recovery.rtt.minimum > 0:
		m.setCapacity(e.now, initialWindow/max(s.recovery.rtt.minimum, time.Millisecond).Seconds())
		m.nextProbeAt = 0
	}
}

// recordDelay handles the receive timestamp of p, the newest packet in an ACK.
func (s *session) recordDelay(p *sentPacket, ack *ackFrame) {
	e, c := s.endpoint, &s.congestion
	c.delay.addSample(p.sentAt, ack.receivedAt)
	// A packet late in a burst waits for the earlier ones even if no queue stands.
	point := delayPoint{p.pacedAt, max(c.delay.queue-max(p.pacedAt-p.sentAt, 0), 0)}
	p.uplinkInterval.addDelay(s.localID, point)
	p.uplinkInterval.isShared, p.pathInterval.isShared = ack.isShared, ack.isShared
	p.pathInterval.addDelay(s.localID, point)
	if !e.config.IsDedicated {
		e.uplink.addDelayTrend(e.now, p.sentAt, &c.trend, c.delay.oneWay-max(p.pacedAt-p.sentAt, 0))
	}
	if ack.isShared && e.now-c.startedAt > minHeadroomSessionAge {
		e.uplink.addSharedDelay(e.now, p.sentAt, s.localID, point.delay)
	}
	for _, m := range [...]*model{&e.uplink.model, &c.model} {
		m.maxQueueDelay = max(m.maxQueueDelay, c.delay.queue)
		m.addQueueDelay(e.now, p.sentAt, point.delay)
	}
}

// recordDelivery handles the acknowledgement or loss of p.
func (s *session) recordDelivery(p *sentPacket, isAcked bool) {
	e, c := s.endpoint, &s.congestion
	if c.reno != nil && (isAcked || !p.isMTUProbe) {
		c.reno.recordDelivery(e.now, p, isAcked)
	}
	c.model.resolvePacket(e.now, p.pathInterval, isAcked)
	e.uplink.model.resolvePacket(e.now, p.uplinkInterval, isAcked)
	if p.uplinkInterval.isShared {
		e.uplink.addSharedDelivery(e.now, p, &c.losses, isAcked)
	}
	s.evaluateIntervals(p.pathInterval, p.uplinkInterval)
}

func (s *session) evaluateIntervals(pathInterval, uplinkInterval *interval) {
	if result, ok := s.congestion.model.takeSample(pathInterval); ok {
		s.applyPathSample(pathInterval, result)
	}
	if result, ok := s.endpoint.uplink.model.takeSample(uplinkInterval); ok {
		s.endpoint.applyUplinkSample(uplinkInterval, result)
	}
}

func (s *session) applyPathSample(v *interval, result sample) {
	now, m := s.endpoint.now, &s.congestion.model
	if m.isMeasured {
		m.updateProbing(now, v, result)
		m.updateCapacity(now, result, true)
		return
	}
	hasLoss := v.lostCount >= 8 && (result.isOverflow || result.rate*result.stretch < 0.75*result.sendRate)
	if !hasLoss && (v.last.delay < pathQueueLimit || result.stretch < 1.3) || v.ackedCount < 2 || v.sentBytes < minEvidenceBytes || v.start < s.endpoint.uplink.model.collapsedAt {
		m.collapseScore, m.collapseRate = 0, 0
		return
	}
	// One bad interval can be a loss burst or a probe of the uplink, unless it is very bad.
	m.collapseRate = max(m.collapseRate, result.rate)
	if m.collapseScore++; m.collapseScore == 2 || result.hasExcessLoss && result.rate < 0.2*result.sendRate {
		if !result.hasExcessLoss {
			m.collapseRate = max(m.collapseRate, minLosslessCapacity)
		}
		m.collapseTo(now, m.collapseRate)
	}
}

// applyUplinkSample keeps one slow peer from lowering the estimate for all. The evidence of a
// session that has its own bottleneck, or that shows a collapse, counts once.
func (e *Endpoint) applyUplinkSample(v *interval, result sample) {
	u, mayLower := &e.uplink, true
	result.isAmbiguous = v.isShared && len(v.flows) < 4
	if s := e.sessionsByID[result.source]; s != nil && (s.congestion.model.isMeasured || result.rate < u.model.capacity/2) {
		if mayLower = result.isShort && u.lastLowSource != result.source; mayLower {
			u.lastLowSource = result.source
		}
	}
	u.model.updateProbing(e.now, v, result)
	if v.isShared && result.rate < u.model.capacity && u.model.capacity >= minHeadroomCapacity && !result.discountSharedDownlink(v) {
		u.model.forgetLowSamples()
		return
	}
	result.isOverflow = result.isOverflow && !v.isShared
	u.model.updateCapacity(e.now, result, mayLower)
}
