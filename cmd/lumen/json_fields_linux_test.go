package main

import (
	"bytes"
	"encoding/base64"
	"os"
	"testing"

	"github.com/lumen-archive/lumen"
)

func TestJSONHasTheDocumentedFields(t *testing.T) {
	t.Parallel()
	const name = "caf\xe9"
	d, expected := startDevnet(t, "--nodes", "5"), `"path_base64":"`+base64.StdEncoding.EncodeToString([]byte(name))+`"`
	d.writeFile("tree/"+name, "text")
	saved := decodeJSON[putOutput](d.run("put", "tree", "--json"))
	requireContains(t, d.run("check", saved.CID, "--json"), expected)
	requireContains(t, d.run("get", saved.CID+"/"+name, "--json"), expected, `"output_base64"`)

	var stderr bytes.Buffer
	export := d.buildCommand("receipts", "export", saved.CID, "--json")
	export.Stderr = &stderr
	must(0, export.Run())
	requireContains(t, stderr.String(), saved.CID)

	d.stop(os.Interrupt)
	d.deleteReplicas(saved.Chunks[0])
	d.startNodes("--nodes", "5")
	requireContains(t, d.runExpecting(4, "get", saved.CID, "--keep-going", "--timeout", "1s", "--json"), expected)
	if !newHealthOutput(lumen.ChunkHealth{IsRestored: true}).Restored {
		t.Error("a restored chunk lacks the field restored")
	}
}

func TestNoIgnoreFilesPublishesEveryEntry(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.writeFile("tree/.lumenignore", "*.txt\n")
	u.writeFile("tree/letter.txt", "text")
	requireContains(t, u.run("put", "tree", "--dry-run", "--no-ignore-files"), ".lumenignore", "letter.txt", "Excluded entries: 0")
}
