package wire

import (
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/transport"
)

// RebuildLease asks a node near Key to let the caller alone rebuild that chunk. It is its own answer.
type RebuildLease struct {
	Key *chunk.Key `cbor:"1,keyasint,omitempty"`
	// IsTaken, in the answer, means that another node has the lease.
	IsTaken bool `cbor:"2,keyasint,omitempty"`
}

// Type implements Message.
func (*RebuildLease) Type() transport.MessageType { return TypeRebuildLease }
