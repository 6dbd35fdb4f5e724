//go:build unix

package files

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/manifest"
)

func TestAuditNamesAFileWhoseManifestIsLost(t *testing.T) {
	source, store := tree{"small": "file:x"}.create(t), new(filestest.Store)
	must(0, os.WriteFile(filepath.Join(source, "large"), getProtectedData()[:18e6], 0o644))
	cid := must(PutPath(t.Context(), store, source, PutOptions{OmitParity: true})).CID
	lost := must(NewResolver(store, 0).Stat(t.Context(), cid, "large")).Content.Link.CID.Key
	store.Remove(lost)
	files := auditPath(t, store, cid, "", false)
	if large := files["large"]; len(files) != 2 || files["small"].Margin != 0 || large.Margin != -1 || !slices.Equal(large.LostChunks, []chunk.Key{lost}) {
		t.Fatalf("got %+v", files)
	}
}

func TestLostPageAffectsOnlyItsOwnEntries(t *testing.T) {
	entries, store := tree{}, new(filestest.Store)
	for index := range 1500 {
		entries[fmt.Sprintf("top/%d/%d/%0200d", index%3, index%7, index)] = "file:x"
	}
	cid := putTree(t, store, entries.create(t))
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
		options := GetOptions{Path: []string{"", "top"}[index%2], OnSkip: func(path string, _ error) { skipped = append(skipped, path) }}
		output := filepath.Join(t.TempDir(), "output")
		_, err := GetPath(t.Context(), store, cid, filepath.Join(output, options.Path), options)
		writtenCount := len(must(filepath.Glob(output + "/top/*/*/*")))
		if !errors.Is(err, ErrIncomplete) || writtenCount != expectedCount || !slices.Equal(skipped, []string{page.First.Path()}) {
			t.Errorf("page %d: wrote %d files, expected %d; skipped %q: %v", index, writtenCount, expectedCount, skipped, err)
		}
		if _, err := GetPath(t.Context(), store, cid, output+"2", GetOptions{}); !isUnavailable(err) || errors.Is(err, ErrIncomplete) {
			t.Errorf("page %d: without OnSkip, got %v", index, err)
		}
		if files := auditPath(t, store, cid, "", false); len(files) != expectedCount+1 || int64(files[page.First.Path()].UnnamedCount) != page.Totals.EntryCount-1 {
			t.Errorf("page %d: the audit reported %d files, expected %d and the page", index, len(files), expectedCount)
		}
		store.Add(data)
	}
}

func TestLostPageDoesNotMakeALinkAParent(t *testing.T) {
	parents := parentStack{directories: []parentDirectory{{}}, lostPages: []lostPage{{
		Page: manifest.Page{First: manifest.Position{Name: "m"}}, limit: &manifest.Position{Directory: "link", Name: "file"},
	}}}
	must(parents.add(manifest.Entry{Position: manifest.Position{Name: "link"}, Type: manifest.EntrySymlink}))
	if _, err := parents.add(manifest.Entry{Position: manifest.Position{Directory: "link", Name: "file"}}); !errors.Is(err, manifest.ErrInvalid) {
		t.Fatalf("got %v, expected manifest.ErrInvalid", err)
	}
}

func TestKeepGoingResumesWithoutThePageOfItsDirectories(t *testing.T) {
	entries, store := tree{}, new(filestest.Store)
	for index := range 1500 {
		entries[fmt.Sprintf("%d/%0200d", index%3, index)] = "file:x"
	}
	cid, output := putTree(t, store, entries.create(t)), filepath.Join(t.TempDir(), "output")
	root, _ := store.Get(cid.Key)
	lost := must(manifest.Decode(root)).Pages[0]

	// The first download has every entry, and one of its own, when it fails.
	partial := must(openPartialOutput(output, must(NewResolver(store, 0).Stat(t.Context(), cid, ""))))
	must(GetPath(t.Context(), store, cid, filepath.Join(partial.path, partial.name), GetOptions{}))
	must(0, errors.Join(os.Mkdir(filepath.Join(partial.path, partial.name, "stale"), 0o755), partial.close()))
	store.Remove(lost.Link.CID.Key)
	store.TakeRequests()

	_, err := GetPath(t.Context(), store, cid, output, GetOptions{OnSkip: func(string, error) {}})
	writtenCount, expectedCount := len(must(filepath.Glob(output+"/*/*"))), len(entries)-int(lost.Totals.Size)
	if _, statErr := os.Stat(filepath.Join(output, "stale")); !errors.Is(err, ErrIncomplete) || writtenCount != expectedCount || statErr == nil {
		t.Errorf("wrote %d files, expected %d; the stale directory remains: %t; %v", writtenCount, expectedCount, statErr == nil, err)
	}
	if count := len(store.TakeRequests()); count > 50 {
		t.Errorf("%d fetches, expected none for each entry of the lost page", count)
	}
	if _, err := NewResolver(store, 0).Stat(t.Context(), cid, fmt.Sprintf("2/%0200d", 1499)); err != nil {
		t.Errorf("a file in an intact page: %v", err)
	}
	if _, err := NewResolver(store, 0).Stat(t.Context(), cid, "2/absent"); !isUnavailable(err) {
		t.Errorf("an absent name below the lost page: %v", err)
	}
}

func TestPathWaitsForAtMostTwoLostPages(t *testing.T) {
	entries, store, directory := tree{}, new(filestest.Store), ""
	for range 6 {
		directory += "z/"
		for index := range 700 {
			entries[fmt.Sprintf("%s%0200d", directory, index)] = "file:x"
		}
	}
	cid := putTree(t, store, entries.create(t))
	root, _ := store.Get(cid.Key)
	lostKeys := make(map[chunk.Key]bool)
	for _, page := range must(manifest.Decode(root)).Pages {
		store.Remove(page.Link.CID.Key)
		lostKeys[page.Link.CID.Key] = true
	}
	store.TakeRequests()
	_, err := NewResolver(store, 0).Stat(t.Context(), cid, fmt.Sprintf("%s%0200d", directory, 699))
	requestedKeys := make(map[chunk.Key]bool)
	for _, request := range store.TakeRequests() {
		if lostKeys[request.Key] {
			requestedKeys[request.Key] = true
		}
	}
	if !isUnavailable(err) || len(requestedKeys) > 2 {
		t.Errorf("requested %d of %d lost pages, expected at most 2; error %v", len(requestedKeys), len(lostKeys), err)
	}
}

func TestKeepGoingReadsADirectoryWhoseOwnEntryIsLost(t *testing.T) {
	store, contents := new(filestest.Store), map[string][]byte{"directory/last": {1}}
	for index := range 2000 {
		contents[fmt.Sprintf("directory/%0200d", index)] = nil
	}
	cid := putContents(t, store, contents)
	rootData, _ := store.Get(cid.Key)
	store.Remove(must(manifest.Decode(rootData)).Pages[0].Link.CID.Key)
	for path, expectedErr := range map[string]error{"directory/": ErrIncomplete, "direct": download.ErrNotFound, "link/../directory": download.ErrNotFound} {
		output := filepath.Join(t.TempDir(), "output")
		_, err := GetPath(t.Context(), store, cid, output, GetOptions{Path: path, OnSkip: func(string, error) {}})
		if data, _ := os.ReadFile(filepath.Join(output, "last")); !errors.Is(err, expectedErr) || (len(data) == 1) != errors.Is(expectedErr, ErrIncomplete) {
			t.Errorf("%s: wrote %d bytes with error %v, expected %v", path, len(data), err, expectedErr)
		}
	}
}
