package wire

import (
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/transport"
)

// Limits of the messages that exchange provider records.
const (
	// MaxRanges bounds each set in a NeighborStatus, a Summarize or a ListRecords.
	MaxRanges = 64
	// MaxSummaryParts bounds the parts of one Summary.
	MaxSummaryParts = 256
	// MaxAbsentHolders bounds each list of absent holders, so that it fits a header beside two sets.
	MaxAbsentHolders = 512
	// MaxRecordsBody bounds the body of Records and of PushRecords.
	MaxRecordsBody = 256 << 10
)

// Neighbor asks for the status of a provider table, and is its own answer. Keys 1, 2 and 4 to 7 are reserved.
type Neighbor struct {
	// Status is missing from the answer of a node that is not directly reachable.
	Status *NeighborStatus `cbor:"3,keyasint,omitempty"`
	// ListAbsent asks for NeighborStatus.Absent.
	ListAbsent bool `cbor:"8,keyasint,omitempty"`
	// HandoverSequence, in a request, states that other tables have all provider records of the sender. It is
	// the sequence number of the sender's node record. 0 retracts the statement.
	HandoverSequence *uint64 `cbor:"16,keyasint,omitempty"`
}

// NeighborStatus describes a provider table. Keys 2, 3, 4, 6, 9 and 10 are reserved.
type NeighborStatus struct {
	// Active has the keys whose records the node has copied from its neighbors.
	Active keyspace.Set `cbor:"1,keyasint,omitempty"`
	// Leaving means that the node may stop at any time, so its records count for nothing.
	Leaving bool `cbor:"5,keyasint,omitempty"`
	Empty   bool `cbor:"7,keyasint,omitempty"`
	Full    bool `cbor:"8,keyasint,omitempty"`
	// Format is RecordFormat.
	Format uint8 `cbor:"11,keyasint,omitempty"`
	// Absent has the tags of holders that the node has itself seen absent for its absence timeout.
	Absent []uint64 `cbor:"12,keyasint,omitempty"`
	// GapSpan covers the keys of Active whose records the node has refused, and not copied since.
	GapSpan keyspace.Set `cbor:"13,keyasint,omitempty"`
	// ReportsGaps is always sent, because the previous release trusts no GapSpan without it.
	ReportsGaps bool `cbor:"14,keyasint,omitempty"`
}

// RecordFormat is the value of the Format fields. Receivers ignore it, but the previous release requires it.
const RecordFormat = 1

// Summarize asks for digests of the receiver's records. Summary answers it. Key 4 is reserved.
type Summarize struct {
	Ranges keyspace.Set `cbor:"1,keyasint"`
	// PartCount, if above 1, divides each range into that many parts.
	PartCount uint8 `cbor:"2,keyasint,omitempty"`
	// Holder, if set, selects only the keys that have a receipt of that node.
	Holder *identity.PublicKey `cbor:"3,keyasint,omitempty"`
	Format uint8               `cbor:"5,keyasint,omitempty"`
	// Absent has the tags of holders to leave out of keys that have 5 other holders.
	Absent []uint64 `cbor:"6,keyasint,omitempty"`
}

// Summary has a key count for each part, and a 16-byte digest for each part that has keys.
type Summary struct {
	KeyCounts []uint32 `cbor:"1,keyasint"`
	Digests   []byte   `cbor:"2,keyasint,omitempty"`
}

// ListRecords asks for the receiver's records, in ascending order of key. Records answers it. Key 3 is
// reserved.
type ListRecords struct {
	Ranges keyspace.Set `cbor:"1,keyasint"`
	// Holder, if set, selects only that node's records.
	Holder *identity.PublicKey `cbor:"2,keyasint,omitempty"`
	// After, if set, leaves out the keys up to and including it.
	After  *chunk.Key `cbor:"4,keyasint,omitempty"`
	Format uint8      `cbor:"5,keyasint,omitempty"`
	// SizeTag, if set, selects the keys with a receipt whose size is below chunk.MaxSize, and equal to it modulo 256.
	SizeTag *uint8 `cbor:"6,keyasint,omitempty"`
	// Copy leaves out the keys without a current authorization of which the receiver can reach no holder.
	Copy bool `cbor:"7,keyasint,omitempty"`
	// AuthorizedOnly leaves out the keys without any authorization.
	AuthorizedOnly bool `cbor:"8,keyasint,omitempty"`
}

// Records answers ListRecords, with groups of records as its body, and PushRecords.
type Records struct {
	// Next, if set, is the After of the request for the rest of the listing.
	Next *chunk.Key `cbor:"1,keyasint,omitempty"`
	// Refused are the indexes of the pushed groups that did not fit.
	Refused []uint16 `cbor:"2,keyasint,omitempty"`
	Format  uint8    `cbor:"3,keyasint,omitempty"`
}

// PushRecords carries groups of records as its body.
type PushRecords struct {
	Format uint8 `cbor:"1,keyasint,omitempty"`
}

// Type implements Message.
func (*Neighbor) Type() transport.MessageType { return TypeNeighbor }

// Type implements Message.
func (*Summarize) Type() transport.MessageType { return TypeSummarize }

// Type implements Message.
func (*Summary) Type() transport.MessageType { return TypeSummary }

// Type implements Message.
func (*ListRecords) Type() transport.MessageType { return TypeListRecords }

// Type implements Message.
func (*Records) Type() transport.MessageType { return TypeRecords }

// Type implements Message.
func (*PushRecords) Type() transport.MessageType { return TypePushRecords }
