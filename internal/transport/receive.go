package transport

import (
	"fmt"
	"net/netip"

	"github.com/lumen-archive/lumen/internal/udp"
)

func (e *Endpoint) receiveTrain(train udp.Train, receivedAt instant, in *input) {
	e.stats.ReceivedAt = receivedAt
	for data := train.Data; len(data) > 0 && !e.isClosed; {
		size := len(data)
		if train.SegmentSize > 0 {
			size = min(size, train.SegmentSize)
		}
		e.stats.ReceivedPackets++
		e.stats.ReceivedBytes += int64(size + getIPOverhead(train.Address))
		e.receiveDatagram(data[:size:size], train.Address, receivedAt, in.takeOpener())
		data = data[size:]
	}
}

// receiveDatagram takes the session whose key has already decrypted the datagram, or nil.
func (e *Endpoint) receiveDatagram(datagram []byte, source netip.AddrPort, receivedAt instant, openedBy *session) {
	switch datagramType := datagram[0]; {
	case datagramType&dataFlag != 0:
		e.receiveOpenedData(datagram, source, receivedAt, openedBy)
	case len(datagram) < handshakeHeaderSize:
		e.stats.Drops.Malformed++
	case datagramType == typeInitiation:
		e.receiveInitiation(datagram, source)
	case datagramType == typeResponse:
		e.receiveResponse(datagram, source, receivedAt)
	case datagramType == typeBusy:
		e.receiveBusy(datagram)
	case datagramType == typeReset:
		e.receiveReset(datagram)
	default:
		e.stats.Drops.Malformed++
	}
}

func (e *Endpoint) receiveData(packet []byte, source netip.AddrPort, receivedAt instant) {
	e.receiveOpenedData(packet, source, receivedAt, nil)
}

func (e *Endpoint) receiveOpenedData(packet []byte, source netip.AddrPort, receivedAt instant, openedBy *session) {
	if len(packet) <= packetOverhead {
		e.stats.Drops.Malformed++
		return
	}
	id, number, ackNow := parseDataHeader(packet)
	s := e.sessionsByID[id]
	switch {
	case s == nil:
		e.stats.Drops.UnknownSession++
		// One reset per flight is enough, and the last packet of every flight has ackNow set.
		if ackNow && e.uplink.pacer.next-e.now <= maxControlDelay {
			e.sendReset(id, source)
		}
		return
	case s.dial != nil:
		s.handleDataBeforeResponse()
		return
	case s.acks.isDuplicate(number):
		e.stats.Drops.Replayed++
		return
	}
	if openedBy != s {
		if _, err := s.opener.openPacket(packet); err != nil {
			e.stats.Drops.Unauthenticated++
			return
		}
	}
	frames := packet[dataHeaderSize : len(packet)-tagSize]
	if e.workerCount > 1 && !s.isOpenerPublished {
		s.isOpenerPublished = true
		e.receivers.openers.Store(s.localID, s)
	}
	s.touch()
	if s.accept != nil {
		s.validateAddress()
	}
	if source != s.address && number > s.acks.getLargest() {
		s.challengeAddress(source)
	}
	s.lastReceivedAt = e.now
	isAckEliciting, err := s.receiveFrames(frames, receivedAt)
	if err != nil {
		s.closeForViolation(err)
		return
	}
	s.recordMissedPackets(s.acks.updateMissedCount(number))
	s.acks.detectSharing(receivedAt, e.stats.ReceivedPackets)
	s.acks.addPacket(number, receivedAt, isAckEliciting, ackNow, s.recovery.rtt.smoothed)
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
