//go:build unix

package main

import (
	"os"
	"strings"
	"testing"
)

func TestPathArgumentsResolveParentComponentsLikeTheKernel(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	for _, name := range []string{"real/child/file", "real/tree/intended", "tree/unrelated"} {
		u.writeFile(name, name)
	}
	must(0, os.Symlink("real/child", u.getPath("link")))
	requireContains(t, u.run("put", "link/../tree", "--dry-run"), "intended")

	command := u.buildCommand("put", "../tree", "--dry-run")
	command.Dir = u.getPath("link")
	command.Env = append(command.Env, "PWD="+command.Dir)
	requireContains(t, string(must(command.Output())), "intended")
}

func TestExcludedPathIsLeftOutUnderEverySpelling(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.writeFile("disk/letters/[1920]/public", "")
	u.writeFile("disk/letters/[1920]/private [1]/donors.csv", "")
	must(0, os.Symlink("disk", u.getPath("archive")))
	must(0, os.Symlink("disk/letters/[1920]/private [1]", u.getPath("shortcut")))
	must(0, os.Symlink("[1920]", u.getPath("disk/letters/latest")))
	for _, spelling := range []struct{ workingDirectory, tree, pattern string }{
		{"archive/letters/[1920]", "..", "./private [1]"},
		{"archive/letters/[1920]", "..", "./*/*.csv"},
		{"archive/letters/[1920]", "..", "./p*/"},
		{"archive/letters", ".", "../letters/[1920]/private [1]/"},
		{"archive/letters", ".", u.getPath("disk/letters/[1920]/private [1]")},
		{"archive/letters", ".", "latest/private [1]"},
		{"archive", u.getPath("disk/letters"), "letters/*/private*"},
		{"", "archive/letters", "shortcut"},
	} {
		command := u.buildCommand("put", spelling.tree, "--exclude", spelling.pattern, "--dry-run")
		command.Dir = u.getPath(spelling.workingDirectory)
		command.Env = append(command.Env, "PWD="+command.Dir)
		if output := string(must(command.Output())); strings.Contains(output, "donors") || !strings.Contains(output, "/public") {
			t.Errorf("%+v: expected only the public file, got:\n%s", spelling, output)
		}
	}
	// A link in the tree is an entry of its own.
	requireContains(t, u.run("put", "archive/letters", "--exclude", "archive/letters/latest", "--dry-run"), "/public")
}

func TestExcludedNameKeepsItsBytes(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"donors \xe9 [1]", "donors\n1920", `donors\1920`} {
		u := newUser(t)
		u.writeFile("tree/"+name, "")
		if output := u.run("put", "tree", "--exclude", name, "--dry-run"); strings.Contains(output, "donors") {
			t.Errorf("%q is not excluded:\n%s", name, output)
		}
	}
}
