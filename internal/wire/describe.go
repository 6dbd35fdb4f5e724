package wire

import (
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/transport"
)

// MaxDescribedKeys bounds DescribeNode.Keys.
const MaxDescribedKeys = 128

// DescribeNode asks a storage node for its release and space. The answer is DescribeNode too.
type DescribeNode struct {
	// KeyCount asks for keys of the provider table, from Position on and then from its start.
	KeyCount uint8  `cbor:"1,keyasint,omitempty"`
	Position uint64 `cbor:"2,keyasint,omitempty"`
	// Chunk asks for IsKeeper and DepartedHolders of that key.
	Chunk *chunk.Key `cbor:"7,keyasint,omitempty"`

	// The other fields are those of the answer.
	Release   string `cbor:"3,keyasint,omitempty"`
	UsedBytes uint64 `cbor:"4,keyasint,omitempty"`
	// FreeBytes is what the node would accept now, given its quota and its disk.
	FreeBytes uint64      `cbor:"5,keyasint,omitempty"`
	Keys      []chunk.Key `cbor:"6,keyasint,omitempty"`
	// IsKeeper means that the node has caught up, and is among the 20 closest to Chunk that it knows, unresponsive ones included.
	IsKeeper bool `cbor:"8,keyasint,omitempty"`
	// DepartedHolders are the recorded holders of Chunk that the node has seen absent for its absence timeout.
	DepartedHolders []identity.PublicKey `cbor:"9,keyasint,omitempty"`
}

// Type implements Message.
func (*DescribeNode) Type() transport.MessageType { return TypeDescribeNode }
