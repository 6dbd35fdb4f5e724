package wire

import (
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/transport"
)

// MaxReceipts bounds AddProvider.Receipts.
const MaxReceipts = 16

// Store asks for a replica of the chunk in its body. Receipt answers it.
type Store struct {
	Key           chunk.Key              `cbor:"1,keyasint"`
	Nonce         identity.Nonce         `cbor:"2,keyasint"`
	Authorization identity.Authorization `cbor:"3,keyasint,omitempty"`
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

// AddProvider announces replicas of one chunk or, with no receipts, the caller's cached copy.
// Accept answers it.
type AddProvider struct {
	Key      chunk.Key          `cbor:"1,keyasint"`
	Receipts []identity.Receipt `cbor:"2,keyasint,omitempty"`
	// SpillBits, if set, lets a full node accept by persisting a spill flag in place of the records.
	SpillBits *uint8 `cbor:"3,keyasint,omitempty"`
	// Authorization lets a node that holds no replica refuse records of unauthorized chunks.
	Authorization identity.Authorization `cbor:"4,keyasint,omitempty"`
	// SpareRate, in a cache record, is the unused part of the caller's uplink, in bytes per second.
	// Versions before 3 ignore it.
	SpareRate uint32 `cbor:"5,keyasint,omitempty"`
}

// Accept is the positive answer to requests that return no data.
type Accept struct {
	// Owner and MemberCount are those of Peers, in an answer to AddProvider.
	Owner       bool  `cbor:"1,keyasint,omitempty"`
	MemberCount uint8 `cbor:"2,keyasint,omitempty"`
	// Contacts has the target's observed address, in an answer to Connect.
	Contacts Contacts `cbor:"3,keyasint,omitempty"`
}

// Revocations carries the sender's root-signed revocation list as its body, which may be empty.
// The answer is Revocations too, with a body if the receiver's list is newer than Serial.
type Revocations struct {
	Serial uint64 `cbor:"1,keyasint,omitempty"`
}

// PushCopy offers the hot chunk in its body to the receiver's cache. Accept answers it.
type PushCopy struct {
	Key           chunk.Key              `cbor:"1,keyasint"`
	Authorization identity.Authorization `cbor:"2,keyasint,omitempty"`
	// Providers are other caches of the chunk.
	Providers Contacts `cbor:"3,keyasint,omitempty"`
	// Size, if not 0, replaces the body: the receiver is to pull a chunk of this size.
	Size uint32 `cbor:"4,keyasint,omitempty"`
}

// Type implements Message.
func (*Store) Type() transport.MessageType { return TypeStore }

// Type implements Message.
func (*Receipt) Type() transport.MessageType { return TypeReceipt }

// Type implements Message.
func (*Forward) Type() transport.MessageType { return TypeForward }

// Type implements Message.
func (*AddProvider) Type() transport.MessageType { return TypeAddProvider }

// Type implements Message.
func (*Accept) Type() transport.MessageType { return TypeAccept }

// Type implements Message.
func (*Revocations) Type() transport.MessageType { return TypeRevocations }

// Type implements Message.
func (*PushCopy) Type() transport.MessageType { return TypePushCopy }
