//go:build unix

package files_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/lumen-archive/lumen/internal/files"
	"github.com/lumen-archive/lumen/internal/files/contenttest"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/takedown"
)

func TestRangeListerAgreesWithWalkRangesAndResumesAfterALostPage(t *testing.T) {
	entries, store := filestest.Tree{}, new(filestest.Store)
	for index := range 1500 {
		entries[fmt.Sprintf("%s/%d/%0200d", []string{"a", "a-b", "b"}[index%3], index%7, index)] = fmt.Sprint("file:", index)
	}
	cid := contenttest.PutTree(t, store, entries.Create(t))
	root, _ := store.Get(cid.Key)
	pages := must(manifest.Decode(root)).Pages
	for _, path := range []string{"", "a", "a-b", "a-b/3", "b/6", fmt.Sprintf("a/0/%0200d", 0)} {
		resolver := files.NewResolver(store, 0)
		top := must(resolver.Stat(t.Context(), cid, path))
		var expected, actual []takedown.Range
		for part, err := range resolver.WalkRanges(t.Context(), top) {
			expected = append(expected, takedown.NewRange(must(part, err).Key, part.Start, part.End))
		}
		var mutex sync.Mutex
		addRanges := func(ranges []takedown.Range) {
			mutex.Lock()
			defer mutex.Unlock()
			actual = append(actual, ranges...)
		}
		lister, lost := files.NewResolver(store, 0).NewRangeLister(top), pages[0].Link.CID.Key
		data, _ := store.Get(lost)
		store.Remove(lost)
		if err := lister.ListRemaining(t.Context(), addRanges); path == "" && (err == nil || len(actual) == 0) {
			t.Errorf("%d ranges and error %v, expected both", len(actual), err)
		}
		store.Add(data)
		must(0, lister.ListRemaining(t.Context(), addRanges))
		if !slices.Equal(takedown.NewRanges(actual), takedown.NewRanges(expected)) {
			t.Errorf("%q: the ranges differ", path)
		}
	}
}
