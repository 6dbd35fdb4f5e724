package storeddata_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lumen-archive/lumen"
)

// printedEntry is an entry in the JSON output of a5fea08.
type printedEntry struct {
	Publisher, Name, CID string
	Edition              uint64
	Size                 int64
	PublicKey            string `json:"public_key"`
	Revoked, Void        bool
}

func newPrintedEntry(entry lumen.CatalogEntry) (printed printedEntry) {
	must(0, json.Unmarshal(must(json.Marshal(entry)), &printed))
	return printed
}

func TestSecondReleaseKeepsItsCatalog(t *testing.T) {
	runReleasedDevnet(t, secondRelease, func(t *testing.T, d *releasedDevnet) {
		var entries []string
		for entry, err := range d.startNetwork().ListCatalog(t.Context(), lumen.CatalogFilter{}) {
			must(0, err)
			entries = append(entries, fmt.Sprintf("%s/%s %d revoked=%t void=%t", entry.Publisher, entry.Name, entry.Edition, entry.IsRevoked, entry.IsVoid))
		}
		slices.Sort(entries)
		if expected := []string{
			"default/ 0 revoked=false void=false", "default/ 0 revoked=false void=false", "default/letters 1 revoked=false void=false",
			"default/letters 2 revoked=false void=false", "former/kept 1 revoked=true void=false", "voided/void 1 revoked=true void=true",
		}; !slices.Equal(entries, expected) {
			t.Errorf("catalog entries %q, expected %q", entries, expected)
		}
	})
}

func TestThirdReleaseKeepsItsCatalogAndNames(t *testing.T) {
	runReleasedDevnet(t, thirdRelease, func(t *testing.T, d *releasedDevnet) {
		client := d.startNetwork()
		var listing struct{ Entries []printedEntry }
		must(0, json.Unmarshal(must(os.ReadFile(filepath.Join(d.directory, "expected", "catalog.json"))), &listing))
		unlisted := slices.Clone(listing.Entries)
		for entry, err := range client.ListCatalog(t.Context(), lumen.CatalogFilter{}) {
			must(0, err)
			if index := slices.Index(unlisted, newPrintedEntry(entry)); index >= 0 {
				unlisted = slices.Delete(unlisted, index, index+1)
			} else {
				t.Errorf("the listing has %+v, expected only %+v", entry, listing.Entries)
			}
		}
		if len(unlisted) > 0 || len(listing.Entries) == 0 {
			t.Errorf("of %d entries, the listing lacks %+v", len(listing.Entries), unlisted)
		}

		for line := range bytes.Lines(must(os.ReadFile(filepath.Join(d.directory, "expected", "resolve.jsonl")))) {
			var expected struct {
				Query string
				Entry printedEntry
			}
			must(0, json.Unmarshal(line, &expected))
			publisher, name, _ := strings.Cut(expected.Query, "/")
			entry, err := client.ResolveName(t.Context(), publisher, name)
			if err != nil || newPrintedEntry(entry) != expected.Entry {
				t.Fatalf("%s resolves to %+v with error %v, expected %+v", expected.Query, entry, err, expected.Entry)
			}
			if entry.CID.String() != releasedTreeCID {
				must(readContent(t, client, entry.CID))
			}
		}
	})
}
