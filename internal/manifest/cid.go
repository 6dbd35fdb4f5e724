package manifest

import (
	"errors"
	"fmt"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"

	"github.com/lumen-archive/lumen/internal/chunk"
)

// ErrInvalidCID reports a string that is not the CID of Lumen content.
var ErrInvalidCID = errors.New("invalid CID")

// CID names a chunk and says how to interpret it.
type CID struct {
	Key chunk.Key
	// IsManifest selects the dag-cbor codec. Otherwise the codec is raw and the chunk is file data.
	IsManifest bool
}

// ParseCID parses a CIDv1 in any multibase encoding.
func ParseCID(text string) (CID, error) {
	// Base 2 is the longest encoding. Decoding some bases takes quadratic time.
	const maxTextSize = 1 + 8*(4+len(chunk.Key{}))
	if len(text) > maxTextSize {
		return CID{}, fmt.Errorf("%w %.100q: it has %d characters, expected 59", ErrInvalidCID, text, len(text))
	}
	decoded, err := cid.Decode(text)
	if err != nil {
		return CID{}, fmt.Errorf("%w %.100q: expected 59 characters that start with bafkr4i or bafyr4i", ErrInvalidCID, text)
	}
	result, err := convertCID(decoded)
	if err != nil {
		return CID{}, fmt.Errorf("%w %.100q: %w", ErrInvalidCID, text, err)
	}
	return result, nil
}

func convertCID(c cid.Cid) (CID, error) {
	prefix := c.Prefix()
	if prefix.MhType != multihash.BLAKE3 || prefix.MhLength != len(chunk.Key{}) {
		return CID{}, fmt.Errorf("hash is %s with %d bytes, expected blake3 with 32", multihash.Codes[prefix.MhType], prefix.MhLength)
	}
	if prefix.Codec != cid.Raw && prefix.Codec != cid.DagCBOR {
		return CID{}, fmt.Errorf("codec is %#x, expected raw or dag-cbor", prefix.Codec)
	}
	hash := c.Hash()
	return CID{Key: chunk.Key(hash[len(hash)-prefix.MhLength:]), IsManifest: prefix.Codec == cid.DagCBOR}, nil
}

func (c CID) toIPFS() cid.Cid {
	codec := uint64(cid.Raw)
	if c.IsManifest {
		codec = cid.DagCBOR
	}
	return cid.NewCidV1(codec, append([]byte{multihash.BLAKE3, byte(len(c.Key))}, c.Key[:]...))
}

// String returns the CIDv1 in base32.
func (c CID) String() string { return c.toIPFS().String() }

// MarshalText implements encoding.TextMarshaler.
func (c CID) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *CID) UnmarshalText(text []byte) (err error) {
	*c, err = ParseCID(string(text))
	return err
}
