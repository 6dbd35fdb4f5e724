//go:build unix

package files_test

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"testing/fstest"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/contenttest"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/ingest"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/output"
	"github.com/lumen-archive/lumen/internal/source"
)

func TestTreeRoundTrip(t *testing.T) {
	entries := filestest.MakeWideTree(1500, 100)
	maps.Copy(entries, filestest.Tree{
		"empty": "file:", "void/inner": "dir", "run": "exec:#!/bin/sh", "d1!/x": "file:sorts before d1/ bytewise",
		"link": "link:d1/../run", "dangling": "link:/absent", "up": "link:..", `back\slash`: "file:b",
		"d1/one": "exec:" + string(filestest.MakeData(manifest.MaxPackedSize+1, 1)), "d1/two": "file:" + string(filestest.MakeData(chunk.MaxSize+1, 2)),
	})
	if runtime.GOOS == "linux" {
		entries["latin\xe9/\xff"] = "file:not UTF-8"
	}
	store, sourcePath := new(filestest.Store), entries.Create(t)
	var saved chunkList
	var scanned source.ScanSummary
	result := must(ingest.PutPath(t.Context(), store, sourcePath, ingest.PutOptions{
		Selection: source.Selection{Include: []string{"dangling", "up"}}, OnChunk: saved.add,
		OnScan: func(summary source.ScanSummary) error {
			scanned = summary
			return nil
		},
	}))
	if len(saved) > 15 || result.Size != scanned.Size {
		t.Fatalf("%d chunks, %d bytes", len(saved), result.Size)
	}
	for _, path := range []string{"", "d1", "d1/two", "run", "empty", "void"} {
		destination := filepath.Join(t.TempDir(), "output")
		must(output.GetPath(t.Context(), store, result.CID, destination, output.GetOptions{Path: path}))
		if !maps.Equal(filestest.ReadTree(destination), filestest.ReadTree(filepath.Join(sourcePath, path))) {
			t.Fatalf("path %q differs", path)
		}
		if siblings := must(os.ReadDir(filepath.Dir(destination))); len(siblings) != 1 {
			t.Fatalf("path %q left %v", path, siblings)
		}
		if path == "" && contenttest.PutTree(t, store, destination) != result.CID {
			t.Fatal("the copy has another CID")
		}
	}

	resolver := files.NewResolver(store, 0)
	large := must(resolver.Stat(t.Context(), result.CID, "d1/two"))
	if cid, ok := large.GetCID(); !ok || cid != contenttest.PutTree(t, store, filepath.Join(sourcePath, "d1/two")) {
		t.Fatal("a large file has another CID inside a directory")
	}
	for _, path := range []string{"dangling", "up", "../x", "run/x", "absent"} {
		if _, err := resolver.Stat(t.Context(), result.CID, path); !errors.Is(err, fs.ErrNotExist) {
			t.Fatalf("Stat(%q): got %v, expected ErrNotExist", path, err)
		}
	}
	chunkCount := 0
	walker := files.ChunkWalker{Resolver: resolver, Visit: func(manifest.Link, manifest.CID) error {
		chunkCount++
		return nil
	}}
	must(0, walker.WalkRoot(t.Context(), large.Root))
	if chunkCount != len(saved) {
		t.Fatalf("walked %d chunks, expected %d", chunkCount, len(saved))
	}
}

func TestFS(t *testing.T) {
	store := new(filestest.Store)
	cid := contenttest.PutTree(t, store, filestest.Tree{"a/b/c": "file:deep", "a/empty": "file:", "d": "dir", "x": "exec:run", "l": "link:a/b/c"}.Create(t))
	if err := fstest.TestFS(files.NewResolver(store, 0).FS(t.Context(), cid), "a/b/c", "a/empty", "d", "x", "l"); err != nil {
		t.Fatal(err)
	}
}

func TestReadingSmallFilesInSequenceTakesFewFetches(t *testing.T) {
	store, entries := new(filestest.Store), filestest.MakeWideTree(1000, 100)
	view := files.NewResolver(store, 0).FS(t.Context(), contenttest.PutTree(t, store, entries.Create(t)))
	for name, description := range entries {
		if "file:"+string(must(fs.ReadFile(view, name))) != description {
			t.Fatalf("%s differs", name)
		}
	}
	if count := len(store.TakeRequests()); count > 12 {
		t.Fatalf("%d fetches", count)
	}
}
