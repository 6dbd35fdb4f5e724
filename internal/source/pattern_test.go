package source

import (
	"strings"
	"testing"
)

func TestPatterns(t *testing.T) {
	for _, test := range []struct {
		pattern, path         string
		isDirectory, expected bool
	}{
		{"*.log", "a/b/c.log", false, true},
		{"/c.log", "a/c.log", false, false},
		{"./c.log", "c.log", false, true},
		{"a/*.log", "a/b/c.log", false, false},
		{"a/**/*.log", "a/b/c.log", false, true},
		{"build/", "a/build", true, true},
		{"build/", "a/build", false, false},
		{"draft [1], final.txt", "a/draft [1], final.txt", false, true},
		{"caf\u00e9", "cafe\u0301", false, true},
		{"latin\xe9", "latin\xe9", false, true},
	} {
		if actual := must(parsePatterns("", []string{test.pattern})).match(test.path, test.isDirectory, false); actual != test.expected {
			t.Errorf("%+v: got %t", test, actual)
		}
	}
}

func FuzzParseIgnoreFile(f *testing.F) {
	f.Add("\ufeff# comment\r\n*.log \r\n!a/**/[bc]/\n", "a/b.log")
	f.Fuzz(func(t *testing.T, text, name string) {
		patterns, err := parseIgnoreFile("", strings.NewReader(text))
		if err == nil && patterns.match(name, false, false) && !patterns.match(name, false, true) {
			t.Fatal("a pattern's verdict depends on the fallback")
		}
	})
}
