package main

import (
	"os/exec"
	"strings"
	"syscall"
	"testing"
)

// runOnReadOnlyMount makes command see directory as read-only, in a mount namespace of its own.
func runOnReadOnlyMount(command *exec.Cmd, directory string) *exec.Cmd {
	command.Path = "/bin/sh"
	command.Args = append([]string{"sh", "-c", `exec unshare --mount sh -c 'mount --bind -o ro "$0" "$0" && exec "$@"' "$0" "$@"`, directory}, command.Args...)
	return command
}

func TestNodeOnAReadOnlyMountReportsItAndDrains(t *testing.T) {
	t.Parallel()
	if output, err := runOnReadOnlyMount(exec.Command("true"), t.TempDir()).CombinedOutput(); err != nil {
		t.Skipf("cannot mount in a private namespace: %v: %s", err, output)
	}
	d := startDevnet(t, "--nodes", "5")
	buildNodeCommand := func() *exec.Cmd { return d.buildCommand("node", "--data-dir", "extra", "--always-on") }
	waitForStatus := func(expected string) {
		waitUntil(t, "the status says "+expected, func() bool {
			output, _ := d.buildCommand("status", "--data-dir", "extra").Output()
			return strings.Contains(string(output), expected) && strings.Contains(string(output), "5 live")
		})
	}
	stop := d.start(buildNodeCommand())
	waitForStatus("accepting chunks")
	d.writeRandomFile("input", 24_000_000)
	cid := d.put("input")
	if status := d.run("status", "--data-dir", "extra"); strings.Contains(status, " 0 chunks") {
		t.Fatalf("the node has no replica to drain:\n%s", status)
	}
	stop(syscall.SIGTERM)

	d.start(runOnReadOnlyMount(buildNodeCommand(), d.getPath("extra")))
	waitForStatus("read-only")
	d.run("drain", "--data-dir", "extra")
	requireContains(t, d.run("status", "--data-dir", "extra"), "Drained", " 0 chunks")
	d.run("check", cid)
}
