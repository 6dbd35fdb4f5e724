package identity

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"

	"lukechampine.com/blake3"
	"lukechampine.com/blake3/guts"

	"github.com/lumen-archive/lumen/internal/chunk"
)

// DeriveStatementKey returns the key that a publisher authorizes in order to sign statement. BLAKE3's
// key derivation mode keeps it apart from every chunk's key, so no upload signs a statement.
func DeriveStatementKey(purpose string, statement []byte) (key chunk.Key) {
	context := "lumen/" + purpose
	if len(statement) > guts.ChunkSize {
		blake3.DeriveKey(key[:], context, statement)
		return key
	}
	// DeriveKey allocates 40 kB, and this runs for each listed entry and, with takedowns, for each GET.
	contextKey := hashShortInput([]byte(context), &guts.IV, guts.FlagDeriveKeyContext)
	for index, word := range hashShortInput(statement, &contextKey, guts.FlagDeriveKeyMaterial) {
		binary.LittleEndian.PutUint32(key[4*index:], word)
	}
	return key
}

// hashShortInput takes up to guts.ChunkSize bytes.
func hashShortInput(input []byte, key *[8]uint32, flags uint32) [8]uint32 {
	node := guts.CompressSlice(slices.Clip(input), key, 0, flags)
	node.Flags |= guts.FlagRoot
	return guts.ChainingValue(node)
}

// NewCertificateVerifier returns an Authorizer that requires a certificate also in an open network,
// and knows no revocations.
func NewCertificateVerifier(network *Network) *Authorizer {
	return NewAuthorizer(&Network{ID: network.ID, RootKey: network.RootKey})
}

// GetPublisherName returns the name in the certificate of a, unverified, or "" if a is empty or truncated.
func (a Authorization) GetPublisherName() string {
	if a.GetPublisher() == (PublicKey{}) {
		return ""
	}
	return certificate(a[:len(a)-ed25519.SignatureSize]).getName()
}
