//go:build unix

package main

import (
	"os"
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
