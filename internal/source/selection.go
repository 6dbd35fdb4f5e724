package source

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"

	"github.com/lumen-archive/lumen/internal/localfs"
)

// Selection says which entries of a tree are published. Patterns have the syntax of .gitignore, and
// are relative to the tree.
type Selection struct {
	// Exclude leaves entries out, in addition to the tree's ignore files.
	Exclude []string
	// Include accepts entries that are likely secrets, or links that leave the tree. It does not
	// override an exclusion.
	Include []string
	// AllowOwnerOnly accepts entries whose only sign of secrecy is their mode.
	AllowOwnerOnly bool
	// DisableIgnoreFiles treats ignore files as ordinary ones: they are published, and exclude nothing.
	DisableIgnoreFiles bool
	// StateDirectories are written to by the upload itself, and are left out if they are in the tree.
	StateDirectories []string
}

// selector is a Selection for one tree.
type selector struct {
	excluded, included patternList
	allowsOwnerOnly    bool
	usesIgnoreFiles    bool
	// statePaths has the entries that hold only state directories.
	statePaths map[string]bool
}

func newSelector(treePath string, selection Selection) (selector, error) {
	excluded, excludeErr := parseExclusions("", AddTrimmedExclusions(selection.Exclude))
	included, includeErr := parsePatterns("", AddTrimmedNegations(selection.Include))
	statePaths, err := findStatePaths(treePath, selection.StateDirectories)
	return selector{excluded: excluded, included: included, allowsOwnerOnly: selection.AllowOwnerOnly, usesIgnoreFiles: !selection.DisableIgnoreFiles, statePaths: statePaths},
		errors.Join(excludeErr, includeErr, err)
}

func (s selector) isExcluded(path string, isDirectory bool, ignored patternList) bool {
	return s.statePaths[path] || s.excluded.match(path, isDirectory, ignored.match(path, isDirectory, false))
}

// findStatePaths returns the slash-separated paths of the state directories in the tree, and of their
// ancestors that hold nothing else. So creating a state directory does not change the CID.
func findStatePaths(treePath string, directories []string) (map[string]bool, error) {
	tree, paths := localfs.ResolvePath(treePath), make(map[string]bool)
	for _, directory := range directories {
		if directory == "" {
			continue
		}
		resolved := localfs.ResolvePath(directory)
		if _, isInside := localfs.FindRelativePath(resolved, tree); isInside {
			return nil, fmt.Errorf("%s is in %s, where the upload keeps its receipts or peers: name another directory for those", treePath, directory)
		}
		relative, isState := localfs.FindRelativePath(tree, resolved)
		for isState && relative != "." {
			paths[relative] = true
			relative = path.Dir(relative)
			isState = holdsOnly(tree, relative, paths)
		}
	}
	return paths, nil
}

// holdsOnly reports whether every entry of the tree's directory is in paths.
func holdsOnly(tree, directory string, paths map[string]bool) bool {
	entries, err := os.ReadDir(filepath.Join(tree, directory))
	if err != nil {
		return errors.Is(err, fs.ErrNotExist)
	}
	return !slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return !paths[directory+"/"+entry.Name()] })
}
