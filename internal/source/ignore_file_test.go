//go:build linux

package source_test

import (
	"maps"
	"math/rand/v2"
	"os/exec"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/source"
)

func TestPatternsSelectTheExpectedFiles(t *testing.T) {
	for text, files := range map[string]struct{ published, excluded string }{
		"*.csv\n!data/*/**":     {"data/1920/census.csv", "data/donors.csv"},
		"*.pdf\n![[]public]*":   {"[public] report.pdf", "passport.pdf"},
		"za*\n![z[:alpha:]a\\]": {"b", "za]"},
		"[[]":                   {"a", "["},
		"[a[!]":                 {"ab", "!"},
		"a\n!./a\n!d//a\n!d/./a\n!d/../d/a\n!d[/]a\n!d[/b]*\n!d[+-9]a\n![z[:alpha:]a\\]": {"b", "d/a"},
		"data/*/**":               {"data/donors.csv", "data/1920/census.csv"},
		" draft":                  {"a", " draft"},
		"  draft\t\n  # see [1":   {"a", "draft"},
		`draft\ `:                 {"draft", "draft "},
		"Icon\r\r\n":              {"a", "Icon\r"},
		"a\rb\r":                  {"c", "b"},
		"caf\xe9 [1]":             {"caf\xe8 [1]", "caf\xe9 [1]"},
		"*\n!caf\xe9":             {"caf\xe9", "caf\xe8"},
		"*\n!cafe\u0301":          {"caf\u00e9", "cafe"},
		"cafe*":                   {"caf", "cafe\u0301"},
		"caf?":                    {"caf", "caf\u00e9"},
		"*.{csv,xls}":             {"a.txt", "a.xls"},
		"draft*\n!draft [1].text": {"draft 1.text", "draft [1].text"},
	} {
		sourcePath := filestest.Tree{source.IgnoreFileName: "file:" + text, files.published: "file:", files.excluded: "file:"}.Create(t)
		if actual := listPublishedFiles(t, sourcePath, source.Selection{}); !slices.Equal(actual, []string{files.published}) {
			t.Errorf("ignore file %q publishes %q, expected only %q", text, actual, files.published)
		}
	}
}

func TestIgnoreFilesAgreeWithGit(t *testing.T) {
	if _, err := exec.LookPath("git"); err != nil {
		t.Skip("needs git")
	}
	repository := t.TempDir()
	must(exec.Command("git", "init", "--bare", repository).Output())
	plainNames := []string{"a", "b", "ab", "a.csv", "A"}
	plainGlobs := slices.Concat(plainNames, []string{"*", "*", "**", "**", "?", "a*", "*.csv", "[ab]", "[!a]", "a[!b]b", "a?b", "[[:upper:]]"})
	unusualNames := []string{" a", "a ", "{a,b}", "[a]", "\u00f3", "e\u0301", "\xe9", "\xe8", "#a", "!a", "*", "a\t", "]", "-"}
	unusualGlobs := slices.Concat(unusualNames, []string{"??", "e*", "***", `\*`, `\#a`, `\!a`, `a\ `, "[\u00e9]*", "[^a]", "[]a]", "[a-]", "[[:punct:]]", "[[:space:]]a", "[[]a]", "[[]*", `\[]`})
	for seed := range uint64(600) {
		random := rand.New(rand.NewPCG(seed, 0))
		names, globs, isPlain := plainNames, plainGlobs, seed%2 == 0
		if !isPlain {
			names, globs = slices.Concat(names[:2], unusualNames), slices.Concat(globs, unusualGlobs)
		}
		choose := func(choices ...string) string { return choices[random.IntN(len(choices))] }
		buildPath := func(components []string) string {
			result := choose(components...)
			for range random.IntN(3) {
				result += "/" + choose(components...)
			}
			return result
		}
		entries := filestest.Tree{}
		for range 30 {
			entries[buildPath(names)] = "file:"
		}
		ignorePaths := []string{source.IgnoreFileName}
		if !isPlain {
			ignorePaths = append(ignorePaths, choose(names...)+"/"+source.IgnoreFileName)
		}
		for _, ignorePath := range ignorePaths {
			entries[ignorePath] = "file:"
			for range 1 + random.IntN(6) {
				entries[ignorePath] += choose("", "", "!") + choose("", "", "/") + buildPath(globs) + choose("\n", "\n", "\r\n", "/\n")
			}
		}
		for _, name := range slices.Collect(maps.Keys(entries)) {
			for parent := path.Dir(name); parent != "."; parent = path.Dir(parent) {
				delete(entries, parent)
			}
		}
		sourcePath := entries.Create(t)
		output := must(exec.Command("git", "-C", sourcePath, "--git-dir", repository, "--work-tree", sourcePath,
			"ls-files", "-z", "--others", "--exclude-per-directory", source.IgnoreFileName, "--exclude", source.IgnoreFileName).Output())
		expected := strings.FieldsFunc(string(output), func(r rune) bool { return r == 0 })
		actual := listPublishedFiles(t, sourcePath, source.Selection{})
		leaked := slices.DeleteFunc(slices.Clone(actual), func(name string) bool { return slices.Contains(expected, name) })
		omitted := slices.DeleteFunc(expected, func(name string) bool { return slices.Contains(actual, name) })
		// An unusual exclusion also matches as it was typed, and so can omit more than Git does.
		if len(leaked) > 0 || isPlain && len(omitted) > 0 {
			t.Errorf("seed %d: with %q and %q in %q, unlike Git, put publishes %q and omits %q",
				seed, entries[source.IgnoreFileName], entries[ignorePaths[len(ignorePaths)-1]], ignorePaths, leaked, omitted)
		}
	}
}
