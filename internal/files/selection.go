package files

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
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
	// ReceiptDirectory is left out if it is inside the tree, because the upload writes to it.
	ReceiptDirectory string
}

// selector is a Selection for one tree.
type selector struct {
	excluded, included patternList
	allowsOwnerOnly    bool
	// receiptPath is the entry that holds only the receipt directory, or empty.
	receiptPath string
}

func newSelector(treePath string, selection Selection) (selector, error) {
	excluded, excludeErr := parsePatterns("", selection.Exclude)
	included, includeErr := parsePatterns("", selection.Include)
	receiptPath, err := findReceiptPath(treePath, selection.ReceiptDirectory)
	return selector{excluded: excluded, included: included, allowsOwnerOnly: selection.AllowOwnerOnly, receiptPath: receiptPath},
		errors.Join(excludeErr, includeErr, err)
}

func (s selector) isExcluded(path string, isDirectory bool, ignored patternList) bool {
	return path == s.receiptPath || s.excluded.match(path, isDirectory, ignored.match(path, isDirectory, false))
}

// findReceiptPath returns the slash-separated path of receiptDirectory in the tree, or that of its
// highest ancestor that holds nothing else. So creating the directory does not change the CID.
func findReceiptPath(treePath, receiptDirectory string) (string, error) {
	if receiptDirectory == "" {
		return "", nil
	}
	tree, receipts := resolvePath(treePath), resolvePath(receiptDirectory)
	if _, isInside := GetRelativePath(receipts, tree); isInside {
		return "", fmt.Errorf("%s is in the receipt directory %s, which the upload changes: name another receipt directory", treePath, receiptDirectory)
	}
	relative, isInside := GetRelativePath(tree, receipts)
	for isInside && path.Dir(relative) != "." {
		siblings, err := os.ReadDir(filepath.Join(tree, path.Dir(relative)))
		hasOthers := slices.ContainsFunc(siblings, func(sibling fs.DirEntry) bool { return sibling.Name() != path.Base(relative) })
		if hasOthers || (err != nil && !errors.Is(err, fs.ErrNotExist)) {
			break
		}
		relative = path.Dir(relative)
	}
	return relative, nil
}

// GetRelativePath returns the slash-separated path of target in directory, if it is lexically inside.
func GetRelativePath(directory, target string) (relative string, isInside bool) {
	relative, err := filepath.Rel(directory, target)
	if err != nil || !filepath.IsLocal(relative) {
		return "", false
	}
	return filepath.ToSlash(relative), true
}

// resolvePath returns an absolute path without symbolic links, as far as path exists.
func resolvePath(path string) string {
	if absolute, err := filepath.Abs(path); err == nil {
		path = absolute
	}
	resolved, err := filepath.EvalSymlinks(path)
	switch parent := filepath.Dir(path); {
	case err == nil:
		return resolved
	case parent != path:
		return filepath.Join(resolvePath(parent), filepath.Base(path))
	}
	return path
}
