package wire

import (
	"bytes"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
)

// StatementKind says which reads return a statement.
type StatementKind uint8

// Kinds of statements. Each uses up its edition.
const (
	// KindReservation is neither listed nor resolved to.
	KindReservation StatementKind = iota
	// KindListed is listed, and never resolved to.
	KindListed
	// KindEdition is listed and resolved to.
	KindEdition
	// KindCompletion is the voters' own record that a shard has been rebuilt.
	KindCompletion
	// KindCommit is the record that a write quorum has a statement of KindEdition.
	KindCommit
	// KindRetraction is the voters' own record that a placeholder no longer counts.
	KindRetraction
)

// StatementInfo is what voters index a statement by. It is a function of the statement's bytes.
type StatementInfo struct {
	// Subject is the key of a name, or of an entry without one. Its first 4 bits select the shard.
	Subject chunk.Key
	// Signer is zero for a statement without a signature.
	Signer  identity.PublicKey
	Edition uint64
	Kind    StatementKind
	// Priority orders the statements of KindEdition that share an edition. Their IDs break ties.
	Priority uint8
	// NeedsTrust means that only a rebuild may add the statement.
	NeedsTrust bool
}

// StatementID is the first 16 bytes of the BLAKE3 hash of a statement.
type StatementID [16]byte

// Statement is encoded as the byte string Data. Its other fields are local to a node.
type Statement struct {
	Data []byte
	ID   StatementID
	// StatementInfo and IsRevoked are set when the receiver verifies Data.
	StatementInfo
	IsRevoked bool
	// Offset and Size locate the statement's record in the sender's file, until Data is read.
	Offset int64
	Size   int
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (s Statement) MarshalBinary() ([]byte, error) { return s.Data, nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (s *Statement) UnmarshalBinary(data []byte) error {
	*s = Statement{Data: bytes.Clone(data)}
	return nil
}

// LogPrefix identifies the set of the first Count statements of a voter's log, whatever their order.
// The zero value is the empty set.
type LogPrefix struct {
	_      struct{} `cbor:",toarray"`
	Count  uint32
	Digest [16]byte
}

// LogState is the part of a ShardAnswer that only a node which stores statements sends.
type LogState struct {
	// Head is the whole log. It is sent only on request, since it would add half to the size of a probe.
	Head LogPrefix `cbor:"1,keyasint,omitzero"`
	// IsComplete means that the statements need no rebuild in the epoch of the list.
	IsComplete   bool `cbor:"2,keyasint,omitempty"`
	IsRebuilding bool `cbor:"3,keyasint,omitempty"`
	// Refusal says why ShardRequest.Statements were not stored.
	Refusal StatementRefusal `cbor:"4,keyasint,omitempty"`
	// RevocationDigest accompanies a NameAnswer and a LogPage.
	RevocationDigest uint64 `cbor:"5,keyasint,omitempty"`
}

// StatementRefusal is a reason that a retry does not remove.
type StatementRefusal uint8

// Reasons to refuse a statement.
const (
	RefusalNone StatementRefusal = iota
	RefusalRevoked
	RefusalUntrusted
	RefusalEditionJump
	RefusalSignerLimit
	RefusalShardLimit
)

// NameQuery asks for the latest statements of Subject.
type NameQuery struct {
	Subject chunk.Key `cbor:"1,keyasint"`
	// Cutoffs exclude editions from NameAnswer.Entry.
	Cutoffs []Cutoff `cbor:"2,keyasint,omitempty"`
	// Claim replaces NameAnswer.Entry by NameAnswer.HasConflict.
	Claim *EditionClaim `cbor:"3,keyasint,omitempty"`
}

// Cutoff excludes the editions of Signer after LastEdition.
type Cutoff struct {
	_           struct{} `cbor:",toarray"`
	Signer      identity.PublicKey
	LastEdition uint64
}

// EditionClaim is the caller's reservation.
type EditionClaim struct {
	_       struct{} `cbor:",toarray"`
	Edition uint64
	ID      StatementID
}

// NameAnswer answers a NameQuery.
type NameAnswer struct {
	// Entry is the highest statement of KindEdition. It has been on the voter's disk for at least StoredMs.
	Entry    *Statement `cbor:"1,keyasint,omitempty"`
	StoredMs uint32     `cbor:"2,keyasint,omitempty"`
	// LastEdition is the highest among the statements of all kinds.
	LastEdition uint64 `cbor:"3,keyasint,omitempty"`
	// HasConflict means that a statement other than the claim has its edition.
	HasConflict bool `cbor:"4,keyasint,omitempty"`
	// IsCommitted means that the voter has the statement of KindCommit for Entry.
	IsCommitted bool `cbor:"5,keyasint,omitempty"`
}

// LogQuery asks for the statements after the longest of Known that is a prefix of the receiver's log.
type LogQuery struct {
	Known []LogPrefix `cbor:"1,keyasint,omitempty"`
	// MaxSize is the number of bytes after which the page ends. With 0, it is empty.
	MaxSize uint32 `cbor:"2,keyasint,omitempty"`
	// IsCopy asks for all kinds, and not only for the listed ones.
	IsCopy bool `cbor:"3,keyasint,omitempty"`
	// Subject and Filter select among the listed statements. The catalog defines Filter.
	Subject *chunk.Key `cbor:"4,keyasint,omitempty"`
	Filter  []byte     `cbor:"5,keyasint,omitempty"`
	// MaxEnd, unless it is 0, is the index at which the page ends at the latest.
	MaxEnd uint32 `cbor:"6,keyasint,omitempty"`
}

// LogPage has the selected statements among those of the log from index Start to End.Count.
type LogPage struct {
	Start      uint32      `cbor:"1,keyasint,omitempty"`
	End        LogPrefix   `cbor:"2,keyasint,omitzero"`
	Statements []Statement `cbor:"3,keyasint,omitempty"`
	// Earlier has shorter prefixes than End, at exponentially growing distances.
	Earlier []LogPrefix `cbor:"4,keyasint,omitempty"`
}
