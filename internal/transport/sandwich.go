package transport

import "time"

const (
	sandwichPackets = 5
	// Sandwiches take at most a sandwichSpacing-th of the uplink's time.
	sandwichSpacing = 12
	// verificationTTL is how long a sandwich that found the uplink fast outweighs the lossDetector.
	verificationTTL = 30 * time.Second
	// While a fall is suspected, a verification is repeated after verificationInterval.
	verificationInterval = time.Second
	// An uplink that drops most packets drops the sandwiches too. A fall therefore needs no confirmation
	// after maxSandwichFailures, or after maxSuspectedWindows of the lossDetector.
	maxSandwichFailures = 4
	maxSuspectedWindows = 6
	// timestampResolution is the least gap between two arrivals that says something about a link.
	timestampResolution = 2 * time.Millisecond
)

// sandwich tells a slow uplink from several slow peers, whose delays and losses look the same. It is a
// burst of data to one peer between two PINGs to another. Only the link that both paths share can
// separate the PINGs, and it does so by the time that it needs for the burst.
type sandwich struct {
	burst, pings packetTrain
	pendingCount int
}

// sandwichState is the uplink's part.
type sandwichState struct {
	// witnesses are the last two sessions that have acknowledged something.
	witnesses      [2]sessionID
	nextSandwichAt instant
	// failureCount is the number of sandwiches since the last result, while a fall is suspected.
	failureCount int
	// A sandwich last found the uplink fast at verifiedAt, and last raised the capacity at restoredAt.
	verifiedAt, restoredAt instant
	// verifiedDeliveryRate is what the uplink delivered at verifiedAt.
	verifiedDeliveryRate float64
}

func (w *sandwichState) addWitness(id sessionID) {
	if id != w.witnesses[0] {
		w.witnesses = [...]sessionID{id, w.witnesses[0]}
	}
}

// isVerified is false once the delivered rate has fallen steeply, since the link may have changed.
func (u *uplink) isVerified(now instant, maxAge time.Duration) bool {
	return now < u.verifiedAt+maxAge && u.losses.deliveredRate > u.verifiedDeliveryRate/4
}

// findWitness returns the session for the PINGs if a sandwich is due: while the capacity is far below
// the usual one, or about to fall there.
func (s *session) findWitness(class Class) *session {
	e, u := s.endpoint, &s.endpoint.uplink
	isSuspected := u.losses.collapsedCount > 0 && !u.isVerified(e.now, verificationInterval)
	isLowered := u.capacity < min(u.getUsualRate(), u.rateLimit)/3
	if e.now < u.nextSandwichAt || !isSuspected && !isLowered {
		return nil
	}
	if s.accept != nil || s.queuedBytes[class] < sandwichPackets*maxDatagramSize {
		return nil
	}
	for _, id := range u.witnesses {
		if witness := e.sessionsByID[id]; witness != nil && witness != s && !witness.isStalled {
			return witness
		}
	}
	return nil
}

// sendSandwich begins the session's turn with a sandwich, if one is due, and returns the bytes of its burst.
func (s *session) sendSandwich(class Class) (sentBytes int) {
	e, u := s.endpoint, &s.endpoint.uplink
	witness := s.findWitness(class)
	if witness == nil || !s.canSend(class) {
		return 0
	}
	duration := getDuration(sandwichPackets*maxDatagramSize, u.capacity)
	u.queues.validAt = max(u.queues.validAt, e.now+duration) // The burst's own queue is no congestion.
	u.nextSandwichAt = e.now + max(sandwichSpacing*duration, lossWindowDuration)
	u.failureCount++
	w := &sandwich{pendingCount: 2}
	onDone := func() {
		w.pendingCount--
		if w.pendingCount == 0 {
			u.applySandwich(e.now, w)
		}
	}
	w.burst = packetTrain{onDone: onDone}
	w.pings = packetTrain{packetCount: 2, onDone: onDone}
	witness.sendPadding(&w.pings, packetOverhead+1, true)
	for w.burst.packetCount < sandwichPackets && s.hasData(class) {
		w.burst.packetCount++
		sentBytes += s.sendPacket(class, false)
		s.recovery.inFlight.last.train = &w.burst
	}
	witness.sendPadding(&w.pings, packetOverhead+1, true)
	return sentBytes
}

func (u *uplink) applySandwich(now instant, w *sandwich) {
	// A lost packet may not have crossed the uplink.
	byteCount := (w.burst.packetCount - w.burst.outcomes.lostCount) * maxDatagramSize
	if u.losses.collapsedCount == 0 && u.losses.deliveredRate > u.capacity/2 && now > u.collapsedAt+2*collapseSettlingTime {
		byteCount = max(byteCount, maxDatagramSize) // An uplink that is not overrun has room for the first.
	}
	if byteCount == 0 || w.pings.byteCount == 0 {
		return
	}
	u.failureCount = 0
	u.verifiedDeliveryRate = u.losses.deliveredRate
	rate := float64(unlimitedRate)
	if gap := w.pings.getDuration(); gap > timestampResolution {
		rate = float64(byteCount) / gap.Seconds()
	}
	// A token bucket passes a short burst too. The capacity then falls again, and stays down for a while.
	wasMisled := u.collapsedAt > u.restoredAt && u.collapsedAt < u.restoredAt+maxLimitTTL/3 && now < u.restoredAt+maxLimitTTL
	switch {
	case rate < 2*u.losses.deliveredRate:
		u.verifiedAt = 0
		if w.burst.outcomes.lostCount == 0 && rate < u.capacity {
			u.apply(now, evidence{kind: evidenceOverflow, rate: max(rate, u.capacity/congestionStep)})
		}
	case !wasMisled && rate > 2*u.capacity && u.capacity < u.getUsualRate()/2:
		u.verifiedAt = now
		u.restoredAt = now
		u.apply(now, evidence{kind: evidenceDelivery, rate: min(rate, u.getUsualRate())})
	default:
		u.verifiedAt = now
	}
	// The shorter the burst, the more jitter distorts its time, and the longer the suspicion must have lasted.
	isSuspected := u.losses.collapsedCount > w.burst.outcomes.lostCount/3
	if isSuspected && rate < u.capacity/2 {
		u.apply(now, evidence{kind: evidenceCollapse, rate: max(rate, u.losses.deliveredRate), weight: fullWeight})
	} else if u.verifiedAt == now {
		u.losses.collapsedCount = 0
	}
}

// acceptsCollapse reports whether the lossDetector's evidence of a far slower uplink stands without a
// sandwich that confirms it. A policer builds no queue, so no sandwich can.
func (u *uplink) acceptsCollapse(now instant, hasQueue bool) bool {
	isUntestable := u.failureCount >= maxSandwichFailures || u.losses.collapsedCount >= maxSuspectedWindows
	return !hasQueue || isUntestable && !u.isVerified(now, verificationTTL)
}
