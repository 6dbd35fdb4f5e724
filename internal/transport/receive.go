package transport

import (
	"fmt"
	"net/netip"
)

func (e *Endpoint) receiveArrival(a *arrival, receivedAt instant) {
	if gap := receivedAt - e.stats.ReceivedAt; gap > 0 && a.count == 1 && a.byteCount >= baseDatagramSize && !a.receivedAt.IsZero() {
		e.stats.PeakPairRate = max(e.stats.PeakPairRate, float64(a.byteCount)/gap.Seconds())
	}
	e.stats.ReceivedAt = max(e.stats.ReceivedAt, receivedAt)
	e.stats.ReceivedPackets += int64(a.count)
	e.stats.ReceivedBytes += int64(a.byteCount)
	if a.openedBy != nil {
		e.receiveRun(a, receivedAt)
	} else {
		e.receiveDatagram(a.data, a.source, receivedAt)
	}
}

func (e *Endpoint) receiveDatagram(datagram []byte, source netip.AddrPort, receivedAt instant) {
	switch datagramType := datagram[0]; {
	case datagramType&dataFlag != 0:
		e.receiveData(datagram, source, receivedAt)
	case len(datagram) < handshakeHeaderSize:
		e.stats.Drops.Malformed++
	case datagramType == typeInitiation:
		e.receiveInitiation(datagram, source)
	case datagramType == typeResponse:
		e.receiveResponse(datagram, source, receivedAt)
	case datagramType == typeBusy:
		e.receiveBusy(datagram)
	case datagramType == typeReset:
		e.receiveReset(datagram, source)
	default:
		e.stats.Drops.Malformed++
	}
}

// receiveData handles a data packet that is still encrypted.
func (e *Endpoint) receiveData(packet []byte, source netip.AddrPort, receivedAt instant) {
	if len(packet) <= packetOverhead {
		e.stats.Drops.Malformed++
		return
	}
	id, number, ackNow := parseDataHeader(packet)
	s := e.sessionsByID[id]
	switch {
	case s == nil:
		e.receiveUnknownSession(id, source, 1, ackNow)
		return
	case s.dial != nil:
		s.handleDataBeforeResponse()
		return
	case s.acks.isDuplicate(span{number, number + 1}):
		e.stats.Drops.Replayed++
		return
	}
	frames, err := s.opener.openPacket(packet)
	if err != nil {
		e.stats.Drops.Unauthenticated++
		return
	}
	// A session that has had only short messages is not worth an entry.
	if len(packet) >= baseDatagramSize && !s.isOpenerPublished {
		s.isOpenerPublished = true
		e.receivers.openers.Store(id, s)
	}
	s.receivePackets(span{number, number + 1}, frames, ackNow, source, receivedAt)
}

// receiveRun handles data packets that input.addTrains has decrypted.
func (e *Endpoint) receiveRun(a *arrival, receivedAt instant) {
	id, number, ackNow := parseDataHeader(a.data)
	switch s, numbers := a.openedBy, (span{number, number + a.count}); {
	case s.isClosed:
		e.receiveUnknownSession(id, a.source, a.count, ackNow)
	case s.acks.isDuplicate(numbers):
		e.stats.Drops.Replayed += int64(a.count)
	default:
		s.receivePackets(numbers, a.data[dataHeaderSize:], ackNow, a.source, receivedAt)
	}
}

func (e *Endpoint) receiveUnknownSession(id sessionID, source netip.AddrPort, packetCount int, ackNow bool) {
	e.stats.Drops.UnknownSession += int64(packetCount)
	// One reset per flight is enough, and the last packet of every flight has ackNow set.
	if ackNow && e.uplink.pacer.next-e.now <= maxControlDelay {
		e.sendReset(id, source)
	}
}

// receivePackets handles the frames of authentic packets, of which at least one is new.
func (s *session) receivePackets(numbers span, frames []byte, ackNow bool, source netip.AddrPort, receivedAt instant) {
	e := s.endpoint
	s.touch()
	if s.accept != nil {
		s.validateAddress()
	}
	if source != s.address && numbers.end-1 > s.acks.getLargest() {
		s.challengeAddress(source)
	}
	s.lastReceivedAt = e.now
	isAckEliciting, err := s.receiveFrames(frames, receivedAt)
	if err != nil {
		s.closeForViolation(err)
		return
	}
	s.recordMissedPackets(s.acks.updateMissedCount(numbers))
	s.acks.detectSharing(receivedAt, numbers.end-numbers.start, e.stats.ReceivedPackets)
	s.acks.addPackets(numbers, receivedAt, isAckEliciting, ackNow, s.recovery.rtt.smoothed)
	if s.acks.pendingCount >= maxPacketsPerAck {
		s.sendAck()
	}
}

func (s *session) receiveFrames(frames []byte, receivedAt instant) (isAckEliciting bool, err error) {
	parser := &s.endpoint.parser
	for parser.input = frames; len(parser.input) > 0 && err == nil; {
		var parsedType frameType
		if parsedType, err = parser.parseFrame(); err != nil {
			break
		}
		isAckEliciting = isAckEliciting || parsedType != frameAck && parsedType != framePadding
		switch parsedType {
		case framePadding:
		case framePing:
			// Each probe gets an ACK of its own, since the loss of ACKs may be why it was sent.
			if s.acks.hasPing && s.acks.pendingCount > 0 {
				s.sendAck()
			}
			s.acks.hasPing = true
		case frameAck:
			err = s.receiveAck(&parser.ack, receivedAt)
		case frameBody:
			s.idlePingCount = 0
			if parser.fragment.isResponse {
				err = s.receiveResponseFragment(&parser.fragment)
			} else {
				err = s.receiveRequestFragment(&parser.fragment)
			}
		default:
			s.receiveControlFrame(parser.control)
		}
	}
	if err == nil && (s.controlFrames.length > maxControlFrames || len(s.seenRequests) > maxControlFrames) {
		err = fmt.Errorf("%w: over %d unsent control frames or gaps in exchange IDs", ErrProtocol, maxControlFrames)
	}
	return isAckEliciting, err
}

func (s *session) receiveControlFrame(frame controlFrame) {
	switch frame.frameType {
	case frameCancel:
		s.seenRequests.add(frame.id, frame.id+1)
		if request := s.requests[frame.id]; request != nil {
			request.finish(ErrCanceled)
		}
	case frameBusy:
		if x := s.calls[frame.id]; x != nil {
			x.finish(Response{}, newBusyError(frame.value))
		}
	case frameGrant:
		if x := s.calls[frame.id]; x != nil && x.request != nil {
			x.request.body.raiseLimit(frame.value)
		}
	case frameChallenge:
		s.acks.sendTwice = true
		s.queueControlFrame(controlFrame{frameChallengeEcho, frame.id, frame.value})
	default:
		s.receiveChallengeEcho(frame)
	}
}

func (s *session) closeForViolation(err error) {
	s.endpoint.stats.Drops.Malformed++
	s.endpoint.config.Logger.Debug("session closed", "address", s.address, "error", err)
	s.sendReset()
	s.close(err)
}
