// Package catalog records uploads and resolves names. An entry is an ordinary chunk, whose key starts
// like the hash of its name. Provider tables are therefore the index, and repair keeps entries alive.
// Marks prove that a name has no later edition. docs/catalog.md is the specification.
package catalog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/keyspace"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/parity"
	"github.com/lumen-archive/lumen/internal/wire"
)

const (
	entryMagic = "lumen-catalog/1\n"
	// paddedSize holds any statement, and with the trailer gives a chunk of 768 to 1,023 bytes.
	paddedSize = 704
	// nonceOffset is that of the last 64-byte block of the chunk.
	nonceOffset = baseChunkSize &^ 63
	// An entry's chunk has baseChunkSize bytes, plus the variableSizeBits of its address. One of 8 sizes
	// spares a table the fetches of most other names with the same prefix.
	baseChunkSize    = 0x3f4
	variableSizeBits = 0x0b
	// maxEdition is the largest integer that every JSON parser keeps.
	maxEdition = 1<<53 - 1
)

var errNotEntry = errors.New("not a catalog entry")

// Entry is one recorded upload.
type Entry struct {
	// Publisher is the name in the signer's certificate. It is empty for an upload to an open network without a key.
	Publisher string `json:"publisher"`
	// Name is empty, and Edition 0, for an upload without a name.
	Name    string       `json:"name"`
	Edition uint64       `json:"edition"`
	CID     manifest.CID `json:"cid"`
	// Size is the number of content bytes, as the publisher states it.
	Size int64 `json:"size"`
	// PublicKey is the signer's, in hexadecimal.
	PublicKey string `json:"public_key,omitempty"`
	IsRevoked bool   `json:"revoked,omitempty"`
	// IsVoid means that the entry is after a cutoff of its key's revocation. No name resolves to it.
	IsVoid bool `json:"void,omitempty"`
}

// Compare orders entries by publisher, name, edition and CID. Of a name's entries, the last is current.
func Compare(a, b Entry) int {
	order := cmp.Or(cmp.Compare(foldCase(a.Publisher), foldCase(b.Publisher)), cmp.Compare(foldCase(a.Name), foldCase(b.Name)), cmp.Compare(a.Edition, b.Edition))
	if order != 0 {
		return order
	}
	return cmp.Or(cmp.Compare(a.CID.String(), b.CID.String()), cmp.Compare(a.PublicKey, b.PublicKey))
}

func (e Entry) matches(filter wire.CatalogFilter) bool {
	isExcluded := func(expected, actual string, foldText func(string) string) bool {
		return expected != "" && foldText(expected) != foldText(actual)
	}
	if isExcluded(filter.Publisher, e.Publisher, NormalizePublisher) || isExcluded(filter.Name, e.Name, foldLetters) {
		return false
	}
	for word := range strings.FieldsSeq(normalizeText(filter.Search)) {
		if !strings.Contains(normalizeText(e.Publisher+"/"+e.Name), word) && word != e.CID.String() {
			return false
		}
	}
	return true
}

// getAddress returns the key that determines the prefix and the size of the entry's chunk.
func (e Entry) getAddress() chunk.Key {
	subject := []byte(FoldName(e.Publisher, e.Name))
	if e.Name == "" {
		subject = slices.Concat(subject, []byte("/"), e.CID.Key[:])
	}
	address := identity.DeriveStatementKey("catalog-address/1", subject)
	address[len(address)-1] |= baseChunkSize & 0xff
	return address
}

func (e Entry) getKeyRange() keyspace.Range { return parity.GetKeyRange(e.getAddress()) }

func (e Entry) getChunkSize() int { return baseChunkSize | int(parity.GetSizeTag(e.getAddress())) }

// IsEntrySize reports whether a chunk of size bytes can be an entry.
func IsEntrySize(size int) bool { return size&^variableSizeBits == baseChunkSize }

// statementHeader follows entryMagic. The name and the length-prefixed authorization follow it.
type statementHeader struct {
	Key        chunk.Key
	IsManifest bool
	Size       int64
	Edition    uint64
	NameSize   uint8
}

func (e Entry) encodePayload() []byte {
	header := statementHeader{Key: e.CID.Key, IsManifest: e.CID.IsManifest, Size: e.Size, Edition: e.Edition, NameSize: uint8(len(e.Name))}
	payload, _ := binary.Append([]byte(entryMagic), binary.BigEndian, header) // Its fields have fixed sizes.
	return append(payload, e.Name...)
}

func deriveSignedKey(payload []byte) chunk.Key {
	return identity.DeriveStatementKey("catalog-entry/1", payload)
}

// encodeChunk is deterministic, so recording an upload twice stores one chunk.
func (e Entry) encodeChunk(network identity.NetworkID, publisher *identity.Publisher) []byte {
	payload := e.encodePayload()
	authorization := publisher.Authorize(network, deriveSignedKey(payload))
	padded := make([]byte, paddedSize)
	copy(padded, slices.Concat(payload, []byte{uint8(len(authorization))}, authorization))
	return parity.AppendAddressTrailer(padded, e.getAddress())
}

// statement is a decoded entry. Its slices alias the input.
type statement struct {
	Entry
	encoded, payload []byte
	authorization    identity.Authorization
	// nonce is that of the entry's chunk. In a page it follows the statement.
	nonce [4]byte
}

// getChunkKey returns false if the nonce does not give the chunk a key at the entry's address.
func (s *statement) getChunkKey() (key chunk.Key, isValid bool) {
	data := make([]byte, s.getChunkSize())
	copy(data, s.encoded)
	copy(data[nonceOffset:], s.nonce[:])
	key = chunk.Sum(data)
	return key, parity.GetKeyRange(key) == s.getKeyRange()
}

// parseStatement reads the statement at the start of data. It verifies nothing, and so leaves out the signer.
func parseStatement(data []byte) (s statement, err error) {
	var header statementHeader
	rest, hasMagic := bytes.CutPrefix(data, []byte(entryMagic))
	headerSize, err := binary.Decode(rest, binary.BigEndian, &header)
	nameEnd := len(entryMagic) + headerSize + int(header.NameSize)
	if !hasMagic || err != nil || nameEnd >= len(data) {
		return s, errNotEntry
	}
	end := nameEnd + 1 + int(data[nameEnd])
	if end > len(data) {
		return s, errNotEntry
	}
	entry := Entry{
		Name: string(rest[headerSize:][:header.NameSize]), Edition: header.Edition,
		CID: manifest.CID{Key: header.Key, IsManifest: header.IsManifest}, Size: header.Size,
	}
	return statement{Entry: entry, encoded: data[:end], payload: data[:nameEnd], authorization: data[nameEnd+1 : end]}, nil
}

func (e Entry) validate() error {
	if e.Size < 0 || e.Edition > maxEdition || (e.Name == "") != (e.Edition == 0) {
		return fmt.Errorf("%w: name %q has edition %d and size %d", errNotEntry, e.Name, e.Edition, e.Size)
	}
	if e.Name == "" {
		return nil
	}
	return CheckName(e.Publisher, e.Name)
}

// verifier checks signatures, but not revocations. It is safe for concurrent use.
type verifier struct {
	certificates *identity.Authorizer
	isOpen       bool
}

func newVerifier(network *identity.Network) verifier {
	return verifier{certificates: identity.NewCertificateVerifier(network), isOpen: network.Open}
}

func (v verifier) decodeStatement(data []byte) (statement, error) {
	s, err := parseStatement(data)
	if err != nil {
		return s, err
	}
	copy(s.nonce[:], data[len(s.encoded):])
	if len(s.authorization) > 0 || !v.isOpen {
		if err := v.certificates.Verify(deriveSignedKey(s.payload), s.authorization); err != nil {
			return s, err
		}
		s.Publisher = s.authorization.GetPublisherName()
		s.PublicKey = s.authorization.GetPublisher().String()
	}
	return s, s.validate()
}

// decodeChunk also requires the chunk to be at its entry's address. The result does not alias data.
func (v verifier) decodeChunk(key chunk.Key, data []byte) (statement, error) {
	s, err := parseStatement(data)
	if err == nil {
		s, err = v.decodeStatement(bytes.Clone(s.encoded))
	}
	if err == nil && (len(data) != s.getChunkSize() || parity.GetKeyRange(key) != s.getKeyRange()) {
		err = errNotEntry
	}
	if err == nil {
		copy(s.nonce[:], data[nonceOffset:])
	}
	return s, err
}
