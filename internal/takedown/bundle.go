package takedown

import (
	"bytes"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"github.com/lumen-archive/lumen/internal/transport"
	"github.com/lumen-archive/lumen/internal/wire"
)

// bundle is the body of a message, and the contents of Files.Path. Fields from key 5 on occur only in TAKEDOWN_QUERY.
type bundle struct {
	// Known has the IDs of the sender's selected statements, in ascending order. In an answer to TAKEDOWN_QUERY it is empty.
	Known      []Hash   `cbor:"1,keyasint,omitempty"`
	Statements []Signed `cbor:"2,keyasint,omitempty"`
	// PageSize, in a request, limits the size of the answer's statements. From pageSize on, the answer has at least one.
	PageSize int `cbor:"3,keyasint,omitempty"`
	// HasMore means that the sender has left out statements that the receiver lacks.
	HasMore bool `cbor:"4,keyasint,omitempty"`

	// Selector and After select the statements of the answer: those with an ID above After, in ascending order.
	Selector selector `cbor:"5,keyasint,omitzero"`
	After    *Hash    `cbor:"6,keyasint,omitempty"`
	// Absent has the IDs of the request's Known that the sender has not synced to its disk.
	Absent []Hash `cbor:"7,keyasint,omitempty"`
	// BranchDigests has the digest of each branch of the selected range.
	BranchDigests []uint64 `cbor:"8,keyasint,omitempty"`
	// Digest and RevocationDigest are those of the sender's pong.
	Digest           uint64 `cbor:"9,keyasint,omitempty"`
	RevocationDigest uint64 `cbor:"10,keyasint,omitempty"`
	// IsPulling, in an answer, means that the sender is receiving statements, so a push would probably duplicate them.
	IsPulling bool `cbor:"11,keyasint,omitempty"`
}

const (
	bundleFormat = 1
	// maxBundleSize is the largest message of every release. It has room for the IDs of a set of MaxWholeSize, whose
	// statements have over 256 bytes each, and for the largest takedown.
	maxBundleSize = 4032 << 10
	// pageSize is the size of the statements in one message, so that a slow peer keeps what it has received.
	pageSize = 512 << 10
)

var bundleDecoder, _ = cbor.DecOptions{MaxArrayElements: MaxWholeSize / 256}.DecMode()

func (b bundle) encode() []byte {
	encoded, _ := cbor.Marshal(b) // Every field encodes.
	return append([]byte{bundleFormat}, encoded...)
}

func decodeBundle(data []byte) (b bundle, err error) {
	encoded, isKnownFormat := bytes.CutPrefix(data, []byte{bundleFormat})
	if !isKnownFormat {
		return bundle{}, fmt.Errorf("takedowns of %d bytes are not in format %d", len(data), bundleFormat)
	}
	if err := bundleDecoder.Unmarshal(encoded, &b); err != nil {
		return bundle{}, err
	}
	return b, b.Selector.validate()
}

// encodeMessage returns b as the body of header.
func (b bundle) encodeMessage(header wire.Message) transport.Message {
	const maxControlSize = 16 << 10
	body := b.encode()
	if len(body) <= maxControlSize {
		return wire.EncodeWithBody(header, body, transport.ClassControl)
	}
	return wire.EncodeWithBody(header, body, transport.ClassUpload)
}

// page collects the IDs of the statements of one message.
type page struct {
	sizeLimit int
	ids       []Hash
	size      int
}

// addRecord reports whether r fits.
func (p *page) addRecord(r record) bool {
	const statementFraming = 9
	size := p.size + int(r.size) + statementFraming
	if size > p.sizeLimit && (len(p.ids) > 0 || p.sizeLimit < pageSize) {
		return false
	}
	p.ids = append(p.ids, r.id)
	p.size = size
	return true
}

func (p *page) readStatements(source *storage) (statements []Signed, _ error) {
	for _, id := range p.ids {
		signed, err := source.readStatement(id)
		if err != nil {
			return nil, err
		}
		statements = append(statements, signed)
	}
	return statements, nil
}
