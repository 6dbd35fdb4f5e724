//go:build unix

package output

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/manifest"
)

type syncFixture struct {
	t       *testing.T
	store   *filestest.Store
	path    string
	options SyncOptions
}

func newSyncFixture(t *testing.T, local filestest.Tree) *syncFixture {
	return &syncFixture{t: t, store: new(filestest.Store), path: local.Create(t), options: SyncOptions{IndexDirectory: t.TempDir()}}
}

func (f *syncFixture) publishTree(tree filestest.Tree) manifest.CID {
	return putTree(f.t, f.store, tree.Create(f.t))
}

func (f *syncFixture) runSync(cid manifest.CID) (SyncResult, error) {
	f.store.BlockCount.Store(0)
	return Sync(f.t.Context(), f.store, cid, f.path, f.options)
}

func (f *syncFixture) requireTree(expected filestest.Tree) {
	f.t.Helper()
	if actual, expected := filestest.ReadTree(f.path), filestest.ReadTree(expected.Create(f.t)); !maps.Equal(actual, expected) {
		f.t.Fatalf("the mirror has %.40q, expected %.40q", actual, expected)
	}
}

func makeFile(size int, seed byte) string { return "file:" + string(filestest.MakeData(size, seed)) }

func statFiles(root string, tree filestest.Tree) map[string]fs.FileInfo {
	infos := make(map[string]fs.FileInfo)
	for name := range tree {
		infos[name] = must(os.Lstat(filepath.Join(root, name)))
	}
	return infos
}

func listRewrittenFiles(root string, before map[string]fs.FileInfo) (names []string) {
	for name, old := range before {
		if info := must(os.Lstat(filepath.Join(root, name))); !os.SameFile(old, info) || !info.ModTime().Equal(old.ModTime()) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func makeMixedTree() filestest.Tree {
	tree := filestest.Tree{"empty": "file:", "chunk": makeFile(manifest.MaxPackedSize+1, 200), "large": makeFile(chunk.MaxSize+9, 201)}
	for index := range 20 {
		tree[fmt.Sprintf("small/%02d", index)] = makeFile(chunk.BlockSize, byte(index))
	}
	return tree
}

func TestUpdatesWriteOnlyChangedFiles(t *testing.T) {
	updates := map[string]func(*syncFixture, manifest.CID){
		"sync": func(f *syncFixture, cid manifest.CID) { must(f.runSync(cid)) },
		"sync without index": func(f *syncFixture, cid manifest.CID) {
			f.options.IndexDirectory = ""
			must(f.runSync(cid))
		},
		"get": func(f *syncFixture, cid manifest.CID) {
			f.store.BlockCount.Store(0)
			must(GetPath(t.Context(), f.store, cid, f.path, GetOptions{Overwrite: true}))
		},
	}
	for name, update := range updates {
		f, tree := newSyncFixture(t, nil), makeMixedTree()
		update(f, f.publishTree(tree))
		before := statFiles(f.path, tree)
		tree["small/07"] = makeFile(chunk.BlockSize, 99)
		update(f, f.publishTree(tree))
		f.requireTree(tree)
		if rewritten := listRewrittenFiles(f.path, before); !slices.Equal(rewritten, []string{"small/07"}) {
			t.Errorf("%s rewrote %q, expected only small/07", name, rewritten)
		}
		if blockCount := f.store.BlockCount.Load(); blockCount > 3 {
			t.Errorf("%s fetched %d blocks, expected 2 manifests and the changed block", name, blockCount)
		}
	}
}

func TestSyncRepairsAChangeWithTheSameSizeAndTime(t *testing.T) {
	f, tree := newSyncFixture(t, nil), makeMixedTree()
	cid := f.publishTree(tree)
	must(f.runSync(cid))
	if result := must(f.runSync(cid)); result != (SyncResult{UnchangedCount: int64(len(tree))}) || f.store.BlockCount.Load() != 1 {
		t.Fatalf("an unchanged mirror gave %+v and fetched %d blocks, expected only the root", result, f.store.BlockCount.Load())
	}
	for _, name := range []string{"small/03", "chunk", "large"} {
		localPath := filepath.Join(f.path, name)
		info, file := must(os.Stat(localPath)), must(os.OpenFile(localPath, os.O_WRONLY, 0))
		must(file.WriteString("changed"))
		must(0, errors.Join(file.Close(), os.Chtimes(localPath, info.ModTime(), info.ModTime()), os.Chmod(localPath, 0o640)))
		if result := must(f.runSync(cid)); result.WrittenCount != 1 || must(os.Stat(localPath)).Mode() != 0o640 {
			t.Errorf("%s: got %+v, expected one file with its old mode", name, result)
		}
		f.requireTree(tree)
	}
}

func TestSyncReusesMovedFiles(t *testing.T) {
	f, moved := newSyncFixture(t, makeMixedTree()), filestest.Tree{}
	for name, content := range makeMixedTree() {
		moved["new/"+name] = content
	}
	f.options.Delete = true
	must(f.runSync(f.publishTree(moved)))
	f.requireTree(moved)
	if blockCount := f.store.BlockCount.Load(); blockCount > 2 {
		t.Errorf("fetched %d blocks, expected only 2 manifests", blockCount)
	}
}

func makeRandomTree(random *rand.Rand, tree filestest.Tree, directory string, depth int) filestest.Tree {
	for _, name := range []string{"a", "b.txt", "c"} {
		entryPath := path.Join(directory, name)
		switch kind := random.IntN(7); {
		case kind < 3 && depth < 2:
			tree[entryPath] = "dir"
			makeRandomTree(random, tree, entryPath, depth+1)
		case kind < 6:
			tree[entryPath] = []string{"file:", "file:1", "file:2", "exec:1", "link:a", "link:c"}[random.IntN(6)]
		}
	}
	return tree
}

func TestSyncAgreesWithAModel(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		local, remote := makeRandomTree(random, filestest.Tree{}, "", 0), makeRandomTree(random, filestest.Tree{}, "", 0)
		f := newSyncFixture(t, local)
		cid := f.publishTree(remote)
		f.options.Include = []string{"*.txt"}
		f.options.Delete = seed%2 == 0
		if _, err := f.runSync(cid); err != nil && !errors.Is(err, ErrConflict) {
			t.Fatalf("seed %d: %v", seed, err)
		}
		actual := filestest.ReadTree(f.path)
		for name, content := range local {
			isSelected := strings.Contains(name, ".txt")
			if !isSelected && actual[name] != content || !f.options.Delete && actual[name] == "" {
				t.Fatalf("seed %d: %s changed from %q to %q", seed, name, content, actual[name])
			}
			if isSelected && f.options.Delete && actual[name] != remote[name] {
				t.Fatalf("seed %d: %s is %q, expected %q", seed, name, actual[name], remote[name])
			}
		}
		f.options.Include = nil
		f.options.Delete = true
		must(f.runSync(cid))
		f.requireTree(remote)
	}
}

func TestSyncSelectsByGlob(t *testing.T) {
	tree := filestest.Tree{"a.pdf": "file:1", "x/a.pdf": "file:2", "x/y/b.txt": "file:3", "y": "file:4", "Vol [1]/c": "file:5", "e\u0301": "file:6", "\u00fc": "file:7"}
	for pattern, expectedNames := range map[string][]string{
		"*.pdf": {"a.pdf", "x/a.pdf"}, "/*.pdf": {"a.pdf"}, "y/": {"x/y/b.txt"}, "x/**": {"x/a.pdf", "x/y/b.txt"},
		"./x/*.{pdf,txt}": {"x/a.pdf"}, "Vol [1]": {"Vol [1]/c"}, "absent": nil, "\u00e9*": {"e\u0301"}, "u\u0308*": {"\u00fc"},
	} {
		f, expected := newSyncFixture(t, nil), filestest.Tree{}
		f.options.Include = []string{pattern}
		must(f.runSync(f.publishTree(tree)))
		for _, name := range expectedNames {
			expected[name] = tree[name]
		}
		f.requireTree(expected)
	}
	for _, pattern := range []string{"", "/", "[", "!a", "../a"} {
		if _, err := parseSelection([]string{pattern}); !errors.Is(err, ErrInvalidPattern) {
			t.Errorf("pattern %q: got %v, expected ErrInvalidPattern", pattern, err)
		}
	}
}

func TestSyncNeverFollowsALocalLink(t *testing.T) {
	outside := filestest.Tree{"file": "file:outside", "other": "file:outside"}.Create(t)
	outsideTree := filestest.ReadTree(outside)
	f := newSyncFixture(t, filestest.Tree{"directory": "link:" + outside, "extra": "link:" + outside, "file": "link:" + outside + "/file"})
	tree := filestest.Tree{"directory/file": "file:new", "file": "file:new"}
	cid := f.publishTree(tree)
	if _, err := f.runSync(cid); !errors.Is(err, ErrConflict) || !errors.Is(err, ErrIncomplete) {
		t.Errorf("got %v, expected ErrConflict and ErrIncomplete", err)
	}
	f.options.Delete = true
	must(f.runSync(cid))
	f.requireTree(tree)
	if actual := filestest.ReadTree(outside); !maps.Equal(actual, outsideTree) {
		t.Errorf("the target of the links changed to %q", actual)
	}
}

func TestSyncDeletesNothingAfterAnUnavailableChunk(t *testing.T) {
	f, tree := newSyncFixture(t, filestest.Tree{"extra": "file:extra"}), filestest.Tree{}
	for index := range 300 {
		tree[fmt.Sprintf("%d/%d", index/100, index)] = "link:" + strings.Repeat("a", 2000)
	}
	tree["file"] = "file:content"
	cid := f.publishTree(tree)
	must(f.runSync(cid))
	f.options.Delete = true
	requests := f.store.TakeRequests()
	if len(requests) < 4 {
		t.Fatalf("the tree has %d chunks, expected several pages and a pack", len(requests))
	}
	tree["extra"] = "file:extra"
	for _, lost := range requests {
		f.store.BeforeFetch.Set(func(_ context.Context, request download.Request) error {
			if request.Key == lost.Key {
				return download.ErrTimeout
			}
			return nil
		})
		for _, f.options.KeepGoing = range []bool{false, true} {
			if !lost.IsManifest {
				must(0, os.WriteFile(f.path+"/file", []byte("old"), 0o644))
			}
			if result, err := f.runSync(cid); !errors.Is(err, download.ErrTimeout) || result.DeletedCount > 0 {
				t.Fatalf("got %+v and %v, expected a timeout and no deletion", result, err)
			}
		}
	}
	tree["file"] = "file:old"
	f.requireTree(tree)
}

func TestInterruptedSyncKeepsTheOldFileAndResumes(t *testing.T) {
	const size = 2 * chunk.MaxSize
	old, tree := filestest.Tree{"large": "file:old"}, filestest.Tree{"large": makeFile(size, 1)}
	f := newSyncFixture(t, old)
	cid := f.publishTree(tree)
	ctx, cancel := context.WithCancel(t.Context())
	var blockCount atomic.Int64
	var concurrentSync sync.Once
	f.store.BeforeBlock.Set(func(ctx context.Context, key chunk.Key, _ int) error {
		if key != cid.Key && blockCount.Add(1) > chunk.MaxBlockCount {
			concurrentSync.Do(func() {
				if _, err := Sync(t.Context(), f.store, cid, f.path, f.options); !errors.Is(err, disk.ErrLocked) {
					t.Errorf("a concurrent sync returned %v, expected disk.ErrLocked", err)
				}
				cancel()
			})
			return context.Canceled
		}
		return ctx.Err()
	})
	if _, err := Sync(ctx, f.store, cid, f.path, f.options); !errors.Is(err, context.Canceled) {
		t.Fatalf("got %v, expected context.Canceled", err)
	}
	if content := must(os.ReadFile(f.path + "/large")); !bytes.Equal(content, []byte("old")) {
		t.Fatalf("the interrupted file has %d bytes, expected its old content", len(content))
	}
	f.store.BeforeBlock.Set(nil)
	must(f.runSync(cid))
	f.requireTree(tree)
	if blockCount := f.store.BlockCount.Load(); blockCount > chunk.MaxBlockCount+5 {
		t.Errorf("the second sync fetched %d blocks, expected about %d", blockCount, chunk.MaxBlockCount)
	}
}
