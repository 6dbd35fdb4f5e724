package carrierserver

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/coder/websocket"

	"github.com/lumen-archive/lumen/internal/carrier"
	"github.com/lumen-archive/lumen/internal/udp"
)

const (
	maxUpgradeRequestSize = 8 << 10
	// tlsSetupSize is about the IP bytes in each direction of a TLS handshake with a post-quantum key, and the upgrade.
	tlsSetupSize = 2400
)

var errHandshakeLimit = errors.New("too many handshakes, or no room under the upload cap")

var getTLSConfig = sync.OnceValue(func() *tls.Config {
	return &tls.Config{Certificates: []tls.Certificate{getCertificate()}, SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true}
})

func (s *Server) serveWebSocket(c *tcpConn) error {
	// The connection's deadline ends a slow handshake. The slot is never released, so that it bounds their rate.
	if s.tcpHandshakeQuota.acquire(c.remote.Addr(), func() {}) == nil || !s.endpoint.ChargeOverhead(tlsSetupSize, tlsSetupSize, false) {
		return errHandshakeLimit
	}
	socket, err := upgradeConnection(tls.Server(c, getTLSConfig()))
	if err != nil {
		return err
	}
	defer socket.CloseNow() //nolint:errcheck // The connection has been aborted.
	_ = c.SetDeadline(time.Time{})
	s.acceptedCount.Add(1)
	s.webSocketCount.Add(1)
	defer s.webSocketCount.Add(-1)

	// Close aborts the TCP connection, instead of waiting for the peer's close frame.
	from := s.newStreamOrigin(c, struct {
		io.ReadWriter
		io.Closer
	}{websocket.NetConn(context.Background(), socket, websocket.MessageBinary), c})
	s.mutex.Lock()
	p := s.addPathLocked(from, nil)
	s.mutex.Unlock()
	return s.serveStream(c, from, func(trains []udp.Train) []udp.Train {
		for index := range trains {
			trains[index].Address = p.address
			s.receivedBytes.Add(int64(len(trains[index].Data)))
		}
		return trains
	})
}

// upgradeConnection reads one HTTP request, and answers it.
func upgradeConnection(conn net.Conn) (*websocket.Conn, error) {
	reader := bufio.NewReader(io.LimitReader(conn, maxUpgradeRequestSize))
	request, err := http.ReadRequest(reader)
	if err != nil {
		return nil, fmt.Errorf("read the upgrade request: %w", err)
	}
	// The library keeps the reader's buffered bytes, and then reads from conn. A block and its header make one write.
	response := &upgradeResponse{conn: conn, header: make(http.Header), buffers: bufio.NewReadWriter(reader, bufio.NewWriterSize(conn, 16<<10))}
	if request.URL.Path != carrier.WebSocketPath {
		response.WriteHeader(http.StatusNotFound)
		return nil, fmt.Errorf("request for %.64q, expected %s", request.URL.Path, carrier.WebSocketPath)
	}
	return websocket.Accept(response, request, &websocket.AcceptOptions{
		Subprotocols: []string{carrier.WebSocketProtocol},
		// Any page may connect, as any host may send UDP: a carrier confers no authority.
		InsecureSkipVerify: true,
		// A pong would bypass the upload cap.
		OnPingReceived: func(context.Context, []byte) bool { return false },
	})
}

// upgradeResponse is an http.ResponseWriter on a connection that no http.Server owns.
type upgradeResponse struct {
	conn    net.Conn
	header  http.Header
	buffers *bufio.ReadWriter
}

func (r *upgradeResponse) Header() http.Header { return r.header }

// WriteHeader leaves an error to the next use of the connection.
func (r *upgradeResponse) WriteHeader(statusCode int) {
	_ = (&http.Response{StatusCode: statusCode, ProtoMajor: 1, ProtoMinor: 1, Header: r.header}).Write(r.buffers)
	_ = r.buffers.Flush()
}

// Write discards the text of an error.
func (r *upgradeResponse) Write(body []byte) (int, error) { return len(body), nil }

func (r *upgradeResponse) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	return r.conn, r.buffers, nil
}
