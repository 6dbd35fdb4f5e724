package identity

import "github.com/lumen-archive/lumen/internal/chunk"

const rewritePurpose = "rewrite/1"

// RewriteRequest is a holder's public key, followed by its signature of a request for the blocks that its
// damaged replica lacks. It identifies the holder also through a relay.
type RewriteRequest [len(PublicKey{}) + len(Signature{})]byte

// SignRewriteRequest returns p's request to receiver for blocks of key.
func (p KeyPair) SignRewriteRequest(network NetworkID, key chunk.Key, receiver PublicKey) *RewriteRequest {
	signer, signature := p.Public(), p.sign(rewritePurpose, network, append(key[:], receiver[:]...))
	return new(RewriteRequest(append(signer[:], signature[:]...)))
}

// Verify returns the signer of r, if r is a request to receiver for blocks of key. r may be nil.
func (r *RewriteRequest) Verify(network NetworkID, key chunk.Key, receiver PublicKey) (signer PublicKey, isValid bool) {
	if r == nil {
		return PublicKey{}, false
	}
	signer = PublicKey(r[:len(signer)])
	return signer, signer.verify(rewritePurpose, network, append(key[:], receiver[:]...), Signature(r[len(signer):]))
}
