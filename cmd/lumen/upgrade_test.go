//go:build unix

package main

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

var (
	previousBinaryPath  = flag.String("previous-binary", "", "lumen binary of a5fea08, for TestRollingUpgradeFromThePreviousRelease")
	outdatedBinaryPaths = flag.String("outdated-binaries", "", "comma-separated lumen binaries of e0607f3 and f5e6ecf, for TestOutdatedRelease")
)

// runBinary returns the standard output and the exit code of a command of another build.
func (u *user) runBinary(binaryPath string, arguments ...string) (stdout, stderr string, exitCode int) {
	var diagnostics strings.Builder
	command := u.buildCommand(arguments...)
	command.Path = binaryPath
	command.Stderr = &diagnostics
	output, _ := command.Output()
	return string(output), diagnostics.String(), command.ProcessState.ExitCode()
}

func (u *user) requireSuccessOf(binaryPath string, arguments ...string) string {
	u.t.Helper()
	stdout, stderr, exitCode := u.runBinary(binaryPath, arguments...)
	if exitCode != 0 {
		u.t.Fatalf("%s %s: exit code %d\n%s", binaryPath, strings.Join(arguments, " "), exitCode, stderr)
	}
	return strings.TrimSpace(stdout)
}

// putTextWith saves text with another build, and returns its CID.
func (u *user) putTextWith(binaryPath, text string, flags ...string) string {
	u.t.Helper()
	u.writeFile("input", text)
	return u.requireSuccessOf(binaryPath, append([]string{"put", "input"}, flags...)...)
}

// requireText reads cid with this build and with binaryPath.
func (u *user) requireText(binaryPath, cid, expected string) {
	u.t.Helper()
	if actual, otherActual := u.run("cat", cid), u.requireSuccessOf(binaryPath, "cat", cid); actual != expected || otherActual != expected {
		u.t.Fatalf("%s has %q for this build and %q for %s, expected %q", cid, actual, otherActual, binaryPath, expected)
	}
}

// requireRefusedDirectory stops a node of this build, and starts binaryPath on its data directory.
func (a *archive) requireRefusedDirectory(binaryPath string, index int) {
	a.t.Helper()
	a.stops[index](syscall.SIGTERM)
	directory := fmt.Sprint("node", index)
	expectedHash := a.hashTree(directory)
	_, stderr, exitCode := a.runBinary(binaryPath, "node", "--data-dir", directory, "--listen", a.addresses[index])
	if exitCode != 1 || !strings.Contains(stderr, "format 3 is not supported") || a.hashTree(directory) != expectedHash {
		a.t.Fatalf("%s exited with %d, expected 1 for the format, and an unchanged directory:\n%s", binaryPath, exitCode, stderr)
	}
}

// foundWith starts a network of binaryPath on the 5 nodes from firstIndex on. It replaces the bootstrap peers in networkPath.
func (a *archive) foundWith(binaryPath, networkPath string, firstIndex int) {
	a.t.Helper()
	header, _, _ := strings.Cut(string(must(os.ReadFile(a.getPath("archive/network.toml")))), "bootstrap = ")
	a.writeFile(networkPath, header)
	for index := firstIndex; index < firstIndex+5; index++ {
		peer := a.requireSuccessOf(binaryPath, "id", "--data-dir", fmt.Sprint("node", index), "--advertise", a.addresses[index])
		a.requireSuccessOf(binaryPath, "network", "add-peer", peer, "--network", networkPath)
	}
	for index := firstIndex; index < firstIndex+5; index++ {
		a.restartNode(index, binaryPath, "--founder", "--network", networkPath)
	}
	for index := firstIndex; index < firstIndex+5; index++ {
		a.waitForStatus(index, `"caught_up":true`)
		a.waitForStatus(index, `"neighborhood_size":5`)
	}
}

func TestRollingUpgradeFromThePreviousRelease(t *testing.T) {
	if *previousBinaryPath == "" {
		t.Skip("-previous-binary is not set")
	}
	t.Parallel()
	const firstIndex, endIndex = 5, 10
	a := createArchive(t, endIndex)
	a.foundWith(*previousBinaryPath, "archive/network.toml", firstIndex)
	namedCID := a.putTextWith(*previousBinaryPath, "named", "--name", "letters")
	textsByCID := map[string]string{namedCID: "named"}
	for index := firstIndex; index < endIndex; index++ {
		a.restartNode(index, "")
		a.waitForStatus(index, `"caught_up":true`)
		text := fmt.Sprint("saved after the upgrade of node ", index)
		textsByCID[a.putTextWith(must(os.Executable()), text)] = text
		for cid, text := range textsByCID {
			a.requireText(*previousBinaryPath, cid, text)
		}
	}
	waitUntil(t, "the name resolves", func() bool { return a.buildCommand("resolve", "default/letters", "--timeout", "2s").Run() == nil })
	requireContains(t, a.run("resolve", "default/letters"), namedCID)
	a.requireUploadAndNotFound()
	a.requireRefusedDirectory(*previousBinaryPath, firstIndex)
	a.restartNode(firstIndex, "")
	a.waitForStatus(firstIndex, `"caught_up":true`)
}

func TestOutdatedRelease(t *testing.T) {
	if *outdatedBinaryPaths == "" {
		t.Skip("-outdated-binaries is not set")
	}
	for binaryPath := range strings.SplitSeq(*outdatedBinaryPaths, ",") {
		t.Run(filepath.Base(filepath.Dir(binaryPath)), func(t *testing.T) {
			t.Parallel()
			testOutdatedRelease(t, binaryPath)
		})
	}
}

// Nodes 0 to 4 run this build. Nodes 5 to 9 are outdated, and the only holders of one file.
func testOutdatedRelease(t *testing.T, binaryPath string) {
	a := createArchive(t, 10)
	countChunks := func(pattern string) int { return len(must(filepath.Glob(a.getPath(pattern + "/chunks/*-*")))) }
	a.foundWith(binaryPath, "outdated.toml", 5)
	outdatedCID := a.putTextWith(binaryPath, "outdated", "--network", "outdated.toml")
	for index := range 5 {
		a.restartNode(index, "", "--founder")
	}
	for index := range 5 {
		a.waitForStatus(index, `"caught_up":true`)
	}
	for index := 5; index < 10; index++ {
		a.restartNode(index, binaryPath)
	}
	a.waitForStatus(0, `"outdated_peer_count":5`)
	requireContains(t, a.run("status", "--data-dir", "node0"), "5 outdated")
	report, _ := a.buildCommand("network", "health", "--json").Output()
	requireContains(t, string(report), `"outdated_node_count":5`)

	outdatedChunkCount := countChunks("node[5-9]")
	a.requireText(binaryPath, outdatedCID, "outdated")
	a.requireText(binaryPath, a.putTextWith(must(os.Executable()), "current"), "current")
	if count := countChunks("node[5-9]"); count > outdatedChunkCount {
		t.Errorf("the outdated nodes have %d chunks after an upload, expected %d", count, outdatedChunkCount)
	}

	// With a current node down, only outdated ones could give the fifth receipt. Then, only current ones could.
	a.requireRefusedDirectory(binaryPath, 4)
	a.writeFile("input", "refused")
	a.runExpecting(5, "put", "input")
	a.restartNode(4, "")
	for index := 5; index < 10; index++ {
		a.stops[index](syscall.SIGTERM)
	}
	a.writeFile("input", "refused too")
	chunkCount := countChunks("node[0-4]")
	if _, stderr, exitCode := a.runBinary(binaryPath, "put", "input"); exitCode == 0 || countChunks("node[0-4]") > chunkCount {
		t.Errorf("the outdated put exited with %d, expected a failure and no new chunk:\n%s", exitCode, stderr)
	}
}
