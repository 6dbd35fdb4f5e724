package transport

import (
	"container/list"
	"errors"
	"net/netip"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/udp"
)

const (
	// maxSessions bounds session state to about 25 MB.
	maxSessions = 8192
	// idleTimeout is how long a session without traffic is kept. For its last idleMargin it takes
	// no new calls, because the peer's timer may fire first.
	idleTimeout = 3 * time.Minute
	idleMargin  = 10 * time.Second
	// longLivedAge separates sessions that are kept alive, such as a relay's, from a flood of
	// one-time callers, which are evicted first.
	longLivedAge = 10 * time.Second
	// ackTimeout fails a session whose packets stay unacknowledged.
	ackTimeout = 5 * time.Second
	// validationDelay is how long the replies queued for an unvalidated address count as load.
	validationDelay = 400 * time.Millisecond
	// livenessInterval is the idle time after which a session with an open exchange sends a PING.
	// It doubles with each PING, up to maxLivenessDoublings times, until a part of a message arrives: the
	// ACKs for a waiting crowd would otherwise take a slow uplink.
	livenessInterval     = time.Second
	maxLivenessDoublings = 2
	// rekeyThreshold is the packet number or exchange ID at which new calls move to a new session,
	// which keeps AES-GCM well inside its usage limit.
	rekeyThreshold = 1 << 27
	// maxControlFrames bounds the control frames that a peer can make us queue.
	maxControlFrames = 4 * maxOpenRequests
)

// session is the state shared with one peer under one pair of keys.
type session struct {
	endpoint        *Endpoint
	localID, peerID sessionID
	peerToken       resetToken
	key             [32]byte
	address         netip.AddrPort
	peerTypes       TypeSet
	value           any
	isInbound       bool
	isClosed        bool
	// peerDecodesRepair is constant once the session can have requests.
	peerDecodesRepair bool
	// forwardedAddress is the public address of a peer that has answered a broadcast from address.
	forwardedAddress netip.AddrPort
	// carriers is the Peer.Carriers of the latest call that had any.
	carriers identity.Carriers
	// dial is set until the handshake response arrives, and accept until the address is validated.
	dial      *dialState
	accept    *acceptState
	migration *migration
	// isOpenerPublished is set once the session is in receivers.openers.
	isOpenerPublished bool

	sealer, opener packetCipher
	acks           ackState
	gaps           gapMeter
	recovery       recovery
	congestion     congestion
	stream         streamPacing
	mtu            mtuState

	calls          map[int]*Exchange
	nextExchangeID int
	requests       map[int]*Request
	// seenRequests keeps a retransmitted request from being handled twice.
	seenRequests rangeSet

	controlFrames deque[controlFrame]
	needsPing     bool
	// idlePingCount counts the PINGs for liveness since a part of a message last arrived.
	idlePingCount int
	// parts holds, by class, the headers and bodies that have something to send.
	parts       [classCount]deque[*outgoingPart]
	isScheduled [classCount]bool
	queuedBytes [classCount]int
	// isStalled is set while the peer does not acknowledge, so its queue delays no other session.
	isStalled bool

	createdAt, lastReceivedAt, idleSince instant
	idleList                             *list.List
	idleElement                          *list.Element
	isTouched                            bool
	deadline                             instant
	heapIndex                            int
}

// makeRoomForSession evicts an idle session if necessary. It returns false if every session is in use.
func (e *Endpoint) makeRoomForSession() bool {
	for index := range e.idleSessions {
		if front := e.idleSessions[index].Front(); front != nil && len(e.sessionsByID) >= maxSessions {
			front.Value.(*session).close(ErrReset)
		}
	}
	return len(e.sessionsByID) < maxSessions
}

// allocateSessionID returns an unused ID. It returns false if every session is in use.
func (e *Endpoint) allocateSessionID() (sessionID, bool) {
	for e.makeRoomForSession() {
		if id := sessionID(generateNumber()); e.sessionsByID[id] == nil {
			return id, true
		}
	}
	return 0, false
}

func (e *Endpoint) addSession(id sessionID, key [32]byte, address netip.AddrPort) *session {
	s := &session{
		endpoint: e, localID: id, key: key, address: address, peerTypes: e.config.BaseTypes,
		createdAt: e.now, lastReceivedAt: e.now, heapIndex: -1,
		recovery: newRecovery(), mtu: e.pathMTU.newState(e.now),
	}
	s.resetCongestion()
	e.sessionsByID[id] = s
	s.touch()
	return s
}

func (e *Endpoint) getOldestIdleSession() (oldest *session) {
	for index := range e.idleSessions {
		if front := e.idleSessions[index].Front(); front != nil {
			if s := front.Value.(*session); oldest == nil || s.idleSince < oldest.idleSince {
				oldest = s
			}
		}
	}
	return oldest
}

func (s *session) getSnapshot() Session {
	rtt := &s.recovery.rtt
	return Session{
		Key: s.key, Address: s.getPeerAddress(), IsOnLAN: s.forwardedAddress.IsValid(), Types: s.peerTypes, Value: s.value,
		IsCarried: udp.IsCarrierAddress(s.address), Inbound: s.isInbound, Validated: s.dial == nil && s.accept == nil,
		MinRTT: rtt.minimum, SmoothedRTT: rtt.smoothed, LatestRTT: rtt.latest, OutboundQueueDelay: s.congestion.delay.queue,
		LastReceived: s.endpoint.epoch.Add(s.lastReceivedAt),
	}
}

// isExpiring reports whether new calls should use a new session.
func (s *session) isExpiring() bool {
	return max(s.recovery.nextNumber, s.acks.getLargest(), s.nextExchangeID) >= rekeyThreshold ||
		s.idleElement != nil && s.endpoint.now-s.idleSince > idleTimeout-idleMargin
}

// touch records that the session's state changed.
func (s *session) touch() {
	if s.isTouched || s.isClosed {
		return
	}
	s.isTouched = true
	s.endpoint.touched = append(s.endpoint.touched, s)
	s.leaveIdleList()
}

func (s *session) leaveIdleList() {
	if s.idleElement != nil {
		s.idleList.Remove(s.idleElement)
		s.idleElement = nil
	}
}

func (s *session) hasExchanges() bool { return len(s.calls)+len(s.requests) > 0 }

// getLivenessDeadline returns when to PING an unresponsive peer. Packets in flight have their own timeout.
func (s *session) getLivenessDeadline() instant {
	if !s.hasExchanges() || s.recovery.inFlight.length > 0 || s.needsPing {
		return never
	}
	return max(s.lastReceivedAt, s.recovery.lastSentAt) + livenessInterval<<min(s.idlePingCount, maxLivenessDoublings)
}

func (s *session) getDeadline() instant {
	switch {
	case s.dial != nil:
		return s.dial.deadline
	case s.accept != nil && !s.isStalled:
		return s.createdAt + validationDelay
	case s.accept != nil:
		// The initiator drives recovery until its address is validated.
		return s.accept.expiresAt
	}
	return min(s.acks.getDeadline(), s.recovery.getDeadline(), s.getLivenessDeadline(),
		s.congestion.getDeadline(), s.migration.getDeadline())
}

func (s *session) handleTimers() {
	now := s.endpoint.now
	switch {
	case s.dial != nil:
		s.handleDialTimer()
	case s.accept != nil && now < s.accept.expiresAt:
	case s.accept != nil || now >= s.recovery.getAckDeadline():
		s.close(ErrUnresponsive)
	default:
		s.handleRecoveryTimer()
		if now >= s.getLivenessDeadline() {
			s.needsPing = true
			s.idlePingCount++
		}
		if now >= s.migration.getDeadline() {
			s.migration = nil
		}
		s.congestion.isWaiting = false
		s.schedule()
	}
}

// updateDeadline files a touched session under its next deadline, or as idle.
func (s *session) updateDeadline() {
	e := s.endpoint
	s.isTouched = false
	if s.isClosed {
		return
	}
	s.reclaimKey()
	if s.dial == nil && !s.isInbound {
		e.dialer.mappings.recordTraffic(s.address, e.now)
	}
	s.setStalled(s.recovery.probeCount >= unresponsiveProbeCount || s.accept != nil && e.now >= s.createdAt+validationDelay)
	s.recovery.timeoutMargin = e.getTimeoutMargin()
	e.timers.setDeadline(s, s.getDeadline())
	if s.deadline != never || s.dial != nil || s.hasExchanges() || s.hasData(ClassControl) {
		return
	}
	s.calls, s.requests, s.parts, s.controlFrames = nil, nil, [classCount]deque[*outgoingPart]{}, deque[controlFrame]{}
	s.recovery.lost.releasePackets()
	s.idleSince, s.idleList = e.now, &e.idleSessions[0]
	if e.now-s.createdAt > longLivedAge {
		s.idleList = &e.idleSessions[1]
	}
	s.idleElement = s.idleList.PushBack(s)
}

// reclaimKey gives new calls to the session on which the peer sends. After a simultaneous open each
// side prefers another session, and the unused one expires.
func (s *session) reclaimKey() {
	if s.dial != nil || s.accept != nil || s.isExpiring() {
		return
	}
	current := s.endpoint.sessionsByKey[s.key]
	if current == nil || current.dial == nil && s.lastReceivedAt-current.lastReceivedAt > ackTimeout {
		s.endpoint.sessionsByKey[s.key] = s
	}
}

func (s *session) queueControlFrame(frame controlFrame) {
	if !s.isClosed {
		s.controlFrames.pushBack(frame)
		s.schedule()
	}
}

// sendReset tells the peer that the session no longer exists.
func (s *session) sendReset() {
	if s.dial == nil && s.accept == nil {
		s.endpoint.sendReset(s.localID, s.address)
	}
}

// close ends the session and fails its exchanges with cause.
func (s *session) close(cause error) {
	if s.isClosed {
		return
	}
	e := s.endpoint
	s.isClosed = true
	delete(e.sessionsByID, s.localID)
	if s.isOpenerPublished {
		e.receivers.openers.Delete(s.localID)
	}
	if e.sessionsByKey[s.key] == s {
		delete(e.sessionsByKey, s.key)
	}
	if e.sessionsByToken[s.peerToken] == s {
		delete(e.sessionsByToken, s.peerToken)
	}
	if s.accept != nil {
		delete(e.sessionsByInitiation, s.accept.initiation)
	}
	if pool := e.GetActivePool(); pool != nil && errors.Is(cause, ErrUnresponsive) {
		pool.ReportUnresponsive(s.address)
	}
	s.leaveIdleList()
	e.timers.setDeadline(s, never)
	s.recovery.inFlight.releasePackets()
	s.recovery.lost.releasePackets()
	for _, request := range s.requests {
		request.finish(cause)
	}
	for _, x := range s.listCalls() {
		if errors.Is(cause, ErrReset) && x.canRetry() {
			x.retry()
		} else {
			x.finish(Response{}, cause)
		}
	}
}
