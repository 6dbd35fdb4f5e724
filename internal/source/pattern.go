package source

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/bmatcuk/doublestar/v4"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"

	"github.com/lumen-archive/lumen/internal/localfs"
)

const (
	// IgnoreFileName is a file of patterns that apply to its directory. It is not published.
	IgnoreFileName = ".lumenignore"
	// maxIgnoreFileSize bounds the work for each entry.
	maxIgnoreFileSize = 1 << 20
)

// pattern is one line of .gitignore syntax.
type pattern struct {
	// baseDepth is the number of components in the path of the directory that the pattern is relative to.
	baseDepth int
	// gitGlobs is the pattern as Git reads it, in each spelling, after convertBytesToRunes.
	gitGlobs spellings
	// typedName and typedGlob are the pattern as a person or a shell may mean it: a name such as "draft [1].txt",
	// braces as alternatives, or "?" as a character of several bytes. They are empty if only Git's reading applies.
	typedName, typedGlob string
	// isAnchored means that the pattern applies to the path below its directory. Otherwise it applies to the name.
	isAnchored                 bool
	isNegated, isDirectoryOnly bool
	// isImplied marks the "X/" that is added for "X/**". A negation of another list can still keep a child of X.
	isImplied bool
}

// spellings is a text as it is, and after normalizeName.
type spellings [2]string

type patternList []pattern

var (
	// linePattern matches a line with its terminator. A lone carriage return is one too.
	linePattern          = regexp.MustCompile(`[^\r\n]*(?:\r*\n|\r)`)
	trailingSpacePattern = regexp.MustCompile(`^((?:\\.|[^\\])*?) +$`)
	descendantsPattern   = regexp.MustCompile(`(?:/\*\*+)+$`)
	starsPattern         = regexp.MustCompile(`\*\*\*+`)
	// classPattern matches an escaped character, or a class with its negation and its members, of which the first can be "]".
	classPattern = regexp.MustCompile(`(?s)\\.|\[([!^]?)((?:\[:[a-z]+:\]|\\.|[^\\])(?:\[:[a-z]+:\]|\\.|[^\]\\])*)\]`)

	braceEscaper = strings.NewReplacer(`\\`, `\\`, `\{`, `\{`, `\}`, `\}`, "{", `\{`, "}", `\}`)
	// classExpander replaces the POSIX character classes, which doublestar lacks.
	classExpander = strings.NewReplacer(
		"[:alnum:]", "0-9A-Za-z", "[:alpha:]", "A-Za-z", "[:blank:]", " \t", "[:cntrl:]", "\x01-\x1f\x7f", "[:digit:]", "0-9", "[:graph:]", `\!-~`,
		"[:lower:]", "a-z", "[:print:]", " -~", "[:punct:]", ":-@!-.\\[-`\\{-~", "[:space:]", " \t-\r", "[:upper:]", "A-Z", "[:xdigit:]", "0-9A-Fa-f")
)

// normalizeName makes spellings equal that this system's usual file systems treat as one.
func normalizeName(name string) string {
	if runtime.GOOS == "windows" || runtime.GOOS == "darwin" {
		name = strings.ToLower(name)
	}
	return norm.NFC.String(name)
}

// convertBytesToRunes makes doublestar match bytes, as Git does. It would otherwise take all bytes that
// are not UTF-8 for equal.
func convertBytesToRunes(text string) string {
	converted, _ := charmap.ISO8859_1.NewDecoder().String(text) // Every byte has a rune.
	return converted
}

func convertGitGlob(glob string) string {
	return convertBytesToRunes(braceEscaper.Replace(convertClasses(starsPattern.ReplaceAllString(glob, "**"))))
}

// convertClasses rewrites each class of glob for doublestar. A negated one does not match "/".
func convertClasses(glob string) string {
	return classPattern.ReplaceAllStringFunc(glob, func(class string) string {
		parts := classPattern.FindStringSubmatch(class)
		negation, members := parts[1], classExpander.Replace(parts[2])
		if class[0] != '[' {
			return class
		}
		if members[0] == ']' {
			members = `\` + members
		}
		if negation != "" {
			negation += "/-/"
		}
		return "[" + negation + members + "]"
	})
}

// mayMatchMoreThanInGit reports whether a negation depends on a cleaned path, on a class that can match a
// separator, or on one that Git takes for unclosed.
func mayMatchMoreThanInGit(line string) bool {
	relative := strings.TrimSuffix(filepath.ToSlash(line[1:]), "/")
	glob := "/" + strings.TrimPrefix(relative, "/")
	return path.Clean(glob) != glob || slices.ContainsFunc(classPattern.FindAllString(relative, -1), func(class string) bool {
		isUnclosed := strings.HasSuffix(class, ":]") && strings.Contains(class[1:], "[:")
		return class[0] == '[' && (isUnclosed || strings.Contains(relative, "/") && doublestar.MatchUnvalidated("a"+convertGitGlob(class), "a/"))
	})
}

// parseExclusions reads negations only as Git does, so that no file that Git ignores is published.
func parseExclusions(directory string, lines []string) (patternList, error) {
	isVoid := func(line string) bool { return strings.HasPrefix(line, "!") && mayMatchMoreThanInGit(line) }
	patterns, err := parsePatterns(directory, slices.DeleteFunc(slices.Clone(lines), isVoid))
	for index := range patterns {
		if patterns[index].isNegated {
			patterns[index].typedName, patterns[index].typedGlob = "", ""
		}
	}
	return patterns, err
}

func parsePatterns(directory string, lines []string) (patternList, error) {
	var patterns patternList
	lastNegationIndex := -1
	for index, line := range lines {
		if strings.HasPrefix(line, "!") {
			lastNegationIndex = index
		}
	}
	for index, line := range lines {
		glob, isNegated := strings.CutPrefix(filepath.ToSlash(line), "!")
		glob, isDirectoryOnly := strings.CutSuffix(glob, "/")
		p := pattern{isAnchored: strings.Contains(glob, "/"), isNegated: isNegated, isDirectoryOnly: isDirectoryOnly}
		if directory != "" {
			p.baseDepth = strings.Count(directory, "/") + 1
		}
		glob = strings.TrimPrefix(path.Clean(glob), "/")
		if glob == "" || glob == "." || !doublestar.ValidatePattern(convertGitGlob(glob)) {
			return nil, fmt.Errorf("pattern %q: %w", line, path.ErrBadPattern)
		}
		// In doublestar, "X/**" also matches X, even if that is a file.
		if parent := descendantsPattern.ReplaceAllString(glob, ""); parent != glob {
			glob = parent + "/**/*"
			if index > lastNegationIndex && !isDirectoryOnly { // This list leaves nothing in the directory.
				wholeDirectory := p
				wholeDirectory.isDirectoryOnly, wholeDirectory.isImplied = true, true
				patterns = append(patterns, wholeDirectory.withGlob(parent))
			}
		}
		patterns = append(patterns, p.withGlob(glob))
	}
	return patterns, nil
}

func (p pattern) withGlob(glob string) pattern {
	p.typedName = normalizeName(glob)
	p.typedGlob = convertClasses(p.typedName)
	p.gitGlobs = spellings{convertGitGlob(glob)}
	if !strings.ContainsAny(glob, "?[") { // These match single bytes, which normalization changes.
		p.gitGlobs[1] = convertGitGlob(p.typedName)
	}
	return p
}

// match returns the verdict of the last pattern that matches entryPath, or else fallback.
func (patterns patternList) match(entryPath string, isDirectory, fallback bool) bool {
	if index := patterns.findLastMatch(entryPath, isDirectory); index >= 0 {
		return !patterns[index].isNegated
	}
	return fallback
}

func (patterns patternList) removeImplied() patternList {
	return slices.DeleteFunc(slices.Clone(patterns), func(p pattern) bool { return p.isImplied })
}

// removeOverridden returns the inclusions that apply below directory, which is not included. A negation
// that matches it overrides the inclusions before it for all descendants.
func (patterns patternList) removeOverridden(directory string) patternList {
	index := patterns.findLastMatch(directory, true)
	if index < 0 {
		return patterns
	}
	negations := slices.DeleteFunc(slices.Clone(patterns[:index]), func(p pattern) bool { return !p.isNegated })
	return append(negations, patterns[index:]...)
}

// findLastMatch returns the index of the last pattern that matches entryPath, or -1.
func (patterns patternList) findLastMatch(entryPath string, isDirectory bool) int {
	if len(patterns) == 0 {
		return -1
	}
	normalizedPath := normalizeName(entryPath)
	gitPaths := spellings{convertBytesToRunes(entryPath), convertBytesToRunes(normalizedPath)}
	for index, p := range slices.Backward(patterns) {
		if (isDirectory || !p.isDirectoryOnly) && (p.matchAsGit(gitPaths) || p.matchAsTyped(normalizedPath)) {
			return index
		}
	}
	return -1
}

func (p pattern) getSubject(entryPath string) string {
	if !p.isAnchored {
		return path.Base(entryPath)
	}
	for range p.baseDepth {
		_, entryPath, _ = strings.Cut(entryPath, "/")
	}
	return entryPath
}

func (p pattern) matchAsGit(gitPaths spellings) bool {
	for index, glob := range p.gitGlobs {
		if doublestar.MatchUnvalidated(glob, p.getSubject(gitPaths[index])) {
			return true
		}
	}
	return false
}

func (p pattern) matchAsTyped(normalizedPath string) bool {
	subject := p.getSubject(normalizedPath)
	return subject == p.typedName || (p.typedGlob != "" && utf8.ValidString(p.typedGlob) && doublestar.MatchUnvalidated(p.typedGlob, subject))
}

// extractIgnoreFiles removes the ignore files from the entries of a directory, and appends their
// patterns to inherited.
func extractIgnoreFiles(parent *os.Root, directory string, entries []fs.FileInfo, inherited patternList) ([]fs.FileInfo, patternList, error) {
	isIgnoreFile := func(entry fs.FileInfo) bool { return strings.EqualFold(entry.Name(), IgnoreFileName) }
	for _, entry := range entries {
		if !isIgnoreFile(entry) {
			continue
		}
		patterns, err := readIgnoreFile(parent, directory, entry.Name())
		if err != nil {
			return nil, nil, fmt.Errorf("has an unusable %s: %s", entry.Name(), err.Error())
		}
		inherited = slices.Concat(inherited, patterns)
	}
	return slices.DeleteFunc(entries, isIgnoreFile), inherited, nil
}

func readIgnoreFile(parent *os.Root, directory, name string) (patternList, error) {
	file, err := localfs.OpenFile(parent, name, os.O_RDONLY|localfs.NonblockingFlag, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
		return nil, cmp.Or(err, errors.New("it is not a regular file"))
	}
	return parseIgnoreFile(directory, file)
}

func parseIgnoreFile(directory string, input io.Reader) (patternList, error) {
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(input, unicode.BOMOverride(transform.Nop)), maxIgnoreFileSize+1))
	switch {
	case err != nil:
		return nil, err
	case len(text) > maxIgnoreFileSize:
		return nil, fmt.Errorf("it has more than %d bytes", maxIgnoreFileSize)
	case slices.Contains(text, 0):
		return nil, errors.New("it is not UTF-8 text")
	}
	return parseExclusions(directory, splitIgnoreLines(string(text)))
}

func splitIgnoreLines(text string) (lines []string) {
	for _, line := range linePattern.FindAllString(strings.ReplaceAll(text+"\n", "\r\n", "\n"), -1) {
		lines = append(lines, expandIgnoreLine(line)...)
	}
	return lines
}

func isInvalidPattern(line string) bool {
	_, err := parsePatterns("", []string{line})
	return err != nil
}

// AddTrimmedExclusions follows each pattern with what it means as a line of an ignore file. A line
// feed inside a pattern is part of a file name.
func AddTrimmedExclusions(patterns []string) (expanded []string) {
	for _, text := range patterns {
		expanded = append(expanded, text)
		if !strings.Contains(strings.TrimSpace(text), "\n") {
			expanded = append(expanded, slices.DeleteFunc(splitIgnoreLines(strings.TrimPrefix(text, "\ufeff")), isInvalidPattern)...)
		}
	}
	return slices.Compact(expanded)
}

// AddTrimmedNegations follows each negated inclusion with its form without surrounding white space.
// Trimming any other inclusion could publish more entries.
func AddTrimmedNegations(patterns []string) (expanded []string) {
	for _, text := range patterns {
		expanded = append(expanded, text)
		for _, line := range AddTrimmedExclusions([]string{text}) {
			trimmed := strings.TrimSpace(line)
			if !isInvalidPattern(trimmed) && trimmed[0] == '!' {
				expanded = append(expanded, trimmed)
			}
		}
	}
	return slices.Compact(expanded)
}

// expandIgnoreLine returns the pattern that Git reads in line, and the exclusion that remains without the
// surrounding white space.
func expandIgnoreLine(line string) []string {
	line = trailingSpacePattern.ReplaceAllString(line[:len(line)-1], "$1")
	trimmed := strings.TrimSpace(line)
	_, trimmedErr := parsePatterns("", []string{trimmed})
	switch {
	case trimmed == "" || line[0] == '#' || (trimmed[0] == '#' && trimmedErr != nil):
		return nil
	case trimmed == line || trimmed[0] == '#' || trimmed[0] == '!' || trimmedErr != nil:
		return []string{line}
	}
	return []string{line, trimmed}
}
