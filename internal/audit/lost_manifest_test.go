//go:build unix

package audit_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/contenttest"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/ingest"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/output"
)

func TestAuditNamesAFileWhoseManifestIsLost(t *testing.T) {
	source, store := filestest.Tree{"small": "file:x"}.Create(t), new(filestest.Store)
	must(0, os.WriteFile(filepath.Join(source, "large"), contenttest.GetProtectedData()[:18e6], 0o644))
	cid := must(ingest.PutPath(t.Context(), store, source, ingest.PutOptions{OmitParity: true})).CID
	lost := must(files.NewResolver(store, 0).Stat(t.Context(), cid, "large")).Content.Link.CID.Key
	store.Remove(lost)
	files := contenttest.AuditPath(t, store, cid, "", false)
	if large := files["large"]; len(files) != 2 || files["small"].Margin != 0 || large.Margin != -1 || !slices.Equal(large.LostChunks, []chunk.Key{lost}) {
		t.Fatalf("got %+v", files)
	}
}

func TestLostPageAffectsOnlyItsOwnEntries(t *testing.T) {
	entries, store := filestest.Tree{}, new(filestest.Store)
	for index := range 1500 {
		entries[fmt.Sprintf("top/%d/%d/%0200d", index%3, index%7, index)] = "file:x"
	}
	cid := contenttest.PutTree(t, store, entries.Create(t))
	root, _ := store.Get(cid.Key)
	pages := must(manifest.Decode(root)).Pages
	if len(pages) < 3 {
		t.Fatalf("the tree has %d pages, expected at least 3", len(pages))
	}
	for index, page := range pages {
		data, _ := store.Get(page.Link.CID.Key)
		store.Remove(page.Link.CID.Key)
		expectedCount := len(entries) - int(page.Totals.Size) // Each file has one byte.

		var skipped []string
		options := output.GetOptions{Path: []string{"", "top"}[index%2], OnSkip: func(path string, _ error) { skipped = append(skipped, path) }}
		destination := filepath.Join(t.TempDir(), "output")
		_, err := output.GetPath(t.Context(), store, cid, filepath.Join(destination, options.Path), options)
		writtenCount := len(must(filepath.Glob(destination + "/top/*/*/*")))
		if !errors.Is(err, output.ErrIncomplete) || writtenCount != expectedCount || !slices.Equal(skipped, []string{page.First.Path()}) {
			t.Errorf("page %d: wrote %d files, expected %d; skipped %q: %v", index, writtenCount, expectedCount, skipped, err)
		}
		if _, err := output.GetPath(t.Context(), store, cid, destination+"2", output.GetOptions{}); !files.IsUnavailable(err) || errors.Is(err, output.ErrIncomplete) {
			t.Errorf("page %d: without OnSkip, got %v", index, err)
		}
		if files := contenttest.AuditPath(t, store, cid, "", false); len(files) != expectedCount+1 || int64(files[page.First.Path()].UnnamedCount) != page.Totals.EntryCount-1 {
			t.Errorf("page %d: the audit reported %d files, expected %d and the page", index, len(files), expectedCount)
		}
		store.Add(data)
	}
}

func TestPathWaitsForAtMostTwoLostPages(t *testing.T) {
	entries, store, directory := filestest.Tree{}, new(filestest.Store), ""
	for range 6 {
		directory += "z/"
		for index := range 700 {
			entries[fmt.Sprintf("%s%0200d", directory, index)] = "file:x"
		}
	}
	cid := contenttest.PutTree(t, store, entries.Create(t))
	root, _ := store.Get(cid.Key)
	lostKeys := make(map[chunk.Key]bool)
	for _, page := range must(manifest.Decode(root)).Pages {
		store.Remove(page.Link.CID.Key)
		lostKeys[page.Link.CID.Key] = true
	}
	store.TakeRequests()
	_, err := files.NewResolver(store, 0).Stat(t.Context(), cid, fmt.Sprintf("%s%0200d", directory, 699))
	requestedKeys := make(map[chunk.Key]bool)
	for _, request := range store.TakeRequests() {
		if lostKeys[request.Key] {
			requestedKeys[request.Key] = true
		}
	}
	if !files.IsUnavailable(err) || len(requestedKeys) > 2 {
		t.Errorf("requested %d of %d lost pages, expected at most 2; error %v", len(requestedKeys), len(lostKeys), err)
	}
}

func TestKeepGoingReadsADirectoryWhoseOwnEntryIsLost(t *testing.T) {
	store, contents := new(filestest.Store), map[string][]byte{"directory/last": {1}}
	for index := range 2000 {
		contents[fmt.Sprintf("directory/%0200d", index)] = nil
	}
	cid := contenttest.PutContents(t, store, contents)
	rootData, _ := store.Get(cid.Key)
	store.Remove(must(manifest.Decode(rootData)).Pages[0].Link.CID.Key)
	for path, expectedErr := range map[string]error{"directory/": output.ErrIncomplete, "direct": download.ErrNotFound, "link/../directory": download.ErrNotFound} {
		destination := filepath.Join(t.TempDir(), "output")
		_, err := output.GetPath(t.Context(), store, cid, destination, output.GetOptions{Path: path, OnSkip: func(string, error) {}})
		if data, _ := os.ReadFile(filepath.Join(destination, "last")); !errors.Is(err, expectedErr) || (len(data) == 1) != errors.Is(expectedErr, output.ErrIncomplete) {
			t.Errorf("%s: wrote %d bytes with error %v, expected %v", path, len(data), err, expectedErr)
		}
	}
}
