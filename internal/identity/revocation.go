package identity

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

const (
	// MaxRevocationCount keeps a signed list within one 8 KiB message header.
	MaxRevocationCount = 240

	revocationFormat     = 1
	revocationHeaderSize = 1 + 8
	revocationPurpose    = "revocations/1"
)

// Revocations lists the publishers that may no longer authorize uploads. Its signed form is the
// format byte, the big-endian serial, the keys, and the root key's signature of all those.
type Revocations struct {
	// Serial orders lists for the first release, which keeps only the highest. It is 0 for no list.
	Serial uint64
	Keys   []PublicKey
}

// ParseRevocations verifies and decodes a signed list. Empty input is the empty list.
func (n *Network) ParseRevocations(signed []byte) (Revocations, error) {
	if len(signed) == 0 {
		return Revocations{}, nil
	}
	keysSize := len(signed) - revocationHeaderSize - ed25519.SignatureSize
	if keysSize < 0 || keysSize%ed25519.PublicKeySize != 0 || keysSize > MaxRevocationCount*ed25519.PublicKeySize ||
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

// Revoke adds publishers, which may include cutoffs, to n.Revocations and signs the list with a higher serial.
// A scope restricts its cutoff only if every call that passes the cutoff also passes a scope.
func (n *Network) Revoke(root KeyPair, publishers ...PublicKey) error {
	if err := n.checkRoot(root); err != nil {
		return err
	}
	list, err := n.ParseRevocations(n.Revocations)
	if err != nil {
		return err
	}
	list.Keys = list.listEffectiveElements()
	impliedScopes := append(listImpliedScopes(list.Keys), listImpliedScopes(publishers)...)
	for _, key := range publishers {
		if !slices.Contains(list.Keys, key) {
			list.Keys = append(list.Keys, key)
		}
	}
	list.Keys = appendRequiredScopes(list.Keys, impliedScopes)
	if count := countCutoffs(list.Keys); count > MaxCutoffCount {
		return fmt.Errorf("%d cutoffs exceed the limit of %d: one cutoff can void all entries of a key", count, MaxCutoffCount)
	}
	if len(list.Keys) > MaxRevocationCount {
		return fmt.Errorf("%d revoked publishers and cutoffs exceed the limit of %d", len(list.Keys), MaxRevocationCount)
	}
	serialStep := uint64(1)
	if len(removeScopes(list.Keys)) < len(list.Keys) {
		serialStep = scopedSerialStep
	}
	// With the key count, a list that unites diverging ones has a higher serial than each of them.
	serial := max(list.Serial/serialStep+1, uint64(len(list.Keys))) * serialStep
	payload := binary.BigEndian.AppendUint64([]byte{revocationFormat}, serial)
	for _, key := range list.Keys {
		payload = append(payload, key[:]...)
	}
	signature := root.sign(revocationPurpose, n.ID, payload)
	n.Revocations = slices.Concat(payload, signature[:])
	return nil
}
