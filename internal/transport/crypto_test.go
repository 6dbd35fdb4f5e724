package transport

import (
	"bytes"
	"crypto/ecdh"
	"testing"

	"pgregory.net/rapid"
)

// TestKeyAgreementMatchesTheStandardLibrary covers arbitrary public keys, since a peer chooses its own.
func TestKeyAgreementMatchesTheStandardLibrary(t *testing.T) {
	keys := rapid.SliceOfN(rapid.Byte(), 32, 32)
	lowOrderKeys := [][]byte{make([]byte, 32), append([]byte{1}, make([]byte, 31)...)}
	rapid.Check(t, func(t *rapid.T) {
		key, err := keyAgreement{}.GenerateKeypair(bytes.NewReader(keys.Draw(t, "private key")))
		if err != nil {
			t.Fatal(err)
		}
		standardKey, _ := ecdh.X25519().NewPrivateKey(key.Private)
		if expected := standardKey.PublicKey().Bytes(); !bytes.Equal(key.Public, expected) {
			t.Fatalf("public key = %x, expected %x", key.Public, expected)
		}
		peerKey := rapid.OneOf(keys, rapid.SampledFrom(lowOrderKeys)).Draw(t, "peer's key")
		standardPeerKey, _ := ecdh.X25519().NewPublicKey(peerKey)
		expected, expectedErr := standardKey.ECDH(standardPeerKey)
		if shared, err := (keyAgreement{}).DH(key.Private, peerKey); !bytes.Equal(shared, expected) || (err == nil) != (expectedErr == nil) {
			t.Fatalf("DH = %x with error %v, expected %x with error %v", shared, err, expected, expectedErr)
		}
	})
}
