// Package carrier has what both ends of a carrier share. A carrier is a WebRTC data channel or a WebSocket that
// carries datagrams to one node, for a caller that has no UDP socket (docs/networking.md).
//
// The browser client links this package, so it imports neither TLS nor HTTP.
package carrier

import (
	"fmt"
	"net/netip"
	"strings"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
)

const (
	// MaxDatagramSize is the transport's largest datagram.
	MaxDatagramSize = 1472
	// IdleTimeout is how long a node keeps a carrier on which no datagram arrives.
	IdleTimeout = 2 * time.Minute

	// WebSocketPath and WebSocketProtocol select a WebSocket whose binary messages form a Stream.
	WebSocketPath     = "/lumen"
	WebSocketProtocol = "lumen.v1"

	// These are the same on every node, and public, so that a browser needs no signaling. They authenticate
	// nothing: the transport's handshake inside the carrier does.
	ICEUsername            = "lumen"
	ICEPassword            = "lumen+carriers+are+public"
	CertificateFingerprint = "17:75:C2:C4:52:3E:D6:28:DA:82:E2:CD:C1:A9:32:48:29:1F:44:CA:B3:6E:2C:BE:69:09:FB:12:F2:F3:1C:12"
)

// FormatAnswer returns the SDP answer of the node at address, for an offer whose only section is a data
// channel with mid 0.
func FormatAnswer(address netip.AddrPort, carriers identity.Carriers) string {
	lines := []string{
		"v=0",
		"o=- 0 0 IN IP4 0.0.0.0",
		"s=-",
		"t=0 0",
		"a=ice-lite",
		"a=group:BUNDLE 0",
		"m=application 9 UDP/DTLS/SCTP webrtc-datachannel",
		"c=IN IP4 0.0.0.0",
		"a=mid:0",
		"a=ice-ufrag:" + ICEUsername,
		"a=ice-pwd:" + ICEPassword,
		"a=fingerprint:sha-256 " + CertificateFingerprint,
		"a=setup:active",
		"a=sctp-port:5000",
		fmt.Sprintf("a=max-message-size:%d", MaxDatagramSize),
		// The priorities are those that RFC 8445, section 5.1.2, and RFC 6544, section 4.2, recommend.
		fmt.Sprintf("a=candidate:1 1 udp 2130706431 %v %d typ host", address.Addr(), address.Port()),
	}
	if tcp, hasTCP := carriers.GetTCPAddress(address); hasTCP {
		lines = append(lines, fmt.Sprintf("a=candidate:2 1 tcp 1520435199 %v %d typ host tcptype passive", tcp.Addr(), tcp.Port()))
	}
	return strings.Join(append(lines, "a=end-of-candidates", ""), "\r\n")
}
