package files

import (
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

// globEscaper uses classes, because a backslash is a separator on Windows.
var globEscaper = strings.NewReplacer(`\`, `\\`, "*", "[*]", "?", "[?]", "[", "[[]", "{", "[{]", "}", "[}]")

// ConvertPathToPatterns returns the patterns that match what localPath names in the tree at treePath,
// whichever symbolic links lead to either. The components of localPath that do not exist can be globs.
func ConvertPathToPatterns(treePath, localPath string) (patterns []string) {
	tree, suffix := resolvePath(treePath), ""
	if IsDirectoryPath(localPath) {
		suffix = "/"
	}
	// A symbolic link in the tree is an entry of its own. Any other stands for its target.
	parent, name := filepath.Split(localPath)
	parent = resolvePath(parent)
	target := filepath.Join(parent, name)
	if _, isInside := findRelativePath(tree, parent); !isInside {
		target = resolvePath(target)
	}
	relative, isInside := findRelativePath(tree, target)
	if !isInside || relative == "." {
		return nil
	}
	existing := path.Dir("/" + relative)
	for existing != "/" {
		if _, err := os.Lstat(filepath.Join(tree, existing)); err == nil {
			break
		}
		existing = path.Dir(existing)
	}
	literal, glob := globEscaper.Replace("/"+relative), globEscaper.Replace(existing)+("/" + relative)[len(existing):]
	if _, err := parsePatterns("", []string{glob}); err != nil {
		glob = literal
	}
	return slices.Compact([]string{literal + suffix, glob + suffix})
}
