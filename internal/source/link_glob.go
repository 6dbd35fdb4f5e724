package source

import (
	"context"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lumen-archive/lumen/internal/localfs"
)

// processDirectory is never listed. Its links lead to whatever any process has open, and "/proc/**" is a
// usual exclusion for a copy of a system.
const processDirectory = "/proc"

// linkSearch matches a glob against the disk, to find the symbolic links through which it enters a tree.
// Like a shell, it skips directories that it cannot read.
type linkSearch struct {
	ctx        context.Context
	tree       string
	components []string
	visited    map[linkSearchState]bool
	patterns   linkPatterns
	// allowsParentGlob is as in ConvertAncestorGlobToPatterns.
	allowsParentGlob bool
	// followsAllLinks disables the exception of followLink.
	followsAllLinks bool
}

// linkPatterns is the result of a linkSearch.
type linkPatterns struct{ unambiguous, ambiguous []string }

// linkSearchState is a resolved path that the components before index have matched.
type linkSearchState struct {
	path  string
	index int
	// needsPattern holds from a symbolic link until a pattern covers the remaining components.
	needsPattern bool
	// isAmbiguous holds after a symbolic link in the tree that only "*" or "**" has matched. Git does not follow it.
	isAmbiguous bool
}

// convertLinkGlobToPatterns is ConvertPathToPatterns for the symbolic links at or after a glob of LocalPath.
func convertLinkGlobToPatterns(ctx context.Context, treePath, localPath string, allowsParentGlob, followsAllLinks bool) (linkPatterns, error) {
	volume := filepath.VolumeName(localPath)
	glob, isAbsolute := strings.CutPrefix(filepath.ToSlash(localPath[len(volume):]), "/")
	// A glob for names, such as ".*", and one with a leading "*" have only their meaning in Git.
	isPath := isAbsolute || strings.Contains(strings.TrimSuffix(glob, "/"), "/")
	if !isPath || !hasWildcard(glob) || strings.HasPrefix(glob, "*") {
		return linkPatterns{}, nil
	}
	start := volume + "."
	if isAbsolute {
		start = volume + "/"
	}
	return RunInterruptibly(ctx, func() (linkPatterns, error) {
		search := linkSearch{
			ctx: ctx, tree: localfs.ResolvePath(treePath), visited: make(map[linkSearchState]bool), followsAllLinks: followsAllLinks,
			components: strings.Split(starsPattern.ReplaceAllString(glob, "**"), "/"), allowsParentGlob: allowsParentGlob,
		}
		search.visitState(linkSearchState{path: localfs.ResolvePath(start)})
		for _, patterns := range []*[]string{&search.patterns.unambiguous, &search.patterns.ambiguous} {
			slices.Sort(*patterns)
			*patterns = slices.DeleteFunc(slices.Compact(*patterns), isInvalidPattern)
		}
		return search.patterns, context.Cause(ctx)
	})
}

func (s *linkSearch) addPatterns(state linkSearchState, patterns ...string) {
	if state.isAmbiguous {
		s.patterns.ambiguous = append(s.patterns.ambiguous, patterns...)
	} else {
		s.patterns.unambiguous = append(s.patterns.unambiguous, patterns...)
	}
}

// followLink moves state to the target of linkPath, which the component at state.index has matched. It does not
// follow a link in the tree if only stars remain: like "modules/**", "modules/**/*" names only that directory's entries.
func (s *linkSearch) followLink(state linkSearchState, linkPath string) (target linkSearchState, isFollowed bool) {
	state.path, state.needsPattern = localfs.ResolvePath(linkPath), true
	if _, isInside := localfs.FindRelativePath(s.tree, filepath.Dir(linkPath)); !isInside || !hasOnlyStars(s.components[state.index]) {
		return state, true
	}
	state.isAmbiguous = true
	return state, s.followsAllLinks || !hasOnlyStars(strings.Join(s.components[state.index:], "/"))
}

func hasWildcard(glob string) bool { return strings.ContainsAny(glob, `*?[\`) }

func (s *linkSearch) visitState(state linkSearchState) {
	if s.visited[state] || s.ctx.Err() != nil {
		return
	}
	s.visited[state] = true
	remainder := s.components[state.index:]
	relative, isInside := "", false
	if state.needsPattern || len(remainder) == 1 { // It costs a system call for each ancestor.
		relative, isInside = localfs.FindRelativePath(s.tree, state.path)
	}
	if isInside && state.needsPattern && !slices.Contains(remainder, "..") {
		prefix := strings.TrimSuffix(path.Clean("/"+relative), "/")
		s.addPatterns(state, strings.Join(append([]string{globEscaper.Replace(prefix)}, remainder...), "/"))
		state.needsPattern = false
	}
	switch {
	case len(remainder) == 0, len(remainder) == 1 && isInside: // A final link in the tree is an entry of its own.
	case remainder[0] == "**":
		s.visitDescendants(state)
	default:
		s.visitChildren(state)
	}
}

// visitChildren matches one component, as a literal name and as a glob.
func (s *linkSearch) visitChildren(state linkSearchState) {
	component := s.components[state.index]
	literalPath := filepath.Join(state.path, component)
	if info, err := os.Lstat(literalPath); err == nil {
		s.visitMatch(state, literalPath, info.Mode())
	}
	if !hasWildcard(component) || state.path == processDirectory {
		return
	}
	patterns := patternList{pattern{}.withGlob(component)}
	entries, _ := os.ReadDir(state.path)
	for _, entry := range entries {
		if patterns.match(entry.Name(), true, false) {
			s.visitMatch(state, filepath.Join(state.path, entry.Name()), entry.Type())
		}
	}
}

// visitMatch continues the search at entryPath, which the component at state.index has matched.
func (s *linkSearch) visitMatch(state linkSearchState, entryPath string, mode fs.FileMode) {
	state.path = entryPath
	isEntered := mode.IsDir()
	if mode&fs.ModeSymlink != 0 {
		state, isEntered = s.followLink(state, entryPath)
	}
	if isEntered {
		state.index++
		s.visitState(state)
	}
}

// visitDescendants matches "**".
func (s *linkSearch) visitDescendants(state linkSearchState) {
	if state.needsPattern {
		s.enterTree(state)
	}
	skipsTree := !s.allowsParentGlob && hasOnlyStars(path.Join(s.components[state.index:]...))
	_ = filepath.WalkDir(state.path, func(entryPath string, entry fs.DirEntry, err error) error {
		if err != nil || entryPath == processDirectory {
			return fs.SkipDir
		}
		if entry.Type()&fs.ModeSymlink != 0 {
			target, isFollowed := s.followLink(state, entryPath)
			if _, isCovered := localfs.FindRelativePath(state.path, target.path); !isFollowed || isCovered || skipsTree && target.path == s.tree {
				return nil
			}
			s.enterTree(target)
		}
		s.visitMatch(linkSearchState{index: state.index, isAmbiguous: state.isAmbiguous}, entryPath, entry.Type())
		return s.ctx.Err()
	})
}

// enterTree continues the "**" at target.index below a link's target, if that is in the tree or above it. A target
// outside the tree is not walked, because it can be the whole file system.
func (s *linkSearch) enterTree(target linkSearchState) {
	if _, isInside := localfs.FindRelativePath(s.tree, target.path); isInside {
		s.visitState(target)
	} else if relativeTree, isAncestor := localfs.FindRelativePath(target.path, s.tree); isAncestor {
		s.addPatterns(target, findGlobRemainders(strings.Join(s.components[target.index:], "/"), relativeTree, s.allowsParentGlob)...)
	}
}
