package transport

import "time"

const (
	// initialUplinkRate sends unmeasuredWindow in 50 ms. That window bounds the damage if it is too high.
	unmeasuredWindow  = 128 << 10
	initialUplinkRate = 20 * unmeasuredWindow
	unlimitedRate     = 1e12
	// For collapseSettlingTime after a collapse, losses and queues are still those of the earlier rate.
	collapseSettlingTime = time.Second
	// soleSessionTime is how long a session must be the only one with bulk data for its intervals to
	// describe the uplink.
	soleSessionTime = 300 * time.Millisecond
	// readerQueueDelay is the queue that a download keeps in front of its downlink.
	readerQueueDelay = 35 * time.Millisecond
	// nominalMargin is the error of a measured nominal rate.
	nominalMargin = 1.02
	// Beyond a burst of unpacedBurstTime, packets that the pacer cannot delay are charged for at most maxUnpacedShare of the uplink.
	unpacedBurstTime = 2 * maxControlDelay
	maxUnpacedShare  = 0.5
)

// uplink is the congestion state that all sessions share. Its estimator gets evidence from the
// intervals of a session that has the uplink to itself, and otherwise from what sessions have in common.
type uplink struct {
	estimator
	sandwichState
	pacer, unpacedLoad, cappedLoad pacer
	// meter measures what is sent, and deliveryMeter what is acknowledged.
	meter, deliveryMeter rateMeter
	sustained            sustainedMeter
	queues               queueDetector
	losses               lossDetector
	// overflowRate is the capacity at losses.validAt.
	overflowRate float64
	// isModeled is false under ControllerReno.
	isModeled bool
	rateLimit float64
	// queueLimit is the queue that the link's other users are expected to tolerate.
	queueLimit time.Duration

	// soleSession has sent all bulk data since soleSince. unloweredCapacity, if not 0, is the capacity
	// from before its intervals lowered it.
	soleSession       sessionID
	soleSince         instant
	unloweredCapacity float64
}

func newUplink(config Config) uplink {
	u := uplink{estimator: newEstimator(initialUplinkRate, unknownLoss), isModeled: config.Controls.Controller != ControllerReno, rateLimit: unlimitedRate, queueLimit: sharedQueueLimit}
	if config.UploadRate > 0 {
		u.rateLimit = float64(config.UploadRate)
	}
	if config.IsDedicated {
		u.queueLimit *= 2
	}
	return u
}

func (u *uplink) isKnown() bool { return u.isMeasured || u.rateLimit < unlimitedRate }

func (u *uplink) getCapacity() float64 { return min(u.capacity, u.rateLimit) }

func (u *uplink) getPacingRate(now instant) float64 {
	if !u.isModeled {
		return u.rateLimit
	}
	return min(u.getRate(now), u.rateLimit)
}

func (u *uplink) getDialRate() float64 {
	if u.isMeasured {
		return min(u.capacity, maxUnpacedShare*u.rateLimit)
	}
	return min(slowUplinkRate, maxUnpacedShare*u.rateLimit)
}

// isSlow reports whether the uplink is more likely than any peer's link to cause heavy loss.
func (u *uplink) isSlow() bool { return u.getUsualRate() <= 2*timingNoiseRate }

func (u *uplink) isLossy() bool { return u.randomLoss.ratio > 0.005 }

// tryChargeUnpaced reports whether size bytes that the pacer cannot delay may be charged to it. Such packets could
// otherwise stop all others, and with those the measurements that correct an estimate that is too low.
func (u *uplink) tryChargeUnpaced(now instant, size int) bool {
	if maxUnpacedShare*float64(u.unpacedLoad.next-now) > float64(unpacedBurstTime) {
		return false
	}
	u.unpacedLoad.charge(now, getDuration(size, maxUnpacedShare*u.getPacingRate(now)))
	return true
}

func (u *uplink) recordUntracked(now instant, size int) {
	isCharged := u.pacer.next-now < unpacedBurstTime && u.tryChargeUnpaced(now, size)
	if isCharged {
		u.pacer.charge(now, getDuration(size, u.getPacingRate(now)))
	}
	u.chargeCap(now, size, isCharged)
	if v := u.current; v != nil && !v.isClosed && now <= v.end+intervalGap {
		v.sentBytes += size
		v.untrackedBytes += size
		v.end = max(v.end, u.pacer.next)
	}
}

// recordBulkSender withdraws the evidence of a sole session when another one has data: the limit that
// it met may have been its own.
func (u *uplink) recordBulkSender(now instant, id sessionID) {
	if id == u.soleSession {
		return
	}
	if u.unloweredCapacity > 0 {
		u.apply(now, evidence{kind: evidenceDelivery, rate: u.unloweredCapacity})
	}
	u.soleSession = id
	u.soleSince = now
	u.unloweredCapacity = 0
}

// applyUplinkSample lets no single peer lower the estimate for the others.
func (e *Endpoint) applyUplinkSample(v *interval, result sample) {
	u := &e.uplink
	result.isAmbiguous = v.isShared && len(v.flows) < 4
	if v.isShared || result.source == noSource {
		result.rate = min(result.rate, u.getCeiling(e.now))
	}
	if min(v.capacity, u.highestCapacity) > 2*u.capacity {
		result.rate = min(result.rate, u.capacity) // Most of its losses may have counted as an outage.
	}
	u.updateProbing(e.now, v, result, e.config.Random)
	s := e.sessionsByID[u.soleSession]
	isSole := result.source == u.soleSession && v.start > u.soleSince+soleSessionTime
	hasOwnLimit := s == nil || v.isShared || s.congestion.path.isMeasured
	mayLower := isSole && !hasOwnLimit && result.rate >= u.capacity/2
	if !u.isMeasured && result.isCollapse && s != nil {
		result.rate = min(result.rate, s.congestion.dispersion.getRate())
	}
	previousCapacity := u.capacity
	wasMeasured := u.isMeasured
	u.apply(e.now, u.classifySample(result, mayLower))
	if wasMeasured && u.capacity < previousCapacity {
		u.unloweredCapacity = max(u.unloweredCapacity, previousCapacity)
	}
}

// getReaderQueue returns the part of a session's delay that is put down to its reader. A busy reader keeps
// a queue on purpose, while an uplink that is paced at its nominal rate has one only beside other traffic.
func (u *uplink) getReaderQueue(isShared bool) time.Duration {
	if isShared && u.capacity <= nominalMargin*u.nominalRate {
		return readerQueueDelay
	}
	return 0
}

// mayRise is false while a slow uplink drops packets, or may be about to. Its queue can be too short to measure.
func (u *uplink) mayRise(now instant) bool {
	isAtLimit := now < u.losses.validAt+limitTTL && u.capacity*fineStep > u.overflowRate
	// Short flows report their losses seconds late or never, but what they acknowledge shows what the link carries.
	isUnproven := u.capacity < 2*timingNoiseRate && u.capacity*(1-u.randomLoss.ratio) > congestionStep*u.sustained.rate
	return !isAtLimit && !isUnproven && !u.losses.isOverflowing()
}

func (u *uplink) addDelaySample(now instant, trend *delayTrend, sample delaySample) {
	if u.queues.addSample(now, trend, sample) {
		// The queues of a crowd's readers grow together. Up to the nominal rate, that is the likelier cause.
		if u.capacity <= u.nominalRate && u.queues.minKnownDelay < emptyQueueDelay/2 {
			u.queues.growth = 0
		}
		// The readers' queues average out in the median of many sessions.
		limit := u.queueLimit + 2*u.getReaderQueue(u.queues.isShared)/time.Duration(len(u.queues.trends))
		observed := u.queues.endEpoch(now, u.meter.getRate(now)/u.capacity, limit, getDuration(maxDatagramSize, u.capacity))
		if now < u.collapsedAt+collapseSettlingTime || observed.kind == evidenceHeadroom && !u.mayRise(now) {
			observed.kind = evidenceNone
		}
		u.apply(now, observed)
		if observed.queueDelay > 0 {
			u.queues.validAt = u.drainUntil
		}
	}
}

// isOwnBottleneck reports whether the session's delays and losses come from a slow link of its own. A
// full uplink delivers each session's packets at about the rate of all sessions together.
func (s *session) isOwnBottleneck() bool {
	u, c := &s.endpoint.uplink, &s.congestion
	arrivalRate, totalRate := c.dispersion.getRate(), u.losses.deliveredRate
	// On a fast uplink that is nearly full, all peers may be slower, and must still count.
	isFarSlower := totalRate > 2*arrivalRate && totalRate < 0.6*max(u.capacity, u.nominalRate)
	return isFarSlower || c.getRateLimit(s.endpoint.now) < u.capacity/8
}

// recordUplinkDelivery handles the acknowledgement or loss of p.
func (s *session) recordUplinkDelivery(p *sentPacket, isAcked bool) {
	now, u, c := s.endpoint.now, &s.endpoint.uplink, &s.congestion
	ackedBytes := 0
	if isAcked {
		ackedBytes = p.getByteCount()
	}
	u.deliveryMeter.addBytes(now, ackedBytes)
	u.losses.addBytes(now, ackedBytes)
	if rate := u.sustained.addBytes(now, ackedBytes); rate > 0 {
		u.apply(now, evidence{kind: evidenceSustained, rate: rate})
	}
	// A queue that drops full packets may still take small ones.
	if p.size < baseDatagramSize || p.sentAt < u.losses.validAt || !u.losses.addPackets(now, c, p.count, isAcked, s.isOwnBottleneck()) {
		return
	}
	hasQueue := u.losses.window.hasQueue
	observed := u.losses.endWindow(now, u.capacity, u.randomLoss.ratio)
	switch {
	case observed.kind == evidenceCollapse && !u.acceptsCollapse(now, hasQueue):
	case observed.kind == evidenceOverflow && now < u.collapsedAt+collapseSettlingTime:
	default:
		u.apply(now, observed)
		if observed.kind != evidenceNone && u.capacity < timingNoiseRate {
			u.losses.validAt = now
			u.overflowRate = u.capacity
		}
	}
	if u.losses.collapsedCount == 0 {
		u.failureCount = 0
	}
	// At a few packets a second, an interval is too short to show loss, or ends in timeouts. On a faster
	// uplink, the session's overflowLimiter responds instead.
	if u.losses.soleLossyCount >= overflowWindowCount && u.losses.deliveredRate < timingNoiseRate && u.isSlow() {
		u.losses.soleLossyCount = 0
		target := &c.path
		if !c.path.isMeasured {
			target = &u.estimator
		}
		target.apply(now, evidence{kind: evidenceOverflow, rate: min(u.losses.deliveredRate, target.capacity)})
	}
}

// sustainedMeter measures the rate of whole seconds.
type sustainedMeter struct {
	startAt   instant
	byteCount int
	// rate is that of the last period.
	rate float64
}

// addBytes returns the rate of the period that ends now, or 0.
func (m *sustainedMeter) addBytes(now instant, byteCount int) (rate float64) {
	m.byteCount += byteCount
	if elapsed := now - m.startAt; elapsed >= time.Second {
		rate = float64(m.byteCount) / elapsed.Seconds()
		*m = sustainedMeter{startAt: now, rate: rate}
	}
	return rate
}
