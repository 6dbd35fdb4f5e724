package wire

import (
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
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
	// UsageRequest asks for UsagePage, and for nothing else.
	UsageRequest *UsageRequest `cbor:"10,keyasint,omitempty"`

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
	// UsagePage is missing if the node's table does not keep the requested keys.
	UsagePage *UsagePage `cbor:"11,keyasint,omitempty"`
}

// UsagePageSize is the length of each UsagePage but the last. It keeps a page within one message header.
const UsagePageSize = 80

// UsageRequest asks for the bytes of the recorded chunks in Keys, by publisher.
type UsageRequest struct {
	Keys keyspace.Set `cbor:"1,keyasint"`
	// Publisher, if set, selects one key, and After those that follow a page.
	Publisher *identity.PublicKey `cbor:"2,keyasint,omitempty"`
	After     *identity.PublicKey `cbor:"3,keyasint,omitempty"`
}

// UsagePage has publishers in ascending order of key.
type UsagePage struct {
	Publishers []PublisherUsage `cbor:"1,keyasint,omitempty"`
	// IsPartial means that the table has refused, or cannot read, records of some of the keys.
	IsPartial bool `cbor:"2,keyasint,omitempty"`
}

// PublisherUsage sums the chunks that Publisher has authorized. The zero key stands for those without an authorization.
type PublisherUsage struct {
	Publisher identity.PublicKey `cbor:"1,keyasint"`
	Bytes     uint64             `cbor:"2,keyasint"`
	// SampleKey is one of the chunks, whose records have the publisher's certificate.
	SampleKey chunk.Key `cbor:"3,keyasint"`
}

// Type implements Message.
func (*DescribeNode) Type() transport.MessageType { return TypeDescribeNode }
