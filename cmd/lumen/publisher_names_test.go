//go:build unix

package main

import (
	"os"
	"strings"
	"testing"
)

func TestIssueWarnsOfAnotherSpellingOfAPublisher(t *testing.T) {
	u := newUser(t)
	u.run("network", "create", "--dir", "archive")
	for _, test := range []struct {
		name           string
		expectsWarning bool
	}{{"María", false}, {"María", false}, {"Maria", false}, {"MARÍA", true}, {"Default", true}} {
		output := must(u.buildCommand("publisher", "issue", test.name, "-o", "new.key", "--network", "archive/network.toml", "--root-key", "archive/root.key").CombinedOutput())
		if strings.Contains(string(output), "are one publisher") != test.expectsWarning {
			t.Errorf("%s: expectsWarning is %t, but the output is %s", test.name, test.expectsWarning, output)
		}
		must(0, os.Remove(u.getPath("new.key")))
	}
}
