package carrierserver

import (
	"context"
	"io"
	"net"
	"net/netip"

	"github.com/lumen-archive/lumen/internal/carrier"
)

// expectedProbe is zero while no probe is expected.
type expectedProbe struct {
	token   carrier.ProbeToken
	arrived chan struct{}
}

// SendProbe implements carrier.Server.
func (s *Server) SendProbe(ctx context.Context, address netip.AddrPort, token carrier.ProbeToken) error {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address.String())
	if err != nil {
		return err
	}
	defer conn.Close()
	_, err = conn.Write(append([]byte{probeFirstByte}, token[:]...)) // It fits the socket's buffer.
	return err
}

// ExpectProbe implements carrier.Server.
func (s *Server) ExpectProbe(token carrier.ProbeToken) <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.probe = expectedProbe{token: token, arrived: make(chan struct{})}
	return s.probe.arrived
}

func (s *Server) receiveProbe(conn io.Reader) error {
	var message [1 + len(carrier.ProbeToken{})]byte
	if _, err := io.ReadFull(conn, message[:]); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.probe.arrived != nil && s.probe.token == carrier.ProbeToken(message[1:]) {
		close(s.probe.arrived)
		s.probe = expectedProbe{}
	}
	return nil
}
