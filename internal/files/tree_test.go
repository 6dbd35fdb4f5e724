//go:build unix

package files

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/fstest"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/manifest"
)

// tree maps each path to "dir", "link:TARGET", "file:DATA" or "exec:DATA".
type tree map[string]string

func (entries tree) create(t *testing.T) string {
	root := t.TempDir()
	for name, description := range entries {
		path := filepath.Join(root, name)
		err := os.MkdirAll(filepath.Dir(path), 0o755)
		switch kind, data, _ := strings.Cut(description, ":"); kind {
		case "dir":
			err = os.MkdirAll(path, 0o755)
		case "link":
			err = os.Symlink(data, path)
		case "file":
			err = os.WriteFile(path, []byte(data), 0o644)
		case "exec":
			err = os.WriteFile(path, []byte(data), 0o755)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	return root
}

func readTree(root string) tree {
	entries := tree{}
	must(0, filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		switch name := must(filepath.Rel(root, path)); {
		case err != nil:
			return err
		case info.IsDir():
			entries[name] = "dir"
		case !info.Mode().IsRegular():
			entries[name] = "link:" + must(os.Readlink(path))
		case info.Mode()&0o100 != 0:
			entries[name] = "exec:" + string(must(os.ReadFile(path)))
		default:
			entries[name] = "file:" + string(must(os.ReadFile(path)))
		}
		return nil
	}))
	return entries
}

func putTree(t *testing.T, store *filestest.Store, source string) manifest.CID {
	return must(PutPath(t.Context(), store, source, PutOptions{Selection: Selection{Include: []string{"*"}}, OmitParity: true})).CID
}

func makeWideTree(fileCount, fileSize int) tree {
	entries := tree{}
	for index := range fileCount {
		name := fmt.Sprintf("d%d/e%d/%s%d", index%7, index%31, strings.Repeat("f", 150), index)
		entries[name] = "file:" + fmt.Sprint(index) + string(makeData(fileSize, byte(index)))
	}
	return entries
}

func TestTreeRoundTrip(t *testing.T) {
	entries := makeWideTree(1500, 100)
	maps.Copy(entries, tree{
		"empty": "file:", "void/inner": "dir", "run": "exec:#!/bin/sh", "d1!/x": "file:sorts before d1/ bytewise",
		"link": "link:d1/../run", "dangling": "link:/absent", "up": "link:..", `back\slash`: "file:b",
		"d1/one": "exec:" + string(makeData(manifest.MaxPackedSize+1, 1)), "d1/two": "file:" + string(makeData(chunk.MaxSize+1, 2)),
	})
	if runtime.GOOS == "linux" {
		entries["latin\xe9/\xff"] = "file:not UTF-8"
	}
	store, source := new(filestest.Store), entries.create(t)
	var saved chunkList
	var scanned ScanSummary
	result := must(PutPath(t.Context(), store, source, PutOptions{
		Selection: Selection{Include: []string{"dangling", "up"}}, OnChunk: saved.add,
		OnScan: func(summary ScanSummary) error {
			scanned = summary
			return nil
		},
	}))
	if len(saved) > 15 || result.Size != scanned.Size {
		t.Fatalf("%d chunks, %d bytes", len(saved), result.Size)
	}
	for _, path := range []string{"", "d1", "d1/two", "run", "empty", "void"} {
		output := filepath.Join(t.TempDir(), "output")
		must(GetPath(t.Context(), store, result.CID, output, GetOptions{Path: path}))
		if !maps.Equal(readTree(output), readTree(filepath.Join(source, path))) {
			t.Fatalf("path %q differs", path)
		}
		if siblings := must(os.ReadDir(filepath.Dir(output))); len(siblings) != 1 {
			t.Fatalf("path %q left %v", path, siblings)
		}
		if path == "" && putTree(t, store, output) != result.CID {
			t.Fatal("the copy has another CID")
		}
	}

	resolver := NewResolver(store, 0)
	large := must(resolver.Stat(t.Context(), result.CID, "d1/two"))
	if cid, ok := large.GetCID(); !ok || cid != putTree(t, store, filepath.Join(source, "d1/two")) {
		t.Fatal("a large file has another CID inside a directory")
	}
	for _, path := range []string{"dangling", "up", "../x", "run/x", "absent"} {
		if _, err := resolver.Stat(t.Context(), result.CID, path); !errors.Is(err, fs.ErrNotExist) {
			t.Fatalf("Stat(%q): got %v, expected ErrNotExist", path, err)
		}
	}
	chunkCount := 0
	walker := chunkWalker{resolver: resolver, visit: func(manifest.Link, manifest.CID) error {
		chunkCount++
		return nil
	}}
	must(0, walker.walkRoot(t.Context(), large.Root))
	if chunkCount != len(saved) {
		t.Fatalf("walked %d chunks, expected %d", chunkCount, len(saved))
	}
}

func TestFS(t *testing.T) {
	store := new(filestest.Store)
	cid := putTree(t, store, tree{"a/b/c": "file:deep", "a/empty": "file:", "d": "dir", "x": "exec:run", "l": "link:a/b/c"}.create(t))
	if err := fstest.TestFS(NewResolver(store, 0).FS(t.Context(), cid), "a/b/c", "a/empty", "d", "x", "l"); err != nil {
		t.Fatal(err)
	}
}

func TestReadingSmallFilesInSequenceTakesFewFetches(t *testing.T) {
	store, entries := new(filestest.Store), makeWideTree(1000, 100)
	view := NewResolver(store, 0).FS(t.Context(), putTree(t, store, entries.create(t)))
	for name, description := range entries {
		if "file:"+string(must(fs.ReadFile(view, name))) != description {
			t.Fatalf("%s differs", name)
		}
	}
	if count := len(store.TakeRequests()); count > 12 {
		t.Fatalf("%d fetches", count)
	}
}

func TestGetResumesAndRepairsPartialOutput(t *testing.T) {
	entries := makeWideTree(20, 400_000)
	large := makeData(3*chunk.MaxSize, 9)
	maps.Copy(entries, tree{"large": "file:" + string(large), "link": "link:large"})
	store, source := new(filestest.Store), entries.create(t)
	cid, output := putTree(t, store, source), filepath.Join(t.TempDir(), "output")

	// The last chunk of the large file fails once everything else is written.
	missingKey, restWritten := chunk.Sum(large[2*chunk.MaxSize:]), make(chan struct{})
	var hasFailed atomic.Bool
	store.BeforeFetch = func(_ context.Context, request download.Request) error {
		if request.Key == missingKey && !hasFailed.Swap(true) {
			<-restWritten
			return download.ErrTimeout
		}
		return nil
	}
	_, err := GetPath(t.Context(), store, cid, output, GetOptions{OnProgress: func(written, total int64) {
		if written == total-chunk.MaxSize {
			close(restWritten)
		}
	}})
	if _, statErr := os.Lstat(output); !errors.Is(err, download.ErrTimeout) || statErr == nil {
		t.Fatalf("error %v, output exists %t", err, statErr == nil)
	}
	file := must(os.OpenFile(must(filepath.Glob(output + PartialSuffix + "/*/large"))[0], os.O_WRONLY, 0))
	must(file.WriteAt([]byte("damage"), 5))
	must(0, file.Close())

	store.TakeRequests()
	must(GetPath(t.Context(), store, cid, output, GetOptions{}))
	if !maps.Equal(readTree(output), readTree(source)) {
		t.Fatal("the resumed tree differs")
	}
	// Two manifests, the damaged chunk and the missing chunk.
	if requests := store.TakeRequests(); len(requests) != 4 {
		t.Fatalf("%d fetches, expected 4", len(requests))
	}
}

func TestGetOverwritesOnlyOnRequest(t *testing.T) {
	store := new(filestest.Store)
	fileCID, directoryCID := putBytes(t, store, []byte("new")).CID, putTree(t, store, tree{"new": "file:"}.create(t))
	root := tree{"file": "file:old", "directory/old": "file:", "empty": "dir", "link": "link:file"}.create(t)
	get := func(cid manifest.CID, name string, overwrite bool) error {
		_, err := GetPath(t.Context(), store, cid, filepath.Join(root, name), GetOptions{Overwrite: overwrite})
		return err
	}
	before := readTree(root)
	if !errors.Is(get(fileCID, "file", false), fs.ErrExist) || !errors.Is(get(directoryCID, "directory", false), fs.ErrExist) ||
		!errors.Is(get(fileCID, "directory", true), ErrIsDirectory) || !errors.Is(get(directoryCID, "file", true), ErrNotDirectory) ||
		get(fileCID, "link", true) == nil || !maps.Equal(readTree(root), before) {
		t.Fatal("an output was replaced, or refused with the wrong error")
	}
	t.Chdir(filepath.Join(root, "directory"))
	if get(directoryCID, "directory", true) == nil || get(directoryCID, ".", true) == nil || !maps.Equal(readTree(root), before) {
		t.Fatal("the working directory or its parent was replaced")
	}
	t.Chdir(root)
	must(0, errors.Join(get(fileCID, "file", true), get(directoryCID, "directory", true), get(directoryCID, "empty", false)))
	expected := tree{".": "dir", "file": "file:new", "directory": "dir", "directory/new": "file:", "empty": "dir", "empty/new": "file:", "link": "link:file"}
	if actual := readTree(root); !maps.Equal(actual, expected) {
		t.Fatalf("got %v", actual)
	}
}

func TestPutRefusesSpecialFiles(t *testing.T) {
	source := t.TempDir()
	must(0, syscall.Mkfifo(filepath.Join(source, "pipe"), 0o600))
	if _, err := PutPath(t.Context(), new(filestest.Store), source, PutOptions{}); err == nil || !strings.Contains(err.Error(), "pipe") {
		t.Fatalf("got %v, expected an error that names the file", err)
	}
}

func TestGetRejectsInconsistentTrees(t *testing.T) {
	store, outside := new(filestest.Store), t.TempDir()
	addDirectory := func(entries ...manifest.Entry) manifest.Link {
		return addManifest(store, &manifest.Manifest{Type: manifest.TypeDirectory, Entries: entries})
	}
	addIndex := func(pages ...manifest.Page) manifest.Link {
		return addManifest(store, &manifest.Manifest{Type: manifest.TypeIndex, Pages: pages})
	}
	a, b, c := manifest.Position{Name: "a"}, manifest.Position{Name: "b"}, manifest.Position{Name: "c"}
	one, two := manifest.Totals{EntryCount: 1}, manifest.Totals{EntryCount: 2}
	leaf := addDirectory(manifest.Entry{Position: a})
	data := manifest.Link{CID: manifest.CID{Key: store.Add([]byte("data"))}, Size: 4}
	deepIndex, deepFile := leaf, data
	for range manifest.MaxDepth + 1 {
		deepIndex = addIndex(manifest.Page{First: a, Link: deepIndex, Totals: one})
		deepFile = addManifest(store, &manifest.Manifest{Type: manifest.TypeFile, Parts: []manifest.Content{{Link: deepFile, Size: 4}}})
	}
	cases := map[string]manifest.Link{
		"entry below a link": addDirectory(
			manifest.Entry{Position: a, Type: manifest.EntrySymlink, Target: outside},
			manifest.Entry{Position: manifest.Position{Directory: "a", Name: "x"}}),
		"missing parent": addDirectory(manifest.Entry{Position: manifest.Position{Directory: "a/b", Name: "x"}}),
		"repeated page":  addIndex(manifest.Page{First: a, Link: leaf, Totals: one}, manifest.Page{First: b, Link: leaf, Totals: one}),
		"overlapping pages": addIndex(
			manifest.Page{First: a, Link: addDirectory(manifest.Entry{Position: a}, manifest.Entry{Position: c}), Totals: two},
			manifest.Page{First: b, Link: addDirectory(manifest.Entry{Position: b}), Totals: one}),
		"wrong totals":      addIndex(manifest.Page{First: a, Link: leaf, Totals: two}),
		"directory as file": addDirectory(manifest.Entry{Position: a, Content: manifest.Content{Link: leaf, Size: 1}}),
		"wrong chunk size":  addDirectory(manifest.Entry{Position: a, Content: manifest.Content{Link: manifest.Link{CID: data.CID, Size: 9}, Size: 9}}),
		"deep index":        deepIndex,
		"deep file":         deepFile,
		"not a manifest":    {CID: manifest.CID{Key: data.CID.Key, IsManifest: true}},
	}
	for name, root := range cases {
		parent := t.TempDir()
		if _, err := GetPath(t.Context(), store, root.CID, filepath.Join(parent, "output"), GetOptions{}); !errors.Is(err, manifest.ErrInvalid) {
			t.Errorf("%s: got %v, expected ErrInvalid", name, err)
		}
		if len(readTree(parent))+len(readTree(outside)) != 2 {
			t.Errorf("%s: files remain", name)
		}
	}
}

// A case-insensitive file system reports a second spelling as existing, as this test's does for a
// name that the writer did not create.
func TestCollidingEntryIsNeverReused(t *testing.T) {
	outside := t.TempDir()
	root := must(os.OpenRoot(tree{"d/link": "link:" + outside, "d/file": "file:first"}.create(t)))
	defer root.Close()
	cursor := newDirectoryCursor(root)
	defer cursor.close()
	directoryErr := (&outputFile{position: manifest.Position{Directory: "d", Name: "link"}, mode: fs.ModeDir}).createDirectoryOrLink(cursor, "")
	fileErr := (&outputFile{position: manifest.Position{Directory: "d", Name: "file"}}).allocate(cursor, 0)
	if !errors.Is(directoryErr, ErrUnsupportedEntry) || !errors.Is(fileErr, ErrUnsupportedEntry) || !bytes.Equal(must(root.ReadFile("d/file")), []byte("first")) {
		t.Fatalf("got %v and %v, expected ErrUnsupportedEntry", directoryErr, fileErr)
	}
}
