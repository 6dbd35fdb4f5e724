package transport

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"

	"github.com/lumen-archive/lumen/internal/carrierpool"
	"github.com/lumen-archive/lumen/internal/udp"
)

// This file is the dialing side of carriers. A peer keeps its UDP address on a carrier, so sessions outlast a
// change between the two. Nothing is queued while a carrier opens: a dial starts its handshake, and an
// established session repeats what is unacknowledged, once it is open. Timers and RTT samples then see only the path.

// pathSelector writes to Config.Carriers while the endpoint uses them, and otherwise to its socket.
type pathSelector struct {
	udp.Conn
	endpoint *Endpoint
}

func (s pathSelector) Write(trains []udp.Train) error {
	if s.endpoint.usesCarriers.Load() {
		return s.endpoint.config.Carriers.Write(trains)
	}
	return s.Conn.Write(trains)
}

func (s pathSelector) Close() error {
	return errors.Join(s.Conn.Close(), s.endpoint.config.Carriers.Close())
}

// attachCarriers runs before the endpoint's other goroutines start. It returns the socket to write to.
func (e *Endpoint) attachCarriers() udp.Conn {
	if pool, isOnlyPath := e.config.Conn.(*carrierpool.Pool); isOnlyPath {
		e.config.Carriers = pool
		e.usesCarriers.Store(true)
	}
	pool := e.config.Carriers
	if pool == nil {
		return e.config.Conn
	}
	pool.SetObserver(e.handleCarrierChange)
	if e.usesCarriers.Load() {
		return pool
	}
	return pathSelector{e.config.Conn, e}
}

// runCarrierReader reads a pool that stands beside the socket.
func (e *Endpoint) runCarrierReader() {
	if e.config.Carriers == nil || udp.Conn(e.config.Carriers) == e.config.Conn {
		return
	}
	for {
		trains, err := e.config.Carriers.Read()
		if err != nil {
			return
		}
		e.Receive(trains)
	}
}

// GetActivePool returns the pool through which the endpoint sends, or nil while it sends on UDP.
func (e *Endpoint) GetActivePool() *carrierpool.Pool {
	if e.usesCarriers.Load() {
		return e.config.Carriers
	}
	return nil
}

// SetUsesCarriers moves every session to Config.Carriers, or back to the socket. The calls to a peer that
// no carrier reaches fail with carrierpool.ErrNoCarrier.
func (e *Endpoint) SetUsesCarriers(usesCarriers bool) {
	e.lock()
	defer e.unlock()
	e.usesCarriers.Store(usesCarriers)
	e.resumeSessions(func(*session) bool { return true })
}

func (e *Endpoint) handleCarrierChange(address netip.AddrPort) {
	e.lock()
	defer e.unlock()
	if e.usesCarriers.Load() {
		e.resumeSessions(func(s *session) bool { return s.address == address || s.dial != nil && s.dial.hasAddress(address) })
	}
}

// resumeSessions lets the sessions that isAffected selects continue after a change of their path.
func (e *Endpoint) resumeSessions(isAffected func(*session) bool) {
	var affected []*session // Closing a session can add others.
	for _, s := range e.sessionsByID {
		if isAffected(s) {
			affected = append(affected, s)
		}
	}
	for _, s := range affected {
		switch {
		case s.isClosed:
		case s.dial != nil && s.dial.isStarted:
			s.scheduleResumption()
		case s.dial != nil:
		case e.usesCarriers.Load() && (!s.hasExchanges() || s.accept != nil):
			s.close(ErrReset)
		default:
			s.resumeEstablished()
		}
	}
}

func (s *session) resumeEstablished() {
	if isOpen, err := s.openCarriers(s.address); err != nil {
		s.close(err)
	} else if isOpen && s.hasExchanges() {
		s.requeuePacketsInFlight()
		s.needsPing = true // The peer moves the session when a packet arrives on the new path.
		s.schedule()
	}
}

// openCarriers reports whether the session can send to one of addresses. It fails if no carrier to any is opening.
func (s *session) openCarriers(addresses ...netip.AddrPort) (isAnyOpen bool, err error) {
	pool := s.endpoint.GetActivePool()
	if pool == nil {
		return true, nil
	}
	failureCount := 0
	for _, address := range addresses {
		isOpen, openErr := pool.Open(carrierpool.Target{Address: address, Carriers: s.carriers})
		isAnyOpen = isAnyOpen || isOpen
		if openErr != nil {
			err = cmp.Or(err, openErr)
			failureCount++
		}
	}
	switch {
	case failureCount < len(addresses):
		return isAnyOpen, nil
	case errors.Is(err, carrierpool.ErrFull):
		return false, newUnauthenticatedError(&BusyError{RetryAfter: busyRetryAfter})
	}
	return false, err
}

// scheduleResumption leaves resumeDial to a pass, which a handshake needs.
func (s *session) scheduleResumption() {
	s.dial.isAwaitingCarrier, s.dial.deadline = true, s.endpoint.now
	s.touch()
}

// resumeDial starts the handshake, or restarts its timers, unless the dial has to wait for a carrier.
func (s *session) resumeDial() {
	d := s.dial
	if len(s.calls) == 0 {
		s.close(ErrCanceled)
		return
	}
	isOpen, err := s.openCarriers(d.addresses...)
	d.isAwaitingCarrier, d.deadline = !isOpen, never
	switch {
	case err != nil:
		s.close(err)
	case !isOpen:
	case d.initiation != nil:
		d.startedAt, d.hasTimedOut, d.timeout = s.endpoint.now, false, s.endpoint.dialer.getFirstTimeout()
		s.sendInitiation()
	default:
		if err := s.startDial(); err != nil {
			s.close(fmt.Errorf("dial %v: %w", s.address, err))
		}
	}
}

// reportTimeout tells Config.OnTimeout that the peer's answer over UDP is overdue.
func (s *session) reportTimeout() {
	if e := s.endpoint; e.config.OnTimeout != nil && !e.usesCarriers.Load() {
		e.config.OnTimeout(carrierpool.Target{Address: s.getPeerAddress(), Carriers: s.carriers})
	}
}

// recordConfirmation counts evidence that a packet has reached address. An accepted carrier says nothing about UDP.
func (e *Endpoint) recordConfirmation(address netip.AddrPort, isProbeReply bool) {
	if udp.IsCarrierAddress(address) {
		return
	}
	e.stats.Confirmations++
	if isProbeReply {
		e.stats.ProbeReplies++
	}
}

// ProbeUDP sends, on the socket, the smallest data packet of a session that does not exist. Every release answers it
// with a reset, which Stats.Confirmations and Stats.ProbeReplies count.
func (e *Endpoint) ProbeUDP(address netip.AddrPort) {
	packet := make([]byte, packetOverhead+1)
	putDataHeader(packet, sessionID(generateNumber()), 0, true)
	e.lock()
	e.stats.SentPackets++
	e.stats.SentBytes += int64(len(packet) + getIPOverhead(address))
	e.mutex.Unlock()
	_ = e.config.Conn.Write([]udp.Train{{Address: address, Data: packet, SegmentSize: len(packet)}}) // A failed write is packet loss.
}
