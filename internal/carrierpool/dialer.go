// Package carrierpool is the socket of a caller that has no UDP: one udp.Conn over a carrier to each
// peer (docs/networking.md). The browser client links it, so the carriers themselves come from a Dialer.
package carrierpool

import (
	"context"
	"net/netip"
	"time"

	"github.com/lumen-archive/lumen/internal/identity"
)

// Unadvertised is the Target.Carriers of a peer that a network file or a list of voters names, which have
// no such field. Its methods are those of identity.CarriersTCP.
const Unadvertised = identity.CarriersTCP | (identity.CarriersMask + 1)

// Target is the node at which a carrier ends.
type Target struct {
	// Address is the node's UDP address.
	Address  netip.AddrPort
	Carriers identity.Carriers
}

// Dialer opens one kind of carrier. It is safe for concurrent use.
type Dialer interface {
	// Dial blocks until the carrier is open. ctx has no effect after Dial has returned.
	Dial(ctx context.Context, target Target, receiver Receiver) (Carrier, error)
}

// Carrier is an open connection to one node. Its methods neither block nor call its Receiver.
type Carrier interface {
	// Send does not retain datagram, and drops it if the carrier's bounded queue is full.
	Send(datagram []byte)
	Close() error
}

// Receiver takes the input of one carrier. Its methods do not block.
type Receiver interface {
	// Deliver copies datagram. receivedAt is the zero time if it is unknown.
	Deliver(datagram []byte, receivedAt time.Time)
	// Fail reports the end of the carrier, which the pool then closes.
	Fail(err error)
}

// Kind is the kind of carrier that a Dialer opens.
type Kind uint8

// Kinds.
const (
	WebRTC Kind = iota
	WebSocket
)

// IsOfferedBy reports whether a node that advertises carriers accepts this kind.
func (k Kind) IsOfferedBy(carriers identity.Carriers) bool {
	if k == WebSocket {
		return carriers&identity.CarriersMask >= identity.CarriersTCP
	}
	return carriers.HasWebRTC()
}
