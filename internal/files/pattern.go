package files

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"github.com/bmatcuk/doublestar/v4"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"
)

const (
	// IgnoreFileName is a file of patterns that apply to its directory. It is not published.
	IgnoreFileName = ".lumenignore"
	// maxIgnoreFileSize bounds the work for each entry.
	maxIgnoreFileSize = 1 << 20
)

// pattern is one line of .gitignore syntax.
type pattern struct {
	// base is the directory that glob is relative to, with a trailing slash, or empty for the root.
	base, glob string
	// literalBraceGlob is glob with its braces escaped. Git reads braces literally and shells as
	// alternatives, so a pattern matches under either reading.
	literalBraceGlob string
	// isAnchored means that glob applies to the path below base. Otherwise it applies to the name.
	isAnchored                 bool
	isNegated, isDirectoryOnly bool
}

type patternList []pattern

var (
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

func parsePatterns(directory string, lines []string) (patternList, error) {
	if directory != "" {
		directory = normalizeName(directory) + "/"
	}
	var patterns patternList
	lastNegationIndex := -1
	for index, line := range lines {
		if strings.HasPrefix(line, "!") {
			lastNegationIndex = index
		}
	}
	for index, line := range lines {
		p := pattern{base: directory}
		p.glob, p.isNegated = strings.CutPrefix(normalizeName(filepath.ToSlash(line)), "!")
		p.glob, p.isDirectoryOnly = strings.CutSuffix(p.glob, "/")
		p.isAnchored = strings.Contains(p.glob, "/")
		p.glob = classExpander.Replace(strings.TrimPrefix(path.Clean(p.glob), "/"))
		if strings.HasSuffix(p.glob, "/**") && index < lastNegationIndex {
			p.glob += "/*" // The directory itself must not match, or no negation could apply inside it.
		}
		p.literalBraceGlob = braceEscaper.Replace(p.glob)
		if p.glob == "" || p.glob == "." || !doublestar.ValidatePattern(p.literalBraceGlob) {
			return nil, fmt.Errorf("pattern %q: %w", line, path.ErrBadPattern)
		}
		patterns = append(patterns, p)
	}
	return patterns, nil
}

// match returns the verdict of the last pattern that matches entryPath, or else fallback.
func (patterns patternList) match(entryPath string, isDirectory, fallback bool) bool {
	if len(patterns) == 0 {
		return fallback
	}
	entryPath = normalizeName(entryPath)
	for _, p := range slices.Backward(patterns) {
		if (isDirectory || !p.isDirectoryOnly) && p.match(entryPath) {
			return !p.isNegated
		}
	}
	return fallback
}

func (p pattern) match(entryPath string) bool {
	subject := strings.TrimPrefix(entryPath, p.base)
	if !p.isAnchored {
		subject = path.Base(subject)
	}
	// A name such as "draft [1].txt" matches as it is typed, without escapes.
	return subject == p.glob || doublestar.MatchUnvalidated(p.literalBraceGlob, subject) ||
		(p.glob != p.literalBraceGlob && doublestar.MatchUnvalidated(p.glob, subject))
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
	file, err := parent.OpenFile(name, os.O_RDONLY|nonblockingFlag, 0)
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
	var lines []string
	for line := range strings.FieldsFuncSeq(string(text), func(r rune) bool { return r == '\n' || r == '\r' }) {
		line = strings.TrimSpace(line)
		if line != "" && !strings.HasPrefix(line, "#") {
			lines = append(lines, line)
		}
	}
	return parsePatterns(directory, lines)
}
