//go:build unix

package main

import (
	"os"
	"strings"
	"testing"
)

func TestNamesInReceiptsAndUndo(t *testing.T) {
	t.Parallel()
	d := startDevnet(t)
	for _, name := range []string{"a/b", "..", " "} {
		d.runExpecting(2, "publisher", "issue", name, "--root-key", "devnet/root.key", "-o", "invalid.key")
	}
	d.run("publisher", "issue", "Moderator", "--moderator", "--root-key", "devnet/root.key", "-o", "moderator.key")
	d.writeFile("letters/a.txt", "kept")
	d.writeFile("letters/b.txt", "removed")
	first := d.put("letters", "--name", "letters")
	if receipts := d.run("receipts", "export", "default/letters"); !strings.Contains(receipts, first) {
		t.Errorf("the receipts lack %s: %.200s", first, receipts)
	}
	d.run("takedown", "default/letters/b.txt", "--publisher-key", "moderator.key", "--yes")
	must(0, os.Remove(d.getPath("letters/b.txt")))
	d.put("letters", "--name", "letters")
	undo := []string{"takedown", "default/letters/b.txt", "--publisher-key", "moderator.key", "--undo"}
	if output := d.run(undo...); !strings.Contains(output, first) {
		t.Errorf("undo printed %q, expected the CID %s", output, first)
	}
	d.runExpecting(3, undo...)
}
