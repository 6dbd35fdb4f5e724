package source

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lumen-archive/lumen/internal/localfs"
	"github.com/lumen-archive/lumen/internal/manifest"
)

// ErrAmbiguousPattern means that two plausible readings of an exclusion select different entries.
var ErrAmbiguousPattern = errors.New("is ambiguous")

// ConvertPathGlobToPatterns returns the patterns for what LocalPath matches as a path. The error wraps
// ErrAmbiguousPattern if they exclude an entry that the author may have meant to keep. A negated inclusion
// gets every reading, because a match can only cause a refusal.
func ConvertPathGlobToPatterns(ctx context.Context, treePath, localPath string, isNegatedInclusion bool) ([]string, error) {
	allowsParentGlob := isNegatedInclusion || IsExplicitPath(localPath)
	patterns := slices.Concat(ConvertPathToPatterns(treePath, localPath), ConvertAncestorGlobToPatterns(treePath, localPath, allowsParentGlob))
	isAnchored := !isNegatedInclusion && isLikelyAnchoredPattern(treePath, localPath)
	if isAnchored { // This precedes the link search, which can list a whole file system.
		if err := checkReading(ctx, treePath, localPath, "as an absolute path", patterns, nil); err != nil {
			return nil, err
		}
	}
	links, err := convertLinkGlobToPatterns(ctx, treePath, localPath, allowsParentGlob, isNegatedInclusion)
	switch {
	case err != nil || isNegatedInclusion:
		return slices.Concat(links.unambiguous, links.ambiguous, patterns), err
	case isAnchored:
		links.ambiguous = append(links.ambiguous, links.unambiguous...)
	default:
		patterns = append(patterns, links.unambiguous...)
	}
	return patterns, checkReading(ctx, treePath, localPath, "through a symbolic link", links.ambiguous, patterns)
}

// isLikelyAnchoredPattern reports whether the leading separator of LocalPath can stand for the tree: the tree
// has the components before its first "/*", or it has the form "/NAME/**", which is usual in .gitignore.
func isLikelyAnchoredPattern(treePath, localPath string) bool {
	glob, isAnchored := strings.CutPrefix(filepath.ToSlash(localPath), "/")
	tree := localfs.ResolvePath(treePath)
	if !isAnchored || tree == filepath.Dir(tree) { // For the root directory, both readings are equal.
		return false
	}
	if name, remainder, _ := strings.Cut(glob, "/"); strings.HasPrefix(remainder, "**") && hasOnlyStars(remainder) && localfs.ResolvePath("/"+name) != tree {
		return true
	}
	prefix, _, _ := strings.Cut(strings.TrimSuffix(glob, "/"), "/*")
	matches, _ := fs.Glob(os.DirFS(tree), prefix) // The upload reports an invalid pattern.
	return len(matches) > 0
}

// checkReading fails if ambiguous matches an entry of the tree that neither LocalPath, as a pattern, nor
// unambiguous excludes. The upload reports invalid patterns and unreadable directories.
func checkReading(ctx context.Context, treePath, localPath, reading string, ambiguous, unambiguous []string) error {
	if len(ambiguous) == 0 {
		return nil
	}
	candidates, _ := parsePatterns("", ambiguous)
	exclusions, _ := parsePatterns("", append([]string{localPath}, unambiguous...))
	_, err := RunInterruptibly(ctx, func() (struct{}, error) {
		tree := localfs.ResolvePath(treePath)
		return struct{}{}, filepath.WalkDir(tree, func(entryPath string, entry fs.DirEntry, err error) error {
			relative, _ := filepath.Rel(tree, entryPath)
			switch relative = filepath.ToSlash(relative); {
			case err != nil || relative == ".":
			case exclusions.match(relative, entry.IsDir(), false):
				if entry.IsDir() {
					return fs.SkipDir
				}
			case candidates.match(relative, entry.IsDir(), false):
				return fmt.Errorf("pattern %q %w: it matches %s only %s", localPath, ErrAmbiguousPattern, manifest.QuoteName(relative), reading)
			}
			return context.Cause(ctx)
		})
	})
	return err
}
