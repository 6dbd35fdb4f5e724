package catalog

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/lumen-archive/lumen/internal/identity"
)

// The subject of a cutoff is fixed by the second release, and is equal for names that differ in i and ı. A scope
// is a further element that restricts one cutoff to one of those names. It has the layout of a cutoff, with a hash
// of that name for the edition. A cutoff without a scope applies to all names with its subject.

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
		scope := identity.NewCutoff(publisher, formatScopeSubject(subject, lastEdition), hashScopeName(name))
		hasScope := slices.ContainsFunc(listed, func(element identity.PublicKey) bool { return identity.HaveEqualSubjects(element, scope) })
		elements = append(elements, cutoff)
		if strings.Contains(norm.NFD.String(subject), "i") && (hasScope || !slices.Contains(listed, cutoff)) {
			elements = append(elements, scope)
		}
	}
	return elements
}

// listCutoffSubjects returns the subject that all spellings of name share and, if it differs, the second release's.
func listCutoffSubjects(name string) []string {
	return slices.Compact([]string{normalizeText(foldLetters(name)), normalizeText(name)})
}

// formatScopeSubject cannot return the subject of a name, which has no slash.
func formatScopeSubject(subject string, lastEdition uint64) string {
	return fmt.Sprintf("%s/%d", subject, lastEdition)
}

func hashScopeName(name string) uint64 {
	hash := identity.DeriveStatementKey("cutoff-scope/1", []byte(foldLetters(name)))
	return binary.BigEndian.Uint64(hash[:])
}

// isAfterCutoff reports whether a cutoff of signer for e's name voids e.
func (e Entry) isAfterCutoff(revocations *identity.RevocationSet, signer identity.PublicKey) bool {
	for _, subject := range listCutoffSubjects(e.Name) {
		for _, lastEdition := range revocations.ListCutoffs(signer, subject) {
			scopes := revocations.ListCutoffs(signer, formatScopeSubject(subject, lastEdition))
			if e.Edition > lastEdition && (len(scopes) == 0 || slices.Contains(scopes, hashScopeName(e.Name))) {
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
