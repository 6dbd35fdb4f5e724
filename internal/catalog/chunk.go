package catalog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/parity"
)

// The chunk of an entry has a size that few other chunks have, so a rebuild finds it among the provider records.
// Its key starts, and its size ends, like the entry's address. The records of a lost chunk therefore show which
// names may have lost their latest edition.
const (
	// entrySizeBits are set in the size of each such chunk.
	entrySizeBits = 0x3f4
	// A statement is padded to minPaddedSize bytes plus a multiple of paddingStep.
	minPaddedSize, paddingStep = 704, 1024
	maxChunkSize               = 3 * paddingStep
)

func isEntrySize(size int) bool { return size&entrySizeBits == entrySizeBits && size < maxChunkSize }

// getAddress returns the key that determines the prefix and the size of the entry's chunk. Format 1 has an
// address for each encoding of a name.
func (s *statement) getAddress() chunk.Key {
	if s.magic == magicEntry1 {
		return s.deriveAddress(lowerCase)
	}
	return s.GetKey()
}

// listEncodings returns the name of e as it is, folded, and in both normalization forms, once for each address in
// format 1. The folded one has the address of format 2.
func (e Entry) listEncodings() (names []Entry) {
	for _, encode := range []func(string) string{Fold, strings.Clone, norm.NFC.String, norm.NFD.String} {
		for _, publisher := range []string{encode(e.Publisher), e.Publisher} {
			name := Entry{Publisher: lowerCase(publisher), Name: lowerCase(encode(e.Name))}
			if !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	return names
}

// encodeChunk is deterministic, and takes about 2¹⁸ hashes.
func (s *statement) encodeChunk() []byte {
	stepCount := (max(len(s.signed)-minPaddedSize, 0) + paddingStep - 1) / paddingStep
	padded := make([]byte, minPaddedSize+stepCount*paddingStep)
	copy(padded, s.signed)
	return parity.AppendAddressTrailer(padded, s.getAddress())
}

// HasEntryFormat reports whether data can be the chunk of an entry. It verifies no signature.
func HasEntryFormat(data []byte) bool {
	s, err := parseSigned(data)
	return err == nil && s.isEntry() && isEntrySize(len(data))
}

// decodeChunk also requires the chunk to be at its entry's address. The result does not alias data.
func (v verifier) decodeChunk(key chunk.Key, data []byte) (statement, error) {
	s, err := parseSigned(data)
	if err != nil {
		return s, err
	}
	if address := s.getAddress(); !s.isEntry() || deriveLossKey(key, uint8(len(data))) != deriveNameLossKey(address) {
		return s, fmt.Errorf("%w: chunk %s of %d bytes is no entry at address %s", errMalformed, key, len(data), address)
	}
	s, _ = parseSigned(bytes.Clone(s.signed))
	return s, v.verifySignature(&s)
}

// deriveLossKey returns a key in the shard of chunkKey that is equal for all chunks that can be of one address.
func deriveLossKey(chunkKey chunk.Key, sizeTag uint8) chunk.Key {
	key := identity.DeriveStatementKey("catalog-loss/1", binary.BigEndian.AppendUint64([]byte{sizeTag}, parity.GetKeyRange(chunkKey).First))
	key[0] = chunkKey[0]
	return key
}

func deriveNameLossKey(address chunk.Key) chunk.Key {
	return deriveLossKey(address, parity.GetSizeTag(address))
}
