package identity

import "slices"

// A scope is an element of a revocation list that restricts one cutoff to one of the names with its subject. It has
// the layout of a cutoff, with that cutoff for the key and a hash of the name for the edition.
//
// Invariant: a union of lists voids everything that one of them voids. A cutoff without a scope in its own list
// therefore implies the wildcard scope, which becomes an element of a union that has another scope of that cutoff.
const (
	// scopeSubject is not the subject of any name, since a name has no slash.
	scopeSubject     = "/scope"
	wildcardNameHash = 0
	// scopedSerialStep divides the serial of each list with a scope that this release signs. Earlier releases add 1.
	scopedSerialStep = 1 << 16
)

// NewScope returns the element that restricts cutoff to the name with nameHash.
func NewScope(cutoff PublicKey, nameHash uint64) PublicKey {
	return NewCutoff(cutoff, scopeSubject, nameHash)
}

// HasScope reports whether elements has a scope of cutoff.
func HasScope(elements []PublicKey, cutoff PublicKey) bool {
	return containsSubject(elements, NewScope(cutoff, wildcardNameHash))
}

// IsInScope reports whether cutoff applies to the name with nameHash.
func (s *RevocationSet) IsInScope(cutoff PublicKey, nameHash uint64) bool {
	nameHashes := s.ListCutoffs(cutoff, scopeSubject)
	return len(nameHashes) == 0 || slices.Contains(nameHashes, wildcardNameHash) || slices.Contains(nameHashes, nameHash)
}

func containsSubject(elements []PublicKey, scope PublicKey) bool {
	return slices.ContainsFunc(elements, func(element PublicKey) bool { return HaveEqualSubjects(element, scope) })
}

// removeScopes returns a copy of elements without the scopes of their cutoffs.
func removeScopes(elements []PublicKey) []PublicKey {
	var scopes []PublicKey
	for _, element := range elements {
		if IsCutoff(element) {
			scopes = append(scopes, NewScope(element, wildcardNameHash))
		}
	}
	return slices.DeleteFunc(slices.Clone(elements), func(element PublicKey) bool { return containsSubject(scopes, element) })
}

// groupByCutoff returns each of elements with its scopes, which have to be in the same list. Those are in no other group.
func groupByCutoff(elements []PublicKey) (groups [][]PublicKey) {
	bySubject, isScope := make(map[cutoffSubject][]PublicKey), make(map[cutoffSubject]bool)
	for _, element := range elements {
		if IsCutoff(element) {
			bySubject[getSubject(element)] = append(bySubject[getSubject(element)], element)
			isScope[getSubject(NewScope(element, wildcardNameHash))] = true
		}
	}
	for _, element := range elements {
		switch {
		case !IsCutoff(element):
			groups = append(groups, []PublicKey{element})
		case !isScope[getSubject(element)]:
			groups = append(groups, append([]PublicKey{element}, bySubject[getSubject(NewScope(element, wildcardNameHash))]...))
		}
	}
	return groups
}

// listEffectiveElements omits the scopes of a list that an earlier release signed. That release may have repeated
// a listed cutoff for another name, which changes only the serial.
func (r Revocations) listEffectiveElements() []PublicKey {
	if r.Serial%scopedSerialStep == 0 {
		return r.Keys
	}
	return removeScopes(r.Keys)
}

// listImpliedScopes returns the wildcard scope of each cutoff that has no scope in elements.
func listImpliedScopes(elements []PublicKey) (scopes []PublicKey) {
	for _, element := range elements {
		if IsCutoff(element) && !HasScope(elements, element) {
			scopes = append(scopes, NewScope(element, wildcardNameHash))
		}
	}
	return scopes
}

// appendRequiredScopes adds each of impliedScopes whose cutoff has another scope in union. The others have no effect.
func appendRequiredScopes(union, impliedScopes []PublicKey) []PublicKey {
	for _, scope := range impliedScopes {
		if containsSubject(union, scope) && !slices.Contains(union, scope) {
			union = append(union, scope)
		}
	}
	return union
}
