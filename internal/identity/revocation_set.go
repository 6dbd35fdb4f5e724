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
	// maxRevocationListCount bounds the lists of which none includes another. Beyond those of one network file, only
	// the root key can add one, by revoking in another, outdated copy of that file.
	maxRevocationListCount = maxChainLength + 64
	// revocationPageLength is the number of lists in a page, which a link of 128 kbit/s carries in 8 s.
	revocationPageLength = 16
	// MaxUnpagedListCount is the number of lists in the largest set of a5fea08, which sends a set whole.
	MaxUnpagedListCount   = 65
	maxRevocationListSize = revocationHeaderSize + maxListElementCount*ed25519.PublicKeySize + ed25519.SignatureSize
	// MaxUnpagedSetSize is the size of such a set, in bytes.
	MaxUnpagedSetSize = 1 + MaxUnpagedListCount*(2+maxRevocationListSize)

	revocationSetFormat = 1
)

type signedRevocations struct {
	Revocations
	signed []byte
	// id is a hash of signed.
	id            uint64
	impliedScopes []PublicKey
}

// elementSet has keys and implied scopes.
type elementSet map[PublicKey]struct{}

func (e elementSet) addList(list signedRevocations) {
	for _, element := range slices.Concat(list.Keys, list.impliedScopes) {
		e[element] = struct{}{}
	}
}

func (e elementSet) includesList(list signedRevocations) bool {
	isAbsent := func(element PublicKey) bool {
		_, isFound := e[element]
		return !isFound
	}
	return !slices.ContainsFunc(list.Keys, isAbsent) && !slices.ContainsFunc(list.impliedScopes, isAbsent)
}

// RevocationSet is the union of root-signed revocation lists. Only the root key could sign one list
// with all their keys, so the set keeps each list that contributes a key or an implied scope. It is immutable.
type RevocationSet struct {
	lists []signedRevocations
	// latest has the highest serial. Nodes of a5fea08 compare that too.
	latest         signedRevocations
	keys           []PublicKey // Sorted.
	digest         uint64
	publisherCount int
}

func comparePublicKeys(a, b PublicKey) int { return bytes.Compare(a[:], b[:]) }

// Contains reports whether publisher is revoked.
func (s *RevocationSet) Contains(publisher PublicKey) bool {
	_, isFound := slices.BinarySearchFunc(s.keys, publisher, comparePublicKeys)
	return isFound
}

// Len returns the number of revoked publishers.
func (s *RevocationSet) Len() int { return s.publisherCount }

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
	isLatest := func(list signedRevocations) bool { return list.id == s.latest.id }
	if s.latest.Serial == 0 || slices.ContainsFunc(s.lists, isLatest) {
		return s.lists
	}
	return append(slices.Clone(s.lists), s.latest)
}

// ListIDs returns a hash of each signed list.
func (s *RevocationSet) ListIDs() (ids []uint64) {
	for _, list := range s.getAllLists() {
		ids = append(ids, list.id)
	}
	return ids
}

// Encode returns the format byte, and each signed list after its big-endian 16-bit size.
func (s *RevocationSet) Encode() []byte { return s.encodeAbsent(nil, maxRevocationListCount+1) }

// EncodePage is Encode for up to revocationPageLength of the lists whose IDs are not in knownIDs.
func (s *RevocationSet) EncodePage(knownIDs []uint64) []byte {
	return s.encodeAbsent(knownIDs, revocationPageLength)
}

func (s *RevocationSet) encodeAbsent(knownIDs []uint64, maxCount int) []byte {
	var signedLists [][]byte
	for _, list := range s.getAllLists() {
		if len(signedLists) < maxCount && !slices.Contains(knownIDs, list.id) {
			signedLists = append(signedLists, list.signed)
		}
	}
	return joinSignedLists(revocationSetFormat, signedLists)
}

// addLists returns s itself if no list has a new element or a higher serial.
func (s *RevocationSet) addLists(lists []signedRevocations) (*RevocationSet, error) {
	knownIDs := s.ListIDs()
	lists = slices.DeleteFunc(slices.Clone(lists), func(list signedRevocations) bool { return slices.Contains(knownIDs, list.id) })
	if len(lists) == 0 {
		return s, nil
	}
	union := make(elementSet)
	for _, list := range s.lists {
		union.addList(list)
	}
	merged, elementCount := *s, len(union)
	merged.lists = slices.Clone(s.lists)
	merged.keys = slices.Clip(s.keys)
	for _, list := range lists {
		if list.Serial > merged.latest.Serial {
			merged.latest = list
		}
		if !union.includesList(list) {
			added := make(elementSet)
			added.addList(list)
			union.addList(list)
			merged.lists = append(slices.DeleteFunc(merged.lists, added.includesList), list)
			merged.keys = append(merged.keys, list.Keys...)
		}
	}
	switch {
	case len(merged.lists) > maxRevocationListCount:
		return nil, fmt.Errorf("more than %d diverging revocation lists: revoke all their keys in one network file", maxRevocationListCount)
	case len(union) > elementCount:
		merged.indexKeys()
	case merged.latest.Serial == s.latest.Serial:
		return s, nil
	}
	return &merged, nil
}

// indexKeys sorts s.keys, which no other set shares, and adds each implied scope whose cutoff has another scope.
func (s *RevocationSet) indexKeys() {
	hasSubject := make(map[cutoffSubject]bool)
	for _, key := range s.keys {
		if IsCutoff(key) {
			hasSubject[getSubject(key)] = true
		}
	}
	for _, list := range s.lists {
		for _, scope := range list.impliedScopes {
			if hasSubject[getSubject(scope)] {
				s.keys = append(s.keys, scope)
			}
		}
	}
	slices.SortFunc(s.keys, comparePublicKeys)
	s.keys = slices.Compact(s.keys)
	s.publisherCount = len(s.keys) - countCutoffs(s.keys)
	encoded := make([]byte, 0, len(s.keys)*len(PublicKey{}))
	for _, key := range s.keys {
		encoded = append(encoded, key[:]...)
	}
	s.digest = computeShortHash(encoded)
}

func computeShortHash(data []byte) uint64 {
	sum := blake3.Sum256(data)
	return binary.BigEndian.Uint64(sum[:])
}

// NewRevocationSet verifies signed lists or chains, and returns their union.
func (n *Network) NewRevocationSet(chains ...[]byte) (*RevocationSet, error) {
	var signedLists [][]byte
	for _, chain := range chains {
		added, err := splitRevocationChain(chain)
		if err != nil {
			return nil, err
		}
		signedLists = append(signedLists, added...)
	}
	return n.verifyRevocationLists(signedLists)
}

func (n *Network) verifyRevocationLists(signedLists [][]byte) (*RevocationSet, error) {
	var lists []signedRevocations
	for _, signed := range signedLists {
		list, err := n.parseRevocationList(signed)
		if err != nil {
			return nil, err
		}
		lists = append(lists, signedRevocations{list, bytes.Clone(signed), computeShortHash(signed), listImpliedScopes(list.listEffectiveElements())})
	}
	return new(RevocationSet).addLists(lists)
}

// IncludeRevocations returns a copy of n whose file also has the lists of set. It fails if they exceed the length of a chain.
func (n *Network) IncludeRevocations(set *RevocationSet) (*Network, error) {
	own, err := n.NewRevocationSet(n.Revocations)
	if err != nil {
		return nil, err
	}
	merged, err := own.addLists(set.lists)
	if err != nil {
		return nil, err
	}
	var signedLists [][]byte
	for _, list := range merged.lists {
		signedLists = append(signedLists, list.signed)
	}
	extended := *n
	switch {
	case merged.digest == own.digest:
	case len(signedLists) > maxChainLength:
		return nil, fmt.Errorf("%d revocation lists exceed the limit of %d in a network file", len(signedLists), maxChainLength)
	case len(signedLists) == 1:
		extended.Revocations = signedLists[0]
	default:
		extended.Revocations = joinSignedLists(revocationChainFormat, signedLists)
	}
	return &extended, nil
}

// DecodeRevocationSet reverses RevocationSet.Encode, and verifies every list.
func (n *Network) DecodeRevocationSet(encoded []byte) (*RevocationSet, error) {
	rest, isKnownFormat := bytes.CutPrefix(encoded, []byte{revocationSetFormat})
	if !isKnownFormat {
		return nil, fmt.Errorf("revocation set of %d bytes is not in format %d", len(encoded), revocationSetFormat)
	}
	signedLists, err := splitSignedLists(rest, maxRevocationListCount+1)
	if err != nil {
		return nil, err
	}
	return n.verifyRevocationLists(signedLists)
}
