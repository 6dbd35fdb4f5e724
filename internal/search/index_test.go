package search

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lumen-archive/lumen/internal/catalog"
	"github.com/lumen-archive/lumen/internal/chunk"
	"github.com/lumen-archive/lumen/internal/download"
	"github.com/lumen-archive/lumen/internal/files/filestest"
	"github.com/lumen-archive/lumen/internal/identity"
	"github.com/lumen-archive/lumen/internal/manifest"
	"github.com/lumen-archive/lumen/internal/takedown"
)

// savePagedTree returns a tree with one page for each of names, and the keys of those pages.
func (a *fakeArchive) savePagedTree(names ...string) (root manifest.CID, keys []chunk.Key) {
	index := &manifest.Manifest{Type: manifest.TypeIndex}
	for _, name := range names {
		leaf := &manifest.Manifest{Type: manifest.TypeDirectory, Entries: []manifest.Entry{{Position: manifest.Position{Name: name}}}}
		link := filestest.AddManifest(a.Store, leaf)
		index.Pages = append(index.Pages, manifest.Page{First: leaf.Entries[0].Position, Link: link, Totals: leaf.Totals})
		keys = append(keys, link.CID.Key)
	}
	return filestest.AddManifest(a.Store, index).CID, keys
}

// withholdChunks makes the fetches of keys time out until restore is called.
func (a *fakeArchive) withholdChunks(keys ...chunk.Key) (restore func()) {
	a.BeforeFetch.Set(func(ctx context.Context, request download.Request) (err error) {
		var isWithheld bool
		a.change(func() { isWithheld = slices.Contains(keys, request.Key) })
		if !isWithheld {
			return nil
		}
		select {
		case <-ctx.Done():
		case <-time.After(download.DefaultTimeout):
		}
		return download.ErrTimeout
	})
	return func() { a.change(func() { keys = nil }) }
}

func (a *fakeArchive) blockRanges(ranges ...takedown.Range) {
	a.change(func() { a.blocked = takedown.NewRanges(ranges) })
}

func TestNewEditionFetchesOnlyItsNewPagesAndReplacesTheOld(t *testing.T) {
	runArchive(t, func(t *testing.T, a *fakeArchive) {
		first, _ := a.savePagedTree("a kept", "b removed", "c kept")
		a.publish("p/c", first, "title", "Draft")
		a.openIndex(Config{}).requireResults("removed", "c/b removed")
		second, keys := a.savePagedTree("a kept", "b added", "c kept")
		a.publish("p/c", second, "title", "Draft")
		a.TakeRequests()
		x := a.openIndex(Config{})
		x.requireResults("b", "c/b added")
		x.requireResults("a", "c/a kept")
		if requests := a.TakeRequests(); len(requests) != 2 || requests[1].Key != keys[1] {
			t.Errorf("%d fetches, expected the root and one page", len(requests))
		}
		a.publish("p/c", second, "title", "Final")
		x.requireResults("draft")
		x.requireResults("final added", "c/b added")
		a.publish("p/c", manifest.CID{Key: a.Add([]byte("a file"))})
		x.requireResults("kept")
		for _, table := range []string{"pages", "blocks", "file_terms('kept OR added OR removed')", "publishers WHERE size != 0"} {
			if count := x.countRows(table); count != 0 {
				t.Errorf("%s has %d rows, expected none", table, count)
			}
		}
	})
}

func TestTakedownHidesAResultUntilItsUndo(t *testing.T) {
	runArchive(t, func(t *testing.T, a *fakeArchive) {
		parts := []manifest.Content{}
		for seed := range byte(2) {
			parts = append(parts, manifest.Content{Link: manifest.Link{CID: manifest.CID{Key: chunk.Key{seed}}, Size: 1 << 20}, Size: 1 << 20})
		}
		film := filestest.AddManifest(a.Store, &manifest.Manifest{Type: manifest.TypeFile, Parts: parts})
		pack := manifest.Link{CID: manifest.CID{Key: chunk.Key{9}}, Size: 2}
		root := filestest.AddManifest(a.Store, &manifest.Manifest{Type: manifest.TypeDirectory, Entries: []manifest.Entry{
			{Position: manifest.Position{Name: "x a"}, Content: manifest.Content{Link: pack, Size: 1}},
			{Position: manifest.Position{Name: "x b"}, Content: manifest.Content{Link: pack, Offset: 1, Size: 1}},
			{Position: manifest.Position{Name: "x film"}, Content: manifest.Content{Link: film, Size: 2 << 20}},
		}}).CID
		a.publish("p/x", root)
		a.publish("p/x alone", film.CID)
		wholeTree := takedown.NewRange(root.Key, 0, 1)
		a.blockRanges(wholeTree)
		x := a.openIndex(Config{})
		x.Follow()
		time.Sleep(time.Second)
		x.requireResults("x", "x alone")
		a.blockRanges(takedown.NewRange(pack.CID.Key, 0, 1), takedown.NewRange(parts[1].Link.CID.Key, 0, 1))
		time.Sleep(time.Minute)
		x.requireResults("x", "x", "x/x b")
		a.blockRanges(wholeTree)
		x.requireResults("x", "x alone")
		a.blockRanges()
		x.requireResults("x", "x", "x alone", "x/x a", "x/x b", "x/x film")
		x.filter.IsDenied = func(reference catalog.Reference) bool {
			return reference.Name == "x alone" || reference.CID == root && reference.Path == "x b"
		}
		x.requireResults("x", "x", "x/x a", "x/x film")

		a.blockRanges(takedown.NewRange(chunk.Key{7}, 0, 1))
		a.Remove(film.CID.Key)
		a.openIndex(Config{}).requireGaps("film", Gaps{UncheckedCount: 1})
	})
}

func TestHiddenWorksTakeNoRoomOnAPage(t *testing.T) {
	runArchive(t, func(t *testing.T, a *fakeArchive) {
		var paths []string
		for index := range 2 * maxProbeCount {
			paths = append(paths, fmt.Sprintf("a b c %d", index))
		}
		hidden := a.saveTree(paths...)
		a.publish("p/hidden", hidden)
		a.publish("p/copy", hidden)
		a.publish("p/shown", a.saveTree("a b c with a longer name", "a/b/c"))
		x := a.openIndex(Config{})
		must(x.Search(t.Context(), Query{}, x.filter))
		a.blockRanges(takedown.NewRange(hidden.Key, 0, 1))
		for _, text := range []string{"a", "a b c"} {
			x.requireResults(text, "shown/a b c with a longer name", "shown/a/b/c")
		}
	})
}

func TestIdleIndexMergesItsSegments(t *testing.T) {
	runArchive(t, func(t *testing.T, a *fakeArchive) {
		root, _ := a.savePagedTree("a", "b", "c")
		a.publish("p/tree", root)
		x := a.openIndex(Config{})
		x.Follow()
		time.Sleep(time.Minute)
		x.requireResults("b", "tree/b")
		if count := x.countRows("(SELECT DISTINCT segid FROM file_terms_idx)"); count != 1 {
			t.Errorf("%d segments, expected 1", count)
		}
	})
}

func TestCutoffAfterIndexingRestoresTheLastValidEdition(t *testing.T) {
	runArchive(t, func(t *testing.T, a *fakeArchive) {
		a.publish("p/letters", a.saveTree("genuine"))
		a.publish("p/letters", a.saveTree("spam"), "title", "spam")
		x := a.openIndex(Config{})
		x.Follow()
		time.Sleep(time.Second / 2)
		x.requireResults("spam", "letters", "letters/spam")
		must(0, a.network.Revoke(a.root, a.publicKey, catalog.NewCutoff(a.publicKey, "letters", 1)))
		a.change(func() { a.revocations = identity.NewAuthorizer(a.network).GetRevocationSet() })
		x.requireResults("spam")
		time.Sleep(time.Minute)
		x.requireResults("genuine", "letters/genuine")
	})
}

func TestUnavailableWorksDelayNoOtherAndAreRetried(t *testing.T) {
	runArchive(t, func(t *testing.T, a *fakeArchive) {
		const lostCount = poolSize + 2
		root, keys := a.savePagedTree("a lost", "b present")
		a.publish("p/damaged", root)
		withheld := keys[:1:1]
		for index := range lostCount {
			lost := a.saveTree(fmt.Sprint("file", index))
			a.publish(fmt.Sprint("p/", index), lost)
			withheld = append(withheld, lost.Key)
		}
		restore := a.withholdChunks(withheld...)
		x := a.openIndex(Config{})
		x.Follow()
		time.Sleep(time.Second)
		a.publish("p/new", a.saveTree("fresh"))
		time.Sleep(pollInterval + time.Second)
		x.requireGaps("fresh", Gaps{PendingCount: lostCount + 1}, "new/fresh")
		time.Sleep(2 * time.Minute)
		x.requireGaps("present", Gaps{UnavailableCount: lostCount + 1}, "damaged/b present")
		restore()
		time.Sleep(maxRetryDelay)
		x.requireResults("lost", "damaged/a lost")
	})
}

func TestLargeWorksYieldToANewOne(t *testing.T) {
	runArchive(t, func(t *testing.T, a *fakeArchive) {
		const pageCount = 10
		delays := make(map[chunk.Key]time.Duration)
		var names []string
		for index := range pageCount {
			names = append(names, fmt.Sprint("page ", index))
		}
		root, keys := a.savePagedTree(names...)
		for index, key := range keys {
			delays[key] = time.Duration(index+1) * 2 * time.Second
		}
		a.BeforeFetch.Set(func(ctx context.Context, request download.Request) error {
			select {
			case <-ctx.Done():
			case <-time.After(delays[request.Key] + time.Millisecond):
			}
			return ctx.Err()
		})
		for index := range poolSize {
			a.publish(fmt.Sprint("p/", index), root)
		}
		x := a.openIndex(Config{})
		x.Follow()
		time.Sleep(time.Second)
		a.publish("p/new", a.saveTree("fresh"))
		time.Sleep(pollInterval + 3*time.Second)
		x.requireGaps("fresh", Gaps{PendingCount: poolSize}, "new/fresh")
	})
}

func TestLaterSearchesWaitOnlyBrieflyForAnUnavailableWork(t *testing.T) {
	runArchive(t, func(t *testing.T, a *fakeArchive) {
		root := a.saveTree("file")
		a.publish("p/c", root)
		restore := a.withholdChunks(root.Key)
		a.openIndex(Config{}).requireGaps("c", Gaps{UnavailableCount: 1}, "c")
		startTime := time.Now()
		a.openIndex(Config{}).requireGaps("file", Gaps{UnavailableCount: 1})
		if duration := time.Since(startTime); duration > shortStallTimeout {
			t.Errorf("the second search took %v, expected at most %v", duration, shortStallTimeout)
		}
		a.openIndex(Config{}).requireResults("", "c")
		restore()
		a.openIndex(Config{}).requireResults("file", "c/file")
	})
}

func TestUnreadCatalogMakesAnAnswerIncomplete(t *testing.T) {
	runArchive(t, func(t *testing.T, a *fakeArchive) {
		a.publish("p/c", a.saveTree("file"))
		x := a.openIndex(Config{})
		x.requireResults("file", "c/file")
		a.change(func() { a.listErr = &catalog.IncompleteError{Shards: []int{1}, Cause: download.ErrTimeout} })
		x.requireGaps("file", Gaps{IsCatalogBehind: true}, "c/file")
		a.openIndex(Config{}).requireGaps("file", Gaps{IsCatalogBehind: true}) // It has never heard of the takedowns.
		x.Follow()
		time.Sleep(time.Minute)
		x.requireGaps("file", Gaps{IsCatalogBehind: true}, "c/file")
		a.change(func() { a.listErr = nil })
		time.Sleep(time.Minute)
		x.requireResults("file", "c/file")
	})
}

func TestPublisherLimitAffectsNoOtherPublisher(t *testing.T) {
	runArchive(t, func(t *testing.T, a *fakeArchive) {
		root, _ := a.savePagedTree("a", "b", "c")
		a.publish("greedy/large", root)
		a.publish("modest/small", a.saveTree("d"))
		x := a.openIndex(Config{MaxPublisherSize: 3 * pageOverhead})
		x.requireGaps("c", Gaps{OverLimitCount: 1})
		x.requireGaps("d", Gaps{OverLimitCount: 1}, "small/d")
		root, _ = a.savePagedTree("e", "f")
		a.publish("greedy/large", root)
		x.requireResults("f", "large/f")
	})
}

func TestDamagedIndexIsRebuilt(t *testing.T) {
	runArchive(t, func(t *testing.T, a *fakeArchive) {
		a.publish("p/c", a.saveTree("needle"))
		other := newFakeArchive(t)
		other.publish("p/other", other.saveTree("needle"))
		readIndexFile := func(archive *fakeArchive) (path, content string) {
			x := archive.openIndex(Config{})
			must(x.Search(t.Context(), Query{}, x.filter))
			must(0, x.Close())
			return x.database.path, string(must(os.ReadFile(x.database.path)))
		}
		path, intact := readIndexFile(a)
		_, foreign := readIndexFile(other)
		for _, content := range []string{"", strings.Repeat("junk", 5000), intact[:len(intact)/2], strings.ReplaceAll(intact, "needle", "noodle"), foreign} {
			must(0, os.WriteFile(path, []byte(content), 0o600))
			x := a.openIndex(Config{})
			x.requireResults("needle", "c/needle")
			must(0, x.Close())
		}
	})
}

func TestIndexesThatShareADirectorySurviveItsDeletion(t *testing.T) {
	runArchive(t, func(t *testing.T, a *fakeArchive) {
		a.publish("p/c", a.saveTree("needle"))
		x := a.openIndex(Config{})
		x.Follow()
		time.Sleep(time.Second)
		must(0, os.RemoveAll(a.directory))
		a.openIndex(Config{}).requireResults("needle", "c/needle")
		a.publish("p/d", a.saveTree("thread"))
		time.Sleep(time.Minute)
		x.requireResults("needle", "c/needle")
		x.requireResults("thread", "d/thread")
	})
}
