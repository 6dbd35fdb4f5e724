package identity

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

const (
	// maxListElementCount is the size of the one list that earlier releases keep in a network file.
	maxListElementCount = 240
	// maxChainLength bounds the lists of one network file.
	maxChainLength = 256
	// MaxRevocationCount is the number of keys and cutoffs that a network file can revoke.
	MaxRevocationCount = maxChainLength * maxListElementCount

	revocationFormat      = 1
	revocationChainFormat = 2
	revocationHeaderSize  = 1 + 8
	revocationPurpose     = "revocations/1"
)

// Revocations lists the publishers that may no longer authorize uploads. A signed list is the format byte, the
// big-endian serial, the keys, and the root key's signature of all those. More keys than fit in one list are
// a chain of lists, of which only the last changes, so nodes exchange only that one.
type Revocations struct {
	// Serial grows with each change of a network file. It is 0 for no list.
	Serial uint64
	Keys   []PublicKey
}

// ParseRevocations verifies and decodes a signed list or chain. Empty input is the empty list.
func (n *Network) ParseRevocations(signed []byte) (union Revocations, _ error) {
	signedLists, err := splitRevocationChain(signed)
	for _, signedList := range signedLists {
		list, err := n.parseRevocationList(signedList)
		if err != nil {
			return Revocations{}, err
		}
		union.Serial = max(union.Serial, list.Serial)
		union.Keys = append(union.Keys, list.Keys...)
	}
	return union, err
}

// splitRevocationChain returns the signed lists of Network.Revocations.
func splitRevocationChain(signed []byte) ([][]byte, error) {
	switch {
	case len(signed) == 0:
		return nil, nil
	case signed[0] == revocationChainFormat:
		return splitSignedLists(signed[1:], maxChainLength)
	}
	return [][]byte{signed}, nil
}

// splitSignedLists reverses joinSignedLists, after its format byte.
func splitSignedLists(rest []byte, maxCount int) (signedLists [][]byte, _ error) {
	for len(rest) >= 2 && len(signedLists) < maxCount {
		end := 2 + int(binary.BigEndian.Uint16(rest))
		if end > len(rest) {
			break
		}
		signedLists = append(signedLists, rest[2:end])
		rest = rest[end:]
	}
	if len(rest) > 0 {
		return nil, fmt.Errorf("revocations have %d extra bytes after %d lists", len(rest), len(signedLists))
	}
	return signedLists, nil
}

// joinSignedLists returns format, and each signed list after its big-endian 16-bit size.
func joinSignedLists(format byte, signedLists [][]byte) []byte {
	encoded := []byte{format}
	for _, signed := range signedLists {
		encoded = append(binary.BigEndian.AppendUint16(encoded, uint16(len(signed))), signed...)
	}
	return encoded
}

func (n *Network) parseRevocationList(signed []byte) (Revocations, error) {
	keysSize := len(signed) - revocationHeaderSize - ed25519.SignatureSize
	if keysSize < 0 || keysSize%ed25519.PublicKeySize != 0 || keysSize > maxListElementCount*ed25519.PublicKeySize ||
		signed[0] != revocationFormat {
		return Revocations{}, fmt.Errorf("revocation list of %d bytes is malformed or not in format %d", len(signed), revocationFormat)
	}
	payload, signature := splitSignature(signed)
	if !n.RootKey.verify(revocationPurpose, n.ID, payload, signature) {
		return Revocations{}, errors.New("revocation list is not signed by the network's root key")
	}
	list := Revocations{Serial: binary.BigEndian.Uint64(payload[1:])}
	for key := range slices.Chunk(payload[revocationHeaderSize:], ed25519.PublicKeySize) {
		list.Keys = append(list.Keys, PublicKey(key))
	}
	return list, nil
}

// Revoke adds publishers, which may include cutoffs, to n.Revocations and signs the result with a higher serial.
// A scope restricts its cutoff only if every call that passes the cutoff also passes a scope.
func (n *Network) Revoke(root KeyPair, publishers ...PublicKey) error {
	if err := n.checkRoot(root); err != nil {
		return err
	}
	revoked, err := n.ParseRevocations(n.Revocations)
	if err != nil {
		return err
	}
	signedLists, _ := splitRevocationChain(n.Revocations) // ParseRevocations has checked them.
	last := Revocations{Serial: revoked.Serial}
	if count := len(signedLists); count > 0 {
		list, _ := n.parseRevocationList(signedLists[count-1])
		last.Keys = list.listEffectiveElements()
		signedLists = signedLists[:count-1]
	}
	isListed := make(map[PublicKey]bool)
	for _, key := range revoked.Keys {
		isListed[key] = true
	}
	for _, group := range groupByCutoff(publishers) {
		if isListed[group[0]] && !IsCutoff(group[0]) {
			continue
		}
		isListed[group[0]] = true
		extended := appendElements(last.Keys, group)
		if len(extended) > maxListElementCount {
			signedLists = append(signedLists, n.signRevocationList(root, &last))
			extended = appendElements(nil, group)
		}
		if len(signedLists) == maxChainLength || len(extended) > maxListElementCount {
			return fmt.Errorf("the revoked publishers and cutoffs exceed the limit of %d", MaxRevocationCount)
		}
		last.Keys = extended
	}
	n.Revocations = n.signRevocationList(root, &last)
	if len(signedLists) > 0 {
		n.Revocations = joinSignedLists(revocationChainFormat, append(signedLists, n.Revocations))
	}
	return nil
}

// appendElements returns a copy of the elements of a list, with those of group.
func appendElements(elements, group []PublicKey) []PublicKey {
	extended := slices.Clone(elements)
	for _, element := range group {
		if !slices.Contains(extended, element) {
			extended = append(extended, element)
		}
	}
	if !IsCutoff(group[0]) {
		return extended
	}
	return appendRequiredScopes(extended, append(listImpliedScopes(elements), listImpliedScopes(group)...))
}

// signRevocationList first raises the serial of list.
func (n *Network) signRevocationList(root KeyPair, list *Revocations) []byte {
	serialStep := uint64(1)
	if len(removeScopes(list.Keys)) < len(list.Keys) {
		serialStep = scopedSerialStep
	}
	// With the key count, a list that unites diverging ones has a higher serial than each of them.
	list.Serial = max(list.Serial/serialStep+1, uint64(len(list.Keys))) * serialStep
	payload := binary.BigEndian.AppendUint64([]byte{revocationFormat}, list.Serial)
	for _, key := range list.Keys {
		payload = append(payload, key[:]...)
	}
	signature := root.sign(revocationPurpose, n.ID, payload)
	return slices.Concat(payload, signature[:])
}
