package parity

import (
	"bytes"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
)

// HasListSize reports whether a chunk of size bytes can be a list of some manifest.
func HasListSize(size int) bool { return size <= MaxListSize && size&nonceSize != 0 }

// HasListHeader reports whether data begins like a list: a CBOR map with the format version, and then a manifest.
func HasListHeader(data []byte) bool {
	const majorTypeMap = 5
	return len(data) > 0 && data[0]>>5 == majorTypeMap && bytes.HasPrefix(data[1:], []byte{1, formatVersion, 2})
}

// EncodeKnownCopies returns every copy of l, of which one has knownKey, or none if another encoder has written that.
// It takes about 2¹⁹ hashes.
func (l List) EncodeKnownCopies(knownKey chunk.Key) [][]byte {
	copies, err := l.Encode()
	if err != nil || !slices.ContainsFunc(copies, func(data []byte) bool { return chunk.Sum(data) == knownKey }) {
		return nil
	}
	return copies
}

// ConvertPageCopy returns the other copy of a page. The two differ in their last byte.
func ConvertPageCopy(data []byte) []byte {
	other := bytes.Clone(data)
	if len(other) > 0 {
		other[len(other)-1] ^= 1
	}
	return other
}

// EncodeMetadata appends the authorizations of a group's shards to the block hashes of its members.
func EncodeMetadata(hashes []byte, authorizations []identity.Authorization) ([]byte, error) {
	encoded, err := cbor.Marshal(authorizations)
	return append(hashes, encoded...), err
}
