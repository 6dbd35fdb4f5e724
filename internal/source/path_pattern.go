package source

import (
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/lumen-archive/lumen/internal/localfs"
	"github.com/lumen-archive/lumen/internal/manifest"
)

// globEscaper uses classes, because a backslash is a separator on Windows.
var globEscaper = strings.NewReplacer(`\`, `\\`, "*", "[*]", "?", "[?]", "[", "[[]", "{", "[{]", "}", "[}]")

// ConvertPathToPatterns returns the patterns that match what LocalPath names in the tree at treePath,
// whichever symbolic links lead to either. The components of LocalPath that do not exist can be globs.
func ConvertPathToPatterns(treePath, localPath string) (patterns []string) {
	tree, suffix := localfs.ResolvePath(treePath), ""
	if localfs.IsDirectoryPath(localPath) {
		suffix = "/"
	}
	// A symbolic link in the tree is an entry of its own. Any other stands for its target.
	parent, name := filepath.Split(localPath)
	parent = localfs.ResolvePath(parent)
	target := filepath.Join(parent, name)
	if _, isInside := localfs.FindRelativePath(tree, parent); !isInside {
		target = localfs.ResolvePath(target)
	}
	relative, isInside := localfs.FindRelativePath(tree, target)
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

// ConvertAncestorGlobToPatterns is ConvertPathToPatterns for a LocalPath with a glob at or above the
// tree's name. It matches treePath before and after symbolic links are resolved, and lists no directory.
// Unless allowsParentGlob is set, "PARENT/**" does not match a tree below PARENT.
func ConvertAncestorGlobToPatterns(treePath, localPath string, allowsParentGlob bool) (patterns []string) {
	parent, name := filepath.Split(localPath)
	tree, target, suffix := localfs.ResolvePath(treePath), filepath.Join(localfs.ResolvePath(parent), name), ""
	// A leading "*" or "**" has its meaning in Git, whatever the tree is called.
	if _, isInside := localfs.FindRelativePath(tree, target); isInside || strings.HasPrefix(strings.TrimPrefix(localPath, "/"), "*") {
		return nil
	}
	if localfs.IsDirectoryPath(localPath) {
		suffix = "/"
	}
	for _, ancestor := range []string{localfs.GetAbsolutePath(treePath), tree} {
		for relativeTree := ""; ancestor != filepath.Dir(ancestor); {
			relativeTree, ancestor = path.Join(filepath.Base(ancestor), relativeTree), filepath.Dir(ancestor)
			if glob, isInside := localfs.FindRelativePath(localfs.ResolvePath(ancestor), target); isInside {
				patterns = append(patterns, findGlobRemainders(glob+suffix, relativeTree, allowsParentGlob)...)
			}
		}
	}
	slices.Sort(patterns)
	return slices.Compact(patterns)
}

// findGlobRemainders returns an anchored pattern for each way in which the leading components of glob match directory.
func findGlobRemainders(glob, directory string, allowsParentGlob bool) (remainders []string) {
	components := strings.Split(starsPattern.ReplaceAllString(glob, "**"), "/")
	for index, component := range components {
		prefix := pattern{isAnchored: true}.withGlob(strings.Join(components[:index+1], "/"))
		remainder := "/" + strings.Join(components[index+1:], "/")
		if component == "**" { // It can also match components below directory.
			remainder = "/" + strings.Join(components[index:], "/")
			// "build/**" does not name the tree build/site, but "build/s*/**" does.
			if !allowsParentGlob && hasOnlyStars(remainder) {
				break
			}
		}
		if !isInvalidPattern(remainder) && (patternList{prefix}).match(directory, true, false) {
			remainders = append(remainders, remainder)
		}
	}
	return remainders
}

func hasOnlyStars(glob string) bool { return strings.Trim(glob, "*/") == "" }

// IsExplicitPath reports whether LocalPath is absolute, or starts with "./" or "../".
func IsExplicitPath(localPath string) bool {
	firstComponent, _, _ := strings.Cut(filepath.ToSlash(localPath), "/")
	return filepath.IsAbs(localPath) || firstComponent == "." || firstComponent == ".."
}

// CheckConvertedExclusions fails if a pattern that was converted from a path covers the whole tree, and
// expanded leaves no entry although original does. The original was probably meant relative to the tree.
func CheckConvertedExclusions(treePath string, original, expanded []string) error {
	coversTree := func(line string) bool {
		return strings.Contains(line, "*") && hasOnlyStars(line) && !slices.Contains(original, line)
	}
	if !slices.ContainsFunc(expanded, coversTree) || hasSelectedEntry(treePath, expanded) || !hasSelectedEntry(treePath, original) {
		return nil
	}
	return fmt.Errorf("as a path from the working directory, one of %q excludes every entry of %s: in %s, it is only relative to the tree",
		original, manifest.QuoteName(treePath), IgnoreFileName)
}

// hasSelectedEntry reports whether exclusions leave a top-level entry. The upload reports any error itself.
func hasSelectedEntry(treePath string, exclusions []string) bool {
	patterns, _ := parseExclusions("", AddTrimmedExclusions(exclusions))
	entries, _ := os.ReadDir(treePath)
	return slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		return !strings.EqualFold(entry.Name(), IgnoreFileName) && !patterns.match(entry.Name(), entry.IsDir(), false)
	})
}
