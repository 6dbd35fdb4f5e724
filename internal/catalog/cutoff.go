package catalog

import (
	"encoding/binary"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/lumen-archive/lumen/internal/identity"
)

// The subject of a cutoff is fixed by the second release, and is equal for names that differ in i and ı. A scope
// is a further element that restricts one cutoff to one of those names. A cutoff without a scope applies to all of them.

// NewCutoff returns the element of a revocation list that voids publisher's editions of name after
// lastEdition. With an empty name, it voids all entries of publisher. It has no scope: see NewScopedCutoff.
func NewCutoff(publisher identity.PublicKey, name string, lastEdition uint64) identity.PublicKey {
	return identity.NewCutoff(publisher, normalizeText(name), lastEdition)
}

// NewScopedCutoff returns the elements to add to listed that void the editions of name, and of no other name,
// after lastEdition. A listed cutoff without a scope gets none, since it may have been meant for another name.
func NewScopedCutoff(listed []identity.PublicKey, publisher identity.PublicKey, name string, lastEdition uint64) (elements []identity.PublicKey) {
	for _, subject := range listCutoffSubjects(name) {
		cutoff := identity.NewCutoff(publisher, subject, lastEdition)
		elements = append(elements, cutoff)
		if strings.Contains(norm.NFD.String(subject), "i") && (identity.HasScope(listed, cutoff) || !slices.Contains(listed, cutoff)) {
			elements = append(elements, identity.NewScope(cutoff, hashScopeName(name)))
		}
	}
	return elements
}

// listCutoffSubjects returns the subject that all spellings of name share and, if it differs, the second release's.
func listCutoffSubjects(name string) []string {
	return slices.Compact([]string{normalizeText(foldLetters(name)), normalizeText(name)})
}

func hashScopeName(name string) uint64 {
	hash := identity.DeriveStatementKey("cutoff-scope/1", []byte(foldLetters(name)))
	return binary.BigEndian.Uint64(hash[:])
}

// isAfterCutoff reports whether a cutoff of signer for e's name voids e.
func (e Entry) isAfterCutoff(revocations *identity.RevocationSet, signer identity.PublicKey) bool {
	for _, subject := range listCutoffSubjects(e.Name) {
		for _, lastEdition := range revocations.ListCutoffs(signer, subject) {
			if e.Edition > lastEdition && revocations.IsInScope(identity.NewCutoff(signer, subject, lastEdition), hashScopeName(e.Name)) {
				return true
			}
		}
	}
	return false
}

// applyRevocations returns the entry of s, with IsRevoked and IsVoid.
func (s *statement) applyRevocations(revocations *identity.RevocationSet) Entry {
	entry, signer := s.Entry, s.authorization.GetPublisher()
	entry.IsRevoked = revocations.Contains(signer)
	entry.IsVoid = entry.IsRevoked && (len(revocations.ListCutoffs(signer, "")) > 0 || entry.isAfterCutoff(revocations, signer))
	return entry
}
