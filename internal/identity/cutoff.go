package identity

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// A cutoff names the last valid edition that a revoked key has signed. It has the size of a key and is
// listed as one, so every release stores it and passes it on. The layout is cutoffMagic, a hash of the
// key and the name, and the big-endian edition.
const (
	cutoffMagic         = "cutoff/1"
	cutoffEditionOffset = 24
)

// NewCutoff returns the element of a revocation list that voids publisher's editions of name after lastEdition.
func NewCutoff(publisher PublicKey, name string, lastEdition uint64) (cutoff PublicKey) {
	subject := DeriveStatementKey("cutoff/1", append(publisher[:], name...))
	copy(cutoff[:], cutoffMagic)
	copy(cutoff[len(cutoffMagic):], subject[:])
	binary.BigEndian.PutUint64(cutoff[cutoffEditionOffset:], lastEdition)
	return cutoff
}

// IsCutoff reports whether an element of a revocation list is a cutoff, and not a key.
func IsCutoff(element PublicKey) bool { return bytes.HasPrefix(element[:], []byte(cutoffMagic)) }

// ParseRevocationElement parses a public key or a cutoff, as their String method writes them.
func ParseRevocationElement(text string) (PublicKey, error) {
	if element, err := decodeHex32("cutoff", text); err == nil && IsCutoff(element) {
		return element, nil
	}
	return ParsePublicKey(text)
}

func countCutoffs(elements []PublicKey) int {
	return len(elements) - len(slices.DeleteFunc(slices.Clone(elements), IsCutoff))
}

// cutoffSubject is equal for the cutoffs of one publisher and name.
type cutoffSubject [cutoffEditionOffset]byte

func getSubject(cutoff PublicKey) cutoffSubject { return cutoffSubject(cutoff[:]) }

// HaveEqualSubjects reports whether two cutoffs are for the same publisher and name.
func HaveEqualSubjects(a, b PublicKey) bool { return getSubject(a) == getSubject(b) }

// ListCutoffs returns the editions of the cutoffs for publisher and name.
func (s *RevocationSet) ListCutoffs(publisher PublicKey, name string) (editions []uint64) {
	lowest := NewCutoff(publisher, name, 0)
	index, _ := slices.BinarySearchFunc(s.keys, lowest, comparePublicKeys)
	for ; index < len(s.keys) && HaveEqualSubjects(s.keys[index], lowest); index++ {
		editions = append(editions, binary.BigEndian.Uint64(s.keys[index][cutoffEditionOffset:]))
	}
	return editions
}
