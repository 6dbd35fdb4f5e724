package identity

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/lumen-archive/lumen/internal/chunk"
)

// maxCachedCertificates bounds the cache, although only the root key can grow it.
const maxCachedCertificates = 1024

var (
	// ErrUnauthorized means that no publisher certified for this network has signed the chunk key.
	ErrUnauthorized = errors.New("not authorized")
	// ErrRevoked means that the chunk's publisher is on the revocation list.
	ErrRevoked = errors.New("publisher revoked")
)

// cachedCertificate is a publisher's certificate, or a moderator's key and the signature of that key.
type cachedCertificate struct {
	isModerator bool
	data        string
}

// Authorizer decides which chunks a node may store. It is safe for concurrent use.
type Authorizer struct {
	network Network

	mutex        sync.Mutex // Guards certificates, and serializes the changes of revocations.
	certificates map[cachedCertificate]bool
	revocations  atomic.Pointer[RevocationSet]
}

// NewAuthorizer returns an Authorizer that starts with network's revocation list.
func NewAuthorizer(network *Network) *Authorizer {
	authorizer := &Authorizer{network: *network, certificates: map[cachedCertificate]bool{}}
	authorizer.revocations.Store(new(RevocationSet))
	_, _ = authorizer.UpdateRevocations(network.Revocations) // ParseNetwork and Revoke yield only valid lists.
	return authorizer
}

// Verify returns nil if authorization permits storing the chunk named key, and otherwise an error
// that wraps ErrUnauthorized or ErrRevoked. ErrRevoked means that authorization is otherwise valid.
func (a *Authorizer) Verify(key chunk.Key, authorization Authorization) error {
	if a.network.Open && len(authorization) <= MaxAuthorizationSize {
		return nil
	}
	return a.VerifyPublisher(key, authorization)
}

// VerifyPublisher is Verify for a statement that needs a publisher's key in an open network too.
func (a *Authorizer) VerifyPublisher(key chunk.Key, authorization Authorization) error {
	return a.verifyPublisherWith(AuthorizedKey{key, authorization}, authorization.GetPublisher().verify)
}

// verifyPublisherWith takes the verify function of authorized.Authorization.GetPublisher().
func (a *Authorizer) verifyPublisherWith(authorized AuthorizedKey, verify verifyFunc) error {
	key, authorization := authorized.Key, authorized.Authorization
	switch {
	case len(authorization) > MaxAuthorizationSize:
		return fmt.Errorf("%w: authorization of %d bytes exceeds %d", ErrUnauthorized, len(authorization), MaxAuthorizationSize)
	case len(authorization) < ed25519.SignatureSize:
		return fmt.Errorf("%w: this network requires a publisher key", ErrUnauthorized)
	}
	data, signature := splitSignature(authorization)
	parsed, err := parseCertificate(data)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnauthorized, err)
	}
	if err := a.checkCertificate(parsed); err != nil {
		return err
	}
	if !verify(authorizationPurpose, a.network.ID, key[:], signature) {
		return fmt.Errorf("%w: publisher %q did not sign chunk %s", ErrUnauthorized, parsed.getName(), key)
	}
	if a.IsRevoked(parsed.getKey()) {
		return fmt.Errorf("%w: %q, key %s", ErrRevoked, parsed.getName(), parsed.getKey())
	}
	return nil
}

func (a *Authorizer) checkCertificate(c certificate) error {
	if !a.isCertified(cachedCertificate{data: string(c)}, func() bool { return c.verify(a.network.ID, a.network.RootKey) }) {
		return fmt.Errorf("%w: publisher %q is not certified by this network's root key", ErrUnauthorized, c.getName())
	}
	return nil
}

// isCertified caches the positive results of verify, which checks the root key's signature in certificate.
func (a *Authorizer) isCertified(certificate cachedCertificate, verify func() bool) bool {
	a.mutex.Lock()
	isCached := a.certificates[certificate]
	a.mutex.Unlock()
	if isCached || !verify() {
		return isCached
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.certificates) >= maxCachedCertificates {
		clear(a.certificates)
	}
	a.certificates[certificate] = true
	return true
}

// IsRevoked reports whether any known list revokes publisher.
func (a *Authorizer) IsRevoked(publisher PublicKey) bool {
	return a.GetRevocationSet().Contains(publisher)
}

// UpdateRevocations is MergeRevocations for one signed list.
func (a *Authorizer) UpdateRevocations(signed []byte) (isChanged bool, err error) {
	set, err := a.network.NewRevocationSet(signed)
	if err != nil {
		return false, err
	}
	return a.MergeRevocations(set)
}

// MergeRevocations adds set to the known revocations. No list can undo another.
func (a *Authorizer) MergeRevocations(set *RevocationSet) (isChanged bool, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	merged, err := a.GetRevocationSet().addLists(set.getAllLists())
	if err != nil {
		return false, err
	}
	return a.revocations.Swap(merged) != merged, nil
}

// GetRevocationSet returns the known revocations.
func (a *Authorizer) GetRevocationSet() *RevocationSet { return a.revocations.Load() }
