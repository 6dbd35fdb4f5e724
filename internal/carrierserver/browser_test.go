package carrierserver

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"testing"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/crypto/selfsign"
	dtlsnet "github.com/pion/dtls/v3/pkg/net"
	"github.com/pion/logging"
	"github.com/pion/sctp"
	"github.com/pion/stun/v4"

	"github.com/lumen-archive/lumen/internal/carrier"
)

// This file plays a browser with complete DTLS and SCTP stacks, which check what the server writes by itself.

// framedConn reads and writes one frame of RFC 4571 at a time.
type framedConn struct{ net.Conn }

func (c *framedConn) Write(packet []byte) (int, error) {
	_, err := c.Conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(packet))), packet...))
	return len(packet), err
}

func (c *framedConn) Read(buffer []byte) (int, error) {
	var length [2]byte
	if _, err := io.ReadFull(c.Conn, length[:]); err != nil {
		return 0, err
	}
	return io.ReadFull(c.Conn, buffer[:binary.BigEndian.Uint16(length[:])])
}

func buildBindingRequest(agent string) []byte {
	return stun.MustBuild(stun.TransactionID, stun.BindingRequest, stun.NewUsername(carrier.ICEUsername+":"+agent),
		stun.RawAttribute{Type: stun.AttrICEControlling, Value: make([]byte, 8)}, stun.RawAttribute{Type: stun.AttrPriority, Value: make([]byte, 4)},
		icePassword, stun.Fingerprint).Raw
}

// exchangeBinding returns the type of the response to a connectivity check.
func exchangeBinding(conn net.Conn, agent string) stun.MessageType {
	_ = conn.SetDeadline(time.Now().Add(testTimeout))
	defer conn.SetDeadline(time.Time{}) //nolint:errcheck // The next use reports a closed connection.
	must(conn.Write(buildBindingRequest(agent)))
	for buffer := make([]byte, 2048); ; {
		if response := (stun.Message{Raw: buffer[:must(conn.Read(buffer))]}); response.Decode() == nil && icePassword.Check(&response) == nil {
			return response.Type
		}
	}
}

// dataChannelConn is the browser's end of a data channel.
type dataChannelConn struct {
	net.Conn
	stream *sctp.Stream
}

func (c dataChannelConn) Read(buffer []byte) (int, error) { return c.stream.Read(buffer) }
func (c dataChannelConn) Write(message []byte) (int, error) {
	return c.stream.WriteSCTP(message, sctp.PayloadTypeWebRTCBinary)
}
func (c dataChannelConn) SetDeadline(deadline time.Time) error { return c.stream.SetDeadline(deadline) }

// dialDataChannel takes ownership of path.
func dialDataChannel(t testing.TB, path net.Conn, agent string) dataChannelConn {
	t.Cleanup(func() { _ = path.Close() })
	if responseType := exchangeBinding(path, agent); responseType != stun.BindingSuccess {
		t.Fatalf("the connectivity check got %v", responseType)
	}
	loggers := &logging.DefaultLoggerFactory{DefaultLogLevel: logging.LogLevelDisabled}
	conn := must(dtls.ServerWithOptions(dtlsnet.PacketConnFromConn(path), path.RemoteAddr(),
		dtls.WithCertificates(must(selfsign.GenerateSelfSigned())), dtls.WithClientAuth(dtls.RequireAnyClientCert),
		dtls.WithInsecureSkipVerifyHello(true), dtls.WithLoggerFactory(loggers)))
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	if err := conn.HandshakeContext(ctx); err != nil {
		t.Fatal(err)
	}
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	association := must(sctp.ClientWithOptions(sctp.WithNetConn(conn), sctp.WithLoggerFactory(loggers)))
	t.Cleanup(func() { _ = association.Close() })
	stream := must(association.OpenStream(0, sctp.PayloadTypeWebRTCBinary))
	stream.SetReliabilityParams(true, sctp.ReliabilityTypeRexmit, 0)
	return dataChannelConn{Conn: conn, stream: stream}
}
