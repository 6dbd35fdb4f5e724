package takedown

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
)

const statementPurpose = "takedown/1"

// Statement is a takedown, which has Ranges, or an undo, which has Cancels.
type Statement struct {
	// Nonce tells a takedown from an earlier, canceled one of the same content.
	Nonce   identity.Nonce `cbor:"1,keyasint"`
	Subject Hash           `cbor:"2,keyasint"`
	Ranges  Ranges         `cbor:"3,keyasint,omitempty"`
	// Cancels has the IDs of takedowns.
	Cancels []Hash `cbor:"4,keyasint,omitempty"`
	// Stored is the part of Ranges in which the subject's files are stored, if Ranges has more.
	Stored *Amount `cbor:"5,keyasint,omitempty"`
}

// Amount measures a Ranges.
type Amount struct {
	_          struct{} `cbor:",toarray"`
	Size       int64
	RangeCount int
}

// DeriveEmptyFilesKey returns the key whose takedown hides the empty files at or below contentPath from search. No chunk has
// that key. root is a CID, or a folded PUBLISHER/NAME.
func DeriveEmptyFilesKey(root, contentPath string) chunk.Key {
	return identity.DeriveStatementKey("takedown-empty-files/1", []byte(root+"/"+contentPath))
}

// NewSubject returns the Subject of the takedowns of CID/PATH.
func NewSubject(contentPath string) Hash {
	return deriveHash("takedown-subject/1", []byte(contentPath))
}

// Signed is an encoded Statement and its signature.
type Signed struct {
	_          struct{} `cbor:",toarray"`
	Payload    []byte
	Moderation identity.Moderation
}

// Sign returns s as moderator's statement.
func (s Statement) Sign(network identity.NetworkID, moderator *identity.Publisher) Signed {
	payload, _ := cbor.Marshal(s) // Every field encodes.
	return Signed{Payload: payload, Moderation: moderator.Moderate(network, identity.DeriveStatementKey(statementPurpose, payload))}
}

func (s Signed) getID() Hash {
	return deriveHash("takedown-id/1", slices.Concat(s.Payload, s.Moderation))
}

func (s Signed) getSize() int { return len(s.Payload) + len(s.Moderation) }

func (s Signed) isUndo() bool {
	var statement Statement
	return cbor.Unmarshal(s.Payload, &statement) == nil && len(statement.Ranges) == 0
}

// EstimateSize returns an upper bound of what s adds to the size of a set.
func (s Statement) EstimateSize() int {
	payload, _ := cbor.Marshal(s) // Every field encodes.
	return len(payload) + identity.MaxAuthorizationSize + ed25519.SignatureSize
}

// verified is a statement of a certified moderator, who may be revoked.
type verified struct {
	Statement
	signed    Signed
	moderator identity.PublicKey
}

// verify takes an Authorizer of identity.NewCertificateVerifier.
func (s Signed) verify(certificates *identity.Authorizer) (*verified, error) {
	moderator, err := certificates.VerifyModeration(identity.DeriveStatementKey(statementPurpose, s.Payload), s.Moderation)
	if err != nil {
		return nil, err
	}
	return s.decode(moderator)
}

// decode is verify for a statement that has been verified before.
func (s Signed) decode(moderator identity.PublicKey) (*verified, error) {
	v := &verified{signed: s, moderator: moderator}
	if err := cbor.Unmarshal(s.Payload, &v.Statement); err != nil {
		return nil, fmt.Errorf("decode a statement of moderator %s: %w", moderator, err)
	}
	return v, nil
}
