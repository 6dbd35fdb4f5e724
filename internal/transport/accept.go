package transport

import (
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/flynn/noise"
)

const (
	// Handshakes may use half of the endpoint's cores. maxHandshakeBacklog is the burst allowance, and
	// maxHandshakeCost keeps a descheduled thread from counting as load, unless that is the rule:
	// a process that is short of CPU spends half of what it gets.
	maxHandshakeBacklog = 250 * time.Millisecond
	maxHandshakeCost    = 4 * time.Millisecond
	// maxControlDelay is the wait for the uplink above which a busy datagram, at a twentieth of
	// the size, is more useful than a handshake response.
	maxControlDelay = 250 * time.Millisecond
	busyRetryAfter  = 250 * time.Millisecond
)

// initiationID includes the source, so that a copy from elsewhere cannot displace the original.
type initiationID struct {
	ephemeralPrefix [echoSize]byte
	source          netip.AddrPort
}

// acceptState is the responder's side of a session whose address is not validated yet.
type acceptState struct {
	initiation initiationID
	header     handshakeHeader
	response   []byte
	// isResponsePending makes the next datagram start with the handshake response.
	isResponsePending bool
	// allowance is the number of bytes that the amplification limit still permits.
	allowance int
	// expiresAt follows the latest initiation, which a caller on a long path repeats until it has the response.
	expiresAt instant
}

func (a *acceptState) appendResponse(buffer []byte) []byte {
	a.isResponsePending = false
	buffer = binary.BigEndian.AppendUint16(a.header.appendTo(buffer, typeResponse), uint16(len(a.response)))
	return append(buffer, a.response...)
}

func (e *Endpoint) receiveInitiation(datagram []byte, source netip.AddrPort) {
	if len(datagram) < baseDatagramSize {
		e.stats.Drops.Malformed++
		return
	}
	header, message := parseHandshakeHeader(datagram)
	initiation := initiationID{[echoSize]byte(message), source}
	if s := e.sessionsByInitiation[initiation]; s != nil {
		s.requeuePacketsInFlight()
		s.queueResponse(header)
		return
	}
	if e.keyExchanges.pending[initiation] {
		return
	}
	id, hasID := sessionID(0), false
	hasCPU := e.handshakeLoad.next-e.now <= maxHandshakeBacklog && len(e.keyExchanges.pending) < maxPendingKeyExchanges
	hasUplink := e.getControlDelay() <= maxControlDelay
	isRedial := hasCPU && !hasUplink && e.refusals.admitRedial(e.now, source, header.initiatorID, e.uplink.getCapacity())
	if hasCPU && hasUplink || isRedial {
		id, hasID = e.allocateSessionID()
	}
	if !hasID {
		e.sendBusy(initiation, header)
		return
	}
	e.startKeyExchange(&keyExchange{initiation: initiation, header: header, id: id, message: message, isRedial: isRedial})
}

// queueResponse answers one copy of the initiation.
func (s *session) queueResponse(header handshakeHeader) {
	s.accept.header, s.accept.isResponsePending = header, true
	s.accept.allowance += amplificationFactor * baseDatagramSize
	s.accept.expiresAt = min(s.endpoint.now+max(ackTimeout, s.recovery.minAckTimeout), s.createdAt+maxHandshakeTime)
	s.needsPing = true
	s.schedule()
}

func (e *Endpoint) sendBusy(initiation initiationID, header handshakeHeader) {
	e.stats.BusyRejections++
	busy := append(header.appendTo(e.reserveDatagram(), typeBusy), initiation.ephemeralPrefix[:]...)
	e.sendUntracked(initiation.source, binary.BigEndian.AppendUint16(busy, uint16((busyRetryAfter+e.getTimeoutMargin()).Milliseconds())), refusalBurstTime)
}

// finishKeyExchange opens the session, and handles the early requests.
func (e *Endpoint) finishKeyExchange(x *keyExchange) {
	delete(e.keyExchanges.pending, x.initiation)
	e.handshakeLoad.charge(e.now-x.duration, 2*min(x.duration, maxHandshakeCost+e.getTimeoutMargin())/time.Duration(e.workerCount))
	if x.err != nil {
		e.stats.Drops.Unauthenticated++
		e.config.Logger.Debug("handshake refused", "address", x.initiation.source, "error", x.err)
		return
	}
	if e.isClosed || e.sessionsByID[x.id] != nil {
		return
	}
	// Other sessions may have taken the room since the admission.
	if !e.makeRoomForSession() {
		e.sendBusy(x.initiation, x.header)
		return
	}
	result := &x.result
	s := e.addSession(x.id, result.key, x.initiation.source)
	s.isInbound, s.accept = true, &acceptState{initiation: x.initiation, response: result.response}
	s.establish(result.peer, result.value, result.sending, result.arriving)
	e.sessionsByInitiation[x.initiation] = s
	if e.sessionsByKey[s.key] == nil {
		e.sessionsByKey[s.key] = s
	}
	if _, err := s.receiveFrames(result.frames, e.now); err != nil {
		s.closeForViolation(err)
		return
	}
	s.queueResponse(x.header)
	if ready := &e.scheduler.ready[ClassControl]; x.isRedial && s.isScheduled[ClassControl] {
		ready.moveToFront(ready.length - 1) // The backlog can outlast a dial.
	}
}

type acceptedHandshake struct {
	key               [32]byte
	peer              parameters
	value             any
	frames, response  []byte
	sending, arriving *noise.CipherState
}

// answerInitiation is the costly part of accepting, and touches no state that mutex guards.
func (e *Endpoint) answerInitiation(id sessionID, message []byte) (result acceptedHandshake, err error) {
	handshake, err := e.newHandshake(nil)
	if err != nil {
		return result, err
	}
	payload, _, _, err := handshake.ReadMessage(nil, message)
	if err != nil {
		return result, err
	}
	result.key = [32]byte(handshake.PeerStatic())
	if result.peer, result.frames, result.value, err = e.authenticatePeer(result.key, payload); err != nil {
		return result, err
	}
	if payload, err = e.buildParameters(id); err != nil {
		return result, err
	}
	result.response, result.arriving, result.sending, err = handshake.WriteMessage(nil, payload)
	return result, err
}

// validateAddress runs on the first data packet, which only a recipient of the response can
// produce. From then on the session replaces any other with the same peer.
func (s *session) validateAddress() {
	e := s.endpoint
	delete(e.sessionsByInitiation, s.accept.initiation)
	s.accept = nil
	s.recovery.progressAt = e.now
	s.recovery.handshakeTime = e.now - s.createdAt
	e.sessionsByToken[s.peerToken] = s
	previous := e.sessionsByKey[s.key]
	e.sessionsByKey[s.key] = s
	if previous != nil && previous.dial != nil {
		// Our own dial may never get through the peer's NAT. It has sent only replay-safe requests.
		for _, x := range previous.listCalls() {
			x.detach()
			x.attach(s)
		}
		previous.close(ErrCanceled)
	}
	s.schedule()
}

func (e *Endpoint) sendReset(id sessionID, address netip.AddrPort) {
	token := e.computeResetToken(id)
	e.sendUntracked(address, append(append(e.reserveDatagram(), typeReset), token[:]...), refusalBurstTime)
}

func (e *Endpoint) receiveReset(datagram []byte, source netip.AddrPort) {
	if len(datagram) != 1+len(resetToken{}) {
		e.stats.Drops.Malformed++
		return
	}
	s := e.sessionsByToken[resetToken(datagram[1:])]
	e.recordConfirmation(source, s == nil)
	if s != nil {
		s.close(ErrReset)
	} else {
		e.stats.Drops.UnknownSession++
	}
}
