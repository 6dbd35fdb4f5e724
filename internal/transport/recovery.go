package transport

import (
	"fmt"
	"math/rand/v2"
	"time"
)

const (
	initialPacketThreshold = 3
	maxPacketThreshold     = 1024
	// unresponsiveProbeCount is the number of consecutive probe timeouts at which a peer counts as unresponsive.
	unresponsiveProbeCount = 2
	maxProbeTimeout        = 500 * time.Millisecond
)

// recovery detects lost packets as in RFC 9002, section 6, with adaptive reordering thresholds.
type recovery struct {
	nextNumber int
	// skipped is the latest number that was never used, so an ACK of it is false.
	skipped, nextSkip int

	inFlight      packetList
	lost          lostList
	bytesInFlight int
	largestAcked  int
	rtt           rttEstimator
	// handshakeTime bounds the RTT of an inbound session until that is measured.
	handshakeTime time.Duration
	// minAckTimeout is set for a peer that is starved of CPU.
	minAckTimeout time.Duration

	packetThreshold int
	reorderWindow   time.Duration
	lossDeadline    instant

	lastSentAt    instant
	wasLastAckNow bool
	// progressAt is when a packet was last acknowledged, or when the current flight began.
	progressAt instant
	// probeCount is the number of consecutive probe timeouts.
	probeCount int
	// tailPingCount PINGs are still to follow the latest repair rows.
	tailPingCount int
	// isProbeQueued is set while a probe waits for the scheduler.
	isProbeQueued bool
	// timeoutMargin is the endpoint's, as of the session's latest activity.
	timeoutMargin time.Duration
	// packetSpacing is the time that the path's bottleneck takes for one packet, or 0 if unknown.
	packetSpacing time.Duration
	// outageEnd is the first packet number that arrived after the latest outage.
	outageEnd int
}

func newRecovery() recovery {
	return recovery{skipped: -1, nextSkip: 16 + rand.IntN(48), largestAcked: -1, packetThreshold: initialPacketThreshold}
}

// takeNumber returns the next packet number. It skips one now and then (RFC 9000, section 21.4),
// but not before the peer has shown how it treats the previous one.
func (r *recovery) takeNumber() int {
	if r.nextNumber >= r.nextSkip {
		if r.largestAcked > r.skipped {
			r.skipped = r.nextNumber
			r.nextNumber++
		}
		r.nextSkip = r.nextNumber + 1 + rand.IntN(min(2*r.nextNumber, 1024))
	}
	r.nextNumber++
	return r.nextNumber - 1
}

func (r *recovery) addPacket(p *sentPacket, ackNow bool) {
	if r.inFlight.length == 0 {
		r.progressAt = p.sentAt
	}
	r.inFlight.pushBack(p)
	r.bytesInFlight += p.getByteCount()
	r.lastSentAt, r.wasLastAckNow = p.sentAt, ackNow
	r.isProbeQueued = false
}

func (r *recovery) getAckDeadline() instant {
	if r.inFlight.length == 0 {
		return never
	}
	timeout := 5 * min(r.rtt.minimum, ackTimeout)
	if r.rtt.minimum == 0 {
		timeout = 2 * r.handshakeTime
	}
	return r.progressAt + max(ackTimeout, r.minAckTimeout, timeout) + r.timeoutMargin
}

func (r *recovery) getProbeDeadline() instant {
	if r.inFlight.length == 0 || r.isProbeQueued {
		return never
	}
	timeout := r.rtt.getProbeTimeout()
	if !r.wasLastAckNow {
		timeout += maxAckDelay
	}
	// The first two probes are not backed off: at 3% loss, one timeout in 17 follows another.
	timeout = max(timeout, min(timeout<<min(max(r.probeCount-1, 0), 8), maxProbeTimeout))
	// While ACKs keep arriving, the rest of the flight is still in a queue.
	return max(r.lastSentAt+timeout, r.progressAt+min(timeout, maxAckDelay+10*time.Millisecond)) + 2*r.packetSpacing + r.timeoutMargin
}

// getTailPingDeadline returns when to follow a flight that ends with repair rows by a PING. If a queue has dropped
// the whole end of the flight, the PING's ACK shows that a round trip before that of a probe would.
func (r *recovery) getTailPingDeadline() instant {
	if r.tailPingCount == 0 || r.inFlight.length == 0 {
		return never
	}
	return r.lastSentAt + max(r.rtt.minimum/4, minAckDelay)
}

func (r *recovery) getDeadline() instant {
	if r.lossDeadline != 0 {
		return r.lossDeadline
	}
	return min(r.getProbeDeadline(), r.getAckDeadline(), r.getTailPingDeadline())
}

func (r *recovery) checkAck(ranges rangeSet) error {
	if largest := ranges[len(ranges)-1].end - 1; largest >= r.nextNumber {
		return fmt.Errorf("%w: ACK of unsent packet %d", ErrProtocol, largest)
	}
	if ranges.contains(r.skipped, r.skipped+1) {
		return fmt.Errorf("%w: ACK of skipped packet %d", ErrProtocol, r.skipped)
	}
	return nil
}

func (s *session) receiveAck(ack *ackFrame, receivedAt instant) error {
	e, r := s.endpoint, &s.recovery
	if err := r.checkAck(ack.ranges); err != nil {
		return err
	}
	ranges, largest := ack.ranges, ack.ranges[len(ack.ranges)-1].end-1
	if e.config.Controls.CumulativeAcks {
		ranges = r.truncateAtFirstLoss(ranges)
	}
	s.handleSpuriousLosses(r.lost.removeRanges(ranges), receivedAt)
	acked := r.inFlight.removeRanges(ranges)
	r.largestAcked = max(r.largestAcked, largest)
	// Losses during several consecutive timeouts show an outage, not a capacity.
	wasUnresponsive := r.probeCount >= unresponsiveProbeCount
	if newest := acked.last; newest != nil {
		r.progressAt, r.probeCount = e.now, 0
		e.recordConfirmation(s.address, false)
		if newest.getLastNumber() == largest {
			r.rtt.addSample(receivedAt-newest.sentAt, ack.delay)
			s.recordArrival(acked, ack)
		}
	}
	if wasUnresponsive {
		r.outageEnd = largest
	}
	s.detectLosses()
	unacknowledgedBytes := r.bytesInFlight
	for p := acked.first; p != nil; p = p.next {
		r.bytesInFlight -= p.getByteCount()
		s.mtu.handleAck(p, &e.pathMTU, e.now)
		s.recordDelivery(p, true)
		p.acknowledgeFrames()
	}
	s.paceByStream(unacknowledgedBytes - r.bytesInFlight)
	acked.releasePackets()
	s.schedule()
	return nil
}

// truncateAtFirstLoss keeps the ranges that a cumulative ACK could express.
func (r *recovery) truncateAtFirstLoss(ranges rangeSet) rangeSet {
	for p := r.inFlight.first; p != nil; p = p.next {
		for number := p.number; number <= p.getLastNumber(); number++ {
			if !ranges.contains(number, number+1) {
				return ranges[:ranges.findSpan(number+1)]
			}
		}
	}
	return ranges
}

// acknowledgeInitiation treats the handshake response as the ACK of packet 0.
func (s *session) acknowledgeInitiation() {
	s.recovery.inFlight.first.acknowledgeFrames()
	s.recovery.inFlight.releasePackets()
}

func (p *sentPacket) acknowledgeFrames() {
	for _, frame := range p.frames {
		if frame.part != nil {
			frame.part.acknowledge(frame.span)
		}
	}
}

// handleSpuriousLosses widens both thresholds to cover the reordering that packets underwent.
func (s *session) handleSpuriousLosses(packets packetList, receivedAt instant) {
	r := &s.recovery
	for p := packets.first; p != nil; p = p.next {
		r.packetThreshold = min(max(r.packetThreshold, (r.largestAcked-p.number)*3/2), maxPacketThreshold)
		r.reorderWindow = min(max(r.reorderWindow, (receivedAt-p.sentAt-r.rtt.smoothed)*5/4), max(r.rtt.smoothed, maxAckDelay))
		p.acknowledgeFrames()
	}
	packets.releasePackets()
}

func (s *session) detectLosses() {
	e, r := s.endpoint, &s.recovery
	rtt := max(r.rtt.smoothed, r.rtt.latest)
	lossDelay := rtt + max(rtt/8, r.reorderWindow, time.Millisecond)
	r.lossDeadline = 0
	for p := r.inFlight.first; p != nil && p.number < r.largestAcked; p = r.inFlight.first {
		if r.largestAcked-p.number < r.packetThreshold && e.now < p.sentAt+lossDelay {
			r.lossDeadline = p.sentAt + lossDelay
			return
		}
		if p.count > 1 {
			r.inFlight.split(p, 1)
		}
		s.mtu.handleLoss(p, &e.pathMTU, e.now)
		s.recordDelivery(p, false)
		if e.config.Controls.CumulativeAcks {
			s.requeuePacketsInFlight()
			return
		}
		r.bytesInFlight -= p.size
		s.requeueLostFrames(p)
		r.lost.addPacket(r.inFlight.removeAfter(nil))
	}
}

// requeueFrames sends the unacknowledged content of p again.
func (s *session) requeueFrames(p *sentPacket) {
	for _, frame := range p.frames {
		s.requeueFrame(frame)
	}
}

func (s *session) requeueFrame(frame sentFrame) {
	if frame.part != nil {
		frame.part.requeue(frame.span)
	} else {
		s.queueControlFrame(frame.control)
	}
}

// requeuePacketsInFlight abandons packets that the peer cannot have processed, for a reason other
// than congestion.
func (s *session) requeuePacketsInFlight() {
	r := &s.recovery
	for p := r.inFlight.first; p != nil; p = p.next {
		s.requeueFrames(p)
	}
	r.inFlight.releasePackets()
	r.bytesInFlight, r.lossDeadline, r.probeCount = 0, 0, 0
	s.mtu.isProbeInFlight = false
}

func (s *session) handleRecoveryTimer() {
	r := &s.recovery
	switch {
	case s.endpoint.now < r.getDeadline():
	case r.lossDeadline != 0:
		s.detectLosses()
	case s.endpoint.now >= r.getTailPingDeadline():
		r.tailPingCount--
		r.lastSentAt = s.endpoint.now
		s.needsPing = true
	default:
		s.sendProbes()
	}
}

// isProbePaced reports whether a probe is one PING that waits for its turn. On a slow uplink that other
// packets wait for, a burst of probes overflows the queue, and that loss causes further probes.
func (e *Endpoint) isProbePaced() bool {
	const maxBurstTime = 10 * time.Millisecond
	u := &e.uplink
	return !u.hasCapRoom(e.now, essentialBurstTime) || u.pacer.isBacklogged && getDuration(2*maxDatagramSize, u.getCapacity()) > maxBurstTime
}

// sendProbes declares nothing lost. The probe repeats the newest data, which is what a tail loss
// takes, and its ACK reveals any other loss.
func (s *session) sendProbes() {
	r := &s.recovery
	r.probeCount++
	if r.probeCount >= unresponsiveProbeCount {
		s.reportTimeout()
	}
	if s.endpoint.isProbePaced() {
		r.isProbeQueued = true
		s.needsPing = true
		return
	}
	var newest *sentPacket
	for p := r.inFlight.first; p != nil; p = p.next {
		p.endDeferrals()
		if p.hasUnacknowledgedFrames() {
			newest = p
		}
	}
	if newest != nil && newest.count > 1 {
		r.inFlight.split(newest, newest.count-1)
		newest = newest.next
	}
	class := ClassControl
	// On a slow link, the data is more likely to be in a queue, and a repeat would take longer than an ACK.
	if newest != nil && (r.packetSpacing < maxAckDelay || newest.size < baseDatagramSize) {
		s.requeueFrames(newest)
		if part := newest.frames[len(newest.frames)-1].part; part != nil {
			class = part.class
		}
	}
	// Probes have the base size, to pass a path whose MTU has shrunk, so a full packet needs two.
	// An unresponsive peer gets more, to outlast a burst that takes a run of probes or of their ACKs.
	packetCount := 2
	if r.probeCount > unresponsiveProbeCount {
		packetCount = 4
	}
	if r.packetSpacing >= maxAckDelay {
		packetCount /= 2
	}
	u := &s.endpoint.uplink
	unchargedPacer, sentBytes := u.pacer, 0
	for range packetCount {
		s.needsPing = true
		sentBytes += s.sendPacket(class, true)
	}
	isCharged := u.tryChargeUnpaced(s.endpoint.now, sentBytes)
	if !isCharged {
		u.pacer = unchargedPacer
	}
	u.chargeCap(s.endpoint.now, sentBytes, isCharged)
}

func (p *sentPacket) hasUnacknowledgedFrames() bool {
	for _, frame := range p.frames {
		if frame.part == nil || !frame.part.isAcknowledged(frame.span) {
			return true
		}
	}
	return false
}
