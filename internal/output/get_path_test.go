//go:build unix

package output

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/disk"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/manifest"
)

func requireSameTree(t *testing.T, actualPath, expectedPath string) {
	t.Helper()
	if actual, expected := filestest.ReadTree(actualPath), filestest.ReadTree(expectedPath); !maps.Equal(actual, expected) {
		t.Fatalf("got %.30v, expected %.30v", actual, expected)
	}
}

func TestConcurrentOverwritesLeaveACompleteOutput(t *testing.T) {
	store, source := new(filestest.Store), filestest.MakeWideTree(20, 100).Create(t)
	cid, output := putTree(t, store, source), filepath.Join(t.TempDir(), "output")
	for range 3 {
		var downloads sync.WaitGroup
		for range 6 {
			downloads.Go(func() {
				// Retrying makes each download take the lock as soon as another releases it.
				err := disk.ErrLocked
				for errors.Is(err, disk.ErrLocked) {
					time.Sleep(200 * time.Microsecond)
					_, err = GetPath(t.Context(), store, cid, output, GetOptions{Overwrite: true})
				}
				if err != nil {
					t.Error(err)
				}
			})
		}
		downloads.Wait()
		requireSameTree(t, output, source)
	}
}

// interruptCompleteDownload leaves all of cid in the partial output.
func interruptCompleteDownload(t *testing.T, store *filestest.Store, cid manifest.CID, output string) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := GetPath(ctx, store, cid, output, GetOptions{OnProgress: func(written, total int64) {
		if written == total {
			cancel()
		}
	}})
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("got %v, expected an interruption", err)
	}
}

func TestResumeKeepsTheMatchingBlocksOfAnotherEdition(t *testing.T) {
	store, output := new(filestest.Store), filepath.Join(t.TempDir(), "output")
	unchanged := "file:" + string(filestest.MakeData(chunk.MaxSize, 1))
	interruptCompleteDownload(t, store, putTree(t, store, filestest.Tree{"large": unchanged, "changed": "file:old", "removed": "file:x"}.Create(t)), output)
	source := filestest.Tree{"large": unchanged, "changed": "file:new"}.Create(t)
	cid := putTree(t, store, source)
	store.BlockCount.Store(0)
	must(GetPath(t.Context(), store, cid, output, GetOptions{}))
	requireSameTree(t, output, source)
	if blockCount := store.BlockCount.Load(); blockCount > 2 {
		t.Errorf("fetched %d blocks, expected only the manifest and the changed file", blockCount)
	}
}

func TestResumeUndoesChangesToThePartialOutput(t *testing.T) {
	store := new(filestest.Store)
	source := filestest.Tree{
		"run": "exec:run", "plain": "file:plain", "link": "link:run", "void": "dir", "longer": "file:short", "empty": "file:",
		"shared": "file:shared", "directory/a": "file:a", "file": "file:file",
	}.Create(t)
	cid, output, outside := putTree(t, store, source), filepath.Join(t.TempDir(), "output"), filestest.Tree{"other": "file:other"}.Create(t)
	interruptCompleteDownload(t, store, cid, output)
	partial := must(os.OpenRoot(filepath.Dir(must(filepath.Glob(output + PartialSuffix + "/*/run"))[0])))
	defer partial.Close()
	must(0, errors.Join(
		partial.WriteFile("added", nil, 0o644), partial.MkdirAll("void/added/deep", 0o755), partial.Remove("link"), partial.Symlink("plain", "link"),
		partial.Chmod("run", 0o644), partial.Chmod("plain", 0o777|fs.ModeSetuid), partial.WriteFile("longer", []byte("short, then more"), 0),
		partial.WriteFile("empty", []byte("x"), 0), partial.Remove("shared"), os.Link(outside+"/other", partial.Name()+"/shared"),
		partial.RemoveAll("directory"), partial.Symlink(outside, "directory"), partial.Remove("file"), partial.Mkdir("file", 0o755),
	))
	must(GetPath(t.Context(), store, cid, output, GetOptions{}))
	requireSameTree(t, output, source)
	requireSameTree(t, outside, filestest.Tree{"other": "file:other"}.Create(t))
	if actual, expected := must(os.Stat(output+"/plain")).Mode(), must(os.Stat(output+"/file")).Mode(); actual != expected {
		t.Fatalf("mode is %v, expected %v", actual, expected)
	}
}

func TestInterruptedGetKeepsItsBlocks(t *testing.T) {
	const receivedBlockCount = 50
	entries := filestest.MakeWideTree(40, 100_000)
	entries["large"] = "file:" + string(filestest.MakeData(3*chunk.MaxSize, 1))
	source := entries.Create(t)
	for _, isKilled := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			store, output := new(filestest.Store), filepath.Join(t.TempDir(), "output")
			cid := putTree(t, store, source)
			must(GetPath(t.Context(), store, cid, output+"-reference", GetOptions{}))
			totalBlockCount := store.BlockCount.Swap(0)
			store.BeforeBlock.Set(func(ctx context.Context, _ chunk.Key, index int) error {
				if index >= receivedBlockCount {
					<-ctx.Done()
				}
				return ctx.Err()
			})
			ctx, cancel := context.WithCancel(t.Context())
			go func() { _, _ = GetPath(ctx, store, cid, output, GetOptions{}) }()
			resumedOutput := output
			synctest.Wait()
			if isKilled {
				// A kill leaves what is on disk at that moment.
				time.Sleep(2 * checkpointInterval)
				resumedOutput += "-killed"
				must(0, os.CopyFS(resumedOutput+PartialSuffix, os.DirFS(output+PartialSuffix)))
			}
			cancel()
			synctest.Wait()

			store.BeforeBlock.Set(nil)
			var writtenBytes int64
			size := must(GetPath(t.Context(), store, cid, resumedOutput, GetOptions{OnProgress: func(written, _ int64) { writtenBytes = written }}))
			requireSameTree(t, resumedOutput, source)
			// Only the two manifests are fetched twice.
			if count := store.BlockCount.Load(); count != totalBlockCount+2 || writtenBytes != size {
				t.Fatalf("killed %t: fetched %d blocks of %d, and reported %d bytes of %d", isKilled, count, totalBlockCount, writtenBytes, size)
			}
		})
	}
}

func TestDuplicateFilesAreFetchedOnce(t *testing.T) {
	part := string(filestest.MakeData(chunk.MaxSize, 1))
	source := filestest.Tree{"a": "file:" + part + part, "b/copy": "file:" + part, "c": "file:" + part + part + part}.Create(t)
	synctest.Test(t, func(t *testing.T) {
		store, output := filestest.NewDelayedStore(), filepath.Join(t.TempDir(), "output")
		must(GetPath(t.Context(), store, putTree(t, store, source), output, GetOptions{}))
		requireSameTree(t, output, source)
		filestest.RequireBlockCount(t, store, chunk.MaxBlockCount)
	})
}

func TestOverwriteKeepsPermissions(t *testing.T) {
	store := new(filestest.Store)
	source := filestest.Tree{"d/private": "file:new", "gains": "exec:new", "loses": "file:new", "stays": "exec:new"}.Create(t)
	output := filestest.Tree{"d/private": "file:old", "gains": "file:old", "loses": "file:old", "stays": "file:old"}.Create(t)
	modes := map[string]struct{ old, expected fs.FileMode }{
		".": {0o700, 0o700}, "d": {0o550 | fs.ModeSticky, 0o550 | fs.ModeSticky}, "d/private": {0o600, 0o600},
		"gains": {0o640, 0o750}, "loses": {0o750, 0o640}, "stays": {0o744 | fs.ModeSetuid, 0o744},
	}
	owner, group := os.Getuid(), os.Getgid()
	if owner == 0 {
		owner = 1234
		group = 5678
	}
	for name, mode := range modes {
		must(0, errors.Join(os.Chown(filepath.Join(output, name), owner, group), os.Chmod(filepath.Join(output, name), mode.old)))
	}
	t.Cleanup(func() { _ = os.Chmod(output+"/d", 0o700) })
	cid := putTree(t, store, source)
	must(GetPath(t.Context(), store, cid, output, GetOptions{Overwrite: true}))
	must(GetPath(t.Context(), store, cid, output+"/gains", GetOptions{Path: "gains", Overwrite: true}))
	requireSameTree(t, output, source)
	for name, mode := range modes {
		info := must(os.Stat(filepath.Join(output, name)))
		status := info.Sys().(*syscall.Stat_t)
		if info.Mode()&^fs.ModeDir != mode.expected || int(status.Uid) != owner || int(status.Gid) != group {
			t.Errorf("%s has mode %v and owner %d:%d, expected %v and %d:%d", name, info.Mode(), status.Uid, status.Gid, mode.expected, owner, group)
		}
	}
}

func TestForeignPartialDirectoryIsKept(t *testing.T) {
	store, parent := new(filestest.Store), filestest.Tree{"output" + PartialSuffix + "/notes": "file:mine"}.Create(t)
	before := filestest.ReadTree(parent)
	_, err := GetPath(t.Context(), store, putBytes(t, store, []byte("x")).CID, parent+"/output", GetOptions{})
	if err == nil || !maps.Equal(filestest.ReadTree(parent), before) {
		t.Fatalf("got %v and %v", err, filestest.ReadTree(parent))
	}
}

func TestMaxSizeLimitsEntries(t *testing.T) {
	store, entries := new(filestest.Store), filestest.Tree{}
	for index := range freeEntryCount + 10 {
		entries[fmt.Sprint("d/", index)] = "file:"
	}
	cid := putTree(t, store, entries.Create(t))
	for _, path := range []string{"", "d"} {
		output := filepath.Join(t.TempDir(), "output")
		if _, err := GetPath(t.Context(), store, cid, output, GetOptions{Path: path, MaxSize: 1000}); !errors.Is(err, ErrTooLarge) {
			t.Errorf("path %q: got %v, expected ErrTooLarge", path, err)
		}
		must(GetPath(t.Context(), store, cid, output, GetOptions{Path: path, MaxSize: 11 * entryDiskSize}))
	}
}

func TestDeepTreeRoundTrip(t *testing.T) {
	store, source := new(filestest.Store), t.TempDir()
	root := must(os.OpenRoot(source))
	defer root.Close()
	const stride = 64 // The levels between the ancestors that a localfs.Cursor keeps open.
	for _, depth := range []int{2*stride + 3, 2 * stride, stride - 1} {
		directory := strings.Repeat("a/", depth) + "b"
		must(0, errors.Join(root.MkdirAll(directory, 0o755), root.WriteFile(directory+"/file", []byte(directory), 0o644)))
	}
	output := filepath.Join(t.TempDir(), "output")
	must(GetPath(t.Context(), store, putTree(t, store, source), output, GetOptions{}))
	requireSameTree(t, output, source)
}

func TestSkippedEntriesAreNamedAndTheOthersFetched(t *testing.T) {
	store := new(filestest.Store)
	pack := manifest.Link{CID: manifest.CID{Key: store.Add([]byte("abc"))}, Size: 3}
	lost := manifest.Link{CID: manifest.CID{Key: chunk.Sum([]byte("lost"))}, Size: 4}
	longName := strings.Repeat("n", 300)
	cid := filestest.AddManifest(store, &manifest.Manifest{Type: manifest.TypeDirectory, Entries: []manifest.Entry{
		{Position: manifest.Position{Name: "a"}, Content: manifest.Content{Link: pack, Size: 1}},
		{Position: manifest.Position{Name: longName + "-directory"}, Type: manifest.EntryDirectory},
		{Position: manifest.Position{Name: longName + "-file"}, Content: manifest.Content{Link: pack, Offset: 1, Size: 1}},
		{Position: manifest.Position{Name: "unavailable"}, Content: manifest.Content{Link: lost, Size: 4}},
		{Position: manifest.Position{Name: "z"}, Content: manifest.Content{Link: pack, Offset: 2, Size: 1}},
		{Position: manifest.Position{Directory: longName + "-directory", Name: "child"}},
	}}).CID
	output := filepath.Join(t.TempDir(), "output")
	if _, err := GetPath(t.Context(), store, cid, output, GetOptions{}); !errors.Is(err, ErrUnsupportedEntry) || !strings.Contains(err.Error(), longName) {
		t.Fatalf("got %v, expected ErrUnsupportedEntry with the name", err)
	}
	var skipped []string
	options := GetOptions{Overwrite: true, OnSkip: func(path string, _ error) { skipped = append(skipped, path) }}
	_, err := GetPath(t.Context(), store, cid, output, options)
	slices.Sort(skipped)
	if !errors.Is(err, ErrIncomplete) || !slices.Equal(skipped, []string{longName + "-directory", longName + "-file", "unavailable"}) {
		t.Fatalf("got %v after skipping %q", err, skipped)
	}
	requireSameTree(t, output, filestest.Tree{"a": "file:a", "z": "file:c"}.Create(t))

	must(0, os.WriteFile(output+"/unavailable", []byte("lost"), 0o644))
	if _, err := GetPath(t.Context(), store, cid, output, options); !errors.Is(err, fs.ErrExist) || len(filestest.ReadTree(output)) != 4 {
		t.Fatalf("an incomplete copy replaced the output: %v", err)
	}
}

func TestNewEditionFetchesOnlyItsChanges(t *testing.T) {
	first, second, third := string(filestest.MakeData(chunk.MaxSize, 1)), string(filestest.MakeData(chunk.MaxSize, 2)), string(filestest.MakeData(chunk.MaxSize, 3))
	old := filestest.Tree{"edited": "file:" + first + "end", "trimmed": "file:" + strings.Repeat("h", chunk.MaxSize) + second, "before": "file:" + third}
	edition := filestest.Tree{"edited": "file:X" + first[1:] + "end", "trimmed": "file:" + second + "more", "after": "file:" + third, "a/new": "file:new"}
	for index := range 60 {
		content := "file:" + string(filestest.MakeData(100_000, byte(10+index)))
		old[fmt.Sprintf("%c/%d", "ab"[index%2], index)] = content
		edition[fmt.Sprintf("%c/%d", "ac"[index%2], index)] = content
	}
	edition["a/20"] += "grown"
	delete(edition, "a/40")
	store, source, output := new(filestest.Store), edition.Create(t), old.Create(t)
	must(0, syscall.Mkfifo(output+"/a/new", 0o644))
	must(GetPath(t.Context(), store, putTree(t, store, source), output, GetOptions{Overwrite: true}))
	requireSameTree(t, output, source)
	// Three manifests, and one block for each of four changes.
	if count := store.BlockCount.Load(); count != 7 {
		t.Fatalf("fetched %d blocks, expected 7", count)
	}
}
