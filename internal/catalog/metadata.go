package catalog

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// MaxMetadataSize limits the bytes of all keys and values of an entry, plus 2 for each pair.
const MaxMetadataSize = 2048

// ErrInvalidMetadata reports a malformed key or value, or too many bytes of them.
var ErrInvalidMetadata = errors.New("invalid metadata")

var metadataKeyPattern = regexp.MustCompile(`^[\pL\pN][\pL\pM\pN_.:-]{0,63}$`)

// Metadata is an immutable set of keys with one value each. It is comparable, and an object in JSON.
// The zero value is empty.
type Metadata struct {
	// encoded has KEY=VALUE and a NUL for each pair, in ascending order of key.
	encoded string
}

// NewMetadata returns an error that wraps ErrInvalidMetadata unless each key has 1 to 64 letters, digits and
// characters of "_.:-", and each value is UTF-8 without control characters other than tabs and line breaks.
func NewMetadata(pairs map[string]string) (Metadata, error) {
	isForbidden := func(r rune) bool { return unicode.IsControl(r) && r != '\t' && r != '\n' && r != '\r' }
	var encoded strings.Builder
	for _, key := range slices.Sorted(maps.Keys(pairs)) {
		value := pairs[key]
		if !metadataKeyPattern.MatchString(key) {
			return Metadata{}, fmt.Errorf("%w: key %.80q must have 1 to 64 letters, digits and characters of \"_.:-\", and start with a letter or digit", ErrInvalidMetadata, key)
		}
		if !utf8.ValidString(value) || strings.ContainsFunc(value, isForbidden) {
			return Metadata{}, fmt.Errorf("%w: the value of %q must be UTF-8 without control characters", ErrInvalidMetadata, key)
		}
		encoded.WriteString(key + "=" + value + "\x00")
	}
	if encoded.Len() > MaxMetadataSize {
		return Metadata{}, fmt.Errorf("%w: the keys and values take %d bytes, and the limit is %d", ErrInvalidMetadata, encoded.Len(), MaxMetadataSize)
	}
	return Metadata{encoded.String()}, nil
}

// parseMetadata accepts only the encoding that NewMetadata produces.
func parseMetadata(encoded []byte) (Metadata, error) {
	if len(encoded) == 0 {
		return Metadata{}, nil
	}
	metadata, err := NewMetadata(Metadata{string(encoded)}.ToMap())
	if err == nil && metadata.encoded != string(encoded) {
		return Metadata{}, fmt.Errorf("%w: the pairs are not sorted, distinct and terminated", ErrInvalidMetadata)
	}
	return metadata, err
}

// ToMap returns a copy of the pairs.
func (m Metadata) ToMap() map[string]string {
	pairs := make(map[string]string)
	for pair := range strings.FieldsFuncSeq(m.encoded, func(r rune) bool { return r == 0 }) {
		key, value, _ := strings.Cut(pair, "=")
		pairs[key] = value
	}
	return pairs
}

// MarshalJSON implements json.Marshaler.
func (m Metadata) MarshalJSON() ([]byte, error) { return json.Marshal(m.ToMap()) }

// UnmarshalJSON implements json.Unmarshaler.
func (m *Metadata) UnmarshalJSON(data []byte) (err error) {
	var pairs map[string]string
	if err := json.Unmarshal(data, &pairs); err != nil {
		return err
	}
	*m, err = NewMetadata(pairs)
	return err
}
