package catalog

import (
	"encoding/binary"
	"slices"

	"github.com/lumen-archive/lumen/internal/identity"
)

// NewCutoff returns the element of a revocation list that voids publisher's editions of name, in any spelling,
// after lastEdition. With an empty name, it voids all entries of publisher.
func NewCutoff(publisher identity.PublicKey, name string, lastEdition uint64) identity.PublicKey {
	return identity.NewCutoff(publisher, getCutoffSubject(name), lastEdition)
}

// getCutoffSubject has a slash, which keeps it apart from the subjects of format 1.
func getCutoffSubject(name string) string {
	if name == "" {
		return ""
	}
	return "2/" + Fold(name)
}

// listFormat1Cutoffs returns the editions of signer's cutoffs of format 1 for name. Their subject is equal for
// names that differ in i and ı, and an optional scope restricts them to one of those.
func listFormat1Cutoffs(revocations *identity.RevocationSet, signer identity.PublicKey, name string) (editions []uint64) {
	scopeHash := identity.DeriveStatementKey("cutoff-scope/1", []byte(foldLetters(name)))
	for _, subject := range []string{foldLoosely(foldLetters(name)), foldLoosely(name)} {
		for _, edition := range revocations.ListCutoffs(signer, subject) {
			if revocations.IsInScope(identity.NewCutoff(signer, subject, edition), binary.BigEndian.Uint64(scopeHash[:])) {
				editions = append(editions, edition)
			}
		}
	}
	return editions
}

// findCutoff returns the last edition that signer's cutoffs leave valid for any of spellings, which are of one name.
func findCutoff(revocations *identity.RevocationSet, signer identity.PublicKey, spellings ...string) (lastEdition uint64, hasCutoff bool) {
	if !revocations.Contains(signer) {
		return 0, false
	}
	if len(revocations.ListCutoffs(signer, "")) > 0 {
		return 0, true
	}
	var editions []uint64
	for _, name := range spellings {
		editions = slices.Concat(editions, revocations.ListCutoffs(signer, getCutoffSubject(name)),
			listFormat1Cutoffs(revocations, signer, name), listFormat1Cutoffs(revocations, signer, Fold(name)))
	}
	if len(editions) == 0 {
		return 0, false
	}
	return slices.Min(editions), true
}

// applyRevocations sets IsRevoked and IsVoid. The root key attests an edition by naming it, or a later one, in a cutoff.
func (s *statement) applyRevocations(revocations *identity.RevocationSet) (isAttested bool) {
	return s.applyCutoffs(revocations, s.authorization.GetPublisher()) && !s.IsVoid
}

// WithRevocations returns e with the IsRevoked and IsVoid that a listing under revocations would give it.
func (e Entry) WithRevocations(revocations *identity.RevocationSet) Entry {
	if signer, err := identity.ParsePublicKey(e.PublicKey); err == nil { // An anonymous entry has no key.
		e.applyCutoffs(revocations, signer)
	}
	return e
}

func (e *Entry) applyCutoffs(revocations *identity.RevocationSet, signer identity.PublicKey) (hasCutoff bool) {
	lastEdition, hasCutoff := findCutoff(revocations, signer, e.Name)
	e.IsRevoked = revocations.Contains(signer)
	e.IsVoid = hasCutoff && (e.Name == "" || e.Edition > lastEdition)
	return hasCutoff
}
