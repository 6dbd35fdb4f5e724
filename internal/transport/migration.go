package transport

import (
	"net/netip"
	"time"
)

const (
	// staleAddressAge is the idle time after which a packet from a new address means that the old
	// NAT mapping has expired, so that sending to it would only waste the uplink.
	staleAddressAge   = 5 * time.Second
	migrationTimeout  = 2 * time.Second
	challengeInterval = 20 * time.Millisecond
)

// migration is an address that the session moves to once the peer echoes a challenge sent there.
type migration struct {
	address            netip.AddrPort
	challenge          controlFrame
	sentAt             instant
	isOldAddressClosed bool
}

func (m *migration) getDeadline() instant {
	if m == nil {
		return never
	}
	return m.sentAt + migrationTimeout
}

// challengeAddress answers the newest packet so far, which came from another address. The peer
// keeps retransmitting until the session has moved, so the challenge needs no timer. Two copies
// stay within the amplification limit of the smallest packet.
func (s *session) challengeAddress(address netip.AddrPort) {
	e := s.endpoint
	if s.migration == nil || s.migration.address != address {
		s.migration = &migration{
			address:            address,
			challenge:          controlFrame{frameChallenge, generateNumber(), generateNumber()},
			isOldAddressClosed: e.now-s.lastReceivedAt > staleAddressAge,
		}
	}
	if m := s.migration; e.now-m.sentAt >= challengeInterval {
		m.sentAt = e.now
		for range 2 {
			packet := m.challenge.appendTo(e.reserveDatagram()[:dataHeaderSize])
			putDataHeader(packet, s.peerID, s.recovery.takeNumber(), true)
			e.sendUntracked(address, s.sealer.sealPacket(packet), essentialBurstTime)
		}
	}
}

func (s *session) receiveChallengeEcho(echo controlFrame) {
	m := s.migration
	if m == nil || echo.id != m.challenge.id || echo.value != m.challenge.value {
		return
	}
	s.requeuePacketsInFlight()
	if m.address.Addr() != s.address.Addr() {
		s.recovery.rtt.minimum = 0
		s.mtu = s.endpoint.pathMTU.newState(s.endpoint.now)
		s.resetCongestion()
	}
	if !m.address.Addr().IsPrivate() {
		s.forwardedAddress = netip.AddrPort{}
	}
	s.address, s.migration = m.address, nil
	s.schedule()
}
