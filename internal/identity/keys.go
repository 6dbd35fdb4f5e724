// Package identity defines keys and everything that is signed with them: peer records,
// receipts, publisher certificates and the network file.
package identity

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha512"
	"encoding/hex"
	"fmt"

	"filippo.io/edwards25519"
	"lukechampine.com/blake3"
)

// NetworkID separates networks: it is bound into every handshake and every signature.
type NetworkID [32]byte

// NodeID is a node's position in the key space: the BLAKE3-256 hash of its public key.
type NodeID [32]byte

func (id NodeID) String() string { return hex.EncodeToString(id[:]) }

// PublicKey is an Ed25519 public key.
type PublicKey [ed25519.PublicKeySize]byte

// Signature is an Ed25519 signature.
type Signature [ed25519.SignatureSize]byte

func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// ID returns the ID of the node that owns k.
func (k PublicKey) ID() NodeID { return blake3.Sum256(k[:]) }

// DeriveExchangeKey returns the X25519 form of k (RFC 7748, section 4.1). Deriving it keeps a
// contact at one key, so that 20 contacts fit one datagram.
func (k PublicKey) DeriveExchangeKey() ([32]byte, error) {
	point, err := new(edwards25519.Point).SetBytes(k[:])
	if err != nil {
		return [32]byte{}, fmt.Errorf("public key %s: %w", k, err)
	}
	return [32]byte(point.BytesMontgomery()), nil
}

// verify reports whether signature is k's signature of payload for one purpose in one network.
func (k PublicKey) verify(purpose string, network NetworkID, payload []byte, signature Signature) bool {
	return ed25519.Verify(k[:], buildSignedMessage(purpose, network, payload), signature[:])
}

// KeyPair is the Ed25519 key of a node, a publisher or the archive's root.
type KeyPair struct {
	private ed25519.PrivateKey
}

// NewKeyPair derives a key pair from seed.
func NewKeyPair(seed [ed25519.SeedSize]byte) KeyPair {
	return KeyPair{private: ed25519.NewKeyFromSeed(seed[:])}
}

// GenerateKeyPair returns a random key pair.
func GenerateKeyPair() KeyPair {
	var seed [ed25519.SeedSize]byte
	_, _ = rand.Read(seed[:]) // crypto/rand.Read never fails.
	return NewKeyPair(seed)
}

// Public returns the public key.
func (p KeyPair) Public() PublicKey { return PublicKey(p.private[ed25519.SeedSize:]) }

// DeriveExchangeSecret returns the X25519 private key that matches Public().DeriveExchangeKey().
func (p KeyPair) DeriveExchangeSecret() [32]byte {
	digest := sha512.Sum512(p.private.Seed())
	return [32]byte(digest[:32])
}

func (p KeyPair) sign(purpose string, network NetworkID, payload []byte) Signature {
	return Signature(ed25519.Sign(p.private, buildSignedMessage(purpose, network, payload)))
}

// buildSignedMessage prefixes payload so that a signature is valid for one purpose and network.
func buildSignedMessage(purpose string, network NetworkID, payload []byte) []byte {
	message := append([]byte("lumen/"+purpose), 0)
	return append(append(message, network[:]...), payload...)
}
