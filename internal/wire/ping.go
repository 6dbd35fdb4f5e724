package wire

import (
	"net/netip"

	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/transport"
)

// Ping checks liveness, and exchanges records that may have changed since the handshake.
type Ping struct {
	Record identity.SignedRecord `cbor:"1,keyasint,omitempty"`
}

// Pong answers Ping.
type Pong struct {
	Record identity.SignedRecord `cbor:"1,keyasint"`
	// Observed is the address that the Ping came from.
	Observed netip.AddrPort `cbor:"2,keyasint"`
	// Supersede is a record of the caller, whose sequence number the caller has to move past:
	// it is newer than the one in the Ping, or has been reported unresponsive.
	Supersede identity.SignedRecord `cbor:"3,keyasint,omitempty"`
	// RevocationSerial is the serial number of the sender's revocation list.
	RevocationSerial uint64 `cbor:"4,keyasint,omitempty"`
	// RevocationDigest identifies the set of revocations that the sender knows.
	RevocationDigest uint64 `cbor:"5,keyasint,omitempty"`
	// TakedownDigest identifies the takedowns that the sender knows. It is nil if the sender serves none.
	TakedownDigest *uint64 `cbor:"16,keyasint,omitempty"`
	// TakedownSize is their size in bytes. It is nil if TakedownDigest is, and from a5fea08.
	TakedownSize *uint64 `cbor:"17,keyasint,omitempty"`
}

// Type implements Message.
func (*Ping) Type() transport.MessageType { return TypePing }

// Type implements Message.
func (*Pong) Type() transport.MessageType { return TypePong }
