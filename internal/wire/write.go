package wire

import (
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/transport"
)

// Store asks for a replica of the chunk in its body. Receipt answers it.
type Store struct {
	Key           chunk.Key              `cbor:"1,keyasint"`
	Nonce         identity.Nonce         `cbor:"2,keyasint"`
	Authorization identity.Authorization `cbor:"3,keyasint,omitempty"`
	// IsRepair says that the chunk has been saved before, and is not being uploaded.
	IsRepair bool `cbor:"4,keyasint,omitempty"`
	// Serving, if set, makes a node reject the chunk as blocked if its denylist violates the condition.
	Serving *ServingCondition `cbor:"5,keyasint,omitempty"`
}

// Receipt answers Store and Forward.
type Receipt struct {
	Receipt identity.Receipt `cbor:"1,keyasint"`
}

// Forward asks a holder to send Store to one Target, and to return the Target's answer.
type Forward struct {
	Store Store `cbor:"1,keyasint"`
	// Route is the target, followed by its relay if it has one.
	Route Contacts `cbor:"2,keyasint"`
}

// Revocations carries the sender's root-signed revocation list as its body, which may be empty.
// The answer is Revocations too, with a body if the receiver's list is newer than Serial.
type Revocations struct {
	Serial uint64 `cbor:"1,keyasint,omitempty"`
}

// MergeRevocations carries the sender's identity.RevocationSet as its body. The answer is
// MergeRevocations too, with the union that the receiver now enforces.
type MergeRevocations struct{}

// Type implements Message.
func (*MergeRevocations) Type() transport.MessageType { return TypeMergeRevocations }

// Type implements Message.
func (*Store) Type() transport.MessageType { return TypeStore }

// Type implements Message.
func (*Receipt) Type() transport.MessageType { return TypeReceipt }

// Type implements Message.
func (*Forward) Type() transport.MessageType { return TypeForward }

// Type implements Message.
func (*Revocations) Type() transport.MessageType { return TypeRevocations }
