package wire

import (
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/transport"
)

// Attach asks the receiver to relay for the caller, and is repeated as a keepalive. Accept answers it.
type Attach struct {
	// Space replaces that of the caller's record, which may be as old as its session.
	Space identity.Space `cbor:"1,keyasint,omitempty"`
	// PositionIndex, if not 0, asks the receiver only to list the caller and its Relay in Peers.Distant, because the
	// caller's derived position with that index is near the receiver.
	PositionIndex uint16   `cbor:"2,keyasint,omitempty"`
	Relay         Contacts `cbor:"3,keyasint,omitempty"`
}

// Relay asks a relay to pass a request, with this message's body, to an attached node, and to
// return that node's answer unchanged.
type Relay struct {
	Target    identity.PublicKey    `cbor:"1,keyasint"`
	InnerType transport.MessageType `cbor:"2,keyasint"`
	Header    []byte                `cbor:"3,keyasint"`
}

// DialBack tests whether a node is reachable by a peer that it has never sent to. The node names
// that peer as Prober; the receiver passes the request on with the node's observed address as
// Target; the prober pings it. Accept means that the ping was answered.
type DialBack struct {
	Prober Contacts `cbor:"1,keyasint,omitempty"`
	Target Contacts `cbor:"2,keyasint,omitempty"`
	// Port, if not 0, replaces the observed port: the node has mapped or forwarded it.
	Port uint16 `cbor:"3,keyasint,omitempty"`
	// NewSocket asks for the ping to come from a new port, which a NAT has no mapping for. The node can
	// then send the request to any prober itself.
	NewSocket bool `cbor:"4,keyasint,omitempty"`
	// TCPToken, in place of Prober and Target, asks the receiver to write it to TCP port Port of the caller's host.
	TCPToken *[16]byte `cbor:"5,keyasint,omitempty"`
}

// Connect asks a relay to have an attached node dial the caller. Accept answers it.
type Connect struct {
	Target identity.PublicKey `cbor:"1,keyasint"`
}

// Dial is a relay's request that its attached node ping Caller. Accept answers it.
type Dial struct {
	Caller Contacts `cbor:"1,keyasint"`
}

// Type implements Message.
func (*Attach) Type() transport.MessageType { return TypeAttach }

// Type implements Message.
func (*Relay) Type() transport.MessageType { return TypeRelay }

// Type implements Message.
func (*DialBack) Type() transport.MessageType { return TypeDialBack }

// Type implements Message.
func (*Connect) Type() transport.MessageType { return TypeConnect }

// Type implements Message.
func (*Dial) Type() transport.MessageType { return TypeDial }
