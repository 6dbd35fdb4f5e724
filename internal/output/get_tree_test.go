//go:build unix

package output

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/localfs"
	"github.com/lumen-archive/lumen/internal/manifest"
)

func TestGetResumesAndRepairsPartialOutput(t *testing.T) {
	entries := filestest.MakeWideTree(20, 400_000)
	large := filestest.MakeData(3*chunk.MaxSize, 9)
	maps.Copy(entries, filestest.Tree{"large": "file:" + string(large), "link": "link:large"})
	store, source := new(filestest.Store), entries.Create(t)
	cid, output := putTree(t, store, source), filepath.Join(t.TempDir(), "output")

	// The last chunk of the large file fails once everything else is written.
	missingKey, restWritten := chunk.Sum(large[2*chunk.MaxSize:]), make(chan struct{})
	var hasFailed atomic.Bool
	store.BeforeFetch.Set(func(_ context.Context, request download.Request) error {
		if request.Key == missingKey && !hasFailed.Swap(true) {
			<-restWritten
			return download.ErrTimeout
		}
		return nil
	})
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
	if !maps.Equal(filestest.ReadTree(output), filestest.ReadTree(source)) {
		t.Fatal("the resumed tree differs")
	}
	// Two manifests, the damaged chunk and the missing chunk.
	if requests := store.TakeRequests(); len(requests) != 4 {
		t.Fatalf("%d fetches, expected 4", len(requests))
	}
}

func TestGetOverwritesOnlyOnRequest(t *testing.T) {
	store := new(filestest.Store)
	fileCID, directoryCID := putBytes(t, store, []byte("new")).CID, putTree(t, store, filestest.Tree{"new": "file:"}.Create(t))
	root := filestest.Tree{"file": "file:old", "directory/old": "file:", "empty": "dir", "link": "link:file"}.Create(t)
	get := func(cid manifest.CID, name string, overwrite bool) error {
		_, err := GetPath(t.Context(), store, cid, filepath.Join(root, name), GetOptions{Overwrite: overwrite})
		return err
	}
	before := filestest.ReadTree(root)
	if !errors.Is(get(fileCID, "file", false), fs.ErrExist) || !errors.Is(get(directoryCID, "directory", false), fs.ErrExist) ||
		!errors.Is(get(fileCID, "directory", true), files.ErrIsDirectory) || !errors.Is(get(directoryCID, "file", true), files.ErrNotDirectory) ||
		get(fileCID, "link", true) == nil || !maps.Equal(filestest.ReadTree(root), before) {
		t.Fatal("an output was replaced, or refused with the wrong error")
	}
	t.Chdir(filepath.Join(root, "directory"))
	if get(directoryCID, "directory", true) == nil || get(directoryCID, ".", true) == nil || !maps.Equal(filestest.ReadTree(root), before) {
		t.Fatal("the working directory or its parent was replaced")
	}
	t.Chdir(root)
	must(0, errors.Join(get(fileCID, "file", true), get(directoryCID, "directory", true), get(directoryCID, "empty", false)))
	expected := filestest.Tree{".": "dir", "file": "file:new", "directory": "dir", "directory/new": "file:", "empty": "dir", "empty/new": "file:", "link": "link:file"}
	if actual := filestest.ReadTree(root); !maps.Equal(actual, expected) {
		t.Fatalf("got %v", actual)
	}
}

func TestGetRejectsInconsistentTrees(t *testing.T) {
	store, outside := new(filestest.Store), t.TempDir()
	addDirectory := func(entries ...manifest.Entry) manifest.Link {
		return filestest.AddManifest(store, &manifest.Manifest{Type: manifest.TypeDirectory, Entries: entries})
	}
	addIndex := func(pages ...manifest.Page) manifest.Link {
		return filestest.AddManifest(store, &manifest.Manifest{Type: manifest.TypeIndex, Pages: pages})
	}
	a, b, c := manifest.Position{Name: "a"}, manifest.Position{Name: "b"}, manifest.Position{Name: "c"}
	one, two := manifest.Totals{EntryCount: 1}, manifest.Totals{EntryCount: 2}
	leaf := addDirectory(manifest.Entry{Position: a})
	data := manifest.Link{CID: manifest.CID{Key: store.Add([]byte("data"))}, Size: 4}
	deepIndex, deepFile := leaf, data
	for range manifest.MaxDepth + 1 {
		deepIndex = addIndex(manifest.Page{First: a, Link: deepIndex, Totals: one})
		deepFile = filestest.AddManifest(store, &manifest.Manifest{Type: manifest.TypeFile, Parts: []manifest.Content{{Link: deepFile, Size: 4}}})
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
		if len(filestest.ReadTree(parent))+len(filestest.ReadTree(outside)) != 2 {
			t.Errorf("%s: files remain", name)
		}
	}
}

// A case-insensitive file system reports a second spelling as existing, as this test's does for a
// name that the writer did not create.
func TestCollidingEntryIsNeverReused(t *testing.T) {
	outside := t.TempDir()
	root := must(os.OpenRoot(filestest.Tree{"d/link": "link:" + outside, "d/file": "file:first"}.Create(t)))
	defer root.Close()
	cursor := localfs.NewCursor(root)
	defer cursor.Close()
	directoryErr := (&outputFile{position: manifest.Position{Directory: "d", Name: "link"}, mode: fs.ModeDir}).createDirectoryOrLink(cursor, "")
	fileErr := (&outputFile{position: manifest.Position{Directory: "d", Name: "file"}}).allocate(cursor, 0)
	if !errors.Is(directoryErr, ErrUnsupportedEntry) || !errors.Is(fileErr, ErrUnsupportedEntry) || !bytes.Equal(must(root.ReadFile("d/file")), []byte("first")) {
		t.Fatalf("got %v and %v, expected ErrUnsupportedEntry", directoryErr, fileErr)
	}
}

func TestOverwriteResolvesParentComponentsLikeTheKernel(t *testing.T) {
	store, source := new(filestest.Store), filestest.Tree{"new": "file:new"}.Create(t)
	cid := putTree(t, store, source)
	root := filestest.Tree{"real/child": "dir", "real/output/old": "file:old", "output/unrelated": "file:x", "link": "link:real/child"}.Create(t)
	must(GetPath(t.Context(), store, cid, root+"/link/../output", GetOptions{Overwrite: true}))
	if _, err := os.Stat(root + "/output/unrelated"); err != nil {
		t.Fatalf("a directory other than the output was replaced: %v", err)
	}
	requireSameTree(t, root+"/real/output", source)
}

func TestOverwriteRefusesAParentOfAnAbsentDirectory(t *testing.T) {
	store, root := new(filestest.Store), filestest.Tree{"real/old": "file:old"}.Create(t)
	cid := putTree(t, store, filestest.Tree{"new": "file:new"}.Create(t))
	if _, err := GetPath(t.Context(), store, cid, root+"/real/typo/..", GetOptions{Overwrite: true}); !errors.Is(err, os.ErrNotExist) {
		t.Fatalf("got %v, expected ErrNotExist", err)
	}
}
