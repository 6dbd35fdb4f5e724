package transport

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/flynn/noise"

	"github.com/lumen-archive/lumen/internal/udp"
)

const (
	// firstDialTimeout is just above the RTT of an intercontinental path.
	firstDialTimeout = 280 * time.Millisecond
	maxDialTimeout   = time.Second
	maxDialAttempts  = 16
	// presumedDownDialTimeout applies to a peer that will most likely not answer.
	presumedDownDialTimeout = ackTimeout / 2
	// maxDialAddresses bounds the addresses at which one dial tries a peer.
	maxDialAddresses = 4
	// Initiations are paced at the uplink's rate, or at slowUplinkRate until that is measured: a
	// download starts with dozens, which would overflow a home router's queue.
	slowUplinkRate = 5e6 / 8
	dialBurstTime  = 30 * time.Millisecond
)

// ErrUnauthenticated accompanies a BusyError that does not prove that the peer is alive: anyone on the
// path can send a busy datagram, and a lack of sessions is local.
var ErrUnauthenticated = errors.New("no handshake was completed")

func newUnauthenticatedError(busy *BusyError) error {
	return fmt.Errorf("%w: %w", ErrUnauthenticated, busy)
}

// dialState is the initiator's side of an unfinished handshake.
type dialState struct {
	addresses []netip.AddrPort
	// startedAt is the first initiation on the present path.
	queuedAt, startedAt instant
	handshake           *noise.HandshakeState
	// initiation is the Noise message, which every attempt repeats. It is nil while the dial is queued.
	initiation       []byte
	attemptTimes     []instant
	timeout          time.Duration
	deadline         instant
	hasRetriedOnData bool
	isPresumedDown   bool
	// isStarted is set once the dial has left the queue, and isAwaitingCarrier while resumeDial is its next step.
	isStarted, isAwaitingCarrier bool
	// hasTimedOut is set by the first timeout, and isLinkUp if packets had arrived since the first initiation.
	hasTimedOut, isLinkUp bool
	// forwardedAddress is the one of addresses for which the initiation has been broadcast, if any.
	forwardedAddress netip.AddrPort
}

// dialer holds dials back for the uplink, for the NAT table and for overloaded peers.
type dialer struct {
	queue    deque[*session]
	uplink   pacer
	mappings mappingBudget
	backoff  dialBackoff
	lan      lanDialer
	// roundTrips are those of the latest handshakes, newest first.
	roundTrips [3]time.Duration
	expired    []*expiredDial
}

func (d *dialer) recordHandshake(now instant, roundTrip time.Duration) {
	d.backoff.recordHandshake(now, roundTrip)
	d.recordRoundTrip(roundTrip)
}

func (d *dialer) recordRoundTrip(roundTrip time.Duration) {
	copy(d.roundTrips[1:], d.roundTrips[:])
	d.roundTrips[0] = roundTrip
}

// getFirstTimeout returns the wait for a first handshake response. A delay that all of the latest
// handshakes had is that of this node's own link, and the next will have it too.
func (d *dialer) getFirstTimeout() time.Duration {
	return min(max(firstDialTimeout, slices.Min(d.roundTrips[:])*9/8), presumedDownDialTimeout)
}

func (d *dialer) getDeadline() instant {
	if d.queue.length == 0 {
		return never
	}
	resumeAt := min(d.backoff.resumeAt, d.queue.getFront().dial.queuedAt+maxBackoffWait)
	return max(d.uplink.next-dialBurstTime, d.mappings.getDeadline(), resumeAt)
}

func (d *dialer) getDelay(now instant) time.Duration {
	return max(d.mappings.getDelay(d.queue.length, now), d.backoff.resumeAt-now, 0)
}

// SetNewDestinationRate limits the entries that dials take in a router's NAT table: beyond about burst live
// entries, dials start at rate a second. Both grow behind a fast router. A rate of 0, the default, means no limit.
func (e *Endpoint) SetNewDestinationRate(rate float64, burst int) {
	e.lock()
	defer e.unlock()
	e.dialer.mappings.setLimit(rate, burst, e.now)
}

// DialBudget is the state of the limit on new destinations.
type DialBudget struct {
	// FreeCount further dials can start without waiting for the limit. If it is negative, so many are waiting.
	FreeCount int
	// ReserveCount of those should be left to the dials that callers cannot do without.
	ReserveCount int
}

// GetDialBudget returns a FreeCount near math.MaxInt if there is no limit.
func (e *Endpoint) GetDialBudget() DialBudget {
	e.lock()
	defer e.mutex.Unlock()
	mappings := &e.dialer.mappings
	mappings.update(e.now, e.stats.ReceivedBytes)
	return DialBudget{FreeCount: mappings.countFree() - e.dialer.queue.length, ReserveCount: mappings.getReserve()}
}

// ForgetDestinations makes every peer take a further entry of the limit, so that the testbed can show a
// reader a larger network than it runs.
func (e *Endpoint) ForgetDestinations() {
	e.lock()
	defer e.unlock()
	e.dialer.mappings.generation++
}

// recordFirstInitiationLoss ignores a loss that an outage or a dead peer explains.
func (e *Endpoint) recordFirstInitiationLoss(d *dialState) {
	if d.isLinkUp && !d.isPresumedDown {
		e.dialer.mappings.recordDialOutcome(true, e.now)
	}
}

// getSessionForCall returns the session for a new call to peer, and queues a dial if needed.
func (e *Endpoint) getSessionForCall(peer Peer) (*session, error) {
	address := netip.AddrPortFrom(peer.Address.Addr().Unmap(), peer.Address.Port())
	if address.Port() == 0 {
		address = netip.AddrPort{} // Only its session reaches a peer on a carrier.
	}
	s := e.sessionsByKey[peer.Key]
	if s != nil {
		s.carriers = cmp.Or(peer.Carriers, s.carriers)
	}
	switch {
	case s == nil:
	case s.dial != nil:
		if d := s.dial; d.isPresumedDown && !peer.IsPresumedDown {
			d.isPresumedDown = false
			d.timeout = e.dialer.getFirstTimeout()
			if d.initiation != nil {
				s.sendInitiation()
			}
		}
		s.addDialAddress(address)
		return s, nil
	case s.accept != nil && address.IsValid() && address != s.address:
		// The session may come from a replayed initiation, so the caller's address wins.
	case !s.isExpiring():
		_, err := s.openCarriers(s.address)
		return s, err
	case !address.IsValid() && udp.IsCarrierAddress(s.address):
		address = s.address
	case !address.IsValid():
		address = s.getPeerAddress()
	}
	if !address.IsValid() {
		return nil, ErrNoSession
	}
	id, ok := e.allocateSessionID()
	if !ok {
		return nil, newUnauthenticatedError(&BusyError{RetryAfter: busyRetryAfter})
	}
	s = e.addSession(id, peer.Key, address)
	s.carriers = peer.Carriers
	s.dial = &dialState{addresses: []netip.AddrPort{address}, queuedAt: e.now, timeout: e.dialer.getFirstTimeout(), deadline: never}
	if peer.IsPresumedDown {
		s.dial.isPresumedDown = true
		s.dial.timeout = presumedDownDialTimeout
	}
	e.sessionsByKey[peer.Key] = s
	e.dialer.queue.pushBack(s)
	return s, nil
}

func (s *session) addDialAddress(address netip.AddrPort) {
	d := s.dial
	if !address.IsValid() || len(d.addresses) == maxDialAddresses || d.hasAddress(address) {
		return
	}
	d.addresses = append(d.addresses, address)
	if d.isStarted && s.endpoint.usesCarriers.Load() {
		s.scheduleResumption()
	} else if d.initiation != nil {
		s.sendInitiation()
	}
}

func (d *dialState) hasAddress(address netip.AddrPort) bool {
	return slices.Contains(d.addresses, address)
}

func (e *Endpoint) startDials() {
	d := &e.dialer
	d.mappings.update(e.now, e.stats.ReceivedBytes)
	for now := e.now; d.getDeadline() <= now; {
		s := d.queue.popFront()
		if len(s.calls) == 0 {
			s.close(ErrCanceled)
		}
		if s.isClosed {
			continue
		}
		d.backoff.suspendDials(e.now, e.config.Random)
		d.mappings.recordDial(s.address, e.now)
		d.uplink.charge(e.now, getDuration(baseDatagramSize, e.uplink.getDialRate())+e.lateness.getLateness(e.now)/latenessPerDial)
		s.dial.isStarted = true
		s.resumeDial()
		e.flushOutput()
	}
}

// buildParameters calls Config.Hello, so mutex must not be held.
func (e *Endpoint) buildParameters(id sessionID) ([]byte, error) {
	p := parameters{id: id, types: e.config.Types, hasAES: hasAESHardware, resetToken: e.computeResetToken(id)}
	p.isStarved = e.GetTimeoutMargin() > ackTimeout/2
	if e.config.Hello != nil {
		p.hello = e.config.Hello()
	}
	if len(p.hello) > MaxHelloSize {
		return nil, fmt.Errorf("%w: Config.Hello returned %d bytes, above the limit of %d", ErrTooLarge, len(p.hello), MaxHelloSize)
	}
	return p.appendTo(make([]byte, 0, baseDatagramSize)), nil
}

// startDial sends the initiation, whose payload carries the early requests as packet number 0.
func (s *session) startDial() (err error) {
	const payloadSize = baseDatagramSize - handshakeHeaderSize - initiationOverhead
	e, d := s.endpoint, s.dial
	var payload, initiation []byte
	e.runUnlocked(func() { payload, err = e.buildParameters(s.localID) })
	if err != nil || s.isClosed {
		return err
	}
	packet := newSentPacket(s.recovery.takeNumber(), e.now)
	payload = s.appendFrames(payload, payloadSize, ClassControl, packet)[:payloadSize]
	s.recovery.addPacket(packet, true)
	e.runUnlocked(func() {
		if d.handshake, err = e.newHandshake(s.key[:]); err == nil {
			initiation, _, _, err = d.handshake.WriteMessage(nil, payload)
		}
	})
	if err == nil && !s.isClosed {
		d.initiation, d.startedAt = initiation, e.now
		s.sendInitiation()
	}
	return err
}

func (s *session) sendInitiation() {
	e, d := s.endpoint, s.dial
	if len(d.attemptTimes) < maxDialAttempts {
		header := handshakeHeader{s.localID, byte(len(d.attemptTimes))}
		d.attemptTimes = append(d.attemptTimes, e.now)
		addresses := d.addresses
		if header.attempt > 0 && e.dialer.lan.tryBroadcast(e.now, d) {
			addresses = append(slices.Clip(addresses), e.dialer.lan.broadcastAddress)
		}
		for _, address := range addresses {
			e.stats.SentInitiations++
			e.sendUntracked(address, append(header.appendTo(e.reserveDatagram(), typeInitiation), d.initiation...), essentialBurstTime)
		}
	}
	s.resetDialTimer()
}

func (s *session) getDialLimit() time.Duration {
	e := s.endpoint
	return min(e.dialer.getDialLimit(e.now, s.key)+2*e.lateness.getStarvationTime(e.now), maxHandshakeTime)
}

func (s *session) resetDialTimer() {
	e, d := s.endpoint, s.dial
	if !d.isAwaitingCarrier {
		d.deadline = min(e.now+d.timeout+e.getTimeoutMargin(), d.startedAt+s.getDialLimit())
	}
	s.touch()
}

func (s *session) handleDialTimer() {
	e, d := s.endpoint, s.dial
	if d.isAwaitingCarrier {
		s.resumeDial()
		return
	}
	if !d.isPresumedDown {
		s.reportTimeout()
	}
	limit := s.getDialLimit()
	if !d.hasTimedOut {
		d.hasTimedOut = true
		d.isLinkUp = e.stats.ReceivedAt > d.startedAt
	}
	if len(s.calls) == 0 || e.now >= d.startedAt+limit {
		e.recordFirstInitiationLoss(d)
		e.dialer.recordExpiry(e.now, s)
		s.close(ErrUnresponsive)
		return
	}
	d.timeout = max(min(d.timeout*5/4, maxDialTimeout), d.timeout)
	// One lost packet must not fail a dial, whatever the budget.
	isOverdue := len(d.attemptTimes) == 1 && e.now-d.startedAt >= presumedDownDialTimeout
	isOverdue = isOverdue || limit > ackTimeout && e.now-d.attemptTimes[len(d.attemptTimes)-1] >= slowRetryInterval
	if isOverdue || e.dialer.backoff.tryRetry(e.now, d.startedAt) {
		s.sendInitiation()
	} else {
		s.resetDialTimer()
	}
}

// handleDataBeforeResponse retransmits at once, because the packet shows that the response is lost.
func (s *session) handleDataBeforeResponse() {
	if d := s.dial; d.initiation != nil && !d.hasRetriedOnData {
		d.hasRetriedOnData = true
		s.sendInitiation()
	}
}

// findDial returns the session whose initiation header echoes, or nil.
func (e *Endpoint) findDial(header handshakeHeader) *session {
	if s := e.sessionsByID[header.initiatorID]; s != nil && s.dial != nil && int(header.attempt) < len(s.dial.attemptTimes) {
		return s
	}
	return nil
}

func (e *Endpoint) receiveBusy(datagram []byte) {
	header, rest := parseHandshakeHeader(datagram)
	s := e.findDial(header)
	if s == nil || len(rest) < echoSize+2 || !bytes.Equal(rest[:echoSize], s.dial.initiation[:echoSize]) {
		e.stats.Drops.UnknownSession++
		return
	}
	e.recordConfirmation(s.address, false)
	e.dialer.backoff.recordBusy(e.now, s.dial.queuedAt, e.config.Random)
	s.close(newUnauthenticatedError(newBusyError(int(binary.BigEndian.Uint16(rest[echoSize:])))))
}

// receiveResponse handles a handshake response and the data packet that follows it.
func (e *Endpoint) receiveResponse(datagram []byte, source netip.AddrPort, receivedAt instant) {
	header, rest := parseHandshakeHeader(datagram)
	if len(rest) < 2 || int(binary.BigEndian.Uint16(rest)) > len(rest)-2 {
		e.stats.Drops.Malformed++
		return
	}
	end := 2 + int(binary.BigEndian.Uint16(rest))
	if s := e.findDial(header); s != nil {
		s.finishDial(rest[2:end], source, header.attempt, receivedAt)
	}
	if s := e.sessionsByID[header.initiatorID]; s != nil && s.dial == nil {
		e.receiveData(rest[end:], source, receivedAt)
	} else if s == nil {
		e.receiveLateResponse(header, rest[2:end], receivedAt)
		e.stats.Drops.UnknownSession++
	}
}

func (s *session) finishDial(message []byte, source netip.AddrPort, attempt byte, receivedAt instant) {
	e, d := s.endpoint, s.dial
	rtt := receivedAt - d.attemptTimes[attempt]
	var (
		payload           []byte
		sending, arriving *noise.CipherState
		peer              parameters
		value             any
		readErr, err      error
	)
	e.runUnlocked(func() {
		if payload, sending, arriving, readErr = d.handshake.ReadMessage(nil, message); readErr == nil {
			peer, _, value, err = e.authenticatePeer(s.key, payload)
		}
	})
	if readErr != nil || err != nil {
		e.stats.Drops.Unauthenticated++
	}
	if readErr != nil || s.isClosed {
		return
	}
	if err != nil {
		s.close(fmt.Errorf("authenticate %v: %w", source, err))
		return
	}
	if d.hasAddress(source) {
		s.address = source
	} else if d.forwardedAddress.IsValid() && source.Addr().IsPrivate() {
		s.address, s.forwardedAddress = source, d.forwardedAddress
	}
	e.recordConfirmation(s.address, false)
	e.dialer.recordHandshake(e.now, rtt)
	if attempt == 0 {
		e.dialer.mappings.recordDialOutcome(false, e.now)
	} else {
		e.recordFirstInitiationLoss(d)
	}
	s.dial = nil
	s.establish(peer, value, sending, arriving)
	s.recovery.rtt.addSample(rtt, 0)
	s.acknowledgeInitiation()
	// The responder sends at most three datagrams until a packet of ours validates our address.
	s.needsPing, s.acks.sendTwice = true, true
	for _, x := range s.listCalls() {
		if x.request == nil {
			x.sendRequest()
		}
	}
	s.schedule()
}

// authenticatePeer calls Config.Authenticate, so mutex must not be held.
func (e *Endpoint) authenticatePeer(key [32]byte, payload []byte) (peer parameters, frames []byte, value any, err error) {
	peer, frames, ok := parseParameters(payload)
	if !ok {
		return peer, nil, nil, fmt.Errorf("%w: malformed handshake parameters", ErrProtocol)
	}
	if e.config.Authenticate != nil {
		value, err = e.config.Authenticate(key, bytes.Clone(peer.hello))
	}
	return peer, frames, value, err
}

func (s *session) establish(peer parameters, value any, sending, arriving *noise.CipherState) {
	useAES := peer.hasAES && hasAESHardware
	s.sealer, s.opener = newPacketCipher(sending.UnsafeKey(), useAES), newPacketCipher(arriving.UnsafeKey(), useAES)
	s.peerID, s.peerTypes, s.peerToken, s.value = peer.id, peer.types, peer.resetToken, value
	s.peerDecodesRepair = peer.decodesRepair
	if peer.isStarved {
		s.recovery.minAckTimeout = maxHandshakeTime
	}
	s.lastReceivedAt = s.endpoint.now
	s.endpoint.stats.Handshakes++
	if s.accept == nil {
		s.endpoint.sessionsByToken[s.peerToken] = s
	}
}
