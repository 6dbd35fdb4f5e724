package wire

import (
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/transport"
)

// MaxReceipts bounds AddProvider.Receipts.
const MaxReceipts = 16

// AddProvider announces replicas of one chunk or, with no receipts, the caller's cached copy.
// Accept answers it.
type AddProvider struct {
	Key      chunk.Key          `cbor:"1,keyasint"`
	Receipts []identity.Receipt `cbor:"2,keyasint,omitempty"`
	// Key 3 is reserved.

	// Authorization lets a node that holds no replica refuse records of unauthorized chunks.
	Authorization identity.Authorization `cbor:"4,keyasint,omitempty"`
	// SpareRate, in a cache record, is the unused part of the caller's uplink, in bytes per second.
	// Versions before 3 ignore it.
	SpareRate uint32 `cbor:"5,keyasint,omitempty"`
	// Spread asks the receiver to announce the receipts to the other closest nodes.
	Spread bool `cbor:"6,keyasint,omitempty"`
}

// Accept is the positive answer to requests that return no data. Keys 1 and 2 are reserved.
type Accept struct {
	// Contacts has the target's observed address, in an answer to Connect.
	Contacts Contacts `cbor:"3,keyasint,omitempty"`
	// Spread means that the sender does what AddProvider.Spread asks for.
	Spread bool `cbor:"4,keyasint,omitempty"`
}

// Type implements Message.
func (*AddProvider) Type() transport.MessageType { return TypeAddProvider }

// Type implements Message.
func (*Accept) Type() transport.MessageType { return TypeAccept }
