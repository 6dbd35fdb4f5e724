package files

import (
	"context"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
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
	patterns   []string
	// allowsParentGlob is as in ConvertAncestorGlobToPatterns.
	allowsParentGlob bool
}

// linkSearchState is a resolved path that the components before index have matched.
type linkSearchState struct {
	path  string
	index int
	// needsPattern holds from a symbolic link until a pattern covers the remaining components.
	needsPattern bool
}

// ConvertLinkGlobToPatterns is ConvertPathToPatterns for the symbolic links at or after a glob of localPath.
func ConvertLinkGlobToPatterns(ctx context.Context, treePath, localPath string, allowsParentGlob bool) ([]string, error) {
	volume := filepath.VolumeName(localPath)
	glob, isAbsolute := strings.CutPrefix(filepath.ToSlash(localPath[len(volume):]), "/")
	// A glob for names, such as ".*", and one with a leading "*" have only their meaning in Git.
	isPath := isAbsolute || strings.Contains(strings.TrimSuffix(glob, "/"), "/")
	if !isPath || !hasWildcard(glob) || strings.HasPrefix(glob, "*") {
		return nil, nil
	}
	start := volume + "."
	if isAbsolute {
		start = volume + "/"
	}
	return runInterruptibly(ctx, func() ([]string, error) {
		search := linkSearch{
			ctx: ctx, tree: resolvePath(treePath), visited: make(map[linkSearchState]bool),
			components: strings.Split(starsPattern.ReplaceAllString(glob, "**"), "/"), allowsParentGlob: allowsParentGlob,
		}
		search.visitState(linkSearchState{path: resolvePath(start)})
		slices.Sort(search.patterns)
		return slices.DeleteFunc(slices.Compact(search.patterns), isInvalidPattern), context.Cause(ctx)
	})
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
		relative, isInside = findRelativePath(s.tree, state.path)
	}
	if isInside && state.needsPattern && !slices.Contains(remainder, "..") {
		prefix := strings.TrimSuffix(path.Clean("/"+relative), "/")
		s.patterns = append(s.patterns, strings.Join(append([]string{globEscaper.Replace(prefix)}, remainder...), "/"))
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
	if mode&fs.ModeSymlink != 0 {
		s.visitState(linkSearchState{path: resolvePath(entryPath), index: state.index + 1, needsPattern: true})
	} else if mode.IsDir() {
		s.visitState(linkSearchState{path: entryPath, index: state.index + 1, needsPattern: state.needsPattern})
	}
}

// visitDescendants matches "**".
func (s *linkSearch) visitDescendants(state linkSearchState) {
	if state.needsPattern {
		s.enterTree(state.path, state.index)
	}
	skipsTree := !s.allowsParentGlob && hasOnlyStars(path.Join(s.components[state.index:]...))
	_ = filepath.WalkDir(state.path, func(entryPath string, entry fs.DirEntry, err error) error {
		if err != nil || entryPath == processDirectory {
			return fs.SkipDir
		}
		if entry.Type()&fs.ModeSymlink != 0 {
			target := resolvePath(entryPath)
			if _, isCovered := findRelativePath(state.path, target); isCovered || skipsTree && target == s.tree {
				return nil
			}
			s.enterTree(target, state.index)
		}
		s.visitMatch(linkSearchState{index: state.index}, entryPath, entry.Type())
		return s.ctx.Err()
	})
}

// enterTree continues the "**" at index below a link's target, if that is in the tree or above it. A target
// outside the tree is not walked, because it can be the whole file system.
func (s *linkSearch) enterTree(target string, index int) {
	if _, isInside := findRelativePath(s.tree, target); isInside {
		s.visitState(linkSearchState{path: target, index: index, needsPattern: true})
	} else if relativeTree, isAncestor := findRelativePath(target, s.tree); isAncestor {
		s.patterns = append(s.patterns, findGlobRemainders(strings.Join(s.components[index:], "/"), relativeTree, s.allowsParentGlob)...)
	}
}
