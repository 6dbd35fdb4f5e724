package carrierserver

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/lumen-archive/lumen/internal/carrier"
	"github.com/lumen-archive/lumen/internal/udp"
)

const testTimeout = 30 * time.Second

var loopback = netip.MustParseAddrPort("127.0.0.1:0")

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func waitUntil(t testing.TB, description string, isTrue func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !isTrue(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout until %s", description)
		}
	}
}

// echoNode is a Server whose endpoint sends every datagram back.
type echoNode struct {
	*Server
	conn    udp.Conn
	address netip.AddrPort
	// source is that of the latest datagram.
	source                         atomic.Pointer[netip.AddrPort]
	sentOverhead, receivedOverhead atomic.Int64
	isCapped                       atomic.Bool
}

func startEchoNode(t testing.TB, config Config, configure ...func(*Server)) *echoNode {
	server, err := Listen(config)
	if err != nil {
		t.Fatal(err)
	}
	for _, apply := range configure {
		apply(server)
	}
	n := &echoNode{Server: server, conn: server.Conn(), address: server.socket.LocalAddress()}
	server.Serve(n)
	var reader sync.WaitGroup
	reader.Go(func() {
		for trains, err := n.conn.Read(); err == nil; trains, err = n.conn.Read() {
			n.Receive(trains)
		}
	})
	t.Cleanup(func() {
		_ = n.conn.Close()
		reader.Wait()
	})
	return n
}

func (n *echoNode) Receive(trains []udp.Train) {
	n.source.Store(new(trains[0].Address))
	_ = n.conn.Write(trains)
}

func (n *echoNode) ChargeOverhead(sentBytes, receivedBytes int, _ bool) bool {
	n.receivedOverhead.Add(int64(receivedBytes))
	if n.isCapped.Load() {
		return false
	}
	n.sentOverhead.Add(int64(sentBytes))
	return true
}

// checkSource requires that the latest datagram has come from a carrier whose remote host is that of the node.
func (n *echoNode) checkSource(t *testing.T) {
	t.Helper()
	if source := *n.source.Load(); !udp.IsCarrierAddress(source) || udp.GetCarrierRemote(source) != n.address.Addr() {
		t.Errorf("the source is %v, expected a carrier of %v", source, n.address.Addr())
	}
}

// checkEcho sends a datagram of size bytes through conn, which preserves message boundaries.
func checkEcho(t *testing.T, conn net.Conn, size int) {
	t.Helper()
	sent, received := bytes.Repeat([]byte{0x80 | byte(size)}, size), make([]byte, 2048)
	_ = conn.SetDeadline(time.Now().Add(testTimeout))
	must(conn.Write(sent))
	if receivedSize, err := conn.Read(received); err != nil || !bytes.Equal(received[:receivedSize], sent) {
		t.Fatalf("received %d bytes and %v, expected the %d that were sent", receivedSize, err, size)
	}
}

func dialWebSocket(t testing.TB, address netip.AddrPort, path string) (net.Conn, error) {
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	//nolint:bodyclose // The library closes it.
	socket, _, err := websocket.Dial(ctx, "wss://"+address.String()+path, &websocket.DialOptions{HTTPClient: client, Subprotocols: []string{carrier.WebSocketProtocol}})
	if err != nil {
		return nil, err
	}
	t.Cleanup(func() { _ = socket.CloseNow() })
	return &framedConn{websocket.NetConn(context.Background(), socket, websocket.MessageBinary)}, nil
}

func listLoopbackAddresses() []netip.AddrPort {
	listener, err := net.Listen("tcp6", "[::1]:0")
	if err != nil {
		return []netip.AddrPort{loopback}
	}
	defer listener.Close()
	return []netip.AddrPort{loopback, netip.MustParseAddrPort("[::1]:0")}
}

func TestCertificateMatchesFingerprint(t *testing.T) {
	certificate := getCertificate()
	if fingerprint := strings.ReplaceAll(fmt.Sprintf("% X", sha256.Sum256(certificate.Certificate[0])), " ", ":"); fingerprint != carrier.CertificateFingerprint {
		t.Errorf("fingerprint %s, expected %s", fingerprint, carrier.CertificateFingerprint)
	}
}

func TestUDPPassesThrough(t *testing.T) {
	n := startEchoNode(t, Config{Address: loopback})
	conn := must(net.Dial("udp", n.address.String()))
	defer conn.Close()
	checkEcho(t, conn, 1232)
	if source := *n.source.Load(); source.String() != conn.LocalAddr().String() {
		t.Errorf("the source is %v, expected %v", source, conn.LocalAddr())
	}
}

func TestWebSocketCarriesDatagrams(t *testing.T) {
	for _, address := range listLoopbackAddresses() {
		n := startEchoNode(t, Config{Address: address, HTTPSAddress: address})
		for _, listener := range []netip.AddrPort{n.address, n.GetStatus().HTTPS.Address} {
			conn := must(dialWebSocket(t, listener, carrier.WebSocketPath))
			for _, size := range []int{1, 1232, carrier.MaxDatagramSize} {
				checkEcho(t, conn, size)
			}
			n.checkSource(t)
		}
		if status := n.GetStatus(); status.WebSocketCount != 2 || status.SentBytes != 2*2705 || status.ReceivedBytes != 2*2705 {
			t.Errorf("status %+v, expected 2 WebSockets with 2,705 bytes each way", status)
		}
		if _, err := dialWebSocket(t, n.address, "/other"); err == nil || !strings.Contains(err.Error(), "404") {
			t.Errorf("another path: %v, expected 404", err)
		}
	}
}

func TestBusyTCPPortLeavesUDPWorking(t *testing.T) {
	first := startEchoNode(t, Config{Address: loopback})
	second := startEchoNode(t, Config{Address: loopback, HTTPSAddress: first.address})
	if status := second.GetStatus(); status.HTTPS.Error == nil || !status.TCP.IsListening() {
		t.Errorf("status %+v, expected an error of the second listener alone", status)
	}
	_ = first.socket.Close()
	third := startEchoNode(t, Config{Address: first.address})
	if status := third.GetStatus(); status.TCP.IsListening() {
		t.Errorf("status %+v, expected an error of the TCP listener", status)
	}
	checkEcho(t, dialDataChannel(t, must(net.Dial("udp", third.address.String())), "busy"), 100)
}

func TestTCPConnectionsAreLimitedAndReleased(t *testing.T) {
	n := startEchoNode(t, Config{Address: loopback}, func(s *Server) { s.tcpQuota.limits = quotaLimits{9, 2, time.Hour, time.Hour} })
	first := must(dialWebSocket(t, n.address, carrier.WebSocketPath))
	second := must(dialWebSocket(t, n.address, carrier.WebSocketPath))
	if _, err := dialWebSocket(t, n.address, carrier.WebSocketPath); err == nil || n.GetStatus().RefusedCount != 1 {
		t.Errorf("third connection: %v and status %+v, expected a refusal", err, n.GetStatus())
	}
	must(first.(*framedConn).Conn.Write([]byte{0, 0})) // An invalid length.
	waitUntil(t, "the connection is released", func() bool { return n.tcpQuota.countSlots() == 1 })
	checkEcho(t, second, 10)
	checkEcho(t, must(dialWebSocket(t, n.address, carrier.WebSocketPath)), 10)
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	if len(n.pathsByAddress) != 2 || len(n.pathsByOrigin) != 2 {
		t.Errorf("%d and %d paths, expected 2", len(n.pathsByAddress), len(n.pathsByOrigin))
	}
}

func TestUploadCapRefusesHandshakes(t *testing.T) {
	n := startEchoNode(t, Config{Address: loopback})
	must(dialWebSocket(t, n.address, carrier.WebSocketPath))
	if sent, received := n.sentOverhead.Load(), n.receivedOverhead.Load(); min(sent, received) < tlsSetupSize {
		t.Errorf("charged %d sent and %d received bytes, expected at least %d", sent, received, tlsSetupSize)
	}
	n.isCapped.Store(true)
	if _, err := dialWebSocket(t, n.address, carrier.WebSocketPath); err == nil {
		t.Error("a WebSocket opened without room under the upload cap")
	}
}

func TestProbeRequiresItsToken(t *testing.T) {
	n := startEchoNode(t, Config{Address: loopback})
	arrived := n.ExpectProbe(carrier.ProbeToken{1})
	if err := n.receiveProbe(bytes.NewReader(append([]byte{probeFirstByte}, make([]byte, 16)...))); err != nil {
		t.Fatal(err)
	}
	select {
	case <-arrived:
		t.Fatal("another token was accepted")
	default:
	}
	if err := n.SendProbe(t.Context(), n.address, carrier.ProbeToken{1}); err != nil {
		t.Fatal(err)
	}
	select {
	case <-arrived:
	case <-time.After(testTimeout):
		t.Fatal("the token did not arrive")
	}
}
