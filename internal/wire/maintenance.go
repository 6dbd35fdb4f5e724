package wire

import (
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/transport"
)

// Limits of the maintenance messages, which docs/maintenance.md specifies.
const (
	// MaxClaimRanges bounds each set in a NeighborStatus, so that they fit a header with Members.
	MaxClaimRanges = 128
	// MaxSummaryParts bounds the parts of one Summary.
	MaxSummaryParts = 256
	// MaxListRanges and MaxKnownDigests bound a ListRecords.
	MaxListRanges   = 64
	MaxKnownDigests = 768
	// MaxRecordsBody bounds the body of Records and of PushRecords.
	MaxRecordsBody = 256 << 10
)

// Neighbor is the periodic exchange between directly reachable storage nodes, and its own answer.
// With no fields, it only asks for the receiver's status.
type Neighbor struct {
	// Version names the sender's status. It starts at a random value on each run. It is 0 if the
	// sender keeps no records.
	Version uint32 `cbor:"1,keyasint,omitempty"`
	// SeenVersion is the version of the receiver's status that the sender has.
	SeenVersion uint32 `cbor:"2,keyasint,omitempty"`
	// Status is left out if the receiver has seen Version.
	Status *NeighborStatus `cbor:"3,keyasint,omitempty"`
	// Sequence counts the commits of the sender's provider table.
	Sequence uint64 `cbor:"4,keyasint,omitempty"`
	// Known means that the receiver is a member in the sender's view, and has not come back with
	// an older Sequence.
	Known bool `cbor:"5,keyasint,omitempty"`
	// ListMembers asks for Members in the answer.
	ListMembers bool     `cbor:"6,keyasint,omitempty"`
	Members     Contacts `cbor:"7,keyasint,omitempty"`
}

// NeighborStatus says which keys a node has caught up on.
type NeighborStatus struct {
	// Active is where the node is caught up, and Stale where it was until a restart or an outage.
	Active keyspace.Set `cbor:"1,keyasint,omitempty"`
	Stale  keyspace.Set `cbor:"2,keyasint,omitempty"`
	// MemberCount is the size of the node's view, at most 20.
	MemberCount uint8 `cbor:"3,keyasint,omitempty"`
	// Joining asks the nodes that the sender is about to displace to stop acting as owners.
	Joining bool `cbor:"4,keyasint,omitempty"`
	// Leaving asks the receiver to take over the sender's keys.
	Leaving bool `cbor:"5,keyasint,omitempty"`
	// Waiting means that so many members are silent that they may have records that nobody else has.
	Waiting bool `cbor:"6,keyasint,omitempty"`
	// Empty and Full describe the provider table.
	Empty bool `cbor:"7,keyasint,omitempty"`
	Full  bool `cbor:"8,keyasint,omitempty"`
	// Recovering has the keys of the claim on which the sender lets stale claims count toward a quorum.
	Recovering keyspace.Set `cbor:"9,keyasint,omitempty"`
	// Pending has the keys that the sender is about to add to its claim.
	Pending keyspace.Set `cbor:"10,keyasint,omitempty"`
}

// Summarize asks for digests of the receiver's records. Summary answers it.
type Summarize struct {
	Ranges keyspace.Set `cbor:"1,keyasint"`
	// PartCount, if above 1, divides each range into that many parts.
	PartCount uint8 `cbor:"2,keyasint,omitempty"`
	// Holder, if set, selects only the keys that have a receipt of that node.
	Holder *identity.PublicKey `cbor:"3,keyasint,omitempty"`
	// Flags asks for the spill flags in Ranges, as the body of the answer.
	Flags bool `cbor:"4,keyasint,omitempty"`
}

// Summary has a key count for each part, and a 16-byte digest for each part that has keys.
type Summary struct {
	KeyCounts []uint32 `cbor:"1,keyasint"`
	Digests   []byte   `cbor:"2,keyasint,omitempty"`
}

// ListRecords asks for the receiver's records, in ascending order of key. Records answers it.
type ListRecords struct {
	Ranges keyspace.Set `cbor:"1,keyasint"`
	// Holder, if set, selects only that node's records.
	Holder *identity.PublicKey `cbor:"2,keyasint,omitempty"`
	// Known has the first 8 bytes of the digests of keys to leave out.
	Known []byte `cbor:"3,keyasint,omitempty"`
	// After, if set, leaves out the keys up to and including it.
	After *chunk.Key `cbor:"4,keyasint,omitempty"`
}

// Records answers ListRecords, with groups of records as its body, and PushRecords.
type Records struct {
	// Next, if set, is the After of the request for the rest of the listing.
	Next *chunk.Key `cbor:"1,keyasint,omitempty"`
	// Refused are the indexes of the pushed groups that did not fit.
	Refused []uint16 `cbor:"2,keyasint,omitempty"`
}

// PushRecords carries groups of the caller's own receipts and withdrawals as its body.
type PushRecords struct{}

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
