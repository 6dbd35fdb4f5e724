package transfer

import (
	"crypto/ecdh"
	"crypto/rand"
	"encoding/binary"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/lab/netem"
	"github.com/lumen-archive/lumen/internal/transport"
)

const rangeSize = 4 << 20

var zeros = make([]byte, rangeSize)

func startEndpoint(t *testing.T, host *netem.Host) (*transport.Endpoint, transport.Peer) {
	key, err := ecdh.X25519().GenerateKey(rand.Reader)
	checkError(t, err)
	endpoint, err := transport.NewEndpoint(transport.Config{
		Conn: host, PrivateKey: [32]byte(key.Bytes()), Types: 1, BaseTypes: 1, EarlyTypes: 1,
		Handler: func(r *transport.Request) {
			_ = r.Respond(transport.Message{Body: zeros[:binary.BigEndian.Uint32(r.Header)], Class: transport.ClassRead})
		},
	})
	checkError(t, err)
	return endpoint, transport.Peer{Key: [32]byte(key.PublicKey().Bytes()), Address: host.LocalAddress()}
}

// fetchWithLumen always uses a new session. A server that hasServed knows its uplink, as a running
// node does; the send ratio includes that first transfer.
func fetchWithLumen(hasServed bool) protocol {
	return func(t *testing.T, serverHost, clientHost *netem.Host, size int64, _ time.Time) (int64, time.Duration) {
		server, peer := startEndpoint(t, serverHost)
		defer server.Close()
		client, _ := startEndpoint(t, clientHost)
		defer client.Close()
		if hasServed {
			fetchRanges(t, client, peer, rangeSize)
			time.Sleep(time.Second)
			client.DropSessions()
		}
		start := time.Now()
		fetchRanges(t, client, peer, size)
		return size, time.Since(start)
	}
}

func fetchRanges(t *testing.T, client *transport.Endpoint, peer transport.Peer, size int64) {
	slots := make(chan struct{}, receiveWindow/rangeSize)
	for ; size > 0; size -= rangeSize {
		slots <- struct{}{}
		client.Start(peer, transport.Call{
			Message:         transport.Message{Header: binary.BigEndian.AppendUint32(nil, uint32(min(size, rangeSize)))},
			MaxResponseBody: rangeSize,
			OnSegments:      func([]transport.Segment) {},
			OnDone: func(_ transport.Response, err error) {
				if <-slots; err != nil {
					t.Error(err)
				}
			},
		})
	}
	for range cap(slots) {
		slots <- struct{}{}
	}
}
