package source

import (
	"fmt"
	"path"
	"path/filepath"
	"strings"
)

// maxBraceExpansions bounds a count that is exponential in the length of a pattern.
const maxBraceExpansions = 4096

// ExpandBraces returns glob with each combination of its {a,b} alternatives.
func ExpandBraces(glob string) (expansions []string, err error) {
	for pending := []string{glob}; len(pending) > 0; pending = pending[1:] {
		alternatives := expandFirstBraceGroup(pending[0])
		if alternatives == nil {
			expansions = append(expansions, pending[0])
		}
		if len(expansions)+len(pending)-1 > maxBraceExpansions {
			return nil, fmt.Errorf("pattern %q has more than %d combinations of alternatives: %w", glob, maxBraceExpansions, path.ErrBadPattern)
		}
		pending = append(pending, alternatives...)
	}
	return expansions, nil
}

// expandFirstBraceGroup returns nil if glob has no group, or the first is unclosed.
func expandFirstBraceGroup(glob string) (expansions []string) {
	// Escaped characters and classes are masked with as many bytes, so that offsets are preserved.
	masked := classPattern.ReplaceAllStringFunc(filepath.ToSlash(glob), func(class string) string { return strings.Repeat("_", len(class)) })
	var delimiterOffsets []int
	depth := 0
	for offset, character := range masked {
		if character == '{' {
			depth++
		}
		if depth == 1 && strings.ContainsRune("{,}", character) {
			delimiterOffsets = append(delimiterOffsets, offset)
		}
		if character == '}' && depth == 1 {
			for index, end := range delimiterOffsets[1:] {
				expansions = append(expansions, glob[:delimiterOffsets[0]]+glob[delimiterOffsets[index]+1:end]+glob[offset+1:])
			}
			return expansions
		}
		if character == '}' && depth > 0 {
			depth--
		}
	}
	return nil
}
