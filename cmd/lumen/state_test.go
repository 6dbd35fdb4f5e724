//go:build unix

package main

import (
	"os"
	"syscall"
	"testing"
	"time"
)

func TestMissingDataDirectoryIsNotRecreated(t *testing.T) {
	t.Parallel()
	u := newUser(t, "LUMEN_NETWORK=archive/network.toml", "LUMEN_DATA_DIR=volume/data",
		"LUMEN_LISTEN=127.0.0.1:0", "LUMEN_PORT_MAPPING=false", "LUMEN_FOUNDER=true")
	u.run("network", "create", "--dir", "archive")
	runNode := func(flags ...string) {
		t.Helper()
		stop := u.start(u.buildCommand(append([]string{"node"}, flags...)...))
		for deadline := time.Now().Add(time.Minute); u.buildCommand("status").Run() != nil; time.Sleep(20 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("node with flags %q did not start", flags)
			}
		}
		if code := stop(syscall.SIGTERM); code != 0 {
			t.Fatalf("exit code is %d, expected 0", code)
		}
	}
	runNode()

	must(0, os.Rename(u.getPath("volume"), u.getPath("unmounted")))
	requireContains(t, u.runExpecting(1, "node"), "--recreate")
	requireContains(t, u.runExpecting(1, "id"), "--recreate")
	if _, err := os.Stat(u.getPath("volume")); err == nil {
		t.Fatal("a refused start created the data directory")
	}
	must(0, os.Rename(u.getPath("unmounted"), u.getPath("volume")))
	runNode()

	must(0, os.RemoveAll(u.getPath("volume")))
	u.run("id", "--recreate")
	requireContains(t, u.runExpecting(1, "node"), "another node.key")
	must(0, os.RemoveAll(u.getPath("volume")))
	runNode("--recreate")
	runNode()
}
