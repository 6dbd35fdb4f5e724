package identity

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"slices"

	"lukechampine.com/blake3"
)

const (
	// maxRevocationListCount bounds the lists of which none includes another. Only the root key can
	// add one, by revoking in another outdated copy of the network file.
	maxRevocationListCount = 64
	maxRevocationListSize  = revocationHeaderSize + MaxRevocationCount*ed25519.PublicKeySize + ed25519.SignatureSize
	// MaxRevocationSetSize is the longest result of RevocationSet.Encode, in bytes.
	MaxRevocationSetSize = 1 + (maxRevocationListCount+1)*(2+maxRevocationListSize)

	revocationSetFormat = 1
)

type signedRevocations struct {
	Revocations
	signed        []byte
	impliedScopes []PublicKey
}

func (l signedRevocations) hasElement(element PublicKey) bool {
	return slices.Contains(l.Keys, element) || slices.Contains(l.impliedScopes, element)
}

// isSubsetOf reports whether each key and implied scope of l is in one of lists.
func (l signedRevocations) isSubsetOf(lists ...signedRevocations) bool {
	for _, element := range slices.Concat(l.Keys, l.impliedScopes) {
		if !slices.ContainsFunc(lists, func(other signedRevocations) bool { return other.hasElement(element) }) {
			return false
		}
	}
	return true
}

// RevocationSet is the union of root-signed revocation lists. Only the root key could sign one list
// with all their keys, so the set keeps each list that contributes a key or an implied scope. It is immutable.
type RevocationSet struct {
	lists []signedRevocations
	// latest has the highest serial. It is the one list that the first release enforces.
	latest signedRevocations
	keys   []PublicKey // Sorted.
	digest uint64
}

func comparePublicKeys(a, b PublicKey) int { return bytes.Compare(a[:], b[:]) }

// Contains reports whether publisher is revoked.
func (s *RevocationSet) Contains(publisher PublicKey) bool {
	_, isFound := slices.BinarySearchFunc(s.keys, publisher, comparePublicKeys)
	return isFound
}

// Len returns the number of revoked publishers.
func (s *RevocationSet) Len() int { return len(s.keys) - countCutoffs(s.keys) }

// ListKeysAbsentFrom returns the keys of s that other lacks.
func (s *RevocationSet) ListKeysAbsentFrom(other *RevocationSet) []PublicKey {
	return slices.DeleteFunc(slices.Clone(s.keys), other.Contains)
}

// Digest is equal for sets with the same keys, and 0 for the empty set.
func (s *RevocationSet) Digest() uint64 { return s.digest }

// GetLatest returns the list with the highest serial, or 0 and nil. The caller must not modify signed.
func (s *RevocationSet) GetLatest() (serial uint64, signed []byte) {
	return s.latest.Serial, s.latest.signed
}

// getAllLists returns the contributing lists and the latest.
func (s *RevocationSet) getAllLists() []signedRevocations {
	isLatest := func(list signedRevocations) bool { return bytes.Equal(list.signed, s.latest.signed) }
	if s.latest.Serial == 0 || slices.ContainsFunc(s.lists, isLatest) {
		return s.lists
	}
	return append(slices.Clone(s.lists), s.latest)
}

// Encode returns the format byte, and each signed list after its big-endian 16-bit size.
func (s *RevocationSet) Encode() []byte {
	encoded := []byte{revocationSetFormat}
	for _, list := range s.getAllLists() {
		encoded = binary.BigEndian.AppendUint16(encoded, uint16(len(list.signed)))
		encoded = append(encoded, list.signed...)
	}
	return encoded
}

// addList returns s itself if list has neither a new element nor a higher serial.
func (s *RevocationSet) addList(list signedRevocations) (*RevocationSet, error) {
	hasNewElement := !list.isSubsetOf(s.lists...)
	if !hasNewElement && list.Serial <= s.latest.Serial {
		return s, nil
	}
	merged := *s
	if list.Serial > s.latest.Serial {
		merged.latest = list
	}
	if !hasNewElement {
		return &merged, nil
	}
	merged.lists = slices.DeleteFunc(slices.Clone(s.lists), func(other signedRevocations) bool { return other.isSubsetOf(list) })
	merged.lists = append(merged.lists, list)
	if len(merged.lists) > maxRevocationListCount {
		return nil, fmt.Errorf("more than %d diverging revocation lists: revoke all their keys in one network file", maxRevocationListCount)
	}
	merged.keys = slices.Concat(s.keys, list.Keys)
	for _, other := range merged.lists {
		merged.keys = appendRequiredScopes(merged.keys, other.impliedScopes)
	}
	slices.SortFunc(merged.keys, comparePublicKeys)
	merged.keys = slices.Compact(merged.keys)
	hasher := blake3.New(8, nil)
	for _, key := range merged.keys {
		_, _ = hasher.Write(key[:]) // A hash never fails.
	}
	merged.digest = binary.BigEndian.Uint64(hasher.Sum(nil))
	return &merged, nil
}

// NewRevocationSet verifies signed lists, and returns their union.
func (n *Network) NewRevocationSet(signedLists ...[]byte) (*RevocationSet, error) {
	set := new(RevocationSet)
	for _, signed := range signedLists {
		list, err := n.ParseRevocations(signed)
		if err != nil {
			return nil, err
		}
		if set, err = set.addList(signedRevocations{list, bytes.Clone(signed), listImpliedScopes(list.listEffectiveElements())}); err != nil {
			return nil, err
		}
	}
	return set, nil
}

// DecodeRevocationSet reverses RevocationSet.Encode, and verifies every list.
func (n *Network) DecodeRevocationSet(encoded []byte) (*RevocationSet, error) {
	rest, isKnownFormat := bytes.CutPrefix(encoded, []byte{revocationSetFormat})
	if !isKnownFormat {
		return nil, fmt.Errorf("revocation set of %d bytes is not in format %d", len(encoded), revocationSetFormat)
	}
	var signedLists [][]byte
	for len(rest) >= 2 && len(signedLists) <= maxRevocationListCount {
		end := 2 + int(binary.BigEndian.Uint16(rest))
		if end > len(rest) {
			break
		}
		signedLists = append(signedLists, rest[2:end])
		rest = rest[end:]
	}
	if len(rest) > 0 {
		return nil, fmt.Errorf("revocation set has %d extra bytes after %d lists", len(rest), len(signedLists))
	}
	return n.NewRevocationSet(signedLists...)
}
