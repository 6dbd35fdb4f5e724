//go:build unix

package main

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/lumen-archive/lumen"
)

// absentCID names a chunk that no test stores.
const absentCID = "bafkr4iarceirceirceirceirceirceirceirceirceirceirceirceirce"

type errorOutput struct{ Error errorReport }

func requireContains(t *testing.T, text string, expected ...string) {
	t.Helper()
	for _, part := range expected {
		if !strings.Contains(text, part) {
			t.Fatalf("output lacks %q:\n%s", part, text)
		}
	}
}

func TestStoreAndFetch(t *testing.T) {
	t.Parallel()
	d := startDevnet(t, "--nodes", "7", "--protocol-versions", "1,2,3")
	d.writeRandomFile("tree/large", lumen.MaxChunkSize+1)
	d.writeFile("tree/a/b/small", "0123456789")
	d.writeFile("tree/empty", "")
	must(0, os.Symlink("a/b/small", d.getPath("tree/link")))
	must(0, os.Chmod(d.getPath("tree/empty"), 0o755))

	saved := decodeJSON[putOutput](d.run("put", "tree", "--json"))
	if saved.Size != lumen.MaxChunkSize+11 || len(saved.Chunks) != 5 {
		t.Fatalf("put printed %+v", saved)
	}
	for _, chunk := range saved.Chunks {
		signers := make(map[*devnetNode]bool)
		for _, receipt := range chunk.Receipts {
			signers[d.findNode(receipt.NodeID)] = true
		}
		if len(signers) < lumen.ReplicaCount {
			t.Fatalf("chunk %s has %d signers", chunk.Key, len(signers))
		}
	}
	d.run("get", saved.CID, "--output", "copy")
	d.requireSameTree("copy", "tree")
	requireContains(t, d.runExpecting(1, "get", saved.CID, "--output", "copy"), "lumen sync", "--overwrite would delete")
	d.run("get", saved.CID+"/a", "--output", "copy", "--overwrite")
	d.requireSameTree("copy", "tree/a")

	if actual := d.run("cat", saved.CID+"/link", "--offset", "2", "--length", "3"); actual != "234" {
		t.Fatalf("cat printed %q", actual)
	}
	requireContains(t, d.run("ls", saved.CID), "link -> a/b/small", "executable")
	if listing := decodeJSON[struct{ Entries []entryOutput }](d.run("ls", "-R", "--json", saved.CID)); len(listing.Entries) != 6 {
		t.Fatalf("ls printed %+v", listing)
	}
	emptyCID := d.put("-")
	if d.run("cat", emptyCID) != "" || d.put("tree/empty") != emptyCID {
		t.Fatal("the empty file differs")
	}

	for _, content := range []string{absentCID, saved.CID + "/absent"} {
		if report := decodeJSON[errorOutput](d.runExpecting(3, "get", content, "--output", "absent", "--json")).Error; report.Code != "not_found" {
			t.Fatalf("error is %+v", report)
		}
	}
	if remains := must(filepath.Glob(d.getPath("absent*"))); len(remains) > 0 {
		t.Fatalf("a failed get left %v", remains)
	}

	bundle := d.run("receipts", "export", saved.CID)
	d.writeFile("receipts.jsonl", bundle)
	d.writeFile("damaged.jsonl", strings.Replace(bundle, `"epoch":"`, `"epoch":"1`, 1))

	// Without a network file, a command takes the local node's.
	local := newUser(t, "LUMEN_DATA_DIR="+d.nodes[2].DataDirectory)
	local.run("get", saved.CID+"/large")
	must(0, os.Rename(local.getPath("large"), d.getPath("large")))
	d.requireSameTree("large", "tree/large")
	requireContains(t, local.run("status"), "Caught up", d.nodes[2].Address, "on version 1")
	requireContains(t, local.run("peers"), d.nodes[0].Address)
	requireContains(t, local.run("check", saved.CID), "All 5 chunks")

	if code := d.stop(os.Interrupt); code != 0 || syscall.Kill(d.nodes[0].PID, 0) == nil {
		t.Fatalf("devnet exited with %d, or left a node running", code)
	}
	requireContains(t, d.run("receipts", "verify", "receipts.jsonl"), "each of 5 chunks")
	requireContains(t, d.runExpecting(1, "receipts", "verify", "damaged.jsonl"), "line 2", "wrong signature")
	local.runExpecting(1, "status")
	d.runExpecting(4, "cat", saved.CID+"/link", "--timeout", "300ms")

	d.startNodes("--nodes", "7")
	d.run("get", saved.CID, "--output", "restarted")
	d.requireSameTree("restarted", "tree")
}

func TestFetchSurvivesFourSigners(t *testing.T) {
	for name, signal := range map[string]syscall.Signal{"killed": syscall.SIGKILL, "paused": syscall.SIGSTOP} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := startDevnet(t, "--nodes", "7")
			d.writeRandomFile("file", lumen.MaxChunkSize+100_000)
			saved := decodeJSON[putOutput](d.run("put", "file", "--json"))
			d.signalSigners(saved.Chunks[len(saved.Chunks)-1], 4, signal)
			d.run("get", saved.CID, "--output", "copy")
			d.requireSameTree("copy", "file")
		})
	}
}

func TestDrain(t *testing.T) {
	t.Parallel()
	d := startDevnet(t, "--nodes", "6")
	d.writeRandomFile("file", 50_000)
	saved := decodeJSON[putOutput](d.run("put", "file", "--json"))
	drained := d.findNode(saved.Chunks[0].Receipts[0].NodeID)
	requireContains(t, d.run("drain", "--data-dir", drained.DataDirectory), "0 chunks")
	if report := d.run("check", saved.CID, "--json"); strings.Contains(report, drained.ID) {
		t.Fatalf("the drained node is still a holder: %s", report)
	}
}

// startShortDevnet stores one chunk, and leaves it with 4 live replicas.
func startShortDevnet(t *testing.T) (d *devnet, cid string) {
	d = startDevnet(t, "--nodes", "6")
	d.writeRandomFile("file", 50_000)
	saved := decodeJSON[putOutput](d.run("put", "file", "--json"))
	d.signalSigners(saved.Chunks[0], len(saved.Chunks[0].Receipts)-4, syscall.SIGKILL)
	return d, saved.CID
}

func TestCheckRepairs(t *testing.T) {
	t.Parallel()
	d, cid := startShortDevnet(t)
	requireContains(t, d.run("check", cid, "--repair"), "5 live replicas after repair")
}

func TestCheckReportsShortChunks(t *testing.T) {
	t.Parallel()
	d, cid := startShortDevnet(t)
	short := decodeJSON[struct {
		lumen.CheckResult
		errorOutput
	}](d.runExpecting(1, "check", cid, "--json"))
	if short.ShortCount != 1 || short.MinLiveReplicas != 4 || short.Error.Code != "under_replicated" {
		t.Fatalf("check printed %+v", short)
	}
}

func TestPublishers(t *testing.T) {
	t.Parallel()
	d := startDevnet(t, "--nodes", "5")
	d.writeFile("first", "first")
	d.run("network", "create", "--dir", "other")
	requireContains(t, d.runExpecting(5, "put", "first", "--publisher-key", "other/publisher.key"), "write refused")
	requireContains(t, d.runExpecting(5, "put", "first", "--publisher-key", d.getPath(".config/lumen/publisher.key")), "--publisher-key")
	key := strings.TrimSpace(d.run("publisher", "issue", "Lucia", "--root-key", "devnet/root.key", "--output", "lucia.key"))
	d.put("first", "--publisher-key", "lucia.key")

	d.writeFile("new.toml", string(must(os.ReadFile(d.getPath("devnet/network.toml")))))
	requireContains(t, d.run("publisher", "revoke", "lucia.key", "--root-key", "devnet/root.key", "--network", "new.toml"), key)
	d.run("publisher", "announce", "--network", "new.toml")
	// The revoked publisher still has the old network file, so only the nodes can refuse.
	d.writeFile("second", "second")
	requireContains(t, d.runExpecting(5, "put", "second", "--publisher-key", "lucia.key"), "revoked")
	d.put("second")
}
