package takedown

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"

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

// EstimateSize returns an upper bound of what a takedown of ranges adds to the size of a set.
func EstimateSize(ranges Ranges) int {
	payload, _ := cbor.Marshal(Statement{Ranges: ranges}) // Every field encodes.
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
	v := &verified{signed: s, moderator: moderator}
	if err := cbor.Unmarshal(s.Payload, &v.Statement); err != nil {
		return nil, fmt.Errorf("decode a statement of moderator %s: %w", moderator, err)
	}
	return v, nil
}

// bundle is the body of a message, and the contents of the file.
type bundle struct {
	// Known has the IDs of the sender's statements, in ascending order.
	Known      []Hash   `cbor:"1,keyasint,omitempty"`
	Statements []Signed `cbor:"2,keyasint,omitempty"`
	// PageSize, in a request, limits the size of the answer's statements. The answer has at least one.
	PageSize int `cbor:"3,keyasint,omitempty"`
	// HasMore means that the sender has left out statements that the receiver lacks.
	HasMore bool `cbor:"4,keyasint,omitempty"`
}

const (
	bundleFormat = 1
	// maxBundleSize is the largest message of every release. It has room for the IDs of a full set, whose
	// statements have over 256 bytes each, and for the largest takedown.
	maxBundleSize = 4032 << 10
)

var bundleDecoder, _ = cbor.DecOptions{MaxArrayElements: MaxSetSize / 256}.DecMode()

// newBundle returns a message with the first of statements, and as many more as fit in sizeLimit and in maxBundleSize.
func newBundle(known []Hash, statements []Signed, sizeLimit int) bundle {
	const bundleFraming, idFraming, statementFraming = 64, 1, 9
	remaining := min(sizeLimit, maxBundleSize-bundleFraming-len(known)*(len(Hash{})+idFraming))
	for index, signed := range statements {
		if remaining -= signed.getSize() + statementFraming; remaining < 0 && index > 0 {
			return bundle{Known: known, Statements: statements[:index], HasMore: true}
		}
	}
	return bundle{Known: known, Statements: statements}
}

func (b bundle) encode() []byte {
	encoded, _ := cbor.Marshal(b) // Every field encodes.
	return append([]byte{bundleFormat}, encoded...)
}

func decodeBundle(data []byte) (b bundle, err error) {
	encoded, isKnownFormat := bytes.CutPrefix(data, []byte{bundleFormat})
	if !isKnownFormat {
		return b, fmt.Errorf("takedowns of %d bytes are not in format %d", len(data), bundleFormat)
	}
	err = bundleDecoder.Unmarshal(encoded, &b)
	return b, err
}
