package wire

import (
	"cmp"
	"math"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/transport"
)

// MaxRangeBlocks is the largest Get.BlockCount.
const MaxRangeBlocks = 64

// Get is the get-or-closer request. Data answers it if the receiver has the chunk, else Peers.
type Get struct {
	Key chunk.Key `cbor:"1,keyasint"`
	// FirstBlock and BlockCount select a range, which is cut at the end of the chunk.
	FirstBlock uint16 `cbor:"2,keyasint,omitempty"`
	BlockCount uint16 `cbor:"3,keyasint,omitempty"`
	// Hashes asks for the chunk's block hashes.
	Hashes bool `cbor:"4,keyasint,omitempty"`
	// MaxSize, if not 0, asks for an empty body if the chunk is larger than this many bytes.
	MaxSize uint32 `cbor:"5,keyasint,omitempty"`
	// Providers asks a holder to name the other providers.
	Providers bool             `cbor:"6,keyasint,omitempty"`
	After     *identity.NodeID `cbor:"7,keyasint,omitempty"`
	// CopyRequested says that the chunk's sources cannot offer copies. A node of version 3 that lacks the chunk
	// may make a copy of it; if it cannot, it rejects with ReasonFull.
	CopyRequested bool `cbor:"8,keyasint,omitempty"`
	// Authorization asks a replica to add the chunk's authorization to an answer that has a body.
	Authorization bool `cbor:"9,keyasint,omitempty"`
	// Key 10 was used by an earlier release.

	// RemainingBytes is what the caller's whole download still lacks, or 0 if it does not say.
	RemainingBytes uint64 `cbor:"11,keyasint,omitempty"`
	// Copy says that the caller is making a copy of a hot chunk, which it will serve to others.
	Copy bool `cbor:"12,keyasint,omitempty"`
	// MaxRate, if not 0, asks the next hop to send to the caller at no more than this many bytes per
	// second, for the next few seconds. A relay applies it and does not pass it on.
	MaxRate uint32 `cbor:"13,keyasint,omitempty"`
	// Rewrite identifies a holder of a damaged replica, which may be served blocks that readers are not.
	Rewrite *identity.RewriteRequest `cbor:"14,keyasint,omitempty"`
	// ExpectedSize, if not 0, asks a node that knows no holder for Peers.Predicted.
	ExpectedSize uint32 `cbor:"20,keyasint,omitempty"`
	// HolderHints asks for Data.HolderHints.
	HolderHints bool `cbor:"21,keyasint,omitempty"`
	// RepairRows asks for this many repair rows after the body (transport.Message.RepairRowCount).
	RepairRows uint8 `cbor:"15,keyasint,omitempty"`
	// MaxDelayMs, if not 0, says that the caller has another source, and prefers a rejection to a range that
	// waits longer than this for the disk or behind other readers.
	MaxDelayMs uint16 `cbor:"16,keyasint,omitempty"`
	// ReaderTag is set by a relay, so that a holder behind NAT can count its readers. All relays give a reader the same one.
	ReaderTag uint32 `cbor:"22,keyasint,omitempty"`
}

// GetMaxDelay returns MaxDelayMs, or the longest duration if that is not set.
func (g *Get) GetMaxDelay() time.Duration {
	return cmp.Or(time.Duration(g.MaxDelayMs)*time.Millisecond, math.MaxInt64)
}

// defaultRemainingBytes orders a Get without RemainingBytes. Such a reader has this much open at once.
const defaultRemainingBytes = 16 * chunk.MaxSize

// GetPriority returns the transport.Message.RemainingBytes of the answer to g. A copy goes before the
// readers of more than a block: as one of a crowd, it would be complete only when nobody needs it.
// Among copies the most advanced goes first, and the others read from that one.
func (g *Get) GetPriority() uint64 {
	if g.Copy && g.RemainingBytes > 0 && g.RemainingBytes <= 2*chunk.BlockSize {
		return 1 // The readers of a small chunk state as few bytes.
	}
	if g.Copy {
		return chunk.BlockSize + min(g.RemainingBytes, chunk.MaxSize)/chunk.BlockSize
	}
	return cmp.Or(g.RemainingBytes, defaultRemainingBytes)
}

// Data answers Get. Its body is the blocks, followed by the block hashes if they were requested.
type Data struct {
	// Size is the size of the whole chunk, as the sender claims it.
	Size      uint32   `cbor:"1,keyasint,omitempty"`
	Providers Contacts `cbor:"2,keyasint,omitempty"`
	// SpareRate is the rate that the sender expects to give the caller, in bytes per second.
	SpareRate uint32 `cbor:"3,keyasint,omitempty"`
	// Hot means that demand for the chunk is high, so cached copies are useful.
	Hot bool `cbor:"4,keyasint,omitempty"`
	// BlockCount, if not 0, replaces the request's: the sender has shortened the range.
	BlockCount    uint16                 `cbor:"5,keyasint,omitempty"`
	Authorization identity.Authorization `cbor:"6,keyasint,omitempty"`
	// Damaged means that the sender's replica has blocks that fail verification, outside this range.
	Damaged bool `cbor:"7,keyasint,omitempty"`
	// HolderHints are for the first chunks that the body lists, if it is the manifest of a file.
	HolderHints []HolderHint `cbor:"20,keyasint,omitempty"`
	LoadReport
}

// GetBodyLayout returns how many bytes of blocks and of hashes answer g for a chunk of size bytes.
func (g *Get) GetBodyLayout(size int) (blockBytes, hashBytes int) {
	if g.MaxSize != 0 && size > int(g.MaxSize) {
		return 0, 0
	}
	start := int(g.FirstBlock) * chunk.BlockSize
	blockBytes = max(0, min(size-start, int(g.BlockCount)*chunk.BlockSize))
	if g.Hashes {
		hashBytes = chunk.GetHashesSize(size)
	}
	return blockBytes, hashBytes
}

// Type implements Message.
func (*Get) Type() transport.MessageType { return TypeGet }

// GetMaxBodySize returns the size of the largest body that can answer g.
func (g *Get) GetMaxBodySize() int {
	return min(int(g.BlockCount), MaxRangeBlocks)*chunk.BlockSize + chunk.GetHashesSize(chunk.MaxSize)
}

// Type implements Message.
func (*Data) Type() transport.MessageType { return TypeData }

// PushCopy offers a hot chunk to the receiver, which pulls it into its cache. CopyAccept answers it.
type PushCopy struct {
	Key           chunk.Key              `cbor:"1,keyasint"`
	Authorization identity.Authorization `cbor:"2,keyasint,omitempty"`
	// Providers are other caches of the chunk.
	Providers Contacts `cbor:"3,keyasint,omitempty"`
	// Size is the size of the chunk. If it is 0, the size of the body counts instead.
	Size uint32 `cbor:"4,keyasint,omitempty"`
}

// Type implements Message.
func (*PushCopy) Type() transport.MessageType { return TypePushCopy }

// CopyAccept is the Accept that answers PushCopy.
type CopyAccept struct {
	// Rate is the bytes per second that the sender can give to the chunk, or 0 if it does not say.
	Rate uint32 `cbor:"16,keyasint,omitempty"`
}

// Type implements Message.
func (*CopyAccept) Type() transport.MessageType { return TypeAccept }
