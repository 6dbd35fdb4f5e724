package carrier

import (
	"context"
	"net/netip"

	"github.com/lumen-archive/lumen/internal/udp"
)

// Server accepts the carriers of a storage node. The node knows it by this interface, so that a client need not link it.
type Server interface {
	// Serve starts accepting carriers for endpoint, until the node's socket is closed.
	Serve(endpoint Endpoint)
	GetStatus() Status
	// SendProbe connects to the TCP listener of another node, and writes token.
	SendProbe(ctx context.Context, address netip.AddrPort, token ProbeToken) error
	// ExpectProbe returns a channel that is closed when token arrives. It replaces the previous expectation.
	ExpectProbe(token ProbeToken) (arrived <-chan struct{})
}

// ProbeToken is a random value. Its arrival proves to a node that its TCP listener can be reached.
type ProbeToken [16]byte

// Endpoint is the transport that carriers feed.
type Endpoint interface {
	Receive(trains []udp.Train)
	ChargeOverhead(sentBytes, receivedBytes int, isEssential bool) (maySend bool)
}

// Status is a snapshot of a Server. Counters run from its start.
type Status struct {
	// TCP listens at the UDP socket's address, and HTTPS is the optional listener behind the public port 443.
	TCP, HTTPS ListenerStatus
	// CongestionControl is that of accepted TCP connections, or "" if the system does not say.
	CongestionControl string
	// These count the open carriers. A data channel may run over UDP or TCP.
	DataChannelCount, WebSocketCount int
	// RefusedCount is the number of carriers that a limit has refused or ended.
	AcceptedCount, RefusedCount int64
	// SentBytes and ReceivedBytes are those of the carried datagrams. DropCount did not fit a send queue.
	SentBytes, ReceivedBytes, DropCount int64
}

// ListenerStatus is zero if the listener is not configured.
type ListenerStatus struct {
	Address netip.AddrPort
	// Error is why the listener could not be opened.
	Error error
}

// IsListening reports whether the listener is open.
func (s ListenerStatus) IsListening() bool { return s.Address.IsValid() && s.Error == nil }
