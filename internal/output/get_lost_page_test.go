//go:build unix

package output

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/manifest"
)

func TestKeepGoingResumesWithoutThePageOfItsDirectories(t *testing.T) {
	entries, store := filestest.Tree{}, new(filestest.Store)
	for index := range 1500 {
		entries[fmt.Sprintf("%d/%0200d", index%3, index)] = "file:x"
	}
	cid, output := putTree(t, store, entries.Create(t)), filepath.Join(t.TempDir(), "output")
	root, _ := store.Get(cid.Key)
	lost := must(manifest.Decode(root)).Pages[0]

	// The first download has every entry, and one of its own, when it fails.
	partial := must(openPartialOutput(output, must(files.NewResolver(store, 0).Stat(t.Context(), cid, ""))))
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
	if _, err := files.NewResolver(store, 0).Stat(t.Context(), cid, fmt.Sprintf("2/%0200d", 1499)); err != nil {
		t.Errorf("a file in an intact page: %v", err)
	}
	if _, err := files.NewResolver(store, 0).Stat(t.Context(), cid, "2/absent"); !files.IsUnavailable(err) {
		t.Errorf("an absent name below the lost page: %v", err)
	}
}
