package wire

import (
	"encoding/binary"
	"fmt"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/transport"
)

// VoterCall has a CBOR array of ShardRequest as its body. VoterReply answers it. A call has
// up to 16 requests, or only one that has a page or several statements. A refused request gets null.
type VoterCall struct {
	// RepairAuthorization is a publisher's signature of the caller's key.
	RepairAuthorization identity.Authorization `cbor:"1,keyasint,omitempty"`
	// InventoryStart, if set, replaces the body. It asks for the positions of the receiver's chunks
	// and provider records, from this position on.
	InventoryStart *uint64 `cbor:"2,keyasint,omitempty"`
	// RecoveredShards has all bits set. For the others, release a5fea08 would make up the marks of names.
	RecoveredShards uint16 `cbor:"3,keyasint,omitempty"`
	// OmitsUnauthorized leaves out the provider records that one peer can have made up.
	OmitsUnauthorized bool `cbor:"4,keyasint,omitempty"`
	// InventoryLast, if set, is the last position that is needed. Release a5fea08 ignores it.
	InventoryLast *uint64 `cbor:"5,keyasint,omitempty"`
}

// VoterReply has a CBOR array as its body: one ShardAnswer for each request, or ascending positions.
type VoterReply struct {
	// Signature is the receiver's, in the reply to a RelayedVoterCall.
	Signature *identity.Signature `cbor:"1,keyasint,omitempty"`
}

// MaxVoterBodySize bounds the body of a call and of its reply. It holds one page, or a list of each shard.
const MaxVoterBodySize = 1 << 20

// RelayedVoterCall is a VoterCall of Caller that a relay passes on.
type RelayedVoterCall struct {
	Call     VoterCall          `cbor:"1,keyasint"`
	Caller   identity.PublicKey `cbor:"2,keyasint"`
	IsClient bool               `cbor:"3,keyasint,omitempty"`
	Nonce    [16]byte           `cbor:"4,keyasint"`
	// MaxReplySize is the memory that the relay reserves.
	MaxReplySize uint32 `cbor:"5,keyasint"`
	// Signature covers the other fields, the body and the receiver's key.
	Signature identity.Signature `cbor:"6,keyasint"`
}

// Type implements Message.
func (*RelayedVoterCall) Type() transport.MessageType { return TypeRelayedVoterCall }

// Type implements Message.
func (*VoterCall) Type() transport.MessageType { return TypeVoterCall }

// Type implements Message.
func (*VoterReply) Type() transport.MessageType { return TypeVoterReply }

// ShardRequest is one request of a round. The receiver acts on the fields after List only if its
// own list then has ListDigest.
type ShardRequest struct {
	Shard      uint8  `cbor:"1,keyasint,omitempty"`
	ListDigest uint64 `cbor:"2,keyasint,omitempty"`
	List       []byte `cbor:"3,keyasint,omitempty"`
	// IsDurable delays the answer until the state that it describes is synced.
	IsDurable bool `cbor:"4,keyasint,omitempty"`
	// Saved has the keys whose marks to store.
	Saved []SavedKey `cbor:"5,keyasint,omitempty"`
	// Query is the position of the key whose mark to look up.
	Query *uint64 `cbor:"6,keyasint,omitempty"`
	// Buckets has marks to store without an authorization.
	Buckets []MarkBucket `cbor:"7,keyasint,omitempty"`
	// BucketDigests are those of the caller's buckets from FirstBucket on, modulo 256.
	FirstBucket   uint8    `cbor:"8,keyasint,omitempty"`
	BucketDigests []uint64 `cbor:"9,keyasint,omitempty"`
	// Spread asks a voter to pass Saved on to the other voters.
	Spread bool `cbor:"10,keyasint,omitempty"`
	// HasWideWrites accompanies Query. Without it, a voter of release a5fea08 would widen the merges of its shard for good.
	HasWideWrites bool `cbor:"11,keyasint,omitempty"`
	// Reservation announces the epoch of the list that a repair is about to write.
	Reservation *EpochReservation `cbor:"12,keyasint,omitempty"`
	// UsesStatements means that the caller keeps names in statements, and not in marks.
	UsesStatements bool `cbor:"13,keyasint,omitempty"`
	// Statements are a client's, to store. CopiedStatements are from the log of a voter.
	Statements       []Statement `cbor:"14,keyasint,omitempty"`
	CopiedStatements []Statement `cbor:"15,keyasint,omitempty"`
	Name             *NameQuery  `cbor:"16,keyasint,omitempty"`
	Log              *LogQuery   `cbor:"17,keyasint,omitempty"`
	// NeedsHead asks for LogState.Head, as Log does.
	NeedsHead bool `cbor:"31,keyasint,omitempty"`
	// PartDigests are those of the sixteenths of the caller's buckets from FirstPart on, modulo 4,096.
	FirstPart   uint16   `cbor:"18,keyasint,omitempty"`
	PartDigests []uint64 `cbor:"19,keyasint,omitempty"`
	// ReportsProblem asks the receiver to check the shard, in which the caller has found a quorum missing.
	ReportsProblem bool `cbor:"20,keyasint,omitempty"`
	// AlertCondition and AlertAgeMs are a changed ShardAnswer.Condition and its age, which the receiver passes on.
	AlertCondition uint8  `cbor:"24,keyasint,omitempty"`
	AlertAgeMs     uint32 `cbor:"25,keyasint,omitempty"`
	// Certificates are those of List. With NeedsCertificates, the answer has the receiver's although the lists are equal.
	Certificates      []ListCertificate `cbor:"21,keyasint,omitempty"`
	NeedsCertificates bool              `cbor:"22,keyasint,omitempty"`
	// Proposal is a changed list that the caller asks the receiver to endorse.
	Proposal []byte `cbor:"23,keyasint,omitempty"`
	// ReleasesLock means that the caller has discarded the endorsements that it collected for a first certificate.
	ReleasesLock bool `cbor:"30,keyasint,omitempty"`
}

// ListCertificate has the endorsements of List, which is empty for the list of the same request or answer.
type ListCertificate struct {
	List         []byte        `cbor:"1,keyasint,omitempty"`
	Endorsements []Endorsement `cbor:"2,keyasint"`
}

// Endorsement is a voter's signature of a list.
type Endorsement struct {
	_         struct{} `cbor:",toarray"`
	Key       identity.PublicKey
	Signature identity.Signature
}

// EpochReservation keeps a node from opening a repair's list of a lower Epoch that it receives afterwards.
type EpochReservation struct {
	Epoch         uint64                 `cbor:"1,keyasint"`
	Authorization identity.Authorization `cbor:"2,keyasint,omitempty"`
}

// SavedKey is the key of a chunk that has its receipts.
type SavedKey struct {
	Key           chunk.Key              `cbor:"1,keyasint"`
	Authorization identity.Authorization `cbor:"2,keyasint,omitempty"`
}

// ShardAnswer is the state of the receiver of a ShardRequest. Earlier releases use the fields 7, 20 and 22 to 26.
type ShardAnswer struct {
	ListDigest uint64 `cbor:"1,keyasint,omitempty"`
	// List is set if ListDigest is not that of the request.
	List     []byte `cbor:"2,keyasint,omitempty"`
	BootID   uint32 `cbor:"3,keyasint,omitempty"`
	IsOpen   bool   `cbor:"4,keyasint,omitempty"`
	IsMerged bool   `cbor:"5,keyasint,omitempty"`
	// IsEligible means that the node accepts a seat.
	IsEligible bool `cbor:"6,keyasint,omitempty"`
	// HasHistory is set only by a node without a list. It means that chunks without marks may exist.
	HasHistory bool   `cbor:"8,keyasint,omitempty"`
	HasMark    bool   `cbor:"9,keyasint,omitempty"`
	MarkDigest uint64 `cbor:"10,keyasint,omitempty"`
	// Buckets are those that differ among the first ComparedCount of the request's digests.
	ComparedCount uint16       `cbor:"11,keyasint,omitempty"`
	Buckets       []MarkBucket `cbor:"12,keyasint,omitempty"`
	// Condition is the latest result of a voter's probe that the node knows of.
	Condition      uint8  `cbor:"13,keyasint,omitempty"`
	ConditionAgeMs uint32 `cbor:"14,keyasint,omitempty"`
	// IsDerivedMerged is IsMerged for derived marks alone.
	IsDerivedMerged bool `cbor:"15,keyasint,omitempty"`
	// WasDerivedMerged means that the node's disk says that it has been so with its present seats.
	WasDerivedMerged bool `cbor:"16,keyasint,omitempty"`
	// Reservation is the highest that the node has, if that exceeds its list's epoch. Only a repair gets it.
	Reservation *EpochReservation `cbor:"17,keyasint,omitempty"`
	// IsIntact means that the node has not merged yet, but has exactly the state of a process that had.
	IsIntact bool `cbor:"18,keyasint,omitempty"`
	// Gap says why the node is known to lack marks until it merges.
	Gap MarkGap `cbor:"19,keyasint,omitempty"`
	// IsPreempted means that the node answers only repairs, because its list came after a higher Reservation.
	IsPreempted bool `cbor:"21,keyasint,omitempty"`
	// Log is nil from a release without statements. Name and Page answer the request's Name and Log.
	Log  *LogState   `cbor:"27,keyasint,omitempty"`
	Name *NameAnswer `cbor:"28,keyasint,omitempty"`
	Page *LogPage    `cbor:"29,keyasint,omitempty"`
	// HasSplitBuckets asks the caller to compare PartDigests, since whole buckets are large.
	HasSplitBuckets bool `cbor:"30,keyasint,omitempty"`
	// AwaitsDerivedMerge means that IsMerged does not imply IsDerivedMerged, because the node was retired from majorities.
	AwaitsDerivedMerge bool `cbor:"32,keyasint,omitempty"`
	// Certificates are those of the node's list. Endorsement is its signature of the request's Proposal.
	Certificates []ListCertificate   `cbor:"33,keyasint,omitempty"`
	Endorsement  *identity.Signature `cbor:"34,keyasint,omitempty"`
}

// MarkGap is a cause of missing marks. A higher one includes the consequences of a lower one.
type MarkGap uint8

// Causes of missing marks.
const (
	MarkGapNone MarkGap = iota
	// MarkGapRollback means that a release without voters has run, and may have acknowledged uploads.
	MarkGapRollback
	// MarkGapLoss means that the node's disk has lost marks.
	MarkGapLoss
)

// MarkBucket has marks of one shard that share the 8 bits of Index.
type MarkBucket struct {
	Index    uint8        `cbor:"1,keyasint,omitempty"`
	Suffixes MarkSuffixes `cbor:"2,keyasint,omitempty"`
	// Part is the sixteenth of the bucket that an answer to PartDigests covers.
	Part uint8 `cbor:"3,keyasint,omitempty"`
}

// MarkSuffixes are the last 32 bits of marks, strictly ascending, packed into one byte string.
type MarkSuffixes []uint32

// MarshalBinary implements encoding.BinaryMarshaler.
func (suffixes MarkSuffixes) MarshalBinary() ([]byte, error) {
	return binary.Append(nil, binary.BigEndian, []uint32(suffixes))
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (suffixes *MarkSuffixes) UnmarshalBinary(data []byte) error {
	if len(data)%4 != 0 {
		return fmt.Errorf("mark suffixes have %d bytes, expected a multiple of 4", len(data))
	}
	decoded := make(MarkSuffixes, len(data)/4)
	for index := range decoded {
		decoded[index] = binary.BigEndian.Uint32(data[4*index:])
		if index > 0 && decoded[index] <= decoded[index-1] {
			return fmt.Errorf("mark suffix %d is not in ascending order", index)
		}
	}
	*suffixes = decoded
	return nil
}
