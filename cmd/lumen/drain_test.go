//go:build unix

package main

import (
	"syscall"
	"testing"
)

func TestDrainLastsUntilCanceled(t *testing.T) {
	t.Parallel()
	d := startDevnet(t, "--nodes", "6")
	d.writeRandomFile("file", 50_000)
	saved := decodeJSON[putOutput](d.run("put", "file", "--json"))
	first, second := d.findNode(saved.Chunks[0].Receipts[0].NodeID), d.findNode(saved.Chunks[0].Receipts[1].NodeID)
	requireContains(t, d.run("drain", "--data-dir", first.DataDirectory), "drain --cancel")
	d.stop(syscall.SIGTERM)
	d.startNodes("--nodes", "6")

	// The second node has 5 others for its chunk only if the first accepts it.
	requireContains(t, d.runExpecting(5, "drain", "--data-dir", second.DataDirectory), "4 of 5 receipts")
	d.runExpecting(2, "drain", "--cancel", "--keep", "1MB", "--data-dir", first.DataDirectory)
	requireContains(t, d.run("drain", "--cancel", "--data-dir", first.DataDirectory), "accepts chunks again")
	requireContains(t, d.run("drain", "--data-dir", second.DataDirectory), "0 chunks")
	requireContains(t, d.run("check", saved.CID, "--json"), first.ID)
}
