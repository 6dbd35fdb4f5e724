package identity

import (
	"crypto/ed25519"

	"lukechampine.com/blake3"

	"github.com/lumen-archive/lumen/internal/chunk"
)

// DeriveStatementKey returns the key that a publisher authorizes in order to sign statement. BLAKE3's
// key derivation mode keeps it apart from every chunk's key, so no upload signs a statement.
func DeriveStatementKey(purpose string, statement []byte) (key chunk.Key) {
	blake3.DeriveKey(key[:], "lumen/"+purpose, statement)
	return key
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
