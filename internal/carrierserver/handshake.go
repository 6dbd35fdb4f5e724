package carrierserver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/crypto/elliptic"
	"github.com/pion/logging"
	"github.com/pion/transport/v5/packetio"
)

const (
	// flightInterval is the first retransmission timeout, which doubles.
	flightInterval = 200 * time.Millisecond
	// maxHandshakeInput bounds the bytes that a handshake reads, and with them what it buffers. A browser's flights have 1 kB.
	maxHandshakeInput = 16 << 10

	// In a record that starts with ServerHello, the random value follows the message's header and the version.
	typeServerHello = 2
	randomOffset    = recordHeaderSize + 12 + 2
	randomSize      = 32
)

// handshake runs DTLS up to the keys of its records. The node is the client, so its first flight goes out with
// its answer to the browser's first packet, a round trip before the browser's own could.
//
// It is the net.PacketConn of its dtls.Conn.
type handshake struct {
	*packetio.Buffer
	// send gets each flight. onCipher is called before the last.
	send     func(datagram []byte)
	onCipher func(*recordCipher)

	ctx    context.Context
	cancel context.CancelFunc
	// inputSize is guarded by the caller of addInput.
	inputSize int
	// serverRandom is that of the first ServerHello, which the library does not export.
	serverRandom atomic.Pointer[[randomSize]byte]
}

func newHandshake(send func([]byte), onCipher func(*recordCipher)) *handshake {
	h := &handshake{Buffer: packetio.NewBuffer(), send: send, onCipher: onCipher}
	h.ctx, h.cancel = context.WithCancel(context.Background())
	return h
}

// run returns when the handshake has completed, failed or been canceled.
func (h *handshake) run() error {
	conn, err := dtls.ClientWithOptions(h, &net.UDPAddr{},
		dtls.WithCertificates(getCertificate()),
		dtls.WithInsecureSkipVerify(true), // A browser's certificate is self-signed.
		dtls.WithCipherSuites(dtls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256),
		dtls.WithEllipticCurves(elliptic.X25519, elliptic.P256),
		dtls.WithFlightInterval(flightInterval),
		dtls.WithLoggerFactory(&logging.DefaultLoggerFactory{DefaultLogLevel: logging.LogLevelDisabled}),
		dtls.WithKeyLogWriter(keyLogWriter{h}),
	)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer h.cancel() // It keeps Close from telling the peer.
	return conn.HandshakeContext(h.ctx)
}

// keyLogWriter takes the master secret from a line of the key log, which is the library's only way to export it.
type keyLogWriter struct{ *handshake }

func (w keyLogWriter) Write(line []byte) (int, error) {
	var clientRandom, masterSecret []byte
	if _, err := fmt.Fscanf(bytes.NewReader(line), "CLIENT_RANDOM %x %x", &clientRandom, &masterSecret); err != nil {
		return 0, err
	}
	serverRandom := w.serverRandom.Load()
	if serverRandom == nil {
		return 0, errors.New("no record starts with ServerHello")
	}
	cipher, err := newRecordCipher(masterSecret, clientRandom, serverRandom[:])
	if err != nil {
		return 0, err
	}
	w.onCipher(cipher)
	return len(line), nil
}

// addInput copies a record, and does not block.
func (h *handshake) addInput(record []byte) {
	h.inputSize += len(record)
	if h.inputSize > maxHandshakeInput {
		return
	}
	if len(record) >= randomOffset+randomSize && record[0] == contentHandshake && record[recordHeaderSize] == typeServerHello {
		h.serverRandom.CompareAndSwap(nil, new([randomSize]byte(record[randomOffset:])))
	}
	_, _ = h.Write(record, nil) // It fails only after the handshake.
}

func (h *handshake) ReadFrom(buffer []byte) (int, net.Addr, error) {
	size, _, err := h.Read(buffer, nil)
	return size, &net.UDPAddr{}, err
}

func (h *handshake) WriteTo(datagram []byte, _ net.Addr) (int, error) {
	if h.ctx.Err() == nil {
		h.send(datagram)
	}
	return len(datagram), nil
}

func (h *handshake) LocalAddr() net.Addr                  { return &net.UDPAddr{} }
func (h *handshake) SetDeadline(deadline time.Time) error { return h.SetReadDeadline(deadline) }
func (h *handshake) SetWriteDeadline(time.Time) error     { return nil }
