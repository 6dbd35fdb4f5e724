package transport

import (
	"fmt"
	"time"
)

// maxDuplicatedSize bounds the packets that ackState.sendTwice applies to.
const maxDuplicatedSize = 320

// sendPacket builds and sends one ack-eliciting packet, and returns its size in IP bytes. It holds
// the pending ACK, then control data, then data of class.
func (s *session) sendPacket(class Class, isProbe bool) int {
	e, r := s.endpoint, &s.recovery
	datagram := e.reserveDatagram()
	size, isMTUProbe := s.chooseDatagramSize(class, isProbe)
	if s.accept != nil && s.accept.isResponsePending {
		datagram = s.accept.appendResponse(datagram)
	}
	start := len(datagram)
	datagram = datagram[:start+dataHeaderSize]
	if s.acks.pendingCount > 0 {
		datagram = s.acks.appendAck(datagram, e.now)
	}
	packet := newSentPacket(r.takeNumber(), e.now)
	datagram = s.appendFrames(datagram, size-tagSize, class, packet)
	packet.size = len(datagram) + tagSize + getIPOverhead(s.address)
	packet.isAboveBaseSize = len(datagram)+tagSize > s.getBaseSize()
	if isMTUProbe && len(datagram)+tagSize == size {
		packet.isMTUProbe, s.mtu.isProbeInFlight = true, true
	}
	if s.accept != nil {
		s.accept.allowance -= len(datagram) + tagSize
	}

	if class > ClassRead {
		e.stats.BackgroundBytes += int64(packet.size)
	}

	isFirst := s.recordSend(packet, class)
	r.addPacket(packet, false)
	r.wasLastAckNow = isProbe || !s.canSendMore()
	putDataHeader(datagram[start:], s.peerID, packet.number, r.wasLastAckNow || isFirst)
	datagram = datagram[:start+len(s.sealer.sealPacket(datagram[start:]))]
	s.emitDatagram(datagram, packet.isRetransmission && !isProbe && s.isFinishing())
	return packet.size
}

func (s *session) chooseDatagramSize(class Class, isProbe bool) (size int, isMTUProbe bool) {
	size = s.getBaseSize()
	isMTUProbe = class != ClassControl && s.mtu.canProbe() && s.queuedBytes[class] > minMTUProbeBacklog
	switch {
	case isProbe || s.accept != nil && s.accept.isResponsePending:
		isMTUProbe = false
	case isMTUProbe || s.mtu.isConfirmed:
		size = s.mtu.getCandidateSize(s.address)
	}
	if s.accept != nil && s.accept.allowance < size {
		return min(s.accept.allowance, s.getBaseSize()), false
	}
	return size, isMTUProbe
}

// canSendMore reports whether more packets follow without an ACK. A pacer only delays them.
func (s *session) canSendMore() bool {
	for class := range classCount {
		if s.canSend(class) {
			return true
		}
	}
	return s.congestion.isWaiting
}

// isFinishing reports whether the last packet repairs a loss near the end of a download, or of a large
// message that is alone in its session. Those retransmissions are sent twice: one of them would
// probably be lost again, and the whole transfer would wait another round trip for it.
func (s *session) isFinishing() bool {
	const (
		minBodySize       = 1 << 20
		maxRemainingBytes = 4 << 20
		maxRemainingTime  = 500 * time.Millisecond
		// More lost bytes than this at once indicate congestion.
		maxLostBytes = 8 << 10
	)
	frames := s.recovery.inFlight.last.frames
	part := frames[len(frames)-1].part
	if part == nil || part.message.isCrowded || s.congestion.hasBottleneck() {
		return false
	}
	remainingBytes := float64(part.message.remainingBytes)
	endsDownload := remainingBytes > 0 && remainingBytes <= min(maxRemainingBytes, s.congestion.getRateLimit(s.endpoint.now)*maxRemainingTime.Seconds())
	isAlone := len(s.calls)+len(s.requests) == 1 && s.getQueuedBytes() == 0 && len(part.data) >= minBodySize
	if !endsDownload && !isAlone {
		return false
	}
	lostBytes := 0
	for _, lost := range part.lost {
		lostBytes += lost.end - lost.start
	}
	return lostBytes <= maxLostBytes
}

// appendFrames appends frames to buffer, up to a length of limit, and records them in packet. A
// control packet is filled up with bulk data, so that a short reply takes one packet.
func (s *session) appendFrames(buffer []byte, limit int, class Class, packet *sentPacket) []byte {
	if s.needsPing {
		s.needsPing = false
		buffer = append(buffer, byte(framePing))
	}
	for s.controlFrames.length > 0 && len(buffer)+maxControlFrameSize <= limit {
		frame := s.controlFrames.popFront()
		buffer = frame.appendTo(buffer)
		packet.frames = append(packet.frames, sentFrame{control: frame})
	}
	for current := range classCount {
		if class != ClassControl && current != ClassControl && current != class {
			continue
		}
		for limit-len(buffer) > maxFragmentOverhead {
			part := s.getFrontPart(current)
			if part == nil || current != class && current != ClassControl && !s.mayJumpQueue(part, limit-len(buffer)) {
				break
			}
			buffer = part.appendFragment(buffer, limit-len(buffer), packet)
		}
	}
	return buffer
}

// mayJumpQueue reports whether part may take the room bytes that a control packet has left: only if
// that completes it or delays nobody. A crowd's headers would otherwise take the whole uplink.
func (s *session) mayJumpQueue(part *outgoingPart, room int) bool {
	isUncontended := s.endpoint.scheduler.ready[ClassRead].length <= 1 && !s.congestion.isWaiting
	return len(part.data)-part.next < room || isUncontended
}

// sendAck sends a packet with only an ACK, which no pacer or window delays.
func (s *session) sendAck() {
	e := s.endpoint
	if !e.uplink.hasCapRoom(e.now, essentialBurstTime) {
		s.acks.deadline = e.now + cappedAckDelay
		return
	}
	packet := s.acks.appendAck(e.reserveDatagram()[:dataHeaderSize], e.now)
	putDataHeader(packet, s.peerID, s.recovery.takeNumber(), false)
	packet = s.sealer.sealPacket(packet)
	e.uplink.recordUntracked(e.now, len(packet)+getIPOverhead(s.address))
	s.emitDatagram(packet, false)
}

func (s *session) emitDatagram(datagram []byte, sendTwice bool) {
	e := s.endpoint
	if s.recovery.nextNumber > maxNumber {
		// The nonce is about to wrap. Only a peer that ignores rekeyThreshold gets here.
		e.queueCallback(func() {
			e.lock()
			defer e.unlock()
			s.close(fmt.Errorf("%w: packet numbers are exhausted", ErrProtocol))
		})
		return
	}
	e.commitDatagram(s.address, datagram)
	if sendTwice || s.acks.sendTwice && len(datagram) <= maxDuplicatedSize && s.accept == nil {
		e.repeatDatagram(s.address, datagram)
	}
	s.acks.sendTwice = false
}
