package identity

import "crypto/ed25519"

// GetPublisher returns the key of the publisher that a names, unverified, or the zero key if a is
// empty or truncated.
func (a Authorization) GetPublisher() PublicKey {
	if len(a) <= certificateOverhead+ed25519.SignatureSize {
		return PublicKey{}
	}
	return certificate(a).getKey()
}
