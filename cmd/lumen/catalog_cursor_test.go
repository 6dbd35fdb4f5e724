//go:build unix

package main

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/lumen-archive/lumen"
)

func TestMetadataAndCursorsOnTheCommandLine(t *testing.T) {
	t.Parallel()
	d := startDevnet(t)
	type listing struct {
		Entries []lumen.CatalogEntry
		Cursor  string
	}
	d.writeFile("emma.txt", "Emma Woodhouse")
	for _, flags := range [][]string{{"title"}, {"a b=c"}, {"title=a", "--meta", "title=b"}, {"title=\xe9"}, {"title=" + strings.Repeat("a", 2048)}} {
		d.runExpecting(2, append([]string{"put", "emma.txt", "--meta"}, flags...)...)
	}
	cid := d.put("emma.txt", "--name", "emma", "--meta", "title=Emma; or, 1+1=2", "--meta", "creator=Austen, Jane")
	entry := decodeJSON[lumen.CatalogEntry](d.run("resolve", "default/emma", "--json"))
	if expected := map[string]string{"title": "Emma; or, 1+1=2", "creator": "Austen, Jane"}; !maps.Equal(entry.Metadata.ToMap(), expected) || time.Since(entry.PublishedAt).Abs() > time.Hour {
		t.Errorf("the entry is %+v, expected the present time and the metadata %q", entry, expected)
	}
	first := decodeJSON[listing](d.run("catalog", "--json", "--cursor-file", "seen.txt"))
	d.run("catalog", "add", cid, "--name", "novel", "--meta", "license=CC0-1.0")
	for _, flags := range [][]string{{"--since", first.Cursor, "--no-local-node"}, {"--cursor-file", "seen.txt", "--data-dir", d.nodes[0].DataDirectory}} {
		added := decodeJSON[listing](d.run(append([]string{"catalog", "--json"}, flags...)...)).Entries
		if len(first.Entries) != 1 || len(added) != 1 || added[0].Metadata.ToMap()["license"] != "CC0-1.0" {
			t.Errorf("%s: listed %+v and then %+v, expected one entry in each", flags[0], first.Entries, added)
		}
	}
	if output := d.run("catalog", "--cursor-file", "seen.txt"); output != "" {
		t.Errorf("with the updated file, the listing is %q, expected none", output)
	}
	d.runExpecting(2, "catalog", "--since", first.Cursor[1:])
	d.runExpecting(2, "catalog", "emma", "--since", first.Cursor)
}
