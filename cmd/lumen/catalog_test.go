//go:build unix

package main

import (
	"flag"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/lumen-archive/lumen"
)

var firstReleasePath = flag.String("first-release", "", "lumen binary of the first release, which 40% of the nodes of TestRunningAnArchive then run")

func (d *devnet) restartWithFirstRelease(node *devnetNode) {
	must(0, syscall.Kill(node.PID, syscall.SIGKILL))
	waitUntil(d.t, "the node has exited", func() bool { return syscall.Kill(node.PID, 0) != nil })
	command := d.buildCommand("node", "--data-dir", node.DataDirectory, "--listen", node.Address, "--no-port-mapping")
	command.Path = *firstReleasePath
	d.start(command)
	node.PID = command.Process.Pid
	waitUntil(d.t, "the node runs", func() bool {
		_, err := lumen.ConnectNode(d.t.Context(), node.DataDirectory)
		return err == nil
	})
}

func TestRunningAnArchive(t *testing.T) {
	t.Parallel()
	d := startDevnet(t, "--protocol-versions", "1,2,3")
	if *firstReleasePath != "" {
		for _, node := range d.nodes[6:] {
			d.restartWithFirstRelease(node)
		}
	}
	d.run("publisher", "issue", "Lucia", "--root-key", "devnet/root.key", "-o", "lucia.key")
	d.run("publisher", "issue", "Moderator", "--moderator", "--root-key", "devnet/root.key", "-o", "moderator.key")
	d.writeFile("letters/a.txt", "first edition")
	d.writeRandomFile("letters/b.jpg", 100_000)
	first := d.put("letters", "--name", "letters", "--publisher-key", "lucia.key")
	must(0, syscall.Kill(d.nodes[9].PID, syscall.SIGKILL))
	d.writeFile("letters/a.txt", "second edition")
	second := d.put("letters", "--name", "letters", "--publisher-key", "lucia.key")
	unnamed := d.put("letters/a.txt")
	must(0, os.RemoveAll(d.getPath(".local")))
	must(0, syscall.Kill(d.nodes[8].PID, syscall.SIGSTOP))
	defer func() { _ = syscall.Kill(d.nodes[8].PID, syscall.SIGCONT) }()

	listing := d.run("catalog", "--json")
	entries := decodeJSON[struct{ Entries []lumen.CatalogEntry }](listing).Entries
	if len(entries) != 3 || entries[0].CID.String() != unnamed || entries[1].CID.String() != first || entries[2].Edition != 2 || strings.Contains(listing, "a.txt") {
		t.Fatalf("catalog: %s", listing)
	}
	ownClient, localNode := "--no-local-node", "--data-dir="+d.nodes[0].DataDirectory
	takeDown := func(expectedCode int, arguments ...string) string {
		return d.runExpecting(expectedCode, append([]string{"takedown", second + "/b.jpg", "--publisher-key", "moderator.key"}, arguments...)...)
	}
	d.runExpecting(5, "takedown", second+"/b.jpg", "--yes")
	takeDown(2, localNode)
	takeDown(3, "--undo", localNode)
	if preview := takeDown(0, "--yes", ownClient); !strings.Contains(preview, "edition 2 of Lucia/letters") || !strings.Contains(preview, "stay readable in "+first) {
		t.Errorf("the preview lacks the publisher, or the first edition's copy: %s", preview)
	}
	oldLocalNode := "--data-dir=" + d.nodes[6].DataDirectory // With -first-release, it has no catalog.
	for _, route := range []string{ownClient, localNode, oldLocalNode} {
		if resolved := d.run("resolve", "Lucia/letters", route); resolved != second+"\n" {
			t.Fatalf("%s: resolved to %s, expected %s", route, resolved, second)
		}
		d.runExpecting(3, "resolve", "Lucia/absent", route)
		d.runExpecting(6, "get", "Lucia/letters/b.jpg", route)
		if text := d.run("cat", "Lucia/letters/a.txt", route); text != "second edition" {
			t.Errorf("the other file of the pack is %q", text)
		}
	}
	url, _ := d.startGateway(localNode)
	waitForHTTPStatus(t, url+"lumen/Lucia/letters/b.jpg", http.StatusUnavailableForLegalReasons)
	takeDown(0, "--undo", localNode)
	d.run("get", "Lucia/letters", "-o", "copy")
	d.requireSameTree("copy", "letters")
	waitForHTTPStatus(t, url+"lumen/Lucia/letters/b.jpg", http.StatusOK)

	for _, name := range []string{"a/b", "", "latin-1 \xe9"} {
		d.runExpecting(2, "put", "letters", "--name", name)
	}
	d.run("catalog", "add", first, "--name", "old letters")
	if listing := d.run("ls", "default/old letters"); !strings.Contains(listing, "b.jpg") {
		t.Errorf("ls: %s", listing)
	}
	d.run("catalog", "check", "--min-replicas", "1", "--metrics-file", "catalog.prom")
	if metrics := string(must(os.ReadFile(d.getPath("catalog.prom")))); !strings.Contains(metrics, "lumen_catalog_entries 4\n") {
		t.Errorf("metrics: %s", metrics)
	}

	revocation := []string{"publisher", "revoke", "lucia.key", "--root-key", "devnet/root.key", "--last-valid"}
	d.runExpecting(2, append(revocation, "letters")...)
	d.run(append(revocation, "Lucia/Letters=1")...)
	if resolved := d.run("resolve", "Lucia/letters", localNode); resolved != first+"\n" {
		t.Errorf("with the cutoff only in the network file, the name resolved to %s, expected %s", resolved, first)
	}
	d.run("publisher", "announce")
	if resolved := d.run("resolve", "Lucia/letters", localNode); resolved != first+"\n" {
		t.Errorf("after the cutoff, the name resolved to %s, expected %s", resolved, first)
	}
	if listing := d.run("catalog", "--from", "Lucia/letters/"); strings.Count(listing, "(revoked key, void)") != 1 {
		t.Errorf("expected one void entry: %s", listing)
	}
	must(0, os.WriteFile(d.getPath("cutoffs.toml"), []byte(`last_valid = ["letters=0", "maps=0"]`), 0o600))
	d.run(append(revocation[:len(revocation)-1], "--config", "cutoffs.toml")...)
	d.run("publisher", "announce")
	d.runExpecting(3, "resolve", "Lucia/letters")
}

func waitForHTTPStatus(t *testing.T, url string, expected int) {
	t.Helper()
	waitUntil(t, "the gateway answers "+http.StatusText(expected), func() bool {
		status, _ := fetchURL(t, url)
		return status == expected
	})
}
