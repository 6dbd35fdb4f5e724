package carrierserver

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"time"

	"github.com/lumen-archive/lumen/internal/carrier"
	"github.com/lumen-archive/lumen/internal/udp"
)

// The first byte of a TCP connection selects its protocol. That of ICE-TCP is the high byte of a length below 512.
const (
	maxICEFirstByte = 1
	tlsFirstByte    = 22
	probeFirstByte  = 'P'
)

const (
	// acceptRetryDelay follows an error such as a lack of file descriptors.
	acceptRetryDelay = 100 * time.Millisecond
	// tcpSetupSize is about the IP bytes in each direction that open and close a connection.
	tcpSetupSize = 180
)

func (s *Server) listenTCP(address netip.AddrPort) carrier.ListenerStatus {
	var config net.ListenConfig
	config.KeepAlive = -1         // The quota ends idle connections.
	config.SetMultipathTCP(false) // Its listeners do not pass on every socket option.
	listener, err := config.Listen(context.Background(), "tcp", address.String())
	if err != nil {
		return carrier.ListenerStatus{Address: address, Error: err}
	}
	tcpListener := listener.(*net.TCPListener)
	s.listeners = append(s.listeners, tcpListener)
	s.status.CongestionControl = configureListener(tcpListener)
	return carrier.ListenerStatus{Address: getAddrPort(listener.Addr())}
}

func getAddrPort(address net.Addr) netip.AddrPort {
	mapped := address.(*net.TCPAddr).AddrPort()
	return netip.AddrPortFrom(mapped.Addr().Unmap(), mapped.Port())
}

func (s *Server) acceptConnections(listener *net.TCPListener) {
	for {
		socket, err := listener.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			s.logger.Debug("cannot accept a TCP connection", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		c := &tcpConn{TCPConn: socket, remote: getAddrPort(socket.RemoteAddr())}
		if s.endpoint.ChargeOverhead(tcpSetupSize, tcpSetupSize, false) {
			c.slot = s.tcpQuota.acquire(c.remote.Addr(), c.abort)
		}
		if c.slot == nil || !s.startGoroutine(func() { s.serveConnection(c) }) {
			c.abort()
		}
	}
}

// tcpConn is an accepted connection.
type tcpConn struct {
	*net.TCPConn
	remote netip.AddrPort
	slot   *slot
	// reader allows a look at the first byte. Larger reads bypass its buffer.
	reader *bufio.Reader
}

func (c *tcpConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

// abort also frees the kernel's send buffer, which a peer that has stopped reading would keep for minutes.
func (c *tcpConn) abort() {
	_ = c.SetLinger(0) // Both fail only if the connection is closed.
	_ = c.Close()
}

func (s *Server) serveConnection(c *tcpConn) {
	defer c.slot.release()
	defer c.abort()
	// Each protocol lifts the deadline when its first exchange has succeeded.
	_ = c.SetDeadline(time.Now().Add(handshakeLimits.timeout))
	c.reader = bufio.NewReaderSize(c.TCPConn, 16)
	first, err := c.reader.Peek(1)
	switch {
	case err != nil:
	case first[0] == tlsFirstByte:
		err = s.serveWebSocket(c)
	case first[0] <= maxICEFirstByte:
		err = s.serveICE(c)
	case first[0] == probeFirstByte:
		err = s.receiveProbe(c)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		s.logger.Debug("TCP carrier ended", "address", c.remote, "error", err)
	}
}

// serveStream passes the packets of conn to receive, and the datagrams that it returns to the transport.
func (s *Server) serveStream(c *tcpConn, from origin, receive func([]udp.Train) []udp.Train) error {
	defer func() {
		s.mutex.Lock()
		s.removePathLocked(s.pathsByOrigin[from])
		s.mutex.Unlock()
		c.abort()
		_ = from.stream.Close() // The connection is closed.
	}()
	return from.stream.Receive(func(trains []udp.Train) {
		if carried := receive(trains); len(carried) > 0 {
			c.slot.touch()
			s.endpoint.Receive(carried)
		}
	})
}

func (s *Server) newStreamOrigin(c *tcpConn, conn io.ReadWriteCloser) origin {
	stream := carrier.NewStream(conn)
	stream.SharedBlocks = s.queuedBlocks
	return origin{remote: c.remote, stream: stream}
}

// serveICE serves a path of a data channel (RFC 6544).
func (s *Server) serveICE(c *tcpConn) error {
	from := s.newStreamOrigin(c, c)
	var carried []udp.Train
	hasPath := false
	return s.serveStream(c, from, func(trains []udp.Train) []udp.Train {
		carried = carried[:0]
		for _, train := range trains {
			carried = s.receiveWebRTC(carried, from, train)
		}
		if !hasPath && s.findPath(from) != nil {
			hasPath = true
			_ = c.SetDeadline(time.Time{})
		}
		return carried
	})
}
