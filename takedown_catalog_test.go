package lumen

import (
	"bytes"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/catalog"
)

func TestTakenDownFileWithTheSizeOfAnEntryIsNoMissingEntry(t *testing.T) {
	const size = 1020
	if !catalog.IsEntrySize(size) {
		t.Fatalf("%d is not the size of an entry", size)
	}
	runEmulatedArchive(t, 7, map[string]int{"a": 100}, func(t *testing.T, a *emulatedArchive) {
		a.cid = must(a.addClient().Put(t.Context(), bytes.NewReader(a.MakeData(size)), PutOptions{Publisher: a.Publisher, Name: "small"})).CID
		a.takeDown("")
		time.Sleep(15 * time.Minute) // The tables' cached copies expire.
		client, isListed := a.addClient(), false
		for entry, err := range client.ListCatalog(t.Context(), CatalogFilter{}) {
			if err != nil {
				t.Fatal(err)
			}
			isListed = isListed || entry.Name == "small"
		}
		if !isListed {
			t.Error("the entry of the taken-down file is not listed")
		}
	})
}
