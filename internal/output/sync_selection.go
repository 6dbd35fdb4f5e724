package output

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/bmatcuk/doublestar/v4"
	"golang.org/x/text/unicode/norm"
)

// ErrInvalidPattern reports a malformed element of SyncOptions.Include.
var ErrInvalidPattern = errors.New("invalid pattern")

// selection is the union of its patterns. If it is empty, it has every path.
type selection []includePattern

type includePattern struct {
	glob string
	// isAnchored makes glob match a path from the top, instead of a name at any depth.
	isAnchored        bool
	requiresDirectory bool
}

func parseSelection(patterns []string) (parsed selection, err error) {
	for _, text := range patterns {
		glob, requiresDirectory := strings.CutSuffix(norm.NFC.String(text), "/")
		isAnchored := strings.Contains(glob, "/")
		glob = strings.TrimPrefix(strings.TrimPrefix(glob, "./"), "/")
		isNormalized := !slices.ContainsFunc(strings.Split(glob, "/"), func(name string) bool { return name == "" || name == "." || name == ".." })
		switch {
		case strings.HasPrefix(text, "!"):
			return nil, fmt.Errorf(`%w %q: negation is not supported, and a name that starts with "!" needs "\!"`, ErrInvalidPattern, text)
		case !isNormalized:
			return nil, fmt.Errorf(`%w %q: a component is empty, "." or ".."`, ErrInvalidPattern, text)
		case !doublestar.ValidatePattern(glob):
			return nil, fmt.Errorf(`%w %q: a bracket or brace is unbalanced; escape a literal one with "\"`, ErrInvalidPattern, text)
		}
		parsed = append(parsed, includePattern{glob: glob, isAnchored: isAnchored, requiresDirectory: requiresDirectory})
	}
	return parsed, nil
}

// matchesEntry ignores the entry's ancestors. Everything below a matching directory is selected too.
func (s selection) matchesEntry(path string, isDirectory bool) bool {
	return len(s) == 0 || slices.ContainsFunc(s, func(p includePattern) bool {
		subject := path
		if !p.isAnchored {
			subject = path[strings.LastIndexByte(path, '/')+1:]
		}
		subject = norm.NFC.String(subject) // Trees from macOS have decomposed accents.
		isMatch := subject == p.glob || doublestar.MatchUnvalidated(p.glob, subject)
		return isMatch && (isDirectory || !p.requiresDirectory)
	})
}

// containsDirectory reports whether the directory at path, or one of its ancestors, matches.
func (s selection) containsDirectory(path string) bool {
	for ; path != ""; path = path[:max(strings.LastIndexByte(path, '/'), 0)] {
		if s.matchesEntry(path, true) {
			return true
		}
	}
	return len(s) == 0
}
