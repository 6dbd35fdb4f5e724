package identity

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/lumen-archive/lumen/internal/chunk"
)

const moderatorPurpose = "moderator/1"

// Moderation is a moderator's signature: an Authorization, and the root key's signature of its public key.
type Moderation []byte

// IssueModerator is IssuePublisher for a key that may also sign takedowns.
func IssueModerator(network *Network, root KeyPair, name string) (*Publisher, error) {
	return IssueKey(network, root, Grant{Name: name, IsModerator: true})
}

// Moderate signs key. The result is valid only if p is a moderator.
func (p *Publisher) Moderate(network NetworkID, key chunk.Key) Moderation {
	if p == nil || len(p.moderatorCertificate) == 0 {
		return nil
	}
	return slices.Concat(Moderation(p.Authorize(network, key)), p.moderatorCertificate)
}

// GetModerator returns the key that m names, without verifying m.
func (m Moderation) GetModerator() PublicKey {
	return Authorization(m[:max(len(m)-ed25519.SignatureSize, 0)]).GetPublisher()
}

// VerifyModeration is Verify for a moderator's signature, and returns the moderator's key.
func (a *Authorizer) VerifyModeration(key chunk.Key, moderation Moderation) (PublicKey, error) {
	if len(moderation) < ed25519.SignatureSize {
		return PublicKey{}, fmt.Errorf("%w: the key is no moderator's; `lumen publisher issue --moderator` creates one", ErrUnauthorized)
	}
	authorization, signature := splitSignature(moderation)
	moderator := moderation.GetModerator()
	certificate := cachedCertificate{isModerator: true, data: string(moderator[:]) + string(moderation[len(authorization):])}
	if !a.isCertified(certificate, func() bool { return a.network.RootKey.verify(moderatorPurpose, a.network.ID, moderator[:], signature) }) {
		return PublicKey{}, fmt.Errorf("%w: this network's root key has not certified %s as a moderator", ErrUnauthorized, moderator)
	}
	return moderator, a.Verify(key, authorization)
}

func parseModeratorCertificate(keyFileText []byte) ([]byte, error) {
	var file keyFile
	if err := decodeTOML(keyFileText, &file); err != nil || file.Moderator == "" {
		return nil, err
	}
	return decodeHex("moderator", file.Moderator)
}

func (p *Publisher) formatModeratorCertificate() string {
	if len(p.moderatorCertificate) == 0 {
		return ""
	}
	return fmt.Sprintf("moderator = \"%x\"\n", p.moderatorCertificate)
}
