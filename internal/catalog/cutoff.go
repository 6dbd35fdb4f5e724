package catalog

import "github.com/lumen-archive/lumen/internal/identity"

// NewCutoff returns the element of a revocation list that voids publisher's editions of name after
// lastEdition. With an empty name, it voids all entries of publisher.
func NewCutoff(publisher identity.PublicKey, name string, lastEdition uint64) identity.PublicKey {
	return identity.NewCutoff(publisher, normalizeText(name), lastEdition)
}

// applyRevocations returns the entry of s, with IsRevoked and IsVoid.
func (s *statement) applyRevocations(revocations *identity.RevocationSet) Entry {
	entry, signer := s.Entry, s.authorization.GetPublisher()
	entry.IsRevoked = revocations.Contains(signer)
	if entry.IsRevoked {
		_, areAllVoid := revocations.FindCutoff(signer, "")
		lastEdition, hasCutoff := revocations.FindCutoff(signer, normalizeText(entry.Name))
		entry.IsVoid = areAllVoid || hasCutoff && entry.Edition > lastEdition
	}
	return entry
}
