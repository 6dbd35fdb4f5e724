package transfer

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/apernet/hysteria/core/v2/client"
	"github.com/apernet/hysteria/core/v2/server"
	"github.com/quic-go/quic-go"

	"github.com/lumen-archive/lumen/bench/internal/packetconn"
	"github.com/lumen-archive/lumen/internal/lab/netem"
)

const serverName = "server.test"

func createCertificate(t *testing.T) ([]tls.Certificate, *x509.CertPool) {
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	checkError(t, err)
	template := &x509.Certificate{DNSNames: []string{serverName}, NotAfter: time.Now().Add(time.Hour)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	checkError(t, err)
	certificate, err := x509.ParseCertificate(encoded)
	checkError(t, err)
	roots := x509.NewCertPool()
	roots.AddCert(certificate)
	return []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: privateKey}}, roots
}

func writeZeros(stream io.WriteCloser, size int64) {
	defer stream.Close()
	for ; size > 0; size -= rangeSize {
		if _, err := stream.Write(zeros[:min(size, rangeSize)]); err != nil {
			return
		}
	}
}

func fetchWithQUIC(t *testing.T, serverHost, clientHost *netem.Host, size int64, deadline time.Time) (int64, time.Duration) {
	certificates, roots := createCertificate(t)
	// The library cannot discover the path MTU through a generic net.PacketConn.
	config := &quic.Config{
		InitialPacketSize:          1452,
		InitialStreamReceiveWindow: receiveWindow, MaxStreamReceiveWindow: receiveWindow,
		InitialConnectionReceiveWindow: receiveWindow, MaxConnectionReceiveWindow: receiveWindow,
	}
	tlsConfig := &tls.Config{
		Certificates: certificates, RootCAs: roots, ServerName: serverName, NextProtos: []string{"transfer"},
		MinVersion: tls.VersionTLS13, CurvePreferences: []tls.CurveID{tls.X25519},
	}
	serverConn := &packetconn.Conn{Conn: serverHost}
	listener, err := quic.Listen(serverConn, tlsConfig, config)
	checkError(t, err)
	defer listener.Close()
	ctx, cancel := context.WithDeadline(t.Context(), deadline)
	defer cancel()
	go func() {
		if conn, err := listener.Accept(ctx); err == nil {
			if stream, err := conn.AcceptStream(ctx); err == nil {
				writeZeros(stream, size)
			}
		}
	}()

	start := time.Now()
	conn, err := quic.Dial(ctx, &packetconn.Conn{Conn: clientHost}, serverConn.LocalAddr(), tlsConfig, config)
	checkError(t, err)
	defer func() { _ = conn.CloseWithError(0, "") }()
	stream, err := conn.OpenStream()
	checkError(t, err)
	checkError(t, errors.Join(stream.Close(), stream.SetReadDeadline(deadline)))
	receivedBytes, _ := io.CopyN(io.Discard, stream, size)
	return receivedBytes, time.Since(start)
}

// hysteriaHooks makes the proxy answer every request with size bytes. It opens no socket.
type hysteriaHooks struct {
	server.Outbound
	size       int64
	clientHost *netem.Host
}

func (hysteriaHooks) Authenticate(net.Addr, string, uint64) (ok bool, id string) { return true, "" }

func (h hysteriaHooks) New(net.Addr) (net.PacketConn, error) {
	return &packetconn.Conn{Conn: h.clientHost}, nil
}

func (h hysteriaHooks) TCP(string) (net.Conn, error) {
	reader, writer := net.Pipe()
	go writeZeros(writer, h.size)
	return reader, nil
}

// fetchWithHysteria goes through the proxy, because the BBR sender is in an internal package. Its
// HTTP/3 authentication is not QUIC's cost, so the handshake counts as one lossless round trip.
func fetchWithHysteria(t *testing.T, serverHost, clientHost *netem.Host, size int64, deadline time.Time) (int64, time.Duration) {
	certificates, roots := createCertificate(t)
	hooks, serverConn := hysteriaHooks{size: size, clientHost: clientHost}, &packetconn.Conn{Conn: serverHost}
	proxy, err := server.NewServer(&server.Config{
		TLSConfig: server.TLSConfig{Certificates: certificates}, Conn: serverConn, Outbound: hooks, Authenticator: hooks, DisableUDP: true,
	})
	checkError(t, err)
	defer proxy.Close()
	go func() { _ = proxy.Serve() }()

	conn, _, err := client.NewClient(&client.Config{
		ConnFactory: hooks, ServerAddr: serverConn.LocalAddr(), FastOpen: true,
		TLSConfig: client.TLSConfig{ServerName: serverName, RootCAs: roots},
		QUICConfig: client.QUICConfig{
			InitialStreamReceiveWindow: receiveWindow, MaxStreamReceiveWindow: receiveWindow, DisableChromeParrot: true,
		},
	})
	checkError(t, err)
	defer conn.Close()
	start := time.Now().Add(-roundTrip)
	stream, err := conn.TCP(serverName + ":1")
	checkError(t, err)
	defer stream.Close()
	checkError(t, stream.SetReadDeadline(deadline))
	receivedBytes, _ := io.CopyN(io.Discard, stream, size)
	return receivedBytes, time.Since(start)
}
